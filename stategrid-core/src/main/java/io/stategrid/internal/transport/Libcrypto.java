package io.stategrid.internal.transport;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.security.GeneralSecurityException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The system's OpenSSL 3, which is optional. */
@SuppressWarnings("restricted") // The library requires --enable-native-access.
final class Libcrypto {
  private static final @Nullable SymbolLookup LIBRARY = findLibrary();

  private Libcrypto() {}

  static boolean isAvailable() {
    return LIBRARY != null;
  }

  /** Returns a function of the library, which must be available; {@code result} null means void. */
  static MethodHandle linkFunction(
      String name, @Nullable MemoryLayout result, MemoryLayout... parameters) {
    return Linker.nativeLinker()
        .downcallHandle(
            Objects.requireNonNull(LIBRARY).findOrThrow(name),
            result == null
                ? FunctionDescriptor.ofVoid(parameters)
                : FunctionDescriptor.of(result, parameters));
  }

  static void requireSuccess(String functionName, int result) throws GeneralSecurityException {
    if (result != 1) {
      throw new GeneralSecurityException(functionName + " returned " + result);
    }
  }

  private static @Nullable SymbolLookup findLibrary() {
    try {
      return SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}

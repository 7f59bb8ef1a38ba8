package io.stategrid.internal.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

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
      SymbolLookup library = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
      // Its configuration may activate no provider that has them.
      return hasAlgorithm(library, "EVP_CIPHER_fetch", "AES-256-GCM")
              && hasAlgorithm(library, "EVP_KDF_fetch", "PBKDF2")
          ? library
          : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static boolean hasAlgorithm(SymbolLookup library, String fetchName, String algorithm) {
    MethodHandle fetch =
        Linker.nativeLinker()
            .downcallHandle(
                library.findOrThrow(fetchName),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG));
    try (Arena arena = Arena.ofConfined()) {
      return (long) fetch.invokeExact(0L, arena.allocateFrom(algorithm), 0L) != 0;
    } catch (Throwable cause) {
      throw new IllegalStateException(fetchName + " failed", cause);
    }
  }
}

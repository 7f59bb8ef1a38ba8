package io.stategrid.internal.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.logging.MemberLogger;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The system's OpenSSL 3 or 4, which is optional. */
@SuppressWarnings("restricted") // The library requires --enable-native-access.
final class Libcrypto {
  private static final System.Logger LOGGER = MemberLogger.of(Libcrypto.class);
  private static final List<String> LIBRARY_NAMES = List.of("libcrypto.so.3", "libcrypto.so.4");
  private static final @Nullable SymbolLookup LIBRARY =
      findLibrary(name -> SymbolLookup.libraryLookup(name, Arena.global()));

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

  /**
   * Returns the first usable library, or else logs a warning and returns null.
   *
   * @param loader loads a library by name, or throws an {@link IllegalArgumentException}
   */
  static @Nullable SymbolLookup findLibrary(Function<String, SymbolLookup> loader) {
    List<String> errors = new ArrayList<>();
    for (String name : LIBRARY_NAMES) {
      try {
        SymbolLookup library = loader.apply(name);
        // Its configuration may activate no provider that has them.
        if (hasAlgorithm(library, "EVP_CIPHER_fetch", "AES-256-GCM")
            && hasAlgorithm(library, "EVP_KDF_fetch", "PBKDF2")) {
          return library;
        }
        errors.add(name + " has no provider of AES-256-GCM and PBKDF2");
      } catch (IllegalArgumentException _) {
        errors.add(name + " cannot be loaded");
      }
    }
    LOGGER.log(
        System.Logger.Level.WARNING,
        "{0}, so encryption uses the JDK, which allocates about 3 KB of heap for each packet;"
            + " install OpenSSL 3 or 4",
        String.join(" and ", errors));
    return null;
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

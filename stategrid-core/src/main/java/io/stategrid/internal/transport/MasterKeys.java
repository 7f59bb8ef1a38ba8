package io.stategrid.internal.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.GeneralSecurityException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Stretches a cluster secret with PBKDF2-HMAC-SHA512, so that testing a guess against a recorded
 * packet is slow. The cluster name is the salt. See journal/decisions/encryption.md.
 */
final class MasterKeys {
  static final int KEY_LENGTH = 32;

  /** Part of the wire format. */
  private static final int ITERATION_COUNT = 210_000;

  private static final int MAX_CACHED_KEY_COUNT = 16;

  /** By cluster name and secret, so that a process pays once for all its members. */
  private static final SequencedMap<List<String>, byte[]> KEYS = new LinkedHashMap<>();

  private MasterKeys() {}

  /** Returns the key of a cluster. The first call for it takes 0.1 to 1 s. */
  static synchronized byte[] getKey(String clusterSecret, String clusterName) {
    byte[] key =
        KEYS.computeIfAbsent(
            List.of(clusterName, clusterSecret),
            _ -> deriveKey(clusterSecret, clusterName, Libcrypto.isAvailable()));
    if (KEYS.size() > MAX_CACHED_KEY_COUNT) {
      KEYS.pollFirstEntry();
    }
    return key.clone();
  }

  /** Both implementations give the same key. In a new JVM, libcrypto is 3 to 6 times as fast. */
  static byte[] deriveKey(String clusterSecret, String clusterName, boolean usesLibcrypto) {
    byte[] salt = ("stategrid transport " + clusterName).getBytes(UTF_8);
    try {
      if (usesLibcrypto) {
        return deriveWithLibcrypto(clusterSecret.getBytes(UTF_8), salt);
      }
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA512")
          .generateSecret(
              new PBEKeySpec(
                  clusterSecret.toCharArray(), salt, ITERATION_COUNT, KEY_LENGTH * Byte.SIZE))
          .getEncoded();
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot derive a key from cluster_secret", cause);
    }
  }

  private static byte[] deriveWithLibcrypto(byte[] secret, byte[] salt)
      throws GeneralSecurityException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment key = arena.allocate(KEY_LENGTH);
      Object result =
          Libcrypto.linkFunction(
                  "PKCS5_PBKDF2_HMAC",
                  JAVA_INT,
                  ADDRESS,
                  JAVA_INT,
                  ADDRESS,
                  JAVA_INT,
                  JAVA_INT,
                  ADDRESS,
                  JAVA_INT,
                  ADDRESS)
              .invoke(
                  arena.allocateFrom(JAVA_BYTE, secret),
                  secret.length,
                  arena.allocateFrom(JAVA_BYTE, salt),
                  salt.length,
                  ITERATION_COUNT,
                  (MemorySegment) Libcrypto.linkFunction("EVP_sha512", ADDRESS).invokeExact(),
                  KEY_LENGTH,
                  key);
      Libcrypto.requireSuccess("PKCS5_PBKDF2_HMAC", (int) result);
      return key.toArray(JAVA_BYTE);
    } catch (Throwable cause) {
      throw new GeneralSecurityException("libcrypto has no PBKDF2-HMAC-SHA512", cause);
    }
  }
}

package io.stategrid.internal.transport;

import java.security.GeneralSecurityException;

/** AES-256-GCM with one key, in place. The associated data begins with the nonce. */
interface AesGcm {
  int NONCE_LENGTH = 12;
  int ASSOCIATED_DATA_LENGTH = NONCE_LENGTH + Long.BYTES + Integer.BYTES + Byte.BYTES;
  int TAG_LENGTH = SectionGuard.MAX_TAG_LENGTH;

  /** Creates the ciphers of one thread. */
  @FunctionalInterface
  interface Factory {
    AesGcm createCipher(byte[] key) throws GeneralSecurityException;
  }

  /** Returns the factory for the system's libcrypto if it is installed, and else for the JDK. */
  static Factory createFactory() {
    return Libcrypto.isAvailable() ? LibcryptoAesGcm.createFactory() : JdkAesGcm::new;
  }

  /** Encrypts {@code [offset, limit)} and appends the tag. */
  void encrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException;

  /** Decrypts {@code [offset, limit)}, which ends in the tag. Returns false if the tag is wrong. */
  boolean decrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException;

  /** Frees native memory now, instead of after a garbage collection. No call may follow. */
  default void close() {}
}

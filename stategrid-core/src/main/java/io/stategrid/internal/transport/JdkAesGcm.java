package io.stategrid.internal.transport;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's implementation. It allocates about 3 KB for each packet. */
final class JdkAesGcm implements AesGcm {
  private final SecretKey key;
  private final Cipher cipher;

  JdkAesGcm(byte[] key) throws GeneralSecurityException {
    this.key = new SecretKeySpec(key, "AES");
    cipher = Cipher.getInstance("AES/GCM/NoPadding");
  }

  @Override
  public void encrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException {
    applyCipher(Cipher.ENCRYPT_MODE, associatedData, bytes, offset, limit);
  }

  @Override
  public boolean decrypt(byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException {
    try {
      applyCipher(Cipher.DECRYPT_MODE, associatedData, bytes, offset, limit);
      return true;
    } catch (AEADBadTagException _) {
      return false;
    }
  }

  private void applyCipher(int mode, byte[] associatedData, byte[] bytes, int offset, int limit)
      throws GeneralSecurityException {
    cipher.init(
        mode, key, new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, associatedData, 0, NONCE_LENGTH));
    cipher.updateAAD(associatedData);
    cipher.doFinal(bytes, offset, limit - offset, bytes, offset);
  }
}

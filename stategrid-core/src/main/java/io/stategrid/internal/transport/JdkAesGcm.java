package io.stategrid.internal.transport;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The JDK's implementation. It allocates about 3 KB for each packet. */
final class JdkAesGcm implements AesGcm {
  private final SecretKey key;
  private final Cipher cipher;
  private byte[] stagedBytes = new byte[0];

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
  public boolean decrypt(
      byte[] associatedData, DirectBuffer source, int offset, int limit, MutableDirectBuffer target)
      throws GeneralSecurityException {
    int length = limit - offset;
    if (stagedBytes.length < length) {
      stagedBytes = new byte[2 * length];
    }
    source.getBytes(offset, stagedBytes, 0, length);
    try {
      applyCipher(Cipher.DECRYPT_MODE, associatedData, stagedBytes, 0, length);
      target.putBytes(offset, stagedBytes, 0, length - TAG_LENGTH);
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

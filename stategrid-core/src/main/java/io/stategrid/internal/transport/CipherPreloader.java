package io.stategrid.internal.transport;

import java.security.GeneralSecurityException;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The slow first steps of encryption, which other threads can take while a member starts. */
public final class CipherPreloader {
  private CipherPreloader() {}

  /** Derives the key of a cluster, which its transport then finds in the cache. */
  public static void deriveKey(String clusterSecret, String clusterName) {
    MasterKeys.getKey(clusterSecret, clusterName);
  }

  /** Loads the JDK's providers and links libcrypto, by encrypting nothing with a key of zeros. */
  public static void linkCipher() {
    try {
      SecretKeySpec masterKey = new SecretKeySpec(new byte[MasterKeys.KEY_LENGTH], "HKDF-PRK");
      byte[] key =
          KDF.getInstance("HKDF-SHA256")
              .deriveData(HKDFParameterSpec.expandOnly(masterKey, null, MasterKeys.KEY_LENGTH));
      AesGcm cipher = AesGcm.createFactory().createCipher(key);
      cipher.encrypt(new byte[AesGcm.ASSOCIATED_DATA_LENGTH], new byte[AesGcm.TAG_LENGTH], 0, 0);
      cipher.close();
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot use AES-GCM", cause);
    }
  }
}

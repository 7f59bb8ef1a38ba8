package io.stategrid.internal.transport;

import io.stategrid.GridConfig;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Protects the records of one connection at a time: with AES-256-GCM, or with CRC32C in a cluster
 * that has no secret. A record is valid only at its position, in its direction and its connection.
 *
 * <pre>
 * key    HKDF-Expand(master key, "stream" | sender's greeting | receiver's greeting)
 * nonce  the number of earlier records in this direction i64 | 0 i32
 * </pre>
 *
 * <p>Each end uses a greeting only once. As for datagrams, it seals with its own secret, and opens
 * with any that it accepts. For one thread at a time.
 */
public final class StreamGuard {
  public static final int MAX_TAG_LENGTH = AesGcm.TAG_LENGTH;

  private static final byte[] LABEL = "stream".getBytes(StandardCharsets.US_ASCII);

  private final List<SecretKeySpec> masterKeys;
  private final AesGcm.@Nullable Factory cipherFactory;
  private final UnsafeBuffer opened = new UnsafeBuffer();
  private final ByteBuffer associatedData = ByteBuffer.allocate(AesGcm.ASSOCIATED_DATA_LENGTH);
  private final CRC32C checksum = new CRC32C();

  /** One for each accepted secret, until the first record has shown the peer's. */
  private final List<AesGcm> openingCiphers = new ArrayList<>();

  private @Nullable AesGcm sealingCipher;
  private long sealedCount;
  private long openedCount;

  /** Creates a guard for records of up to {@code maxLength} bytes with their tag. */
  public StreamGuard(GridConfig config, int maxLength) {
    masterKeys =
        SectionGuard.listSecrets(config).stream()
            .map(secret -> CipherGuard.loadMasterKey(secret, config.getClusterName()))
            .toList();
    cipherFactory = masterKeys.isEmpty() ? null : AesGcm.createFactory();
    opened.wrap(ByteBuffer.allocateDirect(masterKeys.isEmpty() ? 0 : maxLength));
  }

  public int getTagLength() {
    return cipherFactory == null ? Integer.BYTES : AesGcm.TAG_LENGTH;
  }

  /** Ends the previous connection, and derives the keys of the next. */
  public void beginConnection(byte[] localGreeting, byte[] remoteGreeting)
      throws GeneralSecurityException {
    sealedCount = 0;
    openedCount = 0;
    if (cipherFactory == null) {
      return;
    }
    if (sealingCipher != null) {
      sealingCipher.close();
    }
    openingCiphers.forEach(AesGcm::close);
    openingCiphers.clear();
    sealingCipher =
        cipherFactory.createCipher(deriveKey(masterKeys.getFirst(), localGreeting, remoteGreeting));
    for (SecretKeySpec masterKey : masterKeys) {
      openingCiphers.add(
          cipherFactory.createCipher(deriveKey(masterKey, remoteGreeting, localGreeting)));
    }
  }

  /** Seals the first {@code length} bytes of an array's {@code record}, and appends the tag. */
  public void seal(MutableDirectBuffer record, int length) throws GeneralSecurityException {
    byte[] context = encodeContext(sealedCount++, length);
    if (sealingCipher == null) {
      record.putInt(length, computeChecksum(context, record, length));
    } else {
      sealingCipher.encrypt(context, record.byteArray(), 0, length);
    }
  }

  /**
   * Returns the {@code length} bytes before the tag in an array's {@code record}, if it is valid.
   */
  public @Nullable DirectBuffer open(DirectBuffer record, int length)
      throws GeneralSecurityException {
    byte[] context = encodeContext(openedCount++, length);
    if (cipherFactory == null) {
      return record.getInt(length) == computeChecksum(context, record, length) ? record : null;
    }
    while (!openingCiphers.isEmpty()) {
      if (openingCiphers.getFirst().decrypt(context, record, 0, length + getTagLength(), opened)) {
        while (openingCiphers.size() > 1) {
          openingCiphers.removeLast().close();
        }
        return opened;
      }
      openingCiphers.removeFirst().close();
    }
    return null;
  }

  private byte[] encodeContext(long sequence, int length) {
    return associatedData.putLong(0, sequence).putInt(AesGcm.NONCE_LENGTH, length).array();
  }

  private int computeChecksum(byte[] context, DirectBuffer record, int length) {
    checksum.reset();
    checksum.update(context);
    checksum.update(record.byteArray(), 0, length);
    return (int) checksum.getValue();
  }

  private static byte[] deriveKey(SecretKeySpec masterKey, byte[] sender, byte[] receiver)
      throws GeneralSecurityException {
    ByteBuffer info = ByteBuffer.allocate(LABEL.length + sender.length + receiver.length);
    return CipherGuard.expandKey(masterKey, info.put(LABEL).put(sender).put(receiver).array());
  }
}

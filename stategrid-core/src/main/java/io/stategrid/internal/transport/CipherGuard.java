package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and authenticates with AES-256-GCM, and refuses replayed packets. Nothing changes its
 * state before it has been authenticated.
 *
 * <pre>
 * key         HKDF-Expand(master key, sourceMemberId i64 | sequence / SECTIONS_PER_KEY i64)
 * nonce       sequence i64 | section i32
 * associated  nonce | sourceMemberId i64 | length i32 | protocol version u8
 * </pre>
 *
 * <p>A member id is new at every start. A body is shared by many heads, each of which names its
 * sequence number, so no other body is valid after that head.
 */
final class CipherGuard implements SectionGuard {
  /** Beyond this, only the highest sequence of the source that has been silent longest is kept. */
  static final int MAX_SOURCE_COUNT = 8192;

  /** Of at most 64 KiB each: within the 2^38.5 bytes that RFC 8446, section 5.5, allows a key. */
  static final long SECTIONS_PER_KEY = 1L << 22;

  private final SecretKeySpec masterKey;
  private final AesGcm.Factory cipherFactory;
  private final Source localSource;
  private final Long2ObjectHashMap<Source> sources = new Long2ObjectHashMap<>();

  /**
   * By member id. Never shrinks, or a recorded command of an old client would be accepted again.
   */
  private final Long2LongHashMap evictedSequences = new Long2LongHashMap(0);

  private final ByteBuffer associatedData = ByteBuffer.allocate(AesGcm.ASSOCIATED_DATA_LENGTH);
  private final byte[] openedBytes = new byte[DatagramEndpoint.MAX_DATAGRAM_LENGTH];
  private final UnsafeBuffer openedPacket = new UnsafeBuffer(openedBytes);
  private long acceptedCount;

  CipherGuard(
      String clusterSecret, String clusterName, long localMemberId, AesGcm.Factory cipherFactory) {
    masterKey = new SecretKeySpec(MasterKeys.getKey(clusterSecret, clusterName), "HKDF-PRK");
    this.cipherFactory = cipherFactory;
    localSource = new Source(localMemberId, 0);
  }

  @Override
  public byte getPacketKind() {
    return PacketFormat.KIND_ENCRYPTED;
  }

  @Override
  public int getTagLength() {
    return MAX_TAG_LENGTH;
  }

  @Override
  public void seal(Section section, long sequence, byte[] bytes, int offset, int limit) {
    long source = localSource.memberId;
    long generation = sequence / SECTIONS_PER_KEY;
    try {
      AesGcm cipher = localSource.findCipher(generation);
      boolean isNew = cipher == null;
      cipher = cipher == null ? createCipher(source, generation) : cipher;
      cipher.encrypt(
          encodeContext(section, source, sequence, limit - offset), bytes, offset, limit);
      if (isNew) {
        localSource.addCipher(generation, cipher);
      }
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot encrypt sequence=" + sequence, cause);
    }
  }

  @Override
  public @Nullable DirectBuffer open(
      Section section, long source, long sequence, DirectBuffer packet, int offset, int limit) {
    packet.getBytes(offset, openedBytes, offset, limit - offset);
    byte[] context = encodeContext(section, source, sequence, limit - offset - MAX_TAG_LENGTH);
    long generation = sequence / SECTIONS_PER_KEY;
    Source sender = sources.get(source);
    AesGcm cachedCipher = sender == null ? null : sender.findCipher(generation);
    try {
      if (cachedCipher != null) {
        return cachedCipher.decrypt(context, openedBytes, offset, limit) ? openedPacket : null;
      }
      AesGcm cipher = createCipher(source, generation);
      if (!cipher.decrypt(context, openedBytes, offset, limit)) {
        cipher.close();
        return null;
      }
      (sender != null ? sender : addSource(source)).addCipher(generation, cipher);
      return openedPacket;
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot decrypt sequence=" + sequence, cause);
    }
  }

  @Override
  public boolean acceptSequence(long source, long sequence) {
    Source sender = sources.get(source);
    if (sender == null || !sender.window.acceptSequence(sequence)) {
      return false;
    }
    sender.lastAcceptedCount = ++acceptedCount;
    return true;
  }

  private byte[] encodeContext(Section section, long source, long sequence, int length) {
    associatedData.clear().putLong(sequence).putInt(section.code);
    return associatedData.putLong(source).putInt(length).put(PacketFormat.VERSION).array();
  }

  private Source addSource(long memberId) {
    if (sources.size() >= MAX_SOURCE_COUNT) {
      sources.values().stream()
          .min(Comparator.comparingLong(candidate -> candidate.lastAcceptedCount))
          .ifPresent(this::evictSource);
    }
    Source source = new Source(memberId, evictedSequences.remove(memberId));
    sources.put(memberId, source);
    return source;
  }

  private void evictSource(Source source) {
    sources.remove(source.memberId);
    if (source.window.getHighestSequence() > 0) {
      evictedSequences.put(source.memberId, source.window.getHighestSequence());
    }
  }

  private AesGcm createCipher(long memberId, long generation) throws GeneralSecurityException {
    byte[] info = ByteBuffer.allocate(2 * Long.BYTES).putLong(memberId).putLong(generation).array();
    return cipherFactory.createCipher(
        KDF.getInstance("HKDF-SHA256")
            .deriveData(HKDFParameterSpec.expandOnly(masterKey, info, MasterKeys.KEY_LENGTH)));
  }

  /** Keeps the ciphers of its two newest keys, since packets around a key change can use both. */
  private static final class Source {
    final long memberId;
    final ReplayWindow window;
    long lastAcceptedCount;
    private final @Nullable AesGcm[] ciphers = new AesGcm[2];
    private final long[] generations = {Long.MIN_VALUE, Long.MIN_VALUE};

    Source(long memberId, long expiredSequence) {
      this.memberId = memberId;
      window = new ReplayWindow(expiredSequence);
    }

    @Nullable AesGcm findCipher(long generation) {
      int index = (int) generation & 1;
      return generations[index] == generation ? ciphers[index] : null;
    }

    /** Takes ownership of {@code cipher}. That of a replayed old packet displaces no newer one. */
    void addCipher(long generation, AesGcm cipher) {
      int index = (int) generation & 1;
      AesGcm unused = cipher;
      if (generation > generations[index]) {
        unused = ciphers[index];
        ciphers[index] = cipher;
        generations[index] = generation;
      }
      if (unused != null) {
        unused.close();
      }
    }
  }
}

package io.stategrid.internal.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stategrid.internal.platform.DatagramEndpoint;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Comparator;
import java.util.List;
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
 * keyId       the first 2 bytes of HKDF-Expand(master key, "key id")
 * key         HKDF-Expand(master key, sourceMemberId i64 | sequence / SECTIONS_PER_KEY i64)
 * nonce       sequence i64 | section i32
 * associated  nonce | sourceMemberId i64 | length i32 | protocol version u8
 * </pre>
 *
 * <p>A member id is new at every start. A body is shared by many heads, each of which names its
 * sequence number, so no other body is valid after that head.
 *
 * <p>A process seals with one secret for its whole life, and opens with any that it accepts.
 */
final class CipherGuard implements SectionGuard {
  /** Beyond this, only the highest sequence of the source that has been silent longest is kept. */
  static final int MAX_SOURCE_COUNT = 8192;

  /** Of at most 64 KiB each: within the 2^38.5 bytes that RFC 8446, section 5.5, allows a key. */
  static final long SECTIONS_PER_KEY = 1L << 22;

  private record MasterKey(SecretKeySpec key, char id) {}

  private final List<MasterKey> acceptedKeys;
  private final AesGcm.Factory cipherFactory;
  private final Source localSource;
  private final Long2ObjectHashMap<Source> sources = new Long2ObjectHashMap<>();

  /**
   * By member id. Never shrinks, or a recorded command of an old client would be accepted again.
   */
  private final Long2LongHashMap evictedSequences = new Long2LongHashMap(0);

  private final ByteBuffer associatedData = ByteBuffer.allocate(AesGcm.ASSOCIATED_DATA_LENGTH);
  private final UnsafeBuffer openedPacket =
      new UnsafeBuffer(ByteBuffer.allocateDirect(DatagramEndpoint.MAX_DATAGRAM_LENGTH));
  private long acceptedCount;

  /** Creates a guard that seals with the first of {@code secrets}, and opens with all. */
  CipherGuard(
      List<String> secrets, String clusterName, long localMemberId, AesGcm.Factory cipherFactory) {
    acceptedKeys = secrets.stream().map(secret -> deriveMasterKey(secret, clusterName)).toList();
    this.cipherFactory = cipherFactory;
    localSource = new Source(localMemberId, acceptedKeys.getFirst(), 0);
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
  public char getKeyId() {
    return localSource.masterKey.id;
  }

  @Override
  public void seal(Section section, long sequence, byte[] bytes, int offset, int limit) {
    long source = localSource.memberId;
    long generation = sequence / SECTIONS_PER_KEY;
    try {
      AesGcm cipher = localSource.findCipher(generation);
      boolean isNew = cipher == null;
      cipher = cipher == null ? createCipher(localSource.masterKey, source, generation) : cipher;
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
      Section section,
      long source,
      char keyId,
      long sequence,
      DirectBuffer packet,
      int offset,
      int limit) {
    byte[] context = encodeContext(section, source, sequence, limit - offset - MAX_TAG_LENGTH);
    long generation = sequence / SECTIONS_PER_KEY;
    Source sender = sources.get(source);
    if (sender != null && sender.masterKey.id != keyId) {
      return null;
    }
    AesGcm cachedCipher = sender == null ? null : sender.findCipher(generation);
    try {
      if (cachedCipher != null) {
        return cachedCipher.decrypt(context, packet, offset, limit, openedPacket)
            ? openedPacket
            : null;
      }
      // Two secrets can have the same id.
      for (MasterKey masterKey : sender == null ? acceptedKeys : List.of(sender.masterKey)) {
        if (masterKey.id == keyId) {
          AesGcm cipher = createCipher(masterKey, source, generation);
          if (cipher.decrypt(context, packet, offset, limit, openedPacket)) {
            (sender != null ? sender : addSource(source, masterKey)).addCipher(generation, cipher);
            return openedPacket;
          }
          cipher.close();
        }
      }
      return null;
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

  private Source addSource(long memberId, MasterKey masterKey) {
    if (sources.size() >= MAX_SOURCE_COUNT) {
      sources.values().stream()
          .min(Comparator.comparingLong(candidate -> candidate.lastAcceptedCount))
          .ifPresent(this::evictSource);
    }
    Source source = new Source(memberId, masterKey, evictedSequences.remove(memberId));
    sources.put(memberId, source);
    return source;
  }

  private void evictSource(Source source) {
    sources.remove(source.memberId);
    if (source.window.getHighestSequence() > 0) {
      evictedSequences.put(source.memberId, source.window.getHighestSequence());
    }
  }

  private AesGcm createCipher(MasterKey masterKey, long memberId, long generation)
      throws GeneralSecurityException {
    byte[] info = ByteBuffer.allocate(2 * Long.BYTES).putLong(memberId).putLong(generation).array();
    return cipherFactory.createCipher(expandKey(masterKey.key, info));
  }

  private static MasterKey deriveMasterKey(String secret, String clusterName) {
    SecretKeySpec key = loadMasterKey(secret, clusterName);
    try {
      return new MasterKey(
          key, ByteBuffer.wrap(expandKey(key, "key id".getBytes(US_ASCII))).getChar());
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot derive a key id from cluster_secret", cause);
    }
  }

  static SecretKeySpec loadMasterKey(String secret, String clusterName) {
    return new SecretKeySpec(MasterKeys.getKey(secret, clusterName), "HKDF-PRK");
  }

  static byte[] expandKey(SecretKeySpec key, byte[] info) throws GeneralSecurityException {
    return KDF.getInstance("HKDF-SHA256")
        .deriveData(HKDFParameterSpec.expandOnly(key, info, MasterKeys.KEY_LENGTH));
  }

  /** Keeps the ciphers of its two newest keys, since packets around a key change can use both. */
  private static final class Source {
    final long memberId;
    final MasterKey masterKey;
    final ReplayWindow window;
    long lastAcceptedCount;
    private final @Nullable AesGcm[] ciphers = new AesGcm[2];
    private final long[] generations = {Long.MIN_VALUE, Long.MIN_VALUE};

    Source(long memberId, MasterKey masterKey, long expiredSequence) {
      this.masterKey = masterKey;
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

package io.stategrid.internal.transport;

import io.stategrid.GridConfig;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Protects the head or the body of a packet with a tag, bound to its kind, source and sequence
 * number.
 */
interface SectionGuard {
  int MAX_TAG_LENGTH = 16;

  /** Returns the guard for the secrets of {@code config}. */
  static SectionGuard create(GridConfig config, long memberId) {
    List<String> secrets = listSecrets(config);
    return secrets.isEmpty()
        ? new ChecksumGuard(memberId)
        : new CipherGuard(secrets, config.getClusterName(), memberId, AesGcm.createFactory());
  }

  /** Returns the secret that seals, and then any other that is accepted. */
  static List<String> listSecrets(GridConfig config) {
    return Stream.of(config.getClusterSecret(), config.getAcceptedClusterSecret())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the kind of the packets that this guard seals and opens. */
  byte getPacketKind();

  int getTagLength();

  /** Returns the id of the secret with which this guard seals; 0 without a secret. */
  char getKeyId();

  /** Seals {@code [offset, limit)} in place and appends the tag. No sequence is used twice. */
  void seal(Section section, long sequence, byte[] bytes, int offset, int limit);

  /**
   * Verifies the section {@code [offset, limit)}, which includes its tag.
   *
   * @return the buffer that holds the section's content at the same offset, which is the same for
   *     all sections of a packet; null if the key is unknown or the tag is wrong
   */
  @Nullable DirectBuffer open(
      Section section,
      long source,
      char keyId,
      long sequence,
      DirectBuffer packet,
      int offset,
      int limit);

  /** Returns false if a packet whose head was just opened may have been accepted before. */
  boolean acceptSequence(long source, long sequence);
}

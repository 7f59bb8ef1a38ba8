package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Protects the head or the body of a packet with a tag, bound to its kind, source and sequence
 * number.
 */
interface SectionGuard {
  int MAX_TAG_LENGTH = 16;

  /** Returns the kind of the packets that this guard seals and opens. */
  byte getPacketKind();

  int getTagLength();

  /** Seals {@code [offset, limit)} in place and appends the tag. No sequence is used twice. */
  void seal(Section section, long sequence, byte[] bytes, int offset, int limit);

  /**
   * Verifies the section {@code [offset, limit)}, which includes its tag.
   *
   * @return the buffer that holds the section's content at the same offset, which is the same for
   *     all sections of a packet; null if the tag is wrong
   */
  @Nullable DirectBuffer open(
      Section section, long source, long sequence, DirectBuffer packet, int offset, int limit);

  /** Returns false if a packet whose head was just opened may have been accepted before. */
  boolean acceptSequence(long source, long sequence);
}

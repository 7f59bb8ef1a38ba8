package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Counts the packets to one member, and detects lasting loss from that member's counts. Long
 * packets are counted separately, because heartbeats pass a link with a wrong MTU.
 */
final class LossMeter {
  /** The longest UDP payload that every IPv6 path carries. */
  private static final int MAX_SHORT_LENGTH = 1232;

  private static final int SIZE_CLASS_COUNT = 2;

  /** Each received packet subtracts 1, so the score rises from a loss rate of about 6%. */
  private static final int SCORE_PER_GAP = 16;

  private static final int LOSSY_SCORE = 8 * SCORE_PER_GAP;

  /** A count that is further behind was restarted by its sender. */
  private static final int MAX_REORDER_DISTANCE = 256;

  private final short[] sentCounts = new short[SIZE_CLASS_COUNT];
  private final short[] remoteCounts = new short[SIZE_CLASS_COUNT];
  private final int[] scores = new int[SIZE_CLASS_COUNT];

  /** Counts an outgoing packet of {@code length} bytes, and writes the counts to its head. */
  void writeCounts(MutableDirectBuffer head, int length) {
    sentCounts[getSizeClass(length)]++;
    for (int sizeClass = 0; sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
      head.putShort(getCountOffset(sizeClass), sentCounts[sizeClass]);
    }
  }

  /**
   * Returns whether {@code packet} follows a gap on a link that has many. Consecutive losses are
   * one gap, so that an outage, or a pause that overflows the socket, does not make a link lossy.
   */
  boolean observePacket(DirectBuffer packet, int length) {
    boolean isLossy = false;
    for (int sizeClass = 0; sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
      short count = packet.getShort(getCountOffset(sizeClass));
      int advance = (short) (count - remoteCounts[sizeClass]);
      if (advance > 0 || advance < -MAX_REORDER_DISTANCE) {
        remoteCounts[sizeClass] = count;
      }
      int receivedCount = sizeClass == getSizeClass(length) ? 1 : 0;
      int score = scores[sizeClass] - receivedCount;
      if (advance > receivedCount) {
        score += SCORE_PER_GAP;
        isLossy |= score >= LOSSY_SCORE;
      } else if (advance <= 0) {
        score -= receivedCount * SCORE_PER_GAP; // A reordered packet was counted as a gap.
      }
      scores[sizeClass] = Math.clamp(score, 0, LOSSY_SCORE);
    }
    return isLossy;
  }

  private static int getSizeClass(int length) {
    return length > MAX_SHORT_LENGTH ? 1 : 0;
  }

  private static int getCountOffset(int sizeClass) {
    return PacketFormat.PACKET_COUNTS_OFFSET + sizeClass * Short.BYTES;
  }
}

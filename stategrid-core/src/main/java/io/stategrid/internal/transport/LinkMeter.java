package io.stategrid.internal.transport;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Measures the loss and the delay of the packets from one member. Each packet's head carries the
 * sender's packet counts and its own measurements, so both ends know both directions.
 *
 * <p>Neither figure rises because a process pauses. Consecutive losses count once, and the delay is
 * the minimum of a window.
 */
final class LinkMeter {
  /** Added to the loss in a head if {@link #isFaulty}. */
  private static final int FAULTY_FLAG = 128;

  /** The longest UDP payload that every IPv6 path carries. */
  private static final int MAX_SHORT_LENGTH = 1232;

  private static final int FAULTY_MASK = 0b11111;
  private static final long LONG_HISTORY_LIFETIME_NS = 3_000_000_000L;

  /** This many consecutive short packets are lost by an outage, or by a full socket buffer. */
  private static final int MIN_OUTAGE_PACKET_COUNT = 4;

  /** A count that is further behind was restarted by its sender. */
  private static final int MAX_REORDER_DISTANCE = 256;

  private static final long MIN_WINDOW_NS = 30_000_000;
  private static final long MAX_WINDOW_NS = 200_000_000;
  private static final int MIN_WINDOW_SAMPLE_COUNT = 4;
  private static final int MAX_DELAY_MS = 255;

  /** The packets of one size class. Heartbeats pass a link whose MTU is wrong. */
  private static final class LossHistory {
    final int length;
    short sentCount;
    short remoteCount;

    /** Has a 1 for each gap and a 0 for each received packet; the newest is the lowest bit. */
    long gapBits;

    LossHistory(int length) {
      this.length = length;
    }

    /** Returns how many packets are missing before one with {@code count}; negative if late. */
    int updateCount(short count, boolean isReceived) {
      int advance = (short) (count - remoteCount);
      if (advance > 0 || advance < -MAX_REORDER_DISTANCE) {
        remoteCount = count;
      }
      return isReceived ? advance - 1 : Math.max(0, advance);
    }

    void addPackets(int missingCount, boolean isReceived) {
      if (missingCount < 0) {
        gapBits &= gapBits - 1; // A reordered packet was counted as a gap.
      } else {
        gapBits = (missingCount > 0 ? gapBits << 1 | 1 : gapBits) << (isReceived ? 1 : 0);
      }
    }

    int getLossPercent() {
      return Long.bitCount(gapBits << (Long.SIZE - length)) * 100 / length;
    }
  }

  private final LossHistory shortPackets = new LossHistory(64);
  private final LossHistory longPackets = new LossHistory(24);
  private long longPacketTimeNs;
  private long windowStartNs;
  private long windowMinDelayNs = Long.MAX_VALUE;
  private int windowSampleCount;
  private long activeUntilNs = Long.MIN_VALUE;
  private int inboundDelayMs;
  private int outboundDelayMs;
  private int outboundLossPercent;
  private boolean isOutboundFaulty;

  /** Counts an outgoing packet of {@code length} bytes, and completes its head. */
  void writeHead(MutableDirectBuffer head, int length) {
    (length > MAX_SHORT_LENGTH ? longPackets : shortPackets).sentCount++;
    head.putShort(PacketFormat.SHORT_PACKET_COUNT_OFFSET, shortPackets.sentCount);
    head.putShort(PacketFormat.LONG_PACKET_COUNT_OFFSET, longPackets.sentCount);
    head.putByte(
        PacketFormat.LOSS_PERCENT_OFFSET,
        (byte) (getInboundLossPercent() | (isInboundFaulty() ? FAULTY_FLAG : 0)));
    head.putByte(PacketFormat.DELAY_MS_OFFSET, (byte) inboundDelayMs);
  }

  void observePacket(DirectBuffer packet, int length, long nowNs) {
    boolean isLong = length > MAX_SHORT_LENGTH;
    int missingShortCount =
        shortPackets.updateCount(packet.getShort(PacketFormat.SHORT_PACKET_COUNT_OFFSET), !isLong);
    int missingLongCount =
        longPackets.updateCount(packet.getShort(PacketFormat.LONG_PACKET_COUNT_OFFSET), isLong);
    shortPackets.addPackets(missingShortCount, !isLong);
    if (isLong || missingLongCount > 0) {
      longPacketTimeNs = nowNs;
      longPackets.addPackets(
          missingShortCount < MIN_OUTAGE_PACKET_COUNT ? missingLongCount : 0, isLong);
    } else if (nowNs - longPacketTimeNs > LONG_HISTORY_LIFETIME_NS) {
      longPackets.gapBits = 0;
    }
    byte loss = packet.getByte(PacketFormat.LOSS_PERCENT_OFFSET);
    outboundLossPercent = loss & (FAULTY_FLAG - 1);
    isOutboundFaulty = (loss & FAULTY_FLAG) != 0;
    outboundDelayMs = Byte.toUnsignedInt(packet.getByte(PacketFormat.DELAY_MS_OFFSET));
  }

  /** Records a packet's time in the network, plus the least delay of the opposite direction. */
  void observeDelay(long delayNs, long nowNs) {
    windowMinDelayNs = Math.min(windowMinDelayNs, delayNs);
    if (++windowSampleCount >= MIN_WINDOW_SAMPLE_COUNT && nowNs - windowStartNs >= MIN_WINDOW_NS) {
      inboundDelayMs = Math.clamp(windowMinDelayNs / 1_000_000, 0, MAX_DELAY_MS);
      if (nowNs - windowStartNs <= MAX_WINDOW_NS) {
        activeUntilNs = nowNs + MAX_WINDOW_NS;
      }
      windowStartNs = nowNs;
      windowMinDelayNs = Long.MAX_VALUE;
      windowSampleCount = 0;
    }
  }

  /** Returns whether packets arrive often enough for the measurements to be current. */
  boolean isActive(long nowNs) {
    return nowNs < activeUntilNs;
  }

  long getActiveUntilNs() {
    return activeUntilNs;
  }

  int getInboundLossPercent() {
    return Math.max(shortPackets.getLossPercent(), longPackets.getLossPercent());
  }

  /** Returns whether the latest long packets of either direction were all lost. */
  boolean isFaulty() {
    return isOutboundFaulty || isInboundFaulty();
  }

  private boolean isInboundFaulty() {
    return (longPackets.gapBits & FAULTY_MASK) == FAULTY_MASK;
  }

  /** Returns the delay of the worse direction. */
  int getDelayMs() {
    return Math.max(inboundDelayMs, outboundDelayMs);
  }

  /** Returns the loss of the worse direction. */
  int getLossPercent() {
    return Math.max(getInboundLossPercent(), outboundLossPercent);
  }
}

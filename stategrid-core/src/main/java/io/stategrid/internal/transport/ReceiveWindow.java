package io.stategrid.internal.transport;

import io.stategrid.internal.transport.TransportCounters.Counter;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Puts the authenticated segments from one source in order, joins them to packets, and decides when
 * the source needs an acknowledgement or a NAK. Without the order, each repaired loss would also be
 * a gap for the protocols above, which would fetch the same data again.
 */
final class ReceiveWindow {
  /** The source has given up by then. */
  private static final long MAX_WAIT_NS = SendQueue.MAX_LIFETIME_NS;

  /** Receives the packets of a source in their order. */
  interface PacketHandler {
    /** {@code wasHeld} says that the packet has been passed to {@link #onEarlyPacket} before. */
    void onPacket(PacketContent packet, boolean wasHeld);

    /** Receives a packet of one segment that must wait for a gap before it. */
    void onEarlyPacket(PacketContent packet);
  }

  private final BufferPool pool;
  private final RoundTripEstimator roundTrip;
  private final TransportCounters counters;
  private final StoredContent assembly = new StoredContent();
  private @Nullable StoredContent[] slots = new StoredContent[0];
  private int heldCount;

  /** Every lower number has been delivered or skipped. */
  private long expectedNumber;

  /** Every lower number is known to have been sent. */
  private long endNumber;

  private long newestSequence;
  private long lastArrivalNs;
  private long progressNs;
  private long nakTimerStartNs;
  private int nakTimeoutCount;
  private boolean isAcknowledgementDue;
  private boolean isNakDue;

  /** Whether the source has been told of the current gap. */
  private boolean isGapReported;

  ReceiveWindow(BufferPool pool, RoundTripEstimator roundTrip, TransportCounters counters) {
    this.pool = pool;
    this.roundTrip = roundTrip;
    this.counters = counters;
  }

  /**
   * Handles a datagram.
   *
   * @param number its number, or the source's next one if it is not {@link PacketFormat#NUMBERED}
   * @param oldestNumber the lowest number that the source can still repeat
   */
  void onDatagram(
      long sequence,
      long number,
      long oldestNumber,
      PacketContent content,
      PacketHandler handler,
      long nowNs) {
    boolean hadGap = hasGap();
    if (!isIncomplete()) {
      recordProgress(nowNs);
    }
    skipTo(oldestNumber, handler, nowNs);
    boolean isNumbered = content.hasFlag(PacketFormat.NUMBERED);
    // The source needs to hear of a gap that opens or fills, not of each segment behind it.
    boolean isNews = number > endNumber || (isNumbered && number < endNumber);
    endNumber = Math.max(endNumber, isNumbered ? number + 1 : number);
    if (!isNumbered) {
      handler.onPacket(content, false);
    } else if (number == expectedNumber) {
      accept(content, false, nowNs, handler, nowNs);
      deliverHeld(handler, nowNs);
    } else if (number > expectedNumber && tryHold(number, content, nowNs) && content.isWhole()) {
      handler.onEarlyPacket(content);
    }
    // Only now: a handler may flush, and a NAK must not name a datagram that its bitmap lacks.
    newestSequence = Math.max(newestSequence, sequence);
    boolean isAckRequested = content.hasFlag(PacketFormat.ACK_REQUESTED);
    if (isAckRequested || (isNews && (hadGap || hasGap()))) {
      // A gap that opens and fills within one poll comes from a deferred datagram, and is no news.
      isAcknowledgementDue |= isAckRequested || isGapReported;
      isNakDue = hasGap();
      nakTimerStartNs = nowNs;
    }
    isGapReported &= hasGap();
  }

  /** Stops waiting for a source that has repaired nothing for as long as it keeps a segment. */
  void skipExpiredGaps(PacketHandler handler, long nowNs) {
    if (isIncomplete() && nowNs - progressNs >= MAX_WAIT_NS) {
      skipTo(endNumber, handler, nowNs);
      dropAssembly();
    }
  }

  long getExpectedNumber() {
    return expectedNumber;
  }

  /** Returns how long ago the segment before the expected one arrived, and notes the answer. */
  long takeAcknowledgementDelayNs(long nowNs) {
    isAcknowledgementDue = false;
    return nowNs - lastArrivalNs;
  }

  /** Has the next flush send a datagram to the source. */
  void requestAcknowledgement() {
    isAcknowledgementDue = true;
  }

  boolean isAcknowledgementDue() {
    return isAcknowledgementDue;
  }

  boolean isNakDue(long nowNs) {
    return isIncomplete() && (isNakDue || nowNs >= getNakTimeNs());
  }

  /** Writes a NAK in the {@link PacketFormat}, and returns its length. */
  int writeNak(MutableDirectBuffer buffer, long nowNs) {
    nakTimeoutCount += isNakDue ? 0 : 1;
    nakTimerStartNs = nowNs;
    isNakDue = false;
    isGapReported = true;
    int bitCount =
        Math.clamp(
            Math.min(endNumber - expectedNumber, slots.length - 1),
            0,
            PacketFormat.MAX_NUMBER_SPAN);
    int length = Long.BYTES + Math.ceilDiv(bitCount, Byte.SIZE);
    buffer.setMemory(0, length, (byte) 0);
    buffer.putLong(0, newestSequence);
    for (int index = 0; index < bitCount; index++) {
      if (findHeld(expectedNumber + index) != null) {
        int offset = Long.BYTES + index / Byte.SIZE;
        buffer.putByte(offset, (byte) (buffer.getByte(offset) | 1 << (index % Byte.SIZE)));
      }
    }
    return length;
  }

  /** Returns when an answer or a timer is due, or {@link Long#MAX_VALUE}. */
  long getDeadlineNs() {
    if (isAcknowledgementDue || (isNakDue && isIncomplete())) {
      return nakTimerStartNs;
    }
    return isIncomplete() ? Math.min(getNakTimeNs(), progressNs + MAX_WAIT_NS) : Long.MAX_VALUE;
  }

  private long getNakTimeNs() {
    return nakTimerStartNs + roundTrip.getTimeoutNs(nakTimeoutCount);
  }

  private boolean hasGap() {
    return expectedNumber < endNumber;
  }

  private boolean isIncomplete() {
    return hasGap() || !assembly.isEmpty();
  }

  private void recordProgress(long nowNs) {
    progressNs = nowNs;
    nakTimerStartNs = nowNs;
    nakTimeoutCount = 0;
  }

  /** Delivers what is held below {@code number}, and gives up what is missing. */
  private void skipTo(long number, PacketHandler handler, long nowNs) {
    while (expectedNumber < number) {
      dropAssembly();
      recordProgress(nowNs);
      expectedNumber = heldCount == 0 ? number : expectedNumber + 1;
      deliverHeld(handler, nowNs);
    }
  }

  private void deliverHeld(PacketHandler handler, long nowNs) {
    for (StoredContent held = findHeld(expectedNumber);
        held != null;
        held = findHeld(expectedNumber)) {
      heldCount--;
      try {
        accept(held.getContent(), true, held.arrivalNs, handler, nowNs);
      } finally {
        held.clear();
      }
    }
  }

  private void accept(
      PacketContent segment, boolean wasHeld, long arrivalNs, PacketHandler handler, long nowNs) {
    expectedNumber++;
    lastArrivalNs = arrivalNs;
    recordProgress(nowNs);
    if (!segment.hasFlag(PacketFormat.HAS_PREDECESSOR)) {
      dropAssembly();
      if (segment.isWhole()) {
        handler.onPacket(segment, wasHeld);
        return;
      }
      if (!assembly.tryStart(pool, PacketFormat.MAX_FRAMES_LENGTH, segment.flags)) {
        counters.increment(Counter.INCOMPLETE_PACKETS);
      }
    }
    if (assembly.isEmpty() || !assembly.tryAppend(segment)) {
      dropAssembly();
    } else if (!segment.hasFlag(PacketFormat.HAS_SUCCESSOR)) {
      assembly.clear();
      if (assembly.getContent().hasValidFrames()) {
        handler.onPacket(assembly.getContent(), false);
      } else {
        counters.increment(Counter.MALFORMED_PACKETS);
      }
    }
  }

  private void dropAssembly() {
    if (!assembly.isEmpty()) {
      counters.increment(Counter.INCOMPLETE_PACKETS);
      assembly.clear();
    }
  }

  /** Keeps a segment that follows a gap. One that does not fit stays unacknowledged. */
  private boolean tryHold(long number, PacketContent content, long nowNs) {
    if (number - expectedNumber >= PacketFormat.MAX_NUMBER_SPAN) {
      return false;
    }
    // One slot is spare: a segment keeps its own while it is delivered.
    while (number - expectedNumber >= slots.length - 1) {
      growSlots();
    }
    int index = (int) number & (slots.length - 1);
    StoredContent slot = slots[index];
    if (slot == null) {
      slot = new StoredContent();
      slots[index] = slot;
    }
    if (!slot.isEmpty() || !slot.tryStart(pool, content.getLength(), content.flags)) {
      return false;
    }
    slot.arrivalNs = nowNs;
    heldCount++;
    return slot.tryAppend(content);
  }

  private void growSlots() {
    @Nullable StoredContent[] grown = new StoredContent[Math.max(16, 2 * slots.length)];
    for (long number = expectedNumber; number < expectedNumber + slots.length; number++) {
      grown[(int) number & (grown.length - 1)] = slots[(int) number & (slots.length - 1)];
    }
    slots = grown;
  }

  private @Nullable StoredContent findHeld(long number) {
    StoredContent slot = heldCount == 0 ? null : slots[(int) number & (slots.length - 1)];
    return slot == null || slot.isEmpty() ? null : slot;
  }
}

package io.stategrid.internal.transport;

import io.stategrid.internal.transport.Segment.State;
import io.stategrid.internal.transport.TransportCounters.Counter;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The segments to one target, from their creation until they are acknowledged or expire. It decides
 * what may be sent, what is lost, and when to probe.
 *
 * <p>Acknowledgements travel in the heads of the target's own packets. A separate one is requested
 * only to keep the window open, for a repair, or for a length that the path has not yet carried.
 */
final class SendQueue {
  /** How long a segment is repaired, unless that leaves no time for a few attempts. */
  static final long MIN_LIFETIME_NS = 200_000_000;

  /** Also the longest backlog. */
  static final long MAX_LIFETIME_NS = 1_000_000_000;

  private static final int MAX_RETAINED_LENGTH = 2 * CongestionWindow.MAX_LENGTH;

  /** For this long after a loss, every tail is probed, also one that requested no answer. */
  private static final long LOSS_MEMORY_NS = 2_000_000_000L;

  private final CongestionWindow window = new CongestionWindow();
  private final BufferPool pool;
  private final RoundTripEstimator roundTrip;
  private final PathMtu pathMtu;
  private final TransportCounters counters;
  private Segment[] segments = new Segment[0];

  // oldestNumber <= sendNumber <= nextNumber
  private long oldestNumber;
  private long sendNumber;
  private long nextNumber;

  private int retainedLength;
  private int inFlightLength;
  private int lostCount;

  /** No segment below this number is lost. */
  private long repairNumber;

  /** An answer is due for the segments below this number. */
  private long awaitedNumber;

  private int unrequestedLength;
  private int unrequestedCount;
  private long lastSendNs;
  private long lossyUntilNs = Long.MIN_VALUE;
  private int probeCount;

  /** The newest datagram that the target has reported. */
  private long reportedSequence;

  /** At {@link #lossCheckNs}, the datagrams in flight below this sequence count as lost. */
  private long lossCheckSequence;

  private long lossCheckNs = Long.MAX_VALUE;

  SendQueue(
      long firstNumber,
      BufferPool pool,
      RoundTripEstimator roundTrip,
      PathMtu pathMtu,
      TransportCounters counters) {
    oldestNumber = firstNumber;
    sendNumber = firstNumber;
    nextNumber = firstNumber;
    this.pool = pool;
    this.roundTrip = roundTrip;
    this.pathMtu = pathMtu;
    this.counters = counters;
  }

  long getOldestNumber() {
    return oldestNumber;
  }

  long getSendNumber() {
    return sendNumber;
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Returns whether segments wait for the window. */
  boolean hasBacklog() {
    return sendNumber < nextNumber || lostCount > 0;
  }

  /** Returns whether a packet may be added. No target takes more of the pool than it leaves. */
  boolean hasRoom(int packetLength, long nowNs) {
    return retainedLength + packetLength <= Math.min(MAX_RETAINED_LENGTH, pool.getFreeLength())
        && (sendNumber == nextNumber || nowNs - get(sendNumber).timeNs < MAX_LIFETIME_NS);
  }

  /** Returns the empty segment that the next {@link #commitSegment} appends. */
  Segment claimSegment() {
    if (nextNumber - oldestNumber == segments.length) {
      Segment[] grown = new Segment[Math.max(4, 2 * segments.length)];
      for (long number = oldestNumber; number < oldestNumber + grown.length; number++) {
        grown[(int) number & (grown.length - 1)] =
            number < nextNumber ? get(number) : new Segment();
      }
      segments = grown;
    }
    return get(nextNumber);
  }

  void commitSegment(int flags, long nowNs) {
    Segment segment = get(nextNumber);
    segment.number = nextNumber++;
    segment.state = State.UNSENT;
    segment.flags = flags;
    segment.timeNs = nowNs;
    retainedLength += segment.getCharge();
  }

  /** Returns the oldest lost segment, or else the next new one, if the window admits it. */
  @Nullable Segment findSendable() {
    if (inFlightLength >= window.getLength()) {
      return null;
    }
    if (lostCount > 0) {
      repairNumber = Math.max(repairNumber, oldestNumber);
      while (get(repairNumber).state != State.LOST) {
        repairNumber++;
      }
      return get(repairNumber);
    }
    return sendNumber < nextNumber && sendNumber - oldestNumber < PacketFormat.MAX_NUMBER_SPAN
        ? get(sendNumber)
        : null;
  }

  /** Records a transmission, and returns whether it must request an acknowledgement. */
  boolean recordSend(Segment segment, long sequence, int datagramLength, long nowNs) {
    if (segment.state == State.UNSENT) {
      sendNumber++;
      segment.timeNs = nowNs;
    } else {
      counters.increment(Counter.DATAGRAMS_RETRANSMITTED);
    }
    setState(segment, State.IN_FLIGHT);
    segment.lastSequence = sequence;
    segment.datagramLength = datagramLength;
    lastSendNs = nowNs;
    window.recordSend(sequence, inFlightLength);
    unrequestedLength = Math.min(unrequestedLength + segment.getCharge(), inFlightLength);
    unrequestedCount = (int) Math.min(unrequestedCount + 1, sendNumber - oldestNumber);
    if (++segment.sendCount == 1
        && unrequestedLength < window.getLength() / 4
        && unrequestedCount < PacketFormat.MAX_NUMBER_SPAN / 4
        && pathMtu.isConfirmed(datagramLength)) {
      return false;
    }
    unrequestedLength = 0;
    unrequestedCount = 0;
    awaitedNumber = Math.max(awaitedNumber, segment.number + 1);
    return true;
  }

  /** Releases the segments below {@code number}, the last of which arrived {@code delayNs} ago. */
  void onAcknowledgement(long number, long delayNs, long nowNs) {
    if (number <= oldestNumber || number > sendNumber) {
      return;
    }
    Segment last = get(number - 1);
    long roundTripNs = nowNs - last.timeNs - delayNs;
    if (last.sendCount == 1 && delayNs < PacketFormat.MAX_ACK_DELAY_NS && roundTripNs > 0) {
      roundTrip.recordSample(roundTripNs);
    }
    while (oldestNumber < number) {
      markReceived(get(oldestNumber));
      removeOldest();
    }
  }

  /** Applies a NAK in {@code [offset, limit)}, whose bitmap begins at {@code firstNumber}. */
  void onNak(long firstNumber, DirectBuffer nak, int offset, int limit, long nowNs) {
    long sequence = nak.getLong(offset);
    int bitmapOffset = offset + Long.BYTES;
    long endNumber = Math.min(sendNumber, firstNumber + (long) (limit - bitmapOffset) * Byte.SIZE);
    for (long number = Math.max(firstNumber, oldestNumber); number < endNumber; number++) {
      int index = (int) (number - firstNumber);
      if ((nak.getByte(bitmapOffset + index / Byte.SIZE) >> (index % Byte.SIZE) & 1) != 0) {
        Segment segment = get(number);
        if (segment.lastSequence == sequence
            && sequence > reportedSequence
            && segment.sendCount == 1) {
          roundTrip.recordSample(nowNs - segment.timeNs);
        }
        markReceived(segment);
      }
    }
    awaitedNumber = sendNumber;
    if (sequence > reportedSequence) {
      reportedSequence = sequence;
      probeCount = 0;
      if (lossCheckNs == Long.MAX_VALUE) {
        scheduleLossCheck(nowNs);
      }
    }
  }

  /**
   * Marks the segments that a reported datagram overtook more than a reorder window ago. Returns
   * the longest of their datagrams, or 0.
   */
  int detectLosses(long nowNs) {
    if (nowNs < lossCheckNs) {
      return 0;
    }
    int maxLostLength = 0;
    int previousInFlightLength = inFlightLength;
    for (long number = oldestNumber; number < sendNumber; number++) {
      Segment segment = get(number);
      if (segment.state == State.IN_FLIGHT && segment.lastSequence < lossCheckSequence) {
        setState(segment, State.LOST);
        repairNumber = Math.min(repairNumber, number);
        maxLostLength = Math.max(maxLostLength, segment.datagramLength);
        lossyUntilNs = nowNs + LOSS_MEMORY_NS;
        counters.increment(Counter.DATAGRAMS_LOST);
        if (window.recordLoss(segment.lastSequence, segment.getCharge(), previousInFlightLength)) {
          counters.increment(Counter.WINDOW_REDUCTIONS);
        }
      }
    }
    lossCheckNs = Long.MAX_VALUE;
    if (reportedSequence > lossCheckSequence) {
      scheduleLossCheck(nowNs);
    }
    return maxLostLength;
  }

  boolean isProbeDue(long nowNs) {
    return nowNs >= getProbeTimeNs();
  }

  /**
   * Returns the segment that a due probe repeats. Returns null for an empty probe, which costs a
   * paused target nothing, and passes a path that drops long datagrams.
   */
  @Nullable Segment startProbe(long nowNs) {
    lastSendNs = nowNs;
    counters.increment(Counter.TAIL_PROBES);
    Segment newest = get(sendNumber - 1);
    return probeCount++ == 0 && newest.state == State.IN_FLIGHT ? newest : null;
  }

  /** Abandons the segments that are too old to repair, and the backlog of a silent target. */
  void expireSegments(long nowNs) {
    while (oldestNumber < sendNumber && nowNs - get(oldestNumber).timeNs >= getLifetimeNs()) {
      pathMtu.recordExpiry(get(oldestNumber).datagramLength);
      if (sendNumber < nextNumber) {
        clear();
      } else {
        removeOldest();
      }
    }
  }

  /** Abandons all segments. The next datagram tells the target not to wait for them. */
  void clear() {
    counters.add(Counter.DATAGRAMS_DISCARDED, nextNumber - sendNumber);
    sendNumber = nextNumber;
    while (oldestNumber < nextNumber) {
      removeOldest();
    }
  }

  /** Returns when a timer is due, or {@link Long#MAX_VALUE} if none is running. */
  long getDeadlineNs() {
    long deadlineNs = Math.min(lossCheckNs, getProbeTimeNs());
    return hasBacklog()
        ? Math.min(deadlineNs, get(oldestNumber).timeNs + getLifetimeNs())
        : deadlineNs;
  }

  private long getLifetimeNs() {
    return Math.clamp(roundTrip.getTimeoutNs(3), MIN_LIFETIME_NS, MAX_LIFETIME_NS);
  }

  private long getProbeTimeNs() {
    boolean isAnswerDue = awaitedNumber > oldestNumber || lastSendNs < lossyUntilNs || hasBacklog();
    return isAnswerDue && oldestNumber < sendNumber
        ? lastSendNs + roundTrip.getTimeoutNs(probeCount)
        : Long.MAX_VALUE;
  }

  private void scheduleLossCheck(long nowNs) {
    lossCheckSequence = reportedSequence;
    lossCheckNs = nowNs + roundTrip.getReorderWindowNs();
  }

  private void markReceived(Segment segment) {
    if (segment.state != State.RECEIVED) {
      setState(segment, State.RECEIVED);
      window.recordDelivery(segment.lastSequence, segment.getCharge());
      pathMtu.recordDelivery(segment.datagramLength);
      probeCount = 0;
    }
  }

  private void removeOldest() {
    Segment segment = get(oldestNumber++);
    setState(segment, State.RECEIVED);
    retainedLength -= segment.getCharge();
    segment.clear();
  }

  private void setState(Segment segment, State state) {
    inFlightLength -= segment.state == State.IN_FLIGHT ? segment.getCharge() : 0;
    lostCount -= segment.state == State.LOST ? 1 : 0;
    segment.state = state;
    inFlightLength += state == State.IN_FLIGHT ? segment.getCharge() : 0;
    lostCount += state == State.LOST ? 1 : 0;
  }

  private Segment get(long number) {
    return segments[(int) number & (segments.length - 1)];
  }
}

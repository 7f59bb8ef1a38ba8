package io.stategrid.internal.transport;

/**
 * The bytes that may be in flight to one target. It judges samples of datagrams, not single losses:
 * a lossy link drops a small share at any rate, and a full queue drops all that exceeds its rate.
 * journal/datagram-size.md has the alternatives.
 */
final class CongestionWindow {
  static final int MIN_LENGTH = 16 << 10;

  /** Half of the socket buffer that a member requires, and 100 MB/s at a round trip of 20 ms. */
  static final int MAX_LENGTH = 2 << 20;

  private static final int SAMPLE_SIZE = 64;

  /** Independent losses of 5% exceed this in 0.4% of the samples. */
  private static final int MAX_LOST_COUNT = 8;

  private int length = MAX_LENGTH;

  /** Datagrams up to this sequence were sent before the last reduction, and are not judged. */
  private long reductionSequence;

  /** What was in flight at that reduction, less its later losses. */
  private int survivingLength;

  private int sampleCount;
  private int lostCount;
  private int deliveredLength;
  private int maxInFlightLength;
  private long lastSequence;

  int getLength() {
    return length;
  }

  void recordSend(long sequence, int inFlightLength) {
    lastSequence = sequence;
    maxInFlightLength = Math.max(maxInFlightLength, inFlightLength);
  }

  void recordDelivery(long sequence, int byteCount) {
    if (sequence > reductionSequence) {
      deliveredLength += byteCount;
      if (++sampleCount >= SAMPLE_SIZE) {
        length = Math.min(MAX_LENGTH, length + deliveredLength / 4);
        startSample();
      }
    }
  }

  /**
   * Returns whether the loss starts a reduction: to half of what was in flight, or to the part of
   * it that was not lost if that is less.
   */
  boolean recordLoss(long sequence, int byteCount, int inFlightLength) {
    if (sequence <= reductionSequence) {
      survivingLength = Math.max(MIN_LENGTH, survivingLength - byteCount);
      length = Math.min(length, survivingLength);
      return false;
    }
    sampleCount++;
    if (++lostCount <= MAX_LOST_COUNT) {
      return false;
    }
    survivingLength = Math.min(length, Math.max(maxInFlightLength, inFlightLength));
    length = Math.max(MIN_LENGTH, survivingLength / 2);
    reductionSequence = lastSequence;
    startSample();
    return true;
  }

  private void startSample() {
    sampleCount = 0;
    lostCount = 0;
    deliveredLength = 0;
    maxInFlightLength = 0;
  }
}

package io.stategrid.internal.caller;

import io.stategrid.internal.execution.CallWatchdog;

/**
 * The request of one channel whose processor a primary's {@link CallWatchdog} has last reported as
 * still running. A later primary must not get it until it is known whether the call is at fault.
 */
final class LongCall {
  private long sequence;
  private int epoch;
  private long durationNs;
  private long earlierEpochsDurationNs;
  private long holdEndRunTimeNs;

  /** Takes a report. Returns whether the request's calls have run for too long in all. */
  boolean recordReport(long newSequence, int newEpoch, long newDurationNs, long runTimeNs) {
    if (newSequence != sequence) {
      sequence = newSequence;
      epoch = newEpoch;
      durationNs = 0;
      earlierEpochsDurationNs = 0;
    } else if (newEpoch > epoch) {
      epoch = newEpoch;
      earlierEpochsDurationNs += durationNs;
      durationNs = 0;
    }
    if (newEpoch == epoch) {
      durationNs = Math.max(durationNs, newDurationNs);
    }
    boolean isTooLong =
        Math.max(earlierEpochsDurationNs + durationNs, newDurationNs)
            >= CallWatchdog.CANCEL_DURATION_NS;
    holdEndRunTimeNs = isTooLong ? 0 : runTimeNs + CallWatchdog.SILENCE_TIMEOUT_NS;
    return isTooLong;
  }

  /** Returns the lowest sequence that the primary of {@code sendEpoch} must not get yet. */
  long getSendLimit(long awaitedSequence, int sendEpoch, long runTimeNs) {
    return runTimeNs < holdEndRunTimeNs && sendEpoch != epoch && sequence >= awaitedSequence
        ? sequence
        : Long.MAX_VALUE;
  }
}

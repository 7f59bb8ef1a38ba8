package io.stategrid.internal.caller;

/**
 * Measures how long one partition's requests take from their first transmission to their end, for
 * one request at a time. A pause prolongs a single sample, so the lesser of the last two counts.
 */
final class RoundTripProbe {
  /** The measured request, or 0. */
  private long sequence;

  private long sendTimeNs;
  private long lastLatencyNs;
  private long previousLatencyNs;

  long getLatencyNs() {
    return Math.min(lastLatencyNs, previousLatencyNs);
  }

  /** Records the first transmission of the requests up to {@code lastSequence}. */
  void recordSend(long lastSequence, long nowNs) {
    if (sequence == 0) {
      sequence = lastSequence;
      sendTimeNs = nowNs;
    }
  }

  /** Drops the current sample, which would measure an outage. */
  void discardSample() {
    sequence = 0;
  }

  /** Records that the requests before {@code awaitedSequence} have a result or have timed out. */
  void recordProgress(long awaitedSequence, long nowNs) {
    if (sequence != 0 && sequence < awaitedSequence) {
      sequence = 0;
      previousLatencyNs = lastLatencyNs;
      lastLatencyNs = nowNs - sendTimeNs;
    }
  }
}

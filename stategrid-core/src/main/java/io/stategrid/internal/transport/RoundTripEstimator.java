package io.stategrid.internal.transport;

/** The smoothed round trip of a flow, including the time that either side takes to wake up. */
final class RoundTripEstimator {
  private static final long INITIAL_ROUND_TRIP_NS = 1_000_000;
  private static final int MAX_BACKOFF_EXPONENT = 10;

  /** Shorter timers would fire because of the scheduler, not because of the network. */
  private static final long MIN_MARGIN_NS = 200_000;

  private long smoothedNs = INITIAL_ROUND_TRIP_NS;
  private long deviationNs;
  private boolean hasSample;

  void recordSample(long roundTripNs) {
    // A pause of either side must not delay the repairs that follow it.
    long sampleNs = Math.min(roundTripNs, 4 * getTimeoutNs(0));
    if (hasSample) {
      deviationNs += (Math.abs(sampleNs - smoothedNs) - deviationNs) / 4;
      smoothedNs += (sampleNs - smoothedNs) / 8;
    } else {
      hasSample = true;
      smoothedNs = sampleNs;
      deviationNs = sampleNs / 4;
    }
  }

  /** Returns how long a datagram that a later one has overtaken may still arrive. */
  long getReorderWindowNs() {
    return smoothedNs / 2;
  }

  /** Returns the time to wait for an answer, after {@code timeoutCount} timeouts in a row. */
  long getTimeoutNs(int timeoutCount) {
    long timeoutNs = smoothedNs + Math.max(4 * deviationNs, MIN_MARGIN_NS);
    return timeoutNs << Math.min(timeoutCount, MAX_BACKOFF_EXPONENT);
  }
}

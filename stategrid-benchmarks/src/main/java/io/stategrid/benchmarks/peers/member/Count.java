package io.stategrid.benchmarks.peers.member;

/** The sums of a {@link LoadResult}. */
public enum Count {
  ACKNOWLEDGEMENTS,
  LOCAL_ORDERS,
  LOCAL_READS,
  CPU_NS,
  GC_PAUSE_MS,
  /** Reads that the product refused. It is an allowed answer, as is a failed update. */
  REFUSED_READS,
  FAILED_UPDATES,
  /** Updates without any completion at the end of the drain. This and the rest are violations. */
  UNANSWERED_UPDATES,
  /** Reads that threw, or returned an absent or torn row. */
  INVALID_READS,
  /** Reads that missed an update that was acknowledged over 1 ms before they began. */
  STALE_READS,
  /** Reads that returned a lower counter than an earlier read of the same thread. */
  BACKWARD_READS,
  /** Acknowledgements with a counter that had been acknowledged before. */
  DUPLICATE_COUNTERS,
  LOST_UPDATES,
  DOUBLED_UPDATES,
  MISSING_KEYS;

  /** Returns whether a value above 0 must be reported. */
  public boolean isAnomaly() {
    return compareTo(REFUSED_READS) >= 0;
  }

  /** Returns whether a value above 0 breaks one of StateGrid's guarantees. */
  public boolean isViolation() {
    return compareTo(UNANSWERED_UPDATES) >= 0;
  }
}

package io.stategrid.scenario.worker;

/**
 * Chooses when a thread of the load next makes the calls that are due. The wait of an update counts
 * in its latency.
 *
 * @param startNs the start of the first phase, which is the same in all processes
 * @param pacingNs the scenario's {@code pacing}, or 0
 * @param minIntervalNs the shortest time between two cycles without pacing
 */
record CycleTimer(long startNs, long pacingNs, long minIntervalNs) {
  private static final long MIN_INTERVAL_NS = 100_000;
  private static final long MAX_INTERVAL_NS = 5_000_000;

  /** Reads are made in batches at least this often, unless the cores are too few. */
  private static final long READ_INTERVAL_NS = 1_000_000;

  /** A wake-up costs up to 60 microseconds in a VM, so this limits them to 10% of the cores. */
  private static final long WAKE_UPS_PER_CORE_SECOND = 1_600;

  /** Returns the timer of one of {@code processCount} workers that share {@code coreCount}. */
  static CycleTimer create(long startNs, long pacingNs, int processCount, int coreCount) {
    long intervalNs = 1_000_000_000L * processCount / (WAKE_UPS_PER_CORE_SECOND * coreCount);
    return new CycleTimer(
        startNs, pacingNs, Math.clamp(intervalNs, MIN_INTERVAL_NS, MAX_INTERVAL_NS));
  }

  boolean isPaced() {
    return pacingNs > 0;
  }

  /** Returns the time of the cycle after one at {@code cycleNs}, for a call at {@code dueNs}. */
  long getNextCycleNs(long cycleNs, long dueNs) {
    if (isPaced()) {
      return cycleNs - Math.floorMod(cycleNs - startNs, pacingNs) + pacingNs;
    }
    return Math.max(cycleNs + minIntervalNs, Math.min(dueNs, cycleNs + READ_INTERVAL_NS));
  }
}

package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.concurrent.locks.LockSupport;

/**
 * Chooses when a thread of the load makes its due calls and takes its completions. The wait counts
 * in an update's latency. It depends on no setting of the grid, so that all versions get the same
 * load.
 *
 * @param startNs the start of the first phase, which is the same in all processes
 * @param isPaced whether the cycles of all processes start at the same instants
 */
record CycleTimer(long startNs, long periodNs, boolean isPaced) {
  private static final long MIN_PERIOD_NS = 100_000;
  private static final long LOW_RATE_PERIOD_NS = 1_000_000;
  private static final long MAX_PERIOD_NS = 5_000_000;

  /** Updates take longer in a larger cluster, so a longer wait distorts their latency no more. */
  private static final long PERIOD_PER_PROCESS_NS = 8_000;

  /** A wake-up costs up to 60 microseconds in a VM, so this limits them to 10% of the cores. */
  private static final long WAKE_UPS_PER_CORE_SECOND = 1_600;

  /** Without pacing, the period is half of the interval between updates, if the cores allow it. */
  static CycleTimer create(Scenario scenario, long startNs, double processesPerCore) {
    if (scenario.pacingNs() > 0) {
      return new CycleTimer(startNs, scenario.pacingNs(), true);
    }
    int processCount = scenario.topology().getProcessCount();
    double updatesPerSecond =
        scenario.phases().stream().mapToDouble(Phase::updatesPerSecond).max().orElseThrow()
            / processCount;
    double ratePeriodNs = Math.min(LOW_RATE_PERIOD_NS, 1e9 / updatesPerSecond / 2);
    double affordablePeriodNs = 1e9 * processesPerCore / WAKE_UPS_PER_CORE_SECOND;
    long periodNs =
        Math.max(
            (long) Math.max(ratePeriodNs, affordablePeriodNs),
            PERIOD_PER_PROCESS_NS * processCount);
    return new CycleTimer(startNs, Math.clamp(periodNs, MIN_PERIOD_NS, MAX_PERIOD_NS), false);
  }

  /** Returns the scheduled time up to which calls are due at {@code elapsedNs}. */
  long getDueTimeNs(long elapsedNs) {
    return isPaced ? elapsedNs - Math.floorMod(elapsedNs, periodNs) : elapsedNs;
  }

  long getNextCycleNs(long cycleStartNs) {
    return startNs + getDueTimeNs(cycleStartNs - startNs) + periodNs;
  }

  void waitForNextCycle(long cycleStartNs) {
    LockSupport.parkNanos(getNextCycleNs(cycleStartNs) - System.nanoTime());
  }
}

package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * A light version of a scenario's first phase that runs before it, so that the JIT compiler is done
 * when the load starts. Its calls are checked like any others, but not measured. Without it, 24
 * JVMs that compile at once cannot keep up, and their backlog outlasts the warm-up phase.
 */
public final class CompilerWarmUp {
  private static final long DURATION_NS = 10_000_000_000L;
  private static final long DURATION_PER_PROCESS_NS = 80_000_000;
  private static final long SHORT_DURATION_NS = 5_000_000_000L;

  /** Both compilers together took about 11 s of CPU time in a worker under the firm's load. */
  private static final long COMPILATION_CPU_NS = 12_000_000_000L;

  private static final double RATE_SHARE = 0.1;

  /** A longer warm-up raises its load in steps, because each rate makes other methods hot. */
  private static final long MIN_RAMP_DURATION_NS = 40_000_000_000L;

  /** Below this update rate, even interpreted code keeps up. */
  private static final double MIN_UPDATES_PER_SECOND = 4_000;

  /** From this update rate, the load needs the optimizing compiler's code. */
  private static final double HEAVY_UPDATES_PER_SECOND = 50_000;

  private CompilerWarmUp() {}

  /** Returns how long before the first phase the warm-up begins; 0 if the scenario needs none. */
  public static long getLeadNs(Scenario scenario) {
    if (isHeavy(scenario)) {
      return Math.max(DURATION_NS, DURATION_PER_PROCESS_NS * scenario.topology().getProcessCount());
    }
    return scenario.phases().getFirst().updatesPerSecond() < MIN_UPDATES_PER_SECOND
        ? 0
        : SHORT_DURATION_NS;
  }

  /** Returns the lead for more workers than cores, whose optimizing compilers share them. */
  public static long getPackedLeadNs(Scenario scenario, int coreCount) {
    long leadNs = getLeadNs(scenario);
    return leadNs == 0
        ? 0
        : Math.max(leadNs, COMPILATION_CPU_NS * scenario.topology().getProcessCount() / coreCount);
  }

  /** Returns whether the first phase needs fully optimized code. */
  public static boolean isHeavy(Scenario scenario) {
    return scenario.phases().getFirst().updatesPerSecond() >= HEAVY_UPDATES_PER_SECOND;
  }

  /** Returns the warm-up as a scenario of its own, with the same data set and keys. */
  public static Scenario createScenario(Scenario scenario, long durationNs) {
    Phase first = scenario.phases().getFirst();
    List<Phase> phases =
        durationNs < MIN_RAMP_DURATION_NS
            ? List.of(first.scaleLoad(RATE_SHARE, durationNs, true))
            : DoubleStream.of(RATE_SHARE, RATE_SHARE, 0.3, 0.6, 1)
                .mapToObj(share -> first.scaleLoad(share, durationNs / 5, true))
                .toList();
    return new Scenario(
        scenario.name(),
        scenario.seed(),
        scenario.topology(),
        scenario.gridSettings(),
        scenario.data(),
        phases,
        List.of(),
        scenario.historySampling());
  }
}

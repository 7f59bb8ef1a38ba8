package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Scenario;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A tenth of the first phase's load, which precedes it as before a market opens. Its calls are
 * checked like any others, but not measured.
 */
public final class LightTrading {
  private static final double RATE_SHARE = 0.1;
  private static final double MIN_UPDATES_PER_SECOND = 4_000;
  private static final long SHORT_DURATION_NS = 5_000_000_000L;
  private static final double HEAVY_UPDATES_PER_SECOND = 50_000;
  private static final long HEAVY_DURATION_NS = 10_000_000_000L;
  private static final long HEAVY_DURATION_PER_PROCESS_NS = 80_000_000;

  /** Both compilers together took about 11 s of CPU time in a worker under the firm's load. */
  private static final long COMPILATION_CPU_NS = 12_000_000_000L;

  /** An update costs about as much CPU time as this many reads, in all processes together. */
  private static final int READS_PER_UPDATE = 20;

  /** A load in reads per second and core that code from the first-tier compiler can carry. */
  private static final int UNOPTIMIZED_LOAD_PER_CORE = 200_000;

  /** With more workers, cluster maintenance alone needs optimized code. */
  private static final int MAX_UNOPTIMIZED_PROCESS_COUNT = 32;

  /** The names of scenarios with a light phase of their own, also with a load factor's suffix. */
  private static final Pattern EXEMPT_NAME = Pattern.compile(".*-(day|open)( at \\S+ load)?");

  private LightTrading() {}

  /** Returns the duration on several machines; 0 if the scenario gets no light trading. */
  public static long getLeadNs(Scenario scenario) {
    double updatesPerSecond = scenario.phases().getFirst().updatesPerSecond();
    if (updatesPerSecond < MIN_UPDATES_PER_SECOND
        || EXEMPT_NAME.matcher(scenario.name()).matches()) {
      return 0;
    }
    return updatesPerSecond < HEAVY_UPDATES_PER_SECOND
        ? SHORT_DURATION_NS
        : Math.max(
            HEAVY_DURATION_NS,
            HEAVY_DURATION_PER_PROCESS_NS * scenario.topology().getProcessCount());
  }

  /** Returns the duration on one machine, whose cores the workers' compilers may have to share. */
  public static long getPackedLeadNs(Scenario scenario, int coreCount) {
    long leadNs = getLeadNs(scenario);
    int processCount = scenario.topology().getProcessCount();
    return leadNs > 0 && processCount > coreCount && needsOptimizedCode(scenario, coreCount)
        ? Math.max(leadNs, COMPILATION_CPU_NS * processCount / coreCount)
        : leadNs;
  }

  /** Returns the light trading as a scenario of its own, with the same data set and keys. */
  public static Scenario createScenario(Scenario scenario, long durationNs) {
    return new Scenario(
        scenario.name(),
        scenario.seed(),
        scenario.topology(),
        scenario.gridSettings(),
        scenario.pacingNs(),
        scenario.data(),
        List.of(scenario.phases().getFirst().scaleLoad(RATE_SHARE, durationNs, true)),
        List.of(),
        scenario.historySampling());
  }

  private static boolean needsOptimizedCode(Scenario scenario, int coreCount) {
    return scenario.topology().getProcessCount() > MAX_UNOPTIMIZED_PROCESS_COUNT
        || scenario.phases().stream()
            .anyMatch(phase ->
                phase.readsPerSecond() + READS_PER_UPDATE * phase.updatesPerSecond()
                    >= (double) UNOPTIMIZED_LOAD_PER_CORE * coreCount);
  }
}

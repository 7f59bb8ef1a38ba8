package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import java.util.stream.IntStream;

/** Divides a phase's load among the processes. */
public final class LoadShares {
  private static final long SEED_SALT = 2;

  private LoadShares() {}

  /**
   * Returns the share of a phase's rates that one process offers. The shares of the initial
   * processes sum to 1, and a process that joins later offers the mean share on top.
   */
  public static double getShare(Scenario scenario, Phase phase, int processIndex) {
    int processCount = scenario.topology().getProcessCount();
    if (processIndex >= processCount) {
      return 1.0 / processCount;
    }
    KeyPermutation ranks =
        new KeyPermutation(processCount, new FastRandom(scenario.seed(), SEED_SALT));
    double totalWeight =
        IntStream.rangeClosed(1, processCount)
            .mapToDouble(rank -> Math.pow(rank, -phase.processSkew()))
            .sum();
    return Math.pow(ranks.getIndex(processIndex) + 1, -phase.processSkew()) / totalWeight;
  }
}

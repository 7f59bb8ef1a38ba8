package io.stategrid.scenario.definition;

import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * A validated scenario: a cluster, a data set, a load and a fault schedule.
 *
 * @param seed fixes the data set, the key choice and every random fault target
 * @param gridSettings grid settings by their snake-case names
 * @param pacingNs the interval between the instants at which all processes make their calls, or 0
 * @param historySampling the history records one in this many updates
 */
public record Scenario(
    String name,
    long seed,
    Topology topology,
    Map<String, String> gridSettings,
    long pacingNs,
    DataSpec data,
    List<Phase> phases,
    List<Fault> faults,
    int historySampling)
    implements Serializable {
  private static final int MAX_LOAD_FACTOR = 1000;

  /** Returns this scenario with every rate times {@code factor}, which its name then shows. */
  public Scenario scaleLoad(double factor) {
    if (!(factor > 0 && factor <= MAX_LOAD_FACTOR)) {
      throw new ScenarioException(
          "load factor=%s must be above 0 and at most %d".formatted(factor, MAX_LOAD_FACTOR));
    }
    return new Scenario(
        factor == 1 ? name : name + " at " + factor + "x load",
        seed,
        topology,
        gridSettings,
        pacingNs,
        data,
        phases.stream()
            .map(phase -> phase.scaleLoad(factor, phase.durationNs(), phase.isWarmup()))
            .toList(),
        faults,
        historySampling);
  }

  /**
   * Returns the start of a phase, counted from the start of the first; one past the last is valid.
   */
  public long getPhaseStartNs(int phaseIndex) {
    return phases.subList(0, phaseIndex).stream().mapToLong(Phase::durationNs).sum();
  }

  public boolean hasOrders() {
    return phases.stream().anyMatch(phase -> phase.orders().perSecond() > 0);
  }

  /** Returns the total duration of all phases. */
  public long getDurationNs() {
    return getPhaseStartNs(phases.size());
  }

  /** Returns the index of the phase that contains a time, clamped to the first and the last. */
  public int getPhaseIndex(long elapsedNs) {
    long endNs = 0;
    for (int index = 0; index < phases.size(); index++) {
      endNs += phases.get(index).durationNs();
      if (elapsedNs < endNs) {
        return index;
      }
    }
    return phases.size() - 1;
  }
}

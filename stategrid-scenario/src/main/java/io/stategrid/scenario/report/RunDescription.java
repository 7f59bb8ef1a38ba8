package io.stategrid.scenario.report;

import java.util.Comparator;
import java.util.List;

/** What was run: the scenario's name and text, its phases, and the faults that were injected. */
public record RunDescription(
    String name,
    String scenarioText,
    WorkerSetup setup,
    Timeline timeline,
    List<FaultOccurrence> faults) {
  public RunDescription {
    faults = faults.stream().sorted(Comparator.comparingLong(FaultOccurrence::startNs)).toList();
  }
}

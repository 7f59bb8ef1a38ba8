package io.stategrid.scenario.report;

import io.stategrid.scenario.history.CheckOptions;
import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.ClockMapping;
import io.stategrid.scenario.history.DigestChecker;
import io.stategrid.scenario.history.InitialState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The outputs of a run's machines, merged and checked. Times are on one reference machine's clock.
 */
public record MachineMerge(
    RunDescription description, RunMetrics metrics, CheckResult checkResult) {
  /** Two machines that report the same fault within this time mean one occurrence. */
  private static final long SAME_FAULT_NS = 200_000_000;

  /**
   * Merges {@code files}. A machine whose file is absent or damaged has unknown updates.
   *
   * @throws IllegalArgumentException if no file is intact, or the files are not of one run
   */
  public static MachineMerge merge(List<Path> files, InitialState state) {
    List<String> notes = new ArrayList<>();
    List<MachineOutput> outputs = readIntactOutputs(files, notes);
    MachineOutput reference =
        outputs.stream()
            .min(Comparator.comparingLong(candidate -> findMaxErrorNs(outputs, candidate)))
            .orElseThrow();
    long startNs = reference.run.timeline().startNs();
    RunMetrics metrics = new RunMetrics();
    List<FaultOccurrence> faults = new ArrayList<>();
    List<DigestChecker.Machine> machines = new ArrayList<>();
    for (MachineOutput output : outputs) {
      ClockMapping clock = getMapping(output, reference);
      long localStartNs = output.run.timeline().startNs();
      long offsetNs = clock.mapTimeNs(localStartNs) - localStartNs;
      if (clock.equals(ClockMapping.UNKNOWN)) {
        notes.add(
            "host " + output.hostIndex + " has no clock measurement; its times were not compared");
        offsetNs = startNs - localStartNs;
      }
      output.addMetricsTo(metrics, offsetNs);
      addFaults(faults, output.run.faults(), offsetNs);
      machines.add(new DigestChecker.Machine(output.digest, clock));
    }

    CheckOptions options = reference.options;
    List<Integer> missingHosts =
        IntStream.range(0, reference.hostCount)
            .filter(index ->
                outputs.stream()
                    .noneMatch(
                        output -> output.hostIndex == index && !output.options.hasMissingCallers()))
            .boxed()
            .toList();
    if (!missingHosts.isEmpty()) {
      notes.add(
          "hosts " + missingHosts + " have no output or lost a history; those updates are unknown");
      options = options.withMissingCallers();
    }
    CheckResult result = DigestChecker.check(state, machines, options);
    notes.addAll(result.notes());
    long roundTripNs =
        outputs.stream().mapToLong(output -> output.clocks.roundTripNs()).max().orElse(0);
    notes.add(
        "allowed for a clock error of %s between machines; the round trip was %s"
            .formatted(
                FigureFormat.formatDuration(result.clockErrorNs() / 1e3),
                FigureFormat.formatDuration(roundTripNs / 1e3)));
    RunDescription run = reference.run;
    return new MachineMerge(
        new RunDescription(run.name(), run.scenarioText(), run.setup(), run.timeline(), faults),
        metrics,
        new CheckResult(result.violations(), result.coverage(), result.clockErrorNs(), notes));
  }

  /** Returns at least one output, in host order, and adds a note for each damaged file. */
  static List<MachineOutput> readIntactOutputs(List<Path> files, List<String> notes) {
    Map<Integer, MachineOutput> outputs = new TreeMap<>();
    for (Path file : files) {
      try {
        MachineOutput output = MachineOutput.read(file);
        if (outputs.values().stream()
            .anyMatch(other -> !other.run.scenarioText().equals(output.run.scenarioText()))) {
          throw new IllegalArgumentException("file=" + file + " is of another scenario");
        }
        if (outputs.put(output.hostIndex, output) != null) {
          throw new IllegalArgumentException(
              "file=" + file + " is the second output of hostIndex=" + output.hostIndex);
        }
      } catch (IOException e) {
        notes.add("ignored " + file + ": " + e);
      }
    }
    if (outputs.isEmpty()) {
      throw new IllegalArgumentException(
          "no intact machine output in files=" + files + ": " + notes);
    }
    return List.copyOf(outputs.values());
  }

  private static ClockMapping getMapping(MachineOutput output, MachineOutput reference) {
    return output.hostIndex == reference.hostIndex
        ? ClockMapping.IDENTITY
        : output.clocks.getMapping(reference.hostIndex);
  }

  private static long findMaxErrorNs(List<MachineOutput> outputs, MachineOutput reference) {
    return outputs.stream().mapToLong(o -> getMapping(o, reference).errorNs()).max().orElse(0);
  }

  /** Adds one machine's faults, merging each with at most one that another machine reported. */
  private static void addFaults(
      List<FaultOccurrence> merged, List<FaultOccurrence> added, long offsetNs) {
    List<FaultOccurrence> unmatched = new ArrayList<>(merged);
    merged.clear();
    for (FaultOccurrence local : added) {
      FaultOccurrence fault = local.shiftTimes(offsetNs);
      FaultOccurrence same =
          unmatched.stream().filter(other -> isSameFault(fault, other)).findFirst().orElse(fault);
      unmatched.remove(same);
      merged.add(fault.merge(same));
    }
    merged.addAll(unmatched);
  }

  private static boolean isSameFault(FaultOccurrence first, FaultOccurrence second) {
    return first.action().equals(second.action())
        && first.target().equals(second.target())
        && first.scope().equals(second.scope())
        && Math.abs(first.startNs() - second.startNs()) < SAME_FAULT_NS;
  }
}

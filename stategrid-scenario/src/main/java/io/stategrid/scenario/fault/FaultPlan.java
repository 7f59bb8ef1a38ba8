package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every fault occurrence of a scenario, and every process that will ever run, including those that
 * join. A pure function of the scenario, so all machines of a run agree on it.
 */
public final class FaultPlan {
  private final List<Occurrence> occurrences = new ArrayList<>();
  private final List<Integer> hostIndexes = new ArrayList<>();
  private final Topology topology;
  private int hostCount;
  private int joinedProcessCount;

  /**
   * One repetition of a fault. Times count from the start of the first phase.
   *
   * @param index the rank by start time among all occurrences
   * @param endNs when the fault is undone; equal to {@code startNs} if it never is
   * @param joiningProcesses the processes that a join starts
   */
  public record Occurrence(
      int index, Fault fault, long startNs, long endNs, List<Integer> joiningProcesses) {

    /** Returns whether this is a kill, leave or join without a duration, which is never undone. */
    public boolean isPermanent() {
      return FaultPlan.isPermanent(fault);
    }
  }

  /** Expands the repeats and numbers the joining processes after the initial ones. */
  public FaultPlan(Scenario scenario) {
    topology = scenario.topology();
    IntStream.range(0, topology.hostCount()).forEach(_ -> addHost());
    record Repetition(Fault fault, long startNs) {}
    List<Repetition> repetitions = new ArrayList<>();
    for (Fault fault : scenario.faults()) {
      for (int index = 0; index < fault.repeatTimes(); index++) {
        repetitions.add(new Repetition(fault, fault.atNs() + index * fault.repeatEveryNs()));
      }
    }
    repetitions.sort(Comparator.comparingLong(Repetition::startNs));
    for (Repetition repetition : repetitions) {
      addOccurrence(repetition.fault(), repetition.startNs(), scenario.getDurationNs());
    }
  }

  /** Returns the occurrences in order of their start. */
  public List<Occurrence> getOccurrences() {
    return List.copyOf(occurrences);
  }

  /** Returns the number of processes, including those that join. */
  public int getProcessCount() {
    return hostIndexes.size();
  }

  /** Returns the number of hosts, including those that join. */
  public int getHostCount() {
    return hostCount;
  }

  public int getHostIndex(int processIndex) {
    return hostIndexes.get(processIndex);
  }

  /** Returns the indexes of all processes in ascending order, including those that join. */
  public List<Integer> getProcesses() {
    return IntStream.range(0, getProcessCount()).boxed().toList();
  }

  /** Returns the processes on a host, including those that join. */
  public List<Integer> getProcessesOnHost(int hostIndex) {
    return getProcesses().stream().filter(process -> getHostIndex(process) == hostIndex).toList();
  }

  private static boolean isPermanent(Fault fault) {
    return fault.durationNs() == null
        && switch (fault.action()) {
          case KILL, LEAVE, JOIN -> true;
          default -> false;
        };
  }

  private void addOccurrence(Fault fault, long startNs, long loadEndNs) {
    int firstNewProcess = getProcessCount();
    for (int index = 0; fault.action() == Fault.Action.JOIN && index < fault.count(); index++) {
      if (fault.scope() == Fault.Scope.HOST) {
        addHost();
      } else {
        hostIndexes.add(joinedProcessCount++ % topology.hostCount());
      }
    }
    Long durationNs = fault.durationNs();
    long defaultEndNs = isPermanent(fault) ? startNs : Math.max(startNs, loadEndNs);
    occurrences.add(
        new Occurrence(
            occurrences.size(),
            fault,
            startNs,
            durationNs == null ? defaultEndNs : startNs + durationNs,
            IntStream.range(firstNewProcess, getProcessCount()).boxed().toList()));
  }

  private void addHost() {
    for (int index = 0; index < topology.processesPerHost(); index++) {
      hostIndexes.add(hostCount);
    }
    hostCount++;
  }
}

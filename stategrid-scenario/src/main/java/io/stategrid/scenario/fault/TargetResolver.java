package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.FaultPlan.Occurrence;
import io.stategrid.scenario.workload.FastRandom;
import io.stategrid.scenario.workload.LoadShares;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the processes that an occurrence hits.
 *
 * <p>Candidates are ranked: first those that have the target's role, then the healthy processes in
 * a seeded order, then the other running ones. The order is drawn over all processes, so machines
 * whose views differ in a process that is not chosen still agree on the choice.
 */
final class TargetResolver {
  private static final long SEED_SALT = 7;

  private final Scenario scenario;
  private final FaultPlan plan;

  /** The process or host that each round-robin fault takes next. */
  private final IdentityHashMap<Fault, Integer> roundRobinCursors = new IdentityHashMap<>();

  TargetResolver(Scenario scenario, FaultPlan plan) {
    this.scenario = scenario;
    this.plan = plan;
  }

  /**
   * Returns one list of processes per target: a single process, or all those of a host.
   *
   * @param running the processes that have been started and not stopped
   * @param healthy the running processes that are up and under no fault
   */
  List<List<Integer>> resolveTargets(
      Occurrence occurrence, ClusterView view, Set<Integer> running, Set<Integer> healthy) {
    Fault fault = occurrence.fault();
    boolean isPerHost = fault.scope() == Fault.Scope.HOST || fault.action() == Fault.Action.SPLIT;
    List<Integer> shuffled = shuffleProcesses(occurrence);
    Set<Integer> candidates = new LinkedHashSet<>(findProcessesInRole(occurrence, view, isPerHost));
    shuffled.stream().filter(healthy::contains).forEach(candidates::add);
    candidates.addAll(shuffled);
    List<Integer> units =
        candidates.stream()
            .filter(running::contains)
            .map(process -> getUnit(process, isPerHost))
            .distinct()
            .limit(fault.target() == Fault.Target.ALL ? Long.MAX_VALUE : fault.getTargetCount())
            .toList();
    if (!units.isEmpty()) {
      roundRobinCursors.put(fault, units.getLast() + 1);
    }
    return units.stream()
        .map(unit -> isPerHost ? plan.getProcessesOnHost(unit) : List.of(unit))
        .toList();
  }

  /** Returns the processes of a seeded running host other than that of {@code processIndex}. */
  List<Integer> chooseOtherHost(Occurrence occurrence, int processIndex, Set<Integer> running) {
    List<Integer> hosts =
        shuffleProcesses(occurrence).stream()
            .filter(running::contains)
            .map(plan::getHostIndex)
            .filter(host -> host != plan.getHostIndex(processIndex))
            .distinct()
            .toList();
    return hosts.isEmpty()
        ? List.of()
        : plan.getProcessesOnHost(hosts.get(processIndex % hosts.size()));
  }

  private List<Integer> findProcessesInRole(
      Occurrence occurrence, ClusterView view, boolean isPerHost) {
    return switch (occurrence.fault().target()) {
      case RANDOM -> List.of();
      case ALL -> plan.getProcesses();
      case COORDINATOR -> List.of(view.coordinator());
      case HOT_KEY_BACKUP -> view.hotKeyBackups();
      case HOT_KEY_PRIMARY -> {
        // The rest of a split's side is random; further targets of other faults are the backups.
        List<Integer> others =
            occurrence.fault().action() == Fault.Action.SPLIT ? List.of() : view.hotKeyBackups();
        yield Stream.concat(Stream.of(view.hotKeyPrimary()), others.stream()).toList();
      }
      case BUSIEST_WRITER -> {
        Phase phase = scenario.phases().get(scenario.getPhaseIndex(occurrence.startNs()));
        double[] shares =
            plan.getProcesses().stream()
                .mapToDouble(process -> LoadShares.getShare(scenario, phase, process))
                .toArray();
        yield sortProcesses(Comparator.comparingDouble(process -> -shares[process]));
      }
      case ROUND_ROBIN -> {
        int cursor = roundRobinCursors.getOrDefault(occurrence.fault(), 0);
        yield sortProcesses(
            Comparator.comparingInt(process ->
                Math.floorMod(getUnit(process, isPerHost) - cursor, plan.getProcessCount())));
      }
    };
  }

  private int getUnit(int processIndex, boolean isPerHost) {
    return isPerHost ? plan.getHostIndex(processIndex) : processIndex;
  }

  private List<Integer> sortProcesses(Comparator<Integer> order) {
    return plan.getProcesses().stream().sorted(order).toList();
  }

  private List<Integer> shuffleProcesses(Occurrence occurrence) {
    List<Integer> processes = new ArrayList<>(plan.getProcesses());
    Collections.shuffle(processes, new FastRandom(scenario.seed(), SEED_SALT, occurrence.index()));
    return processes;
  }
}

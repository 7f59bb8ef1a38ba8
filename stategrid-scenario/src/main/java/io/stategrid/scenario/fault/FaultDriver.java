package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault;
import io.stategrid.scenario.definition.Fault.Action;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.FaultPlan.Occurrence;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Starts and ends the faults of a scenario as time advances. Faults may overlap: a process is
 * paused while any pause holds it, and its I/O faults add up. Every machine of a run drives the
 * whole schedule, and its {@link ProcessControl} ignores the processes of other machines. Times
 * count from the start of the first phase.
 */
public final class FaultDriver {
  private final FaultPlan plan;
  private final TargetResolver resolver;
  private final ProcessControl control;
  private final Consumer<AppliedFault> listener;
  private final LongSupplier clock;
  private final long resolutionLeadNs;
  private final ArrayDeque<Occurrence> unresolved;
  private final ArrayDeque<ResolvedFault> resolved = new ArrayDeque<>();
  private final List<ActiveFault> active = new ArrayList<>();
  private final List<AppliedFault> applied = new ArrayList<>();
  private final Set<Integer> running = new TreeSet<>();
  private ClusterView view = ClusterView.UNKNOWN;

  private record ResolvedFault(Occurrence occurrence, List<List<Integer>> targets) {}

  private record ActiveFault(AppliedFault fault, Map<Integer, IoFaults> ioFaults) {
    Action getAction() {
      return fault.getOccurrence().fault().action();
    }

    boolean hitsProcess(int processIndex) {
      return getAction() != Action.JOIN && fault.getHitProcesses().contains(processIndex);
    }
  }

  /**
   * Creates a driver for a cluster whose initial processes all run.
   *
   * @param clock returns the time since the start of the first phase
   * @param resolutionLeadNs how long before its start an occurrence's target is resolved. With
   *     several machines this exceeds their clock error, or one would see the failover that another
   *     has caused and hit the successor too
   * @param listener is told of each fault as it starts
   */
  public FaultDriver(
      Scenario scenario,
      FaultPlan plan,
      ProcessControl control,
      LongSupplier clock,
      long resolutionLeadNs,
      Consumer<AppliedFault> listener) {
    this.plan = plan;
    this.control = control;
    this.clock = clock;
    this.resolutionLeadNs = resolutionLeadNs;
    this.listener = listener;
    resolver = new TargetResolver(scenario, plan);
    unresolved = new ArrayDeque<>(plan.getOccurrences());
    IntStream.range(0, scenario.topology().getProcessCount()).forEach(running::add);
  }

  /** Drops the occurrences of the past, apart from joins, for a machine that rejoins a run. */
  public void skipPastFaults() {
    long nowNs = clock.getAsLong();
    unresolved.removeIf(occurrence ->
        occurrence.startNs() < nowNs
            && (occurrence.fault().action() != Action.JOIN
                || (!occurrence.isPermanent() && occurrence.endNs() < nowNs)));
  }

  /** Ends and starts the faults that are due. */
  public void applyDueFaults() {
    long nowNs = clock.getAsLong();
    active.stream()
        .filter(fault -> fault.fault().getEndNs() <= nowNs)
        .sorted(Comparator.comparingLong(fault -> fault.fault().getEndNs()))
        .toList()
        .forEach(this::endFault);
    do {
      while (!resolved.isEmpty() && resolved.getFirst().occurrence().startNs() <= nowNs) {
        startFault(resolved.removeFirst());
      }
    } while (resolveNext(nowNs));
  }

  /** Returns the next time at which {@link #applyDueFaults} has work, or {@code Long.MAX_VALUE}. */
  public long getNextDeadlineNs() {
    long deadlineNs =
        active.stream().mapToLong(fault -> fault.fault().getEndNs()).min().orElse(Long.MAX_VALUE);
    if (!resolved.isEmpty()) {
      deadlineNs = Math.min(deadlineNs, resolved.getFirst().occurrence().startNs());
    }
    if (!unresolved.isEmpty()) {
      deadlineNs = Math.min(deadlineNs, unresolved.getFirst().startNs() - resolutionLeadNs);
    }
    return deadlineNs;
  }

  /** Returns whether every fault has started and ended. */
  public boolean isFinished() {
    return unresolved.isEmpty() && resolved.isEmpty() && active.isEmpty();
  }

  /** Returns whether a fault that has not ended hits a process. */
  public boolean isUnderFault(int processIndex) {
    return active.stream().anyMatch(fault -> fault.hitsProcess(processIndex));
  }

  /** Supplies the newest view of the cluster, from a process that is under no fault if possible. */
  public void observeView(ClusterView newView) {
    long nowNs = clock.getAsLong();
    view = newView;
    applied.forEach(fault -> fault.observeView(newView, nowNs));
  }

  /** Returns the faults that have started, in order. */
  public List<AppliedFault> getAppliedFaults() {
    return List.copyOf(applied);
  }

  private boolean resolveNext(long nowNs) {
    if (unresolved.isEmpty() || unresolved.getFirst().startNs() - resolutionLeadNs > nowNs) {
      return false;
    }
    Occurrence occurrence = unresolved.removeFirst();
    Set<Integer> healthy = new HashSet<>(view.upProcesses());
    healthy.removeIf(this::isUnderFault);
    resolved.forEach(fault -> fault.targets().forEach(target -> target.forEach(healthy::remove)));
    resolved.add(
        new ResolvedFault(
            occurrence,
            switch (occurrence.fault().action()) {
              case JOIN -> List.of(occurrence.joiningProcesses());
              case HALT -> List.of();
              default -> resolver.resolveTargets(occurrence, view, running, healthy);
            }));
    return true;
  }

  private void startFault(ResolvedFault resolvedFault) {
    Occurrence occurrence = resolvedFault.occurrence();
    Action action = occurrence.fault().action();
    List<Integer> hitProcesses =
        resolvedFault.targets().stream()
            .flatMap(List::stream)
            .filter(process -> action == Action.JOIN || running.contains(process))
            .sorted()
            .toList();
    Map<Integer, IoFaults> ioFaults = createIoFaults(resolvedFault);
    // The clock is read last, so that the time to choose the target does not shorten the fault.
    AppliedFault fault = new AppliedFault(occurrence, hitProcesses, clock.getAsLong(), view);
    ActiveFault activeFault = new ActiveFault(fault, ioFaults);
    applied.add(fault);
    if (!occurrence.isPermanent()) {
      active.add(activeFault);
    }
    switch (action) {
      case KILL -> stopProcesses(hitProcesses, control::killProcess);
      case LEAVE -> stopProcesses(hitProcesses, control::requestLeave);
      case HALT -> setHalted(occurrence, true);
      case JOIN -> startProcesses(hitProcesses, Fault.Disk.KEEP);
      case CPU_LOAD -> control.addBusyThreads(hitProcesses, occurrence.fault().count());
      case PAUSE -> updatePauses(hitProcesses);
      default -> updateIoFaults(activeFault.ioFaults().keySet());
    }
    listener.accept(fault);
  }

  private void endFault(ActiveFault activeFault) {
    active.remove(activeFault);
    List<Integer> hitProcesses = activeFault.fault().getHitProcesses();
    switch (activeFault.getAction()) {
      case KILL, LEAVE ->
          startProcesses(hitProcesses, activeFault.fault().getOccurrence().fault().disk());
      case HALT -> setHalted(activeFault.fault().getOccurrence(), false);
      case JOIN -> stopProcesses(hitProcesses, control::requestLeave);
      case CPU_LOAD ->
          control.addBusyThreads(
              hitProcesses, -activeFault.fault().getOccurrence().fault().count());
      case PAUSE -> updatePauses(hitProcesses);
      default -> updateIoFaults(activeFault.ioFaults().keySet());
    }
  }

  /** The operator is a process under no fault, and the same on all machines. */
  private void setHalted(Occurrence occurrence, boolean isHalted) {
    running.stream()
        .min(Comparator.comparing(this::isUnderFault))
        .ifPresent(process -> control.setHalted(process, occurrence.index(), isHalted));
  }

  private void startProcesses(List<Integer> processes, Fault.Disk disk) {
    running.addAll(processes);
    processes.forEach(process -> control.startProcess(process, disk));
  }

  private void stopProcesses(List<Integer> processes, Consumer<Integer> action) {
    processes.stream().filter(running::remove).forEach(action);
  }

  private void updatePauses(List<Integer> processes) {
    for (int process : processes) {
      control.setPaused(
          process,
          active.stream()
              .anyMatch(fault -> fault.getAction() == Action.PAUSE && fault.hitsProcess(process)));
    }
  }

  private void updateIoFaults(Collection<Integer> processes) {
    for (int process : processes) {
      control.setIoFaults(
          process,
          active.stream()
              .map(fault -> fault.ioFaults().getOrDefault(process, IoFaults.NONE))
              .reduce(IoFaults.NONE, IoFaults::addFaults));
    }
  }

  /** Both directions are applied in the target, so that no other machine has to take part. */
  private Map<Integer, IoFaults> createIoFaults(ResolvedFault resolvedFault) {
    Occurrence occurrence = resolvedFault.occurrence();
    Fault fault = occurrence.fault();
    List<Integer> allTargets = resolvedFault.targets().stream().flatMap(List::stream).toList();
    Map<Integer, IoFaults> faultsByProcess = new HashMap<>();
    for (List<Integer> target : resolvedFault.targets()) {
      Set<Integer> peers =
          switch (fault.action()) {
            case CUT_LINK ->
                Set.copyOf(resolver.chooseOtherHost(occurrence, target.getFirst(), running));
            case SPLIT ->
                getOtherProcesses(fault.target() == Fault.Target.ALL ? target : allTargets);
            default -> getOtherProcesses(target);
          };
      IoFaults faults =
          switch (fault.action()) {
            case KILL, LEAVE, JOIN, PAUSE, CPU_LOAD, HALT -> IoFaults.NONE;
            case ISOLATE, CUT_LINK, SPLIT -> IoFaults.blockPeers(peers, peers);
            case ISOLATE_INBOUND -> IoFaults.blockPeers(peers, Set.of());
            case ISOLATE_OUTBOUND -> IoFaults.blockPeers(Set.of(), peers);
            case PACKET_LOSS, DELAY, BANDWIDTH, SLOW_DISK -> IoFaults.createDegradation(fault);
          };
      target.forEach(process -> faultsByProcess.put(process, faults));
    }
    return faultsByProcess;
  }

  private Set<Integer> getOtherProcesses(List<Integer> excluded) {
    Set<Integer> others = new HashSet<>(plan.getProcesses());
    excluded.forEach(others::remove);
    return others;
  }
}

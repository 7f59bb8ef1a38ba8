package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.ClusterStatus;
import io.stategrid.GridException;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins, leaves and cluster stops, and the supervisor that restarts every stopped process. */
final class MembershipFaults implements ProcessListener {
  private static final int MAX_SMALL_HOST_COUNT = 8;
  private static final long EXIT_TIMEOUT_NS = 700 * MILLISECOND_NS;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final Set<SimulatedProcess> retiredProcesses = new HashSet<>();
  private final Set<SimulatedProcess> removedProcesses = new HashSet<>();
  private final Set<SimulatedProcess> suspendedProcesses = new HashSet<>();
  private final Set<SimulatedProcess> leavingProcesses = new HashSet<>();
  private final SeedLayout seedLayout;
  private boolean isClusterStopping;

  MembershipFaults(FaultContext context) {
    this.context = context;
    this.cluster = context.cluster;
    this.random = context.random;
    this.seedLayout = new SeedLayout(context, this::isRetired);
  }

  @Override
  public void onStop(SimulatedProcess process, boolean isGraceful) {
    if (!leavingProcesses.remove(process) && isGraceful && !isClusterStopping) {
      throw context.scheduler.recordFailure(process + " has stopped without a request", null);
    }
    boolean hasLeft = removedProcesses.remove(process) && isGraceful && !isClusterStopping;
    if (!hasLeft) {
      context.model.addCrash(process.getHost());
    }
    if (hasLeft && random.drawBoolean(0.5) && canRetire(List.of(process))) {
      context.recordFault("permanent_leave", process);
      retiredProcesses.add(process);
    } else if (!isClusterStopping) {
      scheduleStart(process);
    }
  }

  /** A process also exits if it cannot hand over its roles. That counts as a crash. */
  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    if (status.members().stream().anyMatch(member -> member.memberId() == status.localMemberId())) {
      removedProcesses.remove(process);
    } else if (!status.members().isEmpty()) {
      removedProcesses.add(process);
    }
  }

  void addProcess(SimulatedProcess target) {
    if (isClusterStopping) {
      return;
    }
    int maxHostCount =
        Math.max(MAX_SMALL_HOST_COUNT, context.parameters.processCounts().size() + 1);
    SimulatedHost host =
        random.drawBoolean(0.5) && cluster.getHosts().size() < maxHostCount
            ? cluster.addHost(0)
            : target.getHost();
    startNewProcess(host);
  }

  /** Returns null if {@code host} has enough processes, or the cluster is stopping. */
  @Nullable SimulatedProcess startNewProcess(SimulatedHost host) {
    if (isClusterStopping || host.getProcesses().size() >= 3) {
      return null;
    }
    SimulatedProcess process = host.addProcess();
    context.recordFault("join", process);
    process.start();
    return process;
  }

  /** Kills a process that never returns. */
  void retireProcess(SimulatedProcess process) {
    retiredProcesses.add(process);
    process.kill();
  }

  /** Pauses a host while the members of all others close. */
  void closeOthersDuringPause(SimulatedProcess target) {
    long durationNs = random.drawLogUniform(200 * MILLISECOND_NS, 600 * MILLISECOND_NS);
    context.recordFault("close_during_pause", target.getHost());
    target.getHost().getProcesses().forEach(process -> process.pause(durationNs));
    context.scheduleRepair(
        durationNs, () -> target.getHost().getProcesses().forEach(SimulatedProcess::resume));
    cluster.getRunningProcesses().stream()
        .filter(process -> !process.getHost().equals(target.getHost()))
        .forEach(this::leaveCluster);
  }

  /** A process that cannot hand over its roles in time is killed, as by its leave timeout. */
  void leaveCluster(SimulatedProcess target) {
    if (target.isReady() && !isClusterStopping && tryAddCrash(target.getHost())) {
      context.recordFault("leave", target);

      leavingProcesses.add(target);
      target.leave();
      long memberId = target.getNode().getMemberId();
      context.scheduleRepair(
          EXIT_TIMEOUT_NS,
          () -> {
            if (cluster.findProcess(memberId) != null) {
              context.recordFault("leave_timeout", target);
              target.kill();
            }
          });
    }
  }

  /** Kills a host that never returns. */
  void destroyHost(SimulatedProcess target) {
    List<SimulatedProcess> processes = target.getHost().getProcesses();
    if (canRetire(processes) && context.model.tryAddFailure(target.getHost(), Damage.LOSS)) {
      context.recordFault("destroyed_host", target.getHost());
      retiredProcesses.addAll(processes);
      processes.forEach(SimulatedProcess::kill);
    }
  }

  void stopCluster(SimulatedProcess target) {
    if (target.isReady()
        && !isClusterStopping
        && cluster.getHosts().stream().allMatch(this::tryAddCrash)) {
      context.recordFault("cluster_stop", target);
      isClusterStopping = true;
      target.stopCluster();
      context.scheduleRepair(random.drawDelayNs(EXIT_TIMEOUT_NS / 2), this::restartCluster);
    }
  }

  /** Starts an empty member at the address of each one that is gone, as an operator must. */
  void replaceRetiredProcesses() {
    for (SimulatedProcess process : cluster.getProcesses()) {
      if (retiredProcesses.remove(process)) {
        process.replaceDisk(cluster.createDisk());
        startProcess(process);
      }
    }
  }

  SeedLayout getSeedLayout() {
    return seedLayout;
  }

  /** Keeps the supervisor from starting {@code process}, whose address is in other use. */
  void suspendStarts(SimulatedProcess process) {
    suspendedProcesses.add(process);
  }

  void resumeStarts(SimulatedProcess process) {
    suspendedProcesses.remove(process);
    startProcess(process);
  }

  boolean isRetired(SimulatedProcess process) {
    return retiredProcesses.contains(process);
  }

  /** Returns true if every process runs that should. */
  boolean areAllProcessesRunning() {
    return cluster.getProcesses().stream().allMatch(each -> each.isRunning() || isRetired(each));
  }

  private void restartCluster() {
    List<SimulatedProcess> runningProcesses = cluster.getRunningProcesses();
    context.recordFault(
        runningProcesses.isEmpty() ? "cluster_stop_completed" : "cluster_stop_interrupted",
        runningProcesses);
    runningProcesses.forEach(SimulatedProcess::kill);
    isClusterStopping = false;
    cluster.getProcesses().forEach(this::scheduleStart);
  }

  private boolean tryAddCrash(SimulatedHost host) {
    return context.model.tryAddFailure(host, Damage.NONE);
  }

  private boolean canRetire(List<SimulatedProcess> processes) {
    long remainingHostCount =
        cluster.getProcesses().stream()
            .filter(process -> !isRetired(process) && !processes.contains(process))
            .filter(Parameters::isOwner)
            .map(SimulatedProcess::getHost)
            .distinct()
            .count();
    return remainingHostCount >= 3 && processes.stream().noneMatch(seedLayout::isPermanentSeed);
  }

  private void scheduleStart(SimulatedProcess process) {
    context.scheduleRepair(context.drawDurationNs(), () -> startProcess(process));
  }

  void startProcess(SimulatedProcess process) {
    if (process.isRunning()
        || isRetired(process)
        || suspendedProcesses.contains(process)
        || isClusterStopping) {
      return;
    }
    try {
      process.start();
    } catch (GridException e) {
      // A start may fail only because of a disk fault in progress, and must succeed without it.
      context.recordFault("failed_start", process + ": " + e.getMessage());
      process.getDisk().setFull(false);
      process.getDisk().setSyncFailing(false);
      process.getDisk().killProcessAfter(-1);
      process.start();
    }
  }
}

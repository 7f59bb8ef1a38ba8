package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.Durability;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.SimulatedDisk;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Crashes and disk faults. Each method injects one at {@code target}, if the {@link FaultModel}
 * allows it now. {@link MembershipFaults} restarts the processes.
 */
final class CrashFaults {
  /**
   * @param hasLostData whether the directory was copied while a loss of its data was unrepaired
   */
  private record OldDisk(SimulatedDisk disk, Damage damage, boolean hasLostData) {}

  private final FaultContext context;
  private final RandomSource random;
  private final FaultModel model;

  private final Set<SimulatedProcess> processesWithLostData = new HashSet<>();
  private final Set<SimulatedProcess> processesWithRestoredLoss = new HashSet<>();
  private final Consumer<SimulatedProcess> restarter;
  private final Map<SimulatedProcess, OldDisk> oldDisks = new HashMap<>();

  CrashFaults(FaultContext context, Consumer<SimulatedProcess> restarter) {
    this.restarter = restarter;
    this.context = context;
    this.random = context.random;
    this.model = context.model;
  }

  void killProcess(SimulatedProcess target) {
    tryKillProcess("process_kill", target, Damage.NONE);
  }

  void killInDutyCycle(SimulatedProcess target) {
    if (target.isRunning()) {
      target
          .getThreads()
          .getFirst()
          .interruptAfter(
              random.drawInt(1, 100),
              () -> tryKillProcess("kill_in_duty_cycle", target, Damage.NONE));
    }
  }

  /** Kills the process within a background step or, if it is stopped, within its next start. */
  void killInDiskOperation(SimulatedProcess target) {
    if (model.tryAddFailure(target.getHost(), Damage.NONE)) {
      SimulatedDisk disk = target.getDisk();
      disk.killProcessAfter(random.drawInt(0, 20));
      context.beginFault("kill_in_disk_operation", target, () -> disk.killProcessAfter(-1));
    }
  }

  void killHost(SimulatedProcess target) {
    target.getHost().getProcesses().forEach(each -> tryKillProcess("host_kill", each, Damage.NONE));
  }

  void killAll() {
    context.cluster.getProcesses().forEach(each -> tryKillProcess("kill_all", each, Damage.NONE));
  }

  /**
   * Restarts the replicas of one partition within their leases, while other members keep running.
   */
  void restartReplicas() {
    PartitionInfo partition =
        context.cluster.findPartition(random.drawInt(0, context.parameters.partitionCount() - 1));
    if (partition == null) {
      return;
    }
    List<Long> memberIds = new ArrayList<>(partition.backupMemberIds());
    if (random.drawBoolean(0.7)) {
      memberIds.add(partition.primaryMemberId());
    }
    for (long memberId : memberIds) {
      SimulatedProcess replica = context.cluster.findProcess(memberId);
      if (replica != null && tryKillProcess("replica_restart", replica, Damage.NONE)) {
        restarter.accept(replica);
      }
    }
  }

  /** A failed sync drops written bytes, at once or when the page cache is lost. */
  void failSyncs(SimulatedProcess target) {
    if (target.isRunning() && model.tryAddFailure(target.getHost(), Damage.NONE)) {
      SimulatedDisk disk = target.getDisk();
      disk.setFailedPagesReadable(target.getNode().getMemberId() % 2 == 0);
      disk.setSyncFailing(true);
      context.beginFault("failing_sync", target, () -> disk.setSyncFailing(false));
    }
  }

  /**
   * Restarts every process without its ring while its syncs fail, and later cuts all power. The
   * pages of the failed syncs are readable until then, so a start must write them again.
   */
  void cutAllPowerAfterFailedSyncs() {
    if (getUnsyncedDamage() != Damage.NONE) {
      return;
    }
    context.recordFault("power_loss_after_failed_syncs", "");
    long restartDelayNs = random.drawLogUniform(10 * MILLISECOND_NS, 100 * MILLISECOND_NS);
    for (SimulatedProcess process : context.cluster.getRunningProcesses()) {
      if (model.tryAddFailure(process.getHost(), Damage.NONE)) {
        SimulatedDisk disk = process.getDisk();
        disk.setFailedPagesReadable(true);
        disk.setSyncFailing(true);
        context.scheduleRepair(
            restartDelayNs,
            () -> {
              disk.setSyncFailing(false);
              if (tryKillProcess("restart_after_failed_sync", process, Damage.NONE)) {
                disk.deleteStagingMemory();
                restarter.accept(process);
              }
            });
      }
    }
    context.scheduleRepair(
        restartDelayNs + random.drawLogUniform(300 * MILLISECOND_NS, 1000 * MILLISECOND_NS),
        this::cutAllPower);
  }

  void cutPower(SimulatedProcess target) {
    cutHostPower(target.getHost());
  }

  /** Without fsync, this exceeds the fault model, and most runs cut only the first host's power. */
  void cutAllPower() {
    context.cluster.getHosts().forEach(this::cutHostPower);
  }

  void restartWithEmptyDisk(SimulatedProcess target) {
    if (tryKillProcess("empty_disk", target, Damage.LOSS)) {
      eraseDisk(target);
    }
  }

  void restartWithOldDisk(SimulatedProcess target) {
    OldDisk oldDisk = oldDisks.get(target);
    if (oldDisk != null && tryKillProcess("old_disk", target, oldDisk.damage())) {
      target.replaceDisk(oldDisk.disk());
      if (oldDisk.hasLostData()) {
        processesWithLostData.add(target);
        processesWithRestoredLoss.add(target);
      }
      oldDisks.remove(target);
      if (random.drawBoolean(0.4)) {
        killAll();
      }
    }
  }

  void restartWithTruncatedFile(SimulatedProcess target) {
    if (tryKillProcess("truncated_file", target, Damage.ROLLBACK_OR_LOSS)) {
      target.getDisk().truncateRandomFile();
    }
  }

  void restartWithCorruptFile(SimulatedProcess target) {
    if (tryKillProcess("corrupt_file", target, Damage.ROLLBACK_OR_LOSS)) {
      target.getDisk().corruptRandomFile();
    }
  }

  void fillDisk(SimulatedProcess target) {
    if (target.isRunning()) {
      SimulatedDisk disk = target.getDisk();
      disk.setFull(true);
      context.beginFault("full_disk", target, () -> disk.setFull(false));
    }
  }

  void slowDownDisk(SimulatedProcess target) {
    SimulatedDisk disk = target.getDisk();
    long latencyNs = random.drawLogUniform(2, 200) * MILLISECOND_NS;
    disk.setLatency(latencyNs / 2, latencyNs);
    context.beginFault(
        "slow_disk",
        target + " latencyNs=" + latencyNs,
        () -> context.cluster.resetDiskLatency(disk));
  }

  /** Copies the disks of some running processes, for {@link #restartWithOldDisk}. */
  void copyDisks() {
    for (SimulatedProcess process : context.cluster.getRunningProcesses()) {
      if (!oldDisks.containsKey(process) || random.drawBoolean(0.3)) {
        copyDisk(process);
      }
    }
  }

  void copyDisk(SimulatedProcess process) {
    boolean hasLostData = processesWithLostData.contains(process);
    // A copy of the files alone counts as moved, and lacks the unsynced end of the log.
    oldDisks.put(
        process,
        random.drawBoolean(0.7)
            ? new OldDisk(process.getDisk().copyWithMemory(), Damage.ROLLBACK, hasLostData)
            : new OldDisk(process.getDisk().copyFiles(), Damage.ROLLBACK_OR_LOSS, hasLostData));
  }

  /** Starts a new recovery period. Every loss of data has been repaired. */
  void resetLosses() {
    processesWithLostData.clear();
    processesWithRestoredLoss.clear();
  }

  /** Returns the processes that have restarted, in this recovery, on a copy that had lost data. */
  Set<SimulatedProcess> getProcessesWithRestoredLoss() {
    return processesWithRestoredLoss;
  }

  void discardOldDisk(SimulatedProcess process) {
    oldDisks.remove(process);
  }

  void recordLostData(SimulatedProcess process) {
    processesWithLostData.add(process);
  }

  void eraseDisk(SimulatedProcess target) {
    target.replaceDisk(context.cluster.createDisk());
    processesWithLostData.remove(target);
    oldDisks.remove(target);
  }

  /** Returns the effect of dropping a disk's unsynced writes. */
  Damage getUnsyncedDamage() {
    return context.parameters.durability() == Durability.FSYNC ? Damage.NONE : Damage.LOSS;
  }

  private void cutHostPower(SimulatedHost host) {
    if (model.tryAddFailure(host, getUnsyncedDamage())) {
      context.recordFault("power_loss", host);
      if (getUnsyncedDamage() == Damage.LOSS) {
        processesWithLostData.addAll(host.getProcesses());
      }
      host.losePower();
    }
  }

  boolean tryKillProcess(String name, SimulatedProcess target, Damage damage) {
    if (context.isStopped()
        || (damage == Damage.NONE && !target.isRunning())
        || !model.tryAddFailure(target.getHost(), damage)) {
      return false;
    }

    if (damage == Damage.ROLLBACK_OR_LOSS) {
      processesWithLostData.add(target);
    }
    context.recordFault(name, target);
    target.kill();
    return true;
  }
}

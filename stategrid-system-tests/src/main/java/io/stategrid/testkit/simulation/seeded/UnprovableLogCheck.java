package io.stategrid.testkit.simulation.seeded;

import io.stategrid.ClusterStatus;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the only unavailability that the fault model allows: a cold start in which the old disk
 * holds a log that is marked incomplete. Every process must know the coordinator. Every partition
 * must have all its replicas, except those of that disk, which must report what may be missing.
 */
final class UnprovableLogCheck implements ProcessListener {
  private static final Pattern EXPECTED_REASON =
      Pattern.compile(
          "cannot be proven complete: updates after epoch=\\d+ index=\\d+ may be missing;"
              + " every replica runs");

  private final SimulatedCluster cluster;
  private final Map<Long, SimulatedProcess> processesByMemberId = new HashMap<>();

  /** For each partition id, the sets from its active epoch on, which a new primary must fence. */
  private final Map<Integer, NavigableMap<Integer, PartitionInfo>> setsByEpoch = new HashMap<>();

  /** The caller must add this listener to {@code cluster} before any process starts. */
  UnprovableLogCheck(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void onStart(SimulatedProcess process) {
    processesByMemberId.put(process.getNode().getMemberId(), process);
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    if (status.coordinatorMemberId() == status.localMemberId()) {
      for (PartitionInfo partition : status.partitions()) {
        NavigableMap<Integer, PartitionInfo> sets = getSets(partition);
        sets.put(partition.epoch(), partition);
        if (partition.isActive()) {
          sets.headMap(partition.epoch()).clear();
        }
      }
    }
  }

  /**
   * Returns how the status of the unhealthy cluster differs from the allowed one, or null.
   *
   * @param incompleteProcesses the processes that have started on an incomplete log
   */
  @Nullable String findViolation(Set<SimulatedProcess> incompleteProcesses) {
    for (SimulatedProcess process : cluster.getRunningProcesses()) {
      ClusterStatus status = process.getClusterStatus();
      if (cluster.findProcess(status.coordinatorMemberId()) == null) {
        return process + " knows no running coordinator";
      }
      if (status.partitions().stream().allMatch(PartitionInfo::hasAllBackups)) {
        return process + " reports no unavailable partition, but " + cluster.findHealthProblem();
      }
      for (PartitionInfo partition : status.partitions()) {
        if (!isAllowed(partition, incompleteProcesses)) {
          return process + " reports " + partition;
        }
      }
    }
    return null;
  }

  /** Returns whether {@code partition} is healthy, or unavailable in the allowed way. */
  boolean isAllowed(PartitionInfo partition, Set<SimulatedProcess> incompleteProcesses) {
    if (partition.hasAllBackups()) {
      return getMemberIds(partition).allMatch(memberId -> cluster.findProcess(memberId) != null);
    }
    String reason = partition.unavailableReason();
    // Only a running primary keeps the reason current, and opens when the proof becomes possible.
    return cluster.findProcess(partition.primaryMemberId()) != null
        && partition.backupMemberIds().stream().allMatch(this::isProcessRunning)
        && reason != null
        && EXPECTED_REASON.matcher(reason).find()
        && getSets(partition).values().stream()
            // A primary that still runs fences its own set, whatever the disks hold.
            .filter(set -> cluster.findProcess(set.primaryMemberId()) == null)
            .flatMap(UnprovableLogCheck::getMemberIds)
            .map(processesByMemberId::get)
            .anyMatch(incompleteProcesses::contains);
  }

  /** Returns whether the process that started as {@code memberId} runs, possibly restarted. */
  private boolean isProcessRunning(long memberId) {
    SimulatedProcess process = processesByMemberId.get(memberId);
    return process != null && process.isRunning();
  }

  private NavigableMap<Integer, PartitionInfo> getSets(PartitionInfo partition) {
    return setsByEpoch.computeIfAbsent(partition.partitionId(), _ -> new TreeMap<>());
  }

  private static Stream<Long> getMemberIds(PartitionInfo partition) {
    return Stream.concat(
        Stream.of(partition.primaryMemberId()), partition.backupMemberIds().stream());
  }
}

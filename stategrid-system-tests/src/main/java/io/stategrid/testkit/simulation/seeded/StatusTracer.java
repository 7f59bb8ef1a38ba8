package io.stategrid.testkit.simulation.seeded;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.HashMap;
import java.util.Map;

/** Traces each change of the partition table and the membership, as the coordinator sees it. */
final class StatusTracer implements ProcessListener {
  private final Scheduler scheduler;
  private final Map<Long, String> namesByMemberId = new HashMap<>();
  private final Map<SimulatedProcess, Integer> startCounts = new HashMap<>();
  private final Map<String, String> lastDescriptions = new HashMap<>();

  StatusTracer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onStart(SimulatedProcess process) {
    namesByMemberId.put(
        process.getNode().getMemberId(),
        process + "#" + startCounts.merge(process, 1, Integer::sum));
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    if (status.coordinatorMemberId() == status.localMemberId()) {
      traceChange("coordinator", getName(status.localMemberId()));
      traceChange(
          "members", status.members().stream().map(this::describeMember).toList().toString());
      for (PartitionInfo partition : status.partitions()) {
        traceChange("partition " + partition.partitionId(), describePartition(partition));
      }
    }
  }

  private void traceChange(String subject, String description) {
    if (!description.equals(lastDescriptions.put(subject, description))) {
      scheduler.trace(subject + ": " + description);
    }
  }

  private String describeMember(MemberInfo member) {
    return getName(member.memberId())
        + (member.isVoter() ? " voter" : "")
        + (member.isLeaving() ? " leaving" : "")
        + (member.isUp() ? "" : " down");
  }

  private String describePartition(PartitionInfo partition) {
    return "epoch=%d primary=%s backups=%s %s%s"
        .formatted(
            partition.epoch(),
            getName(partition.primaryMemberId()),
            partition.backupMemberIds().stream().map(this::getName).toList(),
            partition.isActive() ? "active" : "proposed",
            partition.unavailableReason() == null
                ? ""
                : " (" + partition.unavailableReason() + ")");
  }

  private String getName(long memberId) {
    return namesByMemberId.getOrDefault(memberId, Long.toString(memberId));
  }
}

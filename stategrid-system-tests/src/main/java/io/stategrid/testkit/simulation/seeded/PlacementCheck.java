package io.stategrid.testkit.simulation.seeded;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.util.List;

/** Fails the run if a replica set has two members with one host name. */
final class PlacementCheck implements ProcessListener {
  private final Scheduler scheduler;

  PlacementCheck(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    for (PartitionInfo partition : status.partitions()) {
      List<String> hostNames =
          status.members().stream()
              .filter(member ->
                  member.memberId() == partition.primaryMemberId()
                      || partition.backupMemberIds().contains(member.memberId()))
              .map(MemberInfo::hostName)
              .toList();
      if (hostNames.stream().distinct().count() < hostNames.size()) {
        throw scheduler.recordFailure(
            "placement: %s has replicas on hostNames=%s".formatted(partition, hostNames), null);
      }
    }
  }
}

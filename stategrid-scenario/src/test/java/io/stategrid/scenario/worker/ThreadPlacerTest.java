package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadPlacerTest {
  @Test
  void ownerCoreMovesWithThePrimaryRoles() {
    assertEquals(List.of(1L, 3L), findBusiestIds(true, 1, 2));
    assertEquals(List.of(2L, 3L), findBusiestIds(true, 2, 1));
  }

  @Test
  void memberThatIsDownDoesNotKeepTheOwnerCore() {
    assertEquals(List.of(2L, 3L), findBusiestIds(false, 1, 2));
  }

  /** Members 1 and 2 share a host. One has a primary role, and the other two backup roles. */
  private static List<Long> findBusiestIds(boolean isFirstUp, long primaryId, long backupId) {
    List<MemberInfo> members =
        List.of(
            createMember(1, "a", isFirstUp),
            createMember(2, "a", true),
            createMember(3, "b", true));
    List<PartitionInfo> partitions =
        List.of(
            createPartition(0, primaryId, 3),
            createPartition(1, 3, backupId),
            createPartition(2, 3, backupId));
    return members.stream()
        .map(MemberInfo::memberId)
        .filter(id -> ThreadPlacer.isBusiestOnHost(new ClusterStatus(id, 3, members, partitions)))
        .toList();
  }

  private static MemberInfo createMember(long memberId, String hostName, boolean isUp) {
    return new MemberInfo(memberId, hostName, new InetSocketAddress(0), isUp, false, false);
  }

  private static PartitionInfo createPartition(int partitionId, long primaryId, long backupId) {
    return new PartitionInfo(partitionId, 1, primaryId, List.of(backupId), true, true, null);
  }
}

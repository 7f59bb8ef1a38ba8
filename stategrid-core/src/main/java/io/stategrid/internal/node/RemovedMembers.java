package io.stategrid.internal.node;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.node.MemberReply.RemovedMember;
import io.stategrid.internal.platform.HostRings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Remembers the members that failed, after the cluster state has dropped them, until a member with
 * the same directory or address is admitted. A non-owner may be a short-lived client that never
 * returns, so it is forgotten after an hour, and displaces no owner.
 */
final class RemovedMembers {
  private static final int MAX_REMOVAL_COUNT = 64;
  private static final long NON_OWNER_RETENTION_NS = TimeUnit.HOURS.toNanos(1);

  private record Removal(Member member, long timeNs, boolean hasExited) {}

  private final ArrayDeque<Removal> removals = new ArrayDeque<>();
  private final LongHashSet leavingMemberIds = new LongHashSet();
  private final LongHashSet exitedMemberIds = new LongHashSet();
  private final HostRings rings;
  private List<Member> members = List.of();

  RemovedMembers(HostRings rings) {
    this.rings = rings;
  }

  void onClusterState(ClusterState state, long nowNs) {
    for (Member member : members) {
      if (state.findMember(member.memberId()) == null) {
        // A failed member is down for seconds first, whereas a leaving state can be skipped.
        boolean hasLeft = leavingMemberIds.remove(member.memberId()) || member.isRunning();
        if (!hasLeft) {
          detectExit(member);
          removals.addLast(new Removal(member, nowNs, exitedMemberIds.contains(member.memberId())));
        }
        exitedMemberIds.remove(member.memberId());
      }
    }
    members = state.members();
    for (Member member : members) {
      detectExit(member);
      if (member.state() == MemberState.LEAVING) {
        leavingMemberIds.add(member.memberId());
      }
    }
    removals.removeIf(removal -> hasSuccessor(removal.member()));
    while (removals.size() > MAX_REMOVAL_COUNT) {
      removals.remove(
          removals.stream()
              .filter(removal -> !removal.member().ownPartitions())
              .findFirst()
              .orElseGet(removals::getFirst));
    }
  }

  List<RemovedMember> listMembers(long nowNs) {
    return removals.stream()
        .filter(removal ->
            removal.member().ownPartitions() || nowNs - removal.timeNs() < NON_OWNER_RETENTION_NS)
        .map(removal ->
            new RemovedMember(
                removal.member().memberId(),
                removal.member().hostName(),
                removal.member().address(),
                removal.member().ownPartitions(),
                nowNs - removal.timeNs()))
        .toList();
  }

  /** Returns the failed members of this host whose processes the kernel has shown to have ended. */
  List<Long> listExitedMemberIds() {
    members.forEach(this::detectExit);
    return Stream.concat(
            exitedMemberIds.stream(),
            removals.stream()
                .filter(Removal::hasExited)
                .map(removal -> removal.member().memberId()))
        .toList();
  }

  /** The evidence is the member's ring file, which is deleted soon after its removal. */
  private void detectExit(Member member) {
    if (!member.isRunning()
        && member.hostInstanceId() == rings.getHostInstanceId()
        && !exitedMemberIds.contains(member.memberId())
        && rings.hasWriterEnded(member.memberId())) {
      exitedMemberIds.add(member.memberId());
    }
  }

  private boolean hasSuccessor(Member removed) {
    return members.stream()
        .anyMatch(member ->
            member.nodeId() == removed.nodeId() || member.address().equals(removed.address()));
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Computes the next member list: admissions, replacements, state changes and removals. */
final class MembershipPlanner {
  /**
   * A directory that is heard this long after its moved successor's start was copied, not moved.
   */
  private static final long COPY_DETECTION_DELAY_NS = 500_000_000;

  private final ClusterState state;
  private final FailureDetector detector;
  private final CatalogPlanner catalogPlanner;
  private final Map<Long, Member> membersByNodeId = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Long> admittedNodeIdsByAddress = new HashMap<>();
  private int nextCallerId;

  private MembershipPlanner(
      ClusterState state, FailureDetector detector, CatalogPlanner catalogPlanner) {
    this.state = state;
    this.detector = detector;
    this.catalogPlanner = catalogPlanner;
    nextCallerId = state.nextCallerId();
  }

  /** Returns {@code state} with the next member list and catalog, and not stopping. */
  static ClusterState planMembers(
      ClusterState state,
      List<Voter> voters,
      FailureDetector detector,
      CatalogPlanner catalogPlanner) {
    catalogPlanner.beginPlan(state, voters, detector);
    MembershipPlanner planner = new MembershipPlanner(state, detector, catalogPlanner);
    state.members().forEach(member -> planner.putMember(planner.updateMember(member)));
    detector.getFreshHeartbeats().forEach(planner::admitSender);
    planner.clearFormerNodeIds(voters);
    planner.removeUnusedMembers(voters);
    List<Member> admitted = List.copyOf(planner.membersByNodeId.values());
    List<Member> members =
        admitted.stream().map(member -> HostNames.correctName(member, admitted, detector)).toList();
    if (!state.isStopping()
        && members.equals(state.members())
        && catalogPlanner.getCatalog().equals(state.catalog())) {
      return state;
    }
    return new ClusterState(
        state.version(),
        state.requiredBackups(),
        false,
        planner.nextCallerId,
        members,
        state.assignments(),
        catalogPlanner.getCatalog(),
        state.rollbackSource(),
        state.lossEpoch());
  }

  private Member updateMember(Member member) {
    long memberId = member.memberId();
    // Only a restarted coordinator plans a stopping state, all of whose members exit.
    if (!member.hasCallerId() || state.isStopping() || detector.isExpired(memberId)) {
      return member.withState(MemberState.DOWN, 0);
    }
    if (detector.isDown(memberId)) {
      return member.withState(MemberState.DOWN, member.callerId());
    }
    if (!detector.wasHeard(memberId)) {
      return member;
    }
    boolean isLeaving = detector.getLeaveDurationNs(memberId) >= 0;
    return member.withState(isLeaving ? MemberState.LEAVING : MemberState.UP, member.callerId());
  }

  /**
   * A sender replaces the member with its directory or address only if it has seen that member's
   * admission. A delayed heartbeat of a dead predecessor therefore replaces nobody. Nor does a
   * process that only claims an address: it must have received an answer there.
   */
  private void admitSender(Heartbeat heartbeat) {
    Member sender = heartbeat.sender();
    Member known = state.findMember(sender.memberId());
    if ((known != null && known.hasCallerId())
        || heartbeat.version() == 0
        || heartbeat.hasFlag(Heartbeat.LEAVING | Heartbeat.NEVER_ANSWERED)
        || detector.isDown(sender.memberId())) {
      return;
    }
    Member onNode = membersByNodeId.get(sender.nodeId());
    Member atAddress = findMemberAt(sender.address());
    if (isUnseenBy(heartbeat, onNode) || isUnseenBy(heartbeat, atAddress)) {
      return;
    }
    if (onNode != null && onNode.isRunning() && !onNode.address().equals(sender.address())) {
      return; // Its DNS name has a new IP address, or it is a copy under another DNS server.
    }
    if (!catalogPlanner.tryAddDeclarations(heartbeat)) {
      return; // This must be the last condition: only an admission extends the catalog.
    }
    if (atAddress != null) {
      putMember(atAddress.withState(MemberState.DOWN, 0));
    }
    Member admitted = HostNames.inheritName(sender, membersByNodeId.values());
    membersByNodeId.remove(sender.nodeId());
    membersByNodeId.remove(known == null ? sender.nodeId() : known.nodeId());
    nextCallerId = state.skipLostIds(nextCallerId);
    putMember(admitted.withState(MemberState.UP, nextCallerId++));
  }

  private static boolean isUnseenBy(Heartbeat heartbeat, @Nullable Member member) {
    return member != null && member.callerId() >= heartbeat.nextCallerId();
  }

  private @Nullable Member findMemberAt(InetSocketAddress address) {
    Long nodeId = admittedNodeIdsByAddress.get(address);
    Member member = nodeId == null ? null : membersByNodeId.get(nodeId);
    return member != null && member.address().equals(address) ? member : null;
  }

  /** Replaces the member of the same directory at its index, or appends {@code member}. */
  private void putMember(Member member) {
    membersByNodeId.put(member.nodeId(), member);
    if (member.hasCallerId()) {
      admittedNodeIdsByAddress.put(member.address(), member.nodeId());
    }
  }

  /** A moved directory answers for its former id until that is heard, or is no longer named. */
  private void clearFormerNodeIds(List<Voter> voters) {
    if (membersByNodeId.values().stream().allMatch(member -> member.formerNodeId() == 0)) {
      return;
    }
    LongHashSet namedNodeIds = getReplicaNodeIds();
    voters.forEach(voter -> namedNodeIds.add(voter.nodeId()));
    // A predecessor that is not yet known to be down can still be given a role.
    membersByNodeId.values().stream()
        .filter(Member::isRunning)
        .forEach(member -> namedNodeIds.add(member.nodeId()));
    membersByNodeId.replaceAll((_, member) ->
        namedNodeIds.contains(member.formerNodeId()) && !isCopy(member)
            ? member
            : member.withFormerNodeId(0));
  }

  private boolean isCopy(Member moved) {
    Member original = membersByNodeId.get(moved.formerNodeId());
    long startNs = detector.getTimeNs() - detector.getContactDurationNs(moved.memberId());
    // In an overloaded cluster, a dead member counts as responsive for longer than that delay.
    return original != null
        && detector.isResponsive(original.memberId())
        && detector.hasAnsweredSince(original.memberId(), startNs + COPY_DETECTION_DELAY_NS);
  }

  private LongHashSet getReplicaNodeIds() {
    LongHashSet nodeIds = new LongHashSet();
    for (Assignment assignment : state.assignments()) {
      assignment.getAllReplicas().forEach(replica -> nodeIds.add(replica.nodeId()));
    }
    return nodeIds;
  }

  private void removeUnusedMembers(List<Voter> voters) {
    Collection<Member> members = membersByNodeId.values();
    if (members.stream().noneMatch(this::isRemovable)) {
      return;
    }
    LongHashSet usedNodeIds = getReplicaNodeIds();
    members.removeIf(member ->
        isRemovable(member)
            && !usedNodeIds.contains(member.nodeId())
            && !(member.isRunning()
                && (VoterPlanner.hasVote(voters, member)
                    || state.assignments().stream().anyMatch(row -> row.hasDirectoryOf(member))
                    || detector.isHandingOverCopy(member.memberId()))));
  }

  /** A state shows a member as leaving before its removal, so that it does not count as failed. */
  private boolean isRemovable(Member member) {
    Member committed = state.findMember(member.memberId());
    return !member.hasCallerId()
        || (member.state() == MemberState.LEAVING
            && committed != null
            && committed.state() == MemberState.LEAVING);
  }
}

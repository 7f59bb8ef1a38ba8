package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a member that leaves, or whose cluster stops, has nothing left to wait for. */
final class Departure {
  /** Lets the coordinator move the voter role, and lets members that leave together be noticed. */
  private static final long MIN_LEAVE_WITHOUT_HANDOVER_NS = 400_000_000;

  /** After a cluster stop, a member still serves the final state to others for this long. */
  private static final long STOP_LINGER_NS = 50_000_000;

  private final Member self;
  private final long leaveTimeoutNs;

  /** The possible successors that fell silent without leaving, and whose hosts run no other. */
  private final List<Member> silentSuccessors = new ArrayList<>();

  private @Nullable ClusterState lastState;
  private long leaveStartNs = -1;
  private long lastProgressNs;
  private long minRoleCount = Long.MAX_VALUE;
  private long transferProgressCount;
  private volatile long progressCount;
  private volatile boolean hasTimedOut;
  private long stopEndNs = Long.MAX_VALUE;
  private boolean isClusterStopping;
  private boolean isAdmitted;
  private boolean isHandoverImpossible;

  Departure(Member self, long leaveTimeoutNs) {
    this.self = self;
    this.leaveTimeoutNs = leaveTimeoutNs;
  }

  /** Returns whether this member has been in a stopping state, which is irreversible. */
  boolean isClusterStopping() {
    return isClusterStopping;
  }

  boolean isDeparting() {
    return leaveStartNs >= 0 || isClusterStopping;
  }

  /** Any thread: returns a count that rises whenever the leave timeout starts again. */
  long getProgressCount() {
    return progressCount;
  }

  /** Any thread: returns whether the leave has made no progress for the leave timeout. */
  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Starts or continues the leave, with {@link DataPlane#getHandoverProgressCount}. */
  void continueLeave(long newTransferProgressCount, HeartbeatSender heartbeats, long nowNs) {
    if (leaveStartNs < 0) {
      leaveStartNs = nowNs;
      lastProgressNs = nowNs;
    }
    if (newTransferProgressCount > transferProgressCount) {
      transferProgressCount = newTransferProgressCount;
      recordProgress(nowNs);
    }
    // An outage that precedes the leave counts, so a cluster that has long failed delays no close.
    hasTimedOut =
        nowNs - lastProgressNs >= leaveTimeoutNs
            || (heartbeats.lacksQuorumFor(leaveTimeoutNs, nowNs) && isHandoverExpected());
  }

  void onCommitted(ClusterRecord record, Proposal proposal, long nowNs) {
    ClusterState state = record.state();
    updateSilentSuccessors(state);
    lastState = state;
    Member member = state.findMember(self.memberId());
    isAdmitted = member != null && member.hasCallerId();
    // The stop of members that leave together does not end one that they had expired.
    isClusterStopping |=
        member != null && state.isStopping() && (isDeparting() || !state.areAllMembersLeaving());
    if (isClusterStopping && (record.isStopped() || !state.isStopping())) {
      stopEndNs = Math.min(stopEndNs, nowNs + STOP_LINGER_NS);
    }
    if (member != null && member.state() == MemberState.LEAVING) {
      long roleCount =
          state.assignments().stream().filter(row -> row.hasDirectoryOf(member)).count()
              + state.assignments().stream()
                  .map(Assignment::getNewest)
                  .filter(set -> set != null && set.primary().nodeId() == self.nodeId())
                  .count();
      if (roleCount < minRoleCount) {
        minRoleCount = roleCount;
        recordProgress(nowNs);
      }
      int hostCount = countSuccessorHosts(state);
      // Once the silent members expire, the others stop the cluster and seal their logs.
      boolean isStopPossible =
          state.members().stream().noneMatch(other -> other.state() == MemberState.UP);
      isHandoverImpossible =
          !isStopPossible
              && (hostCount == 0
                  || ((hostCount <= state.requiredBackups() || hasOnlyVote(state, proposal, member))
                      && !VoterPlanner.hasTransferableVote(state, proposal.voters(), member)));
    }
  }

  boolean isComplete(HeartbeatSender heartbeats, long nowNs) {
    if (isClusterStopping) {
      return nowNs >= stopEndNs || heartbeats.isCoordinatorSilent(nowNs);
    }
    long elapsedNs = nowNs - leaveStartNs;
    return leaveStartNs >= 0
        && (!isAdmitted
            || (heartbeats.lacksQuorumFor(0, nowNs) && !isHandoverExpected())
            || hasTimedOut
            || (isHandoverImpossible && elapsedNs >= MIN_LEAVE_WITHOUT_HANDOVER_NS));
  }

  /** Returns whether this member has replicas that the others can take once they have a quorum. */
  private boolean isHandoverExpected() {
    ClusterState state = lastState;
    if (state == null) {
      return false;
    }
    Member member = state.findMember(self.memberId());
    return member != null
        && member.hasCallerId()
        && countSuccessorHosts(state) > state.requiredBackups()
        && state.assignments().stream().anyMatch(row -> row.hasDirectoryOf(member));
  }

  /**
   * A member that is down may only be paused, so it counts until it expires. If that happens during
   * the leave, it still counts: its restart completes the handover, or else the leave times out.
   */
  private int countSuccessorHosts(ClusterState state) {
    return (int)
        Stream.concat(state.members().stream().filter(this::isSuccessor), silentSuccessors.stream())
            .map(Member::hostName)
            .distinct()
            .count();
  }

  private boolean isSuccessor(Member other) {
    return other.memberId() != self.memberId()
        && other.hasCallerId()
        && other.ownPartitions()
        && other.state() != MemberState.LEAVING;
  }

  private void updateSilentSuccessors(ClusterState state) {
    for (Member other : state.members()) {
      if (lastState != null && other.state() == MemberState.DOWN && isSuccessor(other)) {
        Member previous = lastState.findMember(other.memberId());
        if (previous != null && previous.state() == MemberState.UP) {
          silentSuccessors.add(other);
        }
      }
    }
    silentSuccessors.removeIf(silent ->
        (leaveStartNs < 0 && hasExpired(state, silent)) || hasRunningOwnerOnHost(state, silent));
  }

  private static boolean hasExpired(ClusterState state, Member member) {
    Member current = state.findMember(member.memberId());
    return current == null || !current.hasCallerId();
  }

  private static boolean hasRunningOwnerOnHost(ClusterState state, Member member) {
    return state.members().stream()
        .anyMatch(other -> other.isRunning() && other.ownPartitions() && other.isOnHostOf(member));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the agent thread writes.
  private void recordProgress(long nowNs) {
    lastProgressNs = nowNs;
    progressCount++;
  }

  private static boolean hasOnlyVote(ClusterState state, Proposal proposal, Member member) {
    return VoterPlanner.hasVote(proposal.voters(), member)
        && state.assignments().stream().noneMatch(row -> row.hasDirectoryOf(member));
  }
}

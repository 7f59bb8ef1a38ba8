package io.stategrid.internal.membership;

import io.stategrid.internal.cluster.Availability;
import io.stategrid.internal.cluster.ClusterRecord;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.coordinator.VoterPlanner;

/** Decides when a member that leaves, or whose cluster stops, has nothing left to wait for. */
final class LeaveState {
  /** Without a successor, the leave ends when the logs are sealed, or after this time. */
  private static final long SEAL_TIMEOUT_NS = 2_000_000_000;

  /** After a cluster stop, a member still serves the final state to others for this long. */
  private static final long STOP_LINGER_NS = 50_000_000;

  private final Member self;
  private final long leaveTimeoutNs;
  private long leaveStartNs = -1;
  private long stopEndNs = Long.MAX_VALUE;
  private boolean isClusterStopping;
  private boolean isAdmitted;
  private boolean isHandoverImpossible;
  private boolean isHandingOverCopy;

  LeaveState(Member self, long leaveTimeoutNs) {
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

  void startLeave(long nowNs) {
    if (leaveStartNs < 0) {
      leaveStartNs = nowNs;
      isHandingOverCopy = true;
    }
  }

  /** Returns whether the leave has started, and the host may still need this member's copy. */
  boolean isHandingOverCopy() {
    return isHandingOverCopy;
  }

  void endCopyHandover() {
    isHandingOverCopy = false;
  }

  void onCommitted(ClusterRecord record, Proposal proposal, long nowNs) {
    ClusterState state = record.state();
    Member member = state.findMember(self.memberId());
    isAdmitted = member != null && member.hasCallerId();
    isClusterStopping |= member != null && state.isStopping();
    if (isClusterStopping && (record.isStopped() || !state.isStopping())) {
      stopEndNs = Math.min(stopEndNs, nowNs + STOP_LINGER_NS);
    }
    if (member != null && member.state() == MemberState.LEAVING) {
      int hostCount = Availability.countOwnerHosts(state);
      isHandoverImpossible =
          hostCount == 0
              || (hostCount <= state.getRequiredBackups()
                  && !VoterPlanner.hasTransferableVote(state, proposal.voters(), member));
    }
  }

  boolean isComplete(boolean isCoordinatorSilent, long nowNs) {
    if (isClusterStopping) {
      return nowNs >= stopEndNs || isCoordinatorSilent;
    }
    long elapsedNs = nowNs - leaveStartNs;
    return leaveStartNs >= 0
        && !isHandingOverCopy
        && (!isAdmitted
            || isCoordinatorSilent
            || elapsedNs >= leaveTimeoutNs
            || (isHandoverImpossible && elapsedNs >= SEAL_TIMEOUT_NS));
  }
}

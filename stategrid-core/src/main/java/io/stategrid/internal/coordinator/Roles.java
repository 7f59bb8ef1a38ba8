package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Impairment;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;

/** Translates the failure detector's verdicts into the roles that a member may have. */
final class Roles {
  private Roles() {}

  /** Returns whether {@code member} may stay in a replica set, or enter one. */
  static boolean canHoldReplicas(Member member, FailureDetector detector) {
    return member.ownPartitions()
        && member.hasCallerId()
        && member.state() == MemberState.UP
        && !detector.isStorageStalled(member.memberId());
  }

  /**
   * Returns whether {@code member} must be neither a primary nor a voter (I21). It may stay a
   * backup, because one slow backup delays no commit.
   */
  static boolean hasImpairedHost(Member member, FailureDetector detector) {
    Impairment impairment = detector.findImpairment(member.memberId());
    return impairment != null && impairment != Impairment.SATURATED;
  }
}

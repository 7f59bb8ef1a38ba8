package io.stategrid.internal.cluster;

import org.agrona.collections.LongHashSet;

/**
 * Limits an operator's request to the loss that the operator was shown. While a member that ran
 * during the request is down, its logs would be given up too, so the request does not apply.
 */
final class LossAcceptance {
  private final LongHashSet presentNodeIds = new LongHashSet();

  /** Returns whether partitions may be opened without proof now. Call it for every plan. */
  boolean pollAcceptance(ClusterState state, FailureDetector detector, boolean isRequested) {
    if (!isRequested) {
      presentNodeIds.clear();
      return false;
    }
    for (Member member : state.members()) {
      if (detector.isResponsive(member.memberId()) && state.mayHoldLog(member)) {
        presentNodeIds.add(member.nodeId());
      }
    }
    return presentNodeIds.stream()
        .map(state::findMemberByNodeId)
        .allMatch(member -> member != null && member.isRunning());
  }
}

package io.stategrid.internal.caller;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.timing.PacketBudget;

/**
 * Chooses between sending requests straight to their primary, which saves two to four hops, and
 * through the relays, which costs no packet of its own. Requests go straight while their rate is
 * within a budget; those of a low priority only use what the others leave. A saturated member
 * relays all.
 */
final class RequestRouter {
  /**
   * A request causes at least five more packets, so it gets a small part of the member's budget.
   */
  private static final int PACKETS_PER_TICK = 4;

  private final MemberContext context;
  private final PacketBudget budget = new PacketBudget(PACKETS_PER_TICK);

  RequestRouter(MemberContext context) {
    this.context = context;
  }

  /** Returns whether the next message to {@code primaryMemberId} bypasses the relays. */
  boolean selectDirectPath(long primaryMemberId, boolean isUrgent) {
    if (context.isSaturated()) {
      return false;
    }
    long nowNs = context.getNowNs();
    long tickIntervalNs = context.getTickIntervalNs();
    boolean hasCredit = isUrgent ? !isOverBudget() : budget.hasSpareCredit(nowNs, tickIntervalNs);
    // Relayed urgent messages count too. Above the budget, a few direct ones would only add load.
    if (isUrgent || hasCredit) {
      budget.chargePackets(1, nowNs, tickIntervalNs);
    }
    return hasCredit && context.getTransport().hasDirectLink(primaryMemberId);
  }

  /** Returns whether the budget is the reason that some requests are relayed. */
  boolean isThrottling() {
    return context.isSaturated()
        || !budget.hasSpareCredit(context.getNowNs(), context.getTickIntervalNs());
  }

  boolean isOverBudget() {
    return context.isSaturated() || budget.getCreditTimeNs() > context.getNowNs();
  }
}

package io.stategrid.fix;

import io.stategrid.risk.OrderState;
import io.stategrid.risk.ReportType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the orders that reserve the legs of a spread that has no reservation of its own. Each takes
 * its leg's reports as {@linkplain VenueReport#createLegOrderReport summaries}, so it follows their
 * totals and changes no position.
 */
final class LegOrders {
  private final RiskClient risk;
  private final OrderTracker orders;
  private final StatusRequests requests;

  LegOrders(RiskClient risk, OrderTracker orders, StatusRequests requests) {
    this.risk = risk;
    this.orders = orders;
    this.requests = requests;
  }

  /**
   * Returns the leg orders that {@code report} changes or creates.
   *
   * @param spread the known order that the report names, or null
   * @param requestedLeg the leg order whose status request the report answers, or null
   */
  List<TrackedOrder> findOrders(
      VenueReport report, @Nullable TrackedOrder spread, @Nullable TrackedOrder requestedLeg) {
    if (report.isLeg()) {
      TrackedOrder leg =
          orders.getLegOrders().stream()
              .filter(open -> report.isForSpreadOf(open) && report.hasInstrumentAndSide(open))
              .filter(open -> !report.hasOtherOrderId(open))
              .findFirst()
              .orElse(null);
      leg = leg != null ? leg : findUntrackedOrder(report, spread);
      return leg == null ? List.of() : List.of(leg);
    }
    if (report.isExecution()) {
      return List.of();
    }
    if (requestedLeg != null && spread == null && canReopenLeg(report, requestedLeg)) {
      // The spread of a closed leg works, so the report that reopened it is lost.
      return List.of(requestedLeg);
    }
    return orders.getLegOrders().stream()
        .filter(open ->
            requestedLeg != null
                ? open.key.equals(requestedLeg.key)
                : spread == null && report.isForSpreadOf(open) && report.hasFills())
        .toList();
  }

  /** Returns {@code report} in the quantities of {@code leg}. */
  VenueReport convertReport(VenueReport report, TrackedOrder leg) {
    OrderState state = report.isLeg() ? null : findState(leg);
    return report.createLegOrderReport(
        state == null || state.leavesQuantity() == 0
            ? 0
            : state.cumulativeQuantity() + state.leavesQuantity());
  }

  /** Follows a summary that has been applied to {@code spread}, which now reserves its own rest. */
  void releaseOrders(VenueReport summary, TrackedOrder spread) {
    for (TrackedOrder leg : orders.getLegOrders()) {
      if (leg.book != spread.book) {
        continue;
      }
      if (isSummaryOf(summary, leg)) {
        orders.discardOrder(leg);
      } else if (summary.isEndedPartlyFilled()) {
        // The leg may belong to this spread under other ids, and then gets no final report.
        leg.isEndReported = true;
        requests.requestStatus(leg);
      }
    }
  }

  /** A reply with another OrderID is for a newer spread, if that has an open leg order. */
  private boolean canReopenLeg(VenueReport reply, TrackedOrder leg) {
    return reply.hasLeaves()
        && orders.findOrder(leg.key) == null
        && reply.isForSpreadOf(leg)
        && !(reply.hasOtherOrderId(leg)
            && orders.getLegOrders().stream().anyMatch(reply::isForSpreadOf));
  }

  /** With another OrderID and no fills, a summary can only end a leg whose fills are busted. */
  private boolean isSummaryOf(VenueReport summary, TrackedOrder leg) {
    if (!summary.isForSpreadOf(leg)) {
      return false;
    }
    if (summary.hasFills() || !summary.hasOtherOrderId(leg)) {
      return true;
    }
    OrderState state = summary.isOrderEnded() ? findState(leg) : null;
    return state != null && state.cumulativeQuantity() == 0;
  }

  /** Only an execution with a rest starts a leg order. Another report may be for a closed one. */
  private @Nullable TrackedOrder findUntrackedOrder(
      VenueReport report, @Nullable TrackedOrder spread) {
    Long book = spread != null ? Long.valueOf(spread.book) : report.findBook();
    boolean isRelevant =
        spread == null
            ? report.hasLeaves() || report.getType() != ReportType.TRADE
            : report.hasLeaves() && !isCovered(report, spread);
    if (book == null || !isRelevant || !(report.isExecution() || report.hasFills())) {
      return null;
    }
    OrderKey key = report.getLegKey();
    return report.isExecution() && report.hasLeaves()
        ? report.createOrder(key, book)
        : risk.retryCall(() -> risk.findClosedOrder(key, book));
  }

  /** A leg may follow its spread's final report. On a later day, the ids have been used again. */
  private boolean isCovered(VenueReport report, TrackedOrder spread) {
    if (report.isResent() || orders.findOrder(spread.key, spread.book) != null) {
      return true;
    }
    OrderState state = findState(spread);
    return state != null && report.findTradeDay() <= state.reportDay();
  }

  private @Nullable OrderState findState(TrackedOrder order) {
    List<StoredState> states =
        risk.retryCall(() -> risk.findStates(List.of(order.book), List.of(order.key)));
    return states.isEmpty() ? null : states.getFirst().state();
  }
}

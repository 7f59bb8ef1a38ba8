package io.stategrid.fix;

import io.stategrid.risk.ReportType;
import org.jspecify.annotations.Nullable;

/**
 * The ids and terms of an order.
 *
 * @param rowKey its id in the grid, which a replacement does not change
 * @param venueOrderId the digest of its OrderID, or 0 before its acknowledgement
 * @param clientOrderId its current ClOrdID, or null if its reports have none
 * @param price its fixed-point limit price, or 0; after a statement, its reserved price
 * @param totalQuantity its CumQty plus its LeavesQty
 * @param isSpread whether a report since the last statement has shown it to be a spread
 */
record TrackedOrder(
    long book,
    String rowKey,
    long instrument,
    boolean isBuy,
    long venueOrderId,
    @Nullable String clientOrderId,
    long price,
    long totalQuantity,
    boolean isSpread) {

  /** Returns the order after a report that is no leg's. */
  TrackedOrder applyReport(VenueReport report) {
    String newClientId = report.findNewClientId();
    boolean hasNewPrice = report.getType() == ReportType.STATUS && report.getOrderPrice() != 0;
    return new TrackedOrder(
        book,
        rowKey,
        instrument,
        isBuy,
        venueOrderId != 0 ? venueOrderId : report.getVenueOrderId(),
        newClientId != null ? newClientId : clientOrderId,
        hasNewPrice ? report.getOrderPrice() : price,
        report.getTotalQuantity(),
        isSpread || report.isSummary());
  }
}

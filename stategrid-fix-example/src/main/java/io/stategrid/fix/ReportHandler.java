package io.stategrid.fix;

import io.stategrid.risk.OrderReport;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.field.BusinessRejectRefID;

/**
 * Applies the venue's live reports and rejects. It returns once the grid has acknowledged a report,
 * and throws if the gateway stops first. A report outside the venue contract suspends its book.
 */
final class ReportHandler {
  private static final System.Logger LOGGER = System.getLogger(ReportHandler.class.getName());

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderIndex orders;
  private final DropCopyChecker copies;

  ReportHandler(RiskClient risk, SessionBooks books, OrderIndex orders, DropCopyChecker copies) {
    this.risk = risk;
    this.books = books;
    this.orders = orders;
    this.copies = copies;
  }

  void handleReport(FixFields fields) {
    VenueReport report = new VenueReport(fields, risk.getNames());
    synchronized (orders.bookingLock) {
      Long book = report.findBook();
      TrackedOrder order = null;
      try {
        order = report.isDropCopy() ? null : orders.findOrder(report);
        if (order != null && !amendsEndedOrder(report.withOrder(order), order)) {
          applyToOpenOrder(report.withOrder(order), order);
        } else if (report.getType() != ReportType.REJECTION) {
          applyToOtherOrder(report, book);
        } else {
          orders.recordRejection(report.findClientId());
        }
      } catch (IllegalArgumentException | ArithmeticException exception) {
        Set<Long> affectedBooks =
            book != null
                    && books.getBooks().contains(book)
                    && (order == null || order.book() == book)
                ? Set.of(book)
                : books.getBooks();
        books.suspendBooks(affectedBooks, exception.getMessage() + " in report=" + report);
      }
    }
  }

  /** Handles a Reject or a BusinessMessageReject, which the venue sends instead of a report. */
  void handleReject(FixFields reject) {
    String cause = "the venue rejected a message: " + reject;
    try {
      TrackedOrder order = orders.findOrder(reject.findValue(BusinessRejectRefID.FIELD));
      if (order != null) {
        LOGGER.log(Level.WARNING, cause);
        releaseOrder(order);
        return;
      }
    } catch (IllegalArgumentException exception) {
      cause += ": " + exception.getMessage();
    }
    books.suspendAllBooks(cause);
  }

  /** Releases an order that was refused or never sent. An accepted one needs a statement. */
  void releaseOrder(TrackedOrder order) {
    OrderReport rejection =
        OrderReport.builder(ReportType.REJECTION, order.instrument(), order.isBuy())
            .setOrder(order.rowKey())
            .build();
    synchronized (orders.bookingLock) {
      orders.recordRejection(order.clientOrderId());
      if (!bookReport(order, rejection, "the rejection of order=" + order.rowKey()).open()) {
        orders.endOrder(order, false);
      }
    }
  }

  private void applyToOpenOrder(VenueReport report, TrackedOrder order) {
    if (!report.matchesOrder(order) || hasUnreportedClientId(report, order)) {
      throw new IllegalArgumentException("the ids or terms contradict the open order=" + order);
    }
    if (report.isLeg() && !report.isExecution()) {
      return;
    }
    if (report.getType() == ReportType.REJECTION) {
      releaseOrder(order);
      return;
    }
    if (report.isExecution() && !report.isLeg() && hasUnreportedTerms(report, order)) {
      books.suspendBooks(
          Set.of(order.book()), "the terms of order=" + order + " do not explain report=" + report);
    }
    applyReport(report, order);
  }

  /** The order is new, has ended, or is another session's. */
  private void applyToOtherOrder(VenueReport report, @Nullable Long book) {
    if (book == null || !books.getBooks().contains(book)) {
      throw new IllegalArgumentException("the Account is not in the setting Books");
    }
    if (report.isDropCopy()) {
      if (report.isExecution()) {
        copies.addCopy(book, report);
      }
    } else if (!report.isLeg() || report.isExecution()) {
      applyReport(report, orders.createOrder(report, book, Set.of()));
    } else if (report.getLeavesQuantity() > 0) {
      throw new IllegalArgumentException("a working leg has no open parent");
    }
  }

  /** The contract lets {@code order} reuse the ClOrdID of an order that has ended. */
  private static boolean amendsEndedOrder(VenueReport report, TrackedOrder order) {
    return report.isAmendment()
        && !report.isLeg()
        && report.getLeavesQuantity() == 0
        && report.getVenueOrderId() != order.venueOrderId();
  }

  private static boolean hasUnreportedClientId(VenueReport report, TrackedOrder order) {
    String clientOrderId = report.findClientId();
    return clientOrderId != null
        && !clientOrderId.equals(order.clientOrderId())
        && report.findOriginalId() == null
        && !report.isLeg();
  }

  /**
   * A higher price reveals a replacement that was not reported. An amendment with a lower total may
   * belong to an ended order whose ids the open one has reused.
   */
  private static boolean hasUnreportedTerms(VenueReport execution, TrackedOrder order) {
    if (execution.isAmendment()) {
      return execution.getTotalQuantity() < order.totalQuantity();
    }
    long price =
        execution.getOrderPrice() != 0 ? execution.getOrderPrice() : execution.getTradePrice();
    return order.price() != 0
        && !execution.isMarketOrder()
        && Math.absExact(price) > Math.absExact(order.price());
  }

  private void applyReport(VenueReport report, TrackedOrder order) {
    TrackedOrder updatedOrder = report.isLeg() ? order : order.applyReport(report);
    ReportOutcome outcome = bookReport(updatedOrder, report.createLiveReport(updatedOrder), report);
    // A retry after an unknown outcome is a DUPLICATE, and must update the index too.
    if (!outcome.open()) {
      orders.endOrder(updatedOrder, !report.isLeg() && report.isChangeOfWorkingOrder());
    } else if (!report.isLeg()) {
      orders.putOrder(updatedOrder);
    }
  }

  private ReportOutcome bookReport(TrackedOrder order, OrderReport report, Object description) {
    long book = order.book();
    // Only an open order confirms the report's Account.
    Set<Long> affectedBooks = orders.isOpen(order) ? Set.of(book) : books.getBooks();
    ReportOutcome outcome = risk.retryCall(() -> risk.applyReport(book, report));
    if (outcome.status() == RiskStatus.HALTED) {
      LOGGER.log(Level.ERROR, "the grid has halted book=" + book + " at " + description);
    }
    if (outcome.needsStatement() && books.isResumed(book, books.getGeneration(book))) {
      books.suspendBooks(affectedBooks, "status=" + outcome.status() + " after " + description);
    }
    return outcome;
  }
}

package io.stategrid.fix;

import io.stategrid.risk.OrderReport;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CopyMsgIndicator;
import quickfix.field.CxlRejResponseTo;

/**
 * Applies the venue's live reports and rejects. Most reports only enter the pipeline. A report
 * outside the venue contract suspends its book.
 */
final class ReportHandler {
  private static final System.Logger LOGGER = System.getLogger(ReportHandler.class.getName());

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderIndex orders;
  private final ReportPipeline pipeline;
  private final LagMonitor lags;

  /** The MsgSeqNum of the last report that may add to a worst case. */
  private volatile int lastRaisingNumber;

  ReportHandler(
      RiskClient risk,
      SessionBooks books,
      OrderIndex orders,
      ReportPipeline pipeline,
      LagMonitor lags) {
    this.lags = lags;
    this.pipeline = pipeline;
    this.risk = risk;
    this.books = books;
    this.orders = orders;
  }

  int getLastRaisingNumber() {
    return lastRaisingNumber;
  }

  /** Waits until the earlier reports are saved, and throws if the gateway stops first. */
  void awaitReports() {
    synchronized (orders.bookingLock) {
      pipeline.awaitReports();
      lastRaisingNumber = 0; // The venue's numbers may restart.
    }
  }

  void handleReport(FixFields fields, int messageNumber) {
    VenueReport report = new VenueReport(fields, risk.getNames());
    synchronized (orders.bookingLock) {
      Long book = report.findBook();
      TrackedOrder order = null;
      try {
        order = report.isDropCopy() ? null : findOrder(report);
        if (order != null && !amendsEndedOrder(report.withOrder(order), order)) {
          applyToOpenOrder(report.withOrder(order), order, messageNumber);
        } else if (report.getType() != ReportType.REJECTION) {
          applyToOtherOrder(report, book, messageNumber);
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
    synchronized (orders.bookingLock) {
      // It has no MsgSeqNum, so it must not hide that of an earlier report.
      pipeline.awaitReports();
      submitRejection(order, Integer.MAX_VALUE);
      pipeline.awaitReports();
    }
  }

  /** Releases the replacement that an OrderCancelReject names. A cancellation holds nothing. */
  void handleCancelReject(FixFields reject) {
    try {
      LOGGER.log(Level.INFO, "the venue rejected a request: " + reject);
      String requestId = reject.findValue(ClOrdID.FIELD);
      if (requestId != null
          && !reject.isFlagSet(CopyMsgIndicator.FIELD)
          && reject.getCode(CxlRejResponseTo.FIELD) != CxlRejResponseTo.ORDER_CANCEL_REQUEST) {
        releaseReplacement(new VenueReport(reject, risk.getNames()), requestId);
      }
    } catch (IllegalArgumentException exception) {
      books.suspendAllBooks(exception.getMessage() + " in message=" + reject);
    }
  }

  private void releaseReplacement(VenueReport reject, String requestId) {
    synchronized (orders.bookingLock) {
      awaitReports();
      TrackedOrder order = orders.findOrder(reject.findOriginalId());
      TrackedOrder namedOrder = orders.findOrder(reject);
      if (order == null && namedOrder != null) {
        books.suspendBooks(
            Set.of(namedOrder.book()),
            "the OrigClOrdID of reject=" + reject + " contradicts the open order=" + namedOrder);
      }
      if (order != null) {
        risk.retryAction(() -> risk.releaseReplacement(order, requestId));
        // An order without an OrderID may still await its allowance's record.
        if (order.venueOrderId() != 0 && !risk.retryCall(() -> risk.isOpen(order))) {
          orders.endOrder(order, true);
        }
      }
    }
  }

  /** A filled order with a pending replacement returns to the index once its fill is saved. */
  private @Nullable TrackedOrder findOrder(VenueReport report) {
    TrackedOrder order = orders.findOrder(report);
    if (order != null || report.findOriginalId() == null) {
      return order;
    }
    pipeline.awaitReports();
    return orders.findOrder(report);
  }

  private void applyToOpenOrder(VenueReport report, TrackedOrder order, int messageNumber) {
    if (!report.matchesOrder(order) || hasUnreportedClientId(report, order)) {
      throw new IllegalArgumentException("the ids or terms contradict the open order=" + order);
    }
    if (report.isLeg() && !report.isExecution()) {
      return;
    }
    if (report.getType() == ReportType.REJECTION) {
      submitRejection(order, messageNumber);
      return;
    }
    if (report.isExecution() && !report.isLeg() && hasUnreportedTerms(report, order)) {
      books.suspendBooks(
          Set.of(order.book()), "the terms of order=" + order + " do not explain report=" + report);
    }
    if (report.isMissedReplacement(order)) {
      books.suspendBooks(Set.of(order.book()), "the original is missing of report=" + report);
    }
    applyReport(report, order, messageNumber);
  }

  /** The order is new, has ended, or is another session's. */
  private void applyToOtherOrder(VenueReport report, @Nullable Long book, int messageNumber) {
    if (book == null || !books.getBooks().contains(book)) {
      throw new IllegalArgumentException("the Account is not in the setting Books");
    }
    if (report.isDropCopy()) {
      if (report.isExecution()) {
        submitCopy(book, report, messageNumber);
      }
    } else if (!report.isLeg() || report.isExecution()) {
      applyReport(report, orders.createOrder(report, book, Set.of()), messageNumber);
    } else if (report.getLeavesQuantity() > 0) {
      throw new IllegalArgumentException("a working leg has no open parent");
    }
  }

  /** The book keeps a copy until a source has booked its execution. */
  private void submitCopy(long book, VenueReport copy, int messageNumber) {
    pipeline.submitReport(
        messageNumber,
        book,
        copy.createExecution("").toBuilder(),
        exception -> books.suspendBooks(Set.of(book), exception.getMessage() + " in copy=" + copy));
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

  /** Changes the index at once if the report shows whether its order stays open. */
  private void applyReport(VenueReport report, TrackedOrder order, int messageNumber) {
    TrackedOrder updatedOrder = report.isLeg() ? order : order.applyReport(report);
    boolean wasOpen = orders.isOpen(order);
    boolean isPlain =
        !report.isLeg() && !updatedOrder.isSpread() && !report.isAmendment() && !report.isResent();
    Booking booking = new Booking(updatedOrder, report, wasOpen);
    if (!isPlain
        || !wasOpen
        || updatedOrder.totalQuantity() > order.totalQuantity()
        || Math.abs(report.getOrderPrice()) > Math.abs(order.price())) {
      lastRaisingNumber = messageNumber;
      booking.isRaising = true;
    }
    booking.isLeg = report.isLeg();
    booking.isEndReported = wasOpen || (!report.isLeg() && report.isChangeOfWorkingOrder());
    if (isPlain) {
      booking.isOpenExpected =
          report.getLeavesQuantity() > 0
              || (wasOpen && report.getType() == ReportType.DELAYED_STATUS);
    }
    booking.submitReport(messageNumber, report.createLiveReport(updatedOrder));
  }

  private void submitRejection(TrackedOrder order, int messageNumber) {
    orders.recordRejection(order.clientOrderId());
    Booking booking =
        new Booking(order, "the rejection of order=" + order.rowKey(), orders.isOpen(order));
    booking.isOpenExpected = order.venueOrderId() == 0 ? Boolean.FALSE : null;
    booking.submitReport(
        messageNumber,
        OrderReport.builderForEncodedNumbers(
                ReportType.REJECTION, order.instrument(), order.isBuy())
            .setOrder(order.rowKey()));
  }

  /** One report on its way to the grid. */
  private final class Booking implements ReportPipeline.Listener {
    private final TrackedOrder order;
    private final Object description;
    private final boolean wasOpen;
    boolean isLeg;
    boolean isEndReported;
    boolean isRaising;
    private LagMonitor.@Nullable RaisingReport raisingReport;

    /** Null if only the grid knows, so that later reports must wait for its outcome. */
    @Nullable Boolean isOpenExpected;

    Booking(TrackedOrder order, Object description, boolean wasOpen) {
      this.order = order;
      this.description = description;
      this.wasOpen = wasOpen;
    }

    void submitReport(int messageNumber, OrderReport.Builder report) {
      pipeline.submitReport(messageNumber, order.book(), report, this);
      if (isOpenExpected == null) {
        pipeline.awaitReports();
      }
    }

    @Override
    public void onSubmitting() {
      raisingReport = isRaising ? lags.addReport(order.book()) : null;
      if (isOpenExpected != null) {
        updateIndex(isOpenExpected);
      }
    }

    @Override
    public void onSaved(ReportOutcome outcome) {
      // A retry after an unknown outcome is a DUPLICATE, and must update the index too.
      if (isOpenExpected == null) {
        updateIndex(outcome.open());
      } else if (isOpenExpected && !outcome.open()) {
        orders.endUnchangedOrder(order, isEndReported);
      } else if (!isOpenExpected && outcome.open()) {
        orders.putAbsentOrder(order);
      } else if (!isOpenExpected) {
        orders.endRestoredOrder(order);
      }
      long book = order.book();
      if (outcome.status() == RiskStatus.HALTED) {
        LOGGER.log(Level.ERROR, "the grid has halted book=" + book + " at " + description);
      }
      if (outcome.needsStatement() && books.isResumed(book, books.getGeneration(book))) {
        // Only an open order confirms the report's Account.
        books.suspendBooks(
            wasOpen ? Set.of(book) : books.getBooks(),
            "status=" + outcome.status() + " after " + description);
      }
      finishReport();
    }

    @Override
    public void onInvalid(RuntimeException exception) {
      books.suspendBooks(
          Set.of(order.book()), exception.getMessage() + " in report=" + description);
      finishReport();
    }

    private void finishReport() {
      if (raisingReport != null) {
        raisingReport.markFinished();
      }
    }

    private void updateIndex(boolean isOpen) {
      if (!isOpen) {
        orders.endOrder(order, isEndReported);
      } else if (!isLeg) {
        orders.putOrder(order);
      }
    }
  }
}

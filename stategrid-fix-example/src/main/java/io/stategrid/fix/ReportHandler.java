package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.OrderID;
import quickfix.field.OrigClOrdID;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;

/**
 * Applies the venue's reports and rejects. It returns only after the grid has acknowledged either
 * the report or a halt, and throws if the gateway stops first.
 */
final class ReportHandler {
  private static final System.Logger LOGGER = System.getLogger(ReportHandler.class.getName());

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderTracker orders;
  private final FixSession session;

  ReportHandler(RiskClient risk, SessionBooks books, OrderTracker orders, FixSession session) {
    this.risk = risk;
    this.books = books;
    this.orders = orders;
    this.session = session;
  }

  void handleReport(VenueReport report) {
    Long book = report.findBook();
    try {
      TrackedOrder order = findOrder(report.fields(), book);
      if (order != null) {
        book = order.book;
      } else {
        order = adoptOrder(report, book);
      }
      if (order != null) {
        applyReport(report, order);
      }
    } catch (GridException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      // A resend would fail again, and block every later fill.
      haltBook(book, "cannot book report=" + report + ": " + exception);
    }
  }

  /** Handles a Reject or a BusinessMessageReject, which the venue sends instead of a report. */
  void handleReject(FixFields reject) {
    LOGGER.log(Level.WARNING, "the venue rejected a message: " + reject);
    try {
      applyReject(reject);
    } catch (IllegalArgumentException exception) {
      LOGGER.log(
          Level.WARNING, "the rejected order stays reserved until the next logon", exception);
    }
  }

  private void applyReject(FixFields reject) {
    String type = reject.findValue(RefMsgType.FIELD);
    if (type != null && !type.equals(MsgType.ORDER_SINGLE)) {
      return;
    }
    String orderId = findRejectedOrderId(reject);
    TrackedOrder order = orderId == null ? null : orders.findOrder(OrderKey.ofClientId(orderId));
    if (order != null) {
      applyRejection(new VenueReport(reject), order);
    } else if (orderId == null && type != null) {
      orders.requestAllStatuses();
    }
  }

  private @Nullable String findRejectedOrderId(FixFields reject) {
    String orderId = reject.findValue(BusinessRejectRefID.FIELD);
    if (orderId != null && orders.findOrder(OrderKey.ofClientId(orderId)) != null) {
      return orderId;
    }
    String sequenceNumber = reject.findValue(RefSeqNum.FIELD);
    return sequenceNumber != null && sequenceNumber.matches("[0-9]{1,9}")
        ? session.findStoredOrderId(Integer.parseInt(sequenceNumber))
        : null;
  }

  private void applyReport(VenueReport report, TrackedOrder order) {
    if (report.isStatusReply()) {
      order.isStatusRequested = false;
    }
    if (report.isPendingNew() || (report.isLeg() && !report.isExecution())) {
      return;
    }
    if (report.getType() == ReportType.REJECTION) {
      applyRejection(report, order);
      return;
    }
    if (report.isOrderDenied()
        && !order.hasRejection
        && risk.retryCall(() -> risk.rejectOrder(order)).status() == RiskStatus.ORDER_WORKING) {
      haltBook(order.book, "the last reports of an accepted order are lost: report=" + report);
    }
    ReportArguments arguments = report.createArguments(risk.getSessionName(), order);
    if (!report.isLeg() && !report.hasReadableTotals()) {
      haltBook(order.book, "CumQty and LeavesQty must be whole numbers in report=" + report);
    } else if (report.isExecution()
        && report.fields().hasTag(Account.FIELD)
        && !Long.valueOf(order.book).equals(report.findBook())) {
      haltBook(order.book, "the Account is not that of the order in report=" + report);
    }
    ReportResult result = risk.retryCall(() -> risk.applyReport(order.book, arguments));
    if (result.status() == RiskStatus.UNKNOWN_TRADE) {
      throw new IllegalArgumentException("the trade in ExecRefID is unknown");
    }
    if (result.status() == RiskStatus.EXECUTION_ID_REUSED) {
      throw new IllegalArgumentException("the ExecID is that of a trade with another quantity");
    }
    orders.recordResult(order, result);
    if (result.unreconciled()) {
      LOGGER.log(
          Level.WARNING,
          "book=%d refuses orders: the booked quantity of order=%s differs from the CumQty after report=%s"
              .formatted(order.book, arguments.orderId(), report));
      // A fill can overtake a status reply, so the first reply that differs is checked by another.
      if (!report.isStatusReply() || !order.isUnreconciled) {
        orders.requestStatus(order);
      }
    }
    order.isUnreconciled = result.unreconciled();
  }

  private void applyRejection(VenueReport rejection, TrackedOrder order) {
    if (rejection.isDuplicateRejection()) {
      orders.requestStatus(order);
      return;
    }
    order.hasRejection = true;
    if (order.isResent) {
      orders.requestStatus(order);
    } else {
      orders.releaseOrder(order);
    }
  }

  /**
   * Returns the order of a report that someone else placed, or null if there is nothing to book.
   */
  private @Nullable TrackedOrder adoptOrder(VenueReport report, @Nullable Long book) {
    boolean changesPosition = !report.isSummary() && (report.isExecution() || report.hasFills());
    if (book != null && addExistingBook(book)) {
      try {
        return report.createOrder(getOrderKey(report.fields()), book);
      } catch (IllegalArgumentException exception) {
        if (changesPosition) {
          throw exception;
        }
      }
    } else if (changesPosition) {
      throw new IllegalArgumentException("neither the Account nor the order names a known book");
    }
    LOGGER.log(Level.WARNING, "ignoring report=" + report);
    return null;
  }

  private void haltBook(@Nullable Long book, String cause) {
    if (book != null && addExistingBook(book)) {
      books.haltBooks(List.of(book), cause);
    } else {
      books.haltAllBooks(cause);
    }
  }

  /** Returns false if the grid has no such book. */
  private boolean addExistingBook(long book) {
    if (!books.containsBook(book)) {
      if (risk.retryCall(() -> risk.checkBook(book)) == RiskStatus.UNKNOWN_BOOK) {
        return false;
      }
      risk.retryAction(() -> books.addBook(book));
    }
    return true;
  }

  /** The report of a cancellation may name the order only in OrigClOrdID. */
  private @Nullable TrackedOrder findOrder(FixFields report, @Nullable Long book) {
    TrackedOrder order = findOrder(getOrderKey(report), book);
    String originalId = report.findValue(OrigClOrdID.FIELD);
    return order != null || originalId == null
        ? order
        : findOrder(OrderKey.ofClientId(originalId), book);
  }

  private @Nullable TrackedOrder findOrder(OrderKey key, @Nullable Long book) {
    TrackedOrder order = orders.findOrder(key);
    if (order != null) {
      return order;
    }
    for (long candidate :
        book != null && books.containsBook(book) ? List.of(book) : books.getBooks()) {
      order = risk.retryCall(() -> risk.findClosedOrder(key, candidate));
      if (order != null) {
        break;
      }
    }
    return order;
  }

  private static OrderKey getOrderKey(FixFields report) {
    String clientOrderId = report.findValue(ClOrdID.FIELD);
    return clientOrderId != null
        ? OrderKey.ofClientId(clientOrderId)
        : new OrderKey(report.getValue(OrderID.FIELD), false);
  }
}

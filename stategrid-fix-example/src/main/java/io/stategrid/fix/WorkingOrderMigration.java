package io.stategrid.fix;

import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.ReportArguments;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.SessionID;
import quickfix.field.CumQty;
import quickfix.field.ExecTransType;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrdStatus;
import quickfix.field.OrigClOrdID;
import quickfix.field.TimeInForce;

/**
 * Stores what earlier versions omitted about the orders that work according to the message log.
 * Format version 1 reserved no foreign or reopened order, and versions 1 and 2 stored no alias.
 */
final class WorkingOrderMigration {
  /**
   * @param report the newest report under the order's current ClOrdID, or its NewOrderSingle
   */
  private record LoggedOrder(@Nullable Long book, VenueReport report) {}

  private static final System.Logger LOGGER =
      System.getLogger(WorkingOrderMigration.class.getName());

  private final RiskClient risk;
  private final SessionBooks books;
  private final ClosedOrderLog closedOrders;

  /** By the key of the first ClOrdID. */
  private final Map<OrderKey, LoggedOrder> orders = new HashMap<>();

  /** The keys of {@link #orders}, by that of the current ClOrdID. */
  private final Map<OrderKey, OrderKey> firstKeys = new HashMap<>();

  WorkingOrderMigration(RiskClient risk, SessionBooks books, ClosedOrderLog closedOrders) {
    this.risk = risk;
    this.books = books;
    this.closedOrders = closedOrders;
  }

  void migrateOrders(Path messageLog, FixSession session, SessionID sessionId) throws IOException {
    if (!Files.exists(messageLog)) {
      return;
    }
    int expectedNumber = session.getExpectedNumber();
    long startIndex = StoreMigration.findSequenceStart(messageLog, sessionId);
    StoreMigration.forEachLoggedReport(messageLog, session, 0, startIndex, this::addReport);
    StoreMigration.forEachLoggedReport(
        messageLog,
        session,
        startIndex,
        Long.MAX_VALUE,
        report -> addProcessedReport(report, expectedNumber));
    orders.forEach((key, order) -> {
      try {
        Long book = order.book();
        if (book != null && order.report().hasLeaves() && books.addExistingBook(book)) {
          migrateOrder(order.report().createOrder(key, book), order.report());
        }
      } catch (IllegalArgumentException | ArithmeticException exception) {
        LOGGER.log(Level.WARNING, "cannot migrate report=" + order.report() + ": " + exception);
      }
    });
  }

  /** A message is logged on arrival. An {@code expectedNumber} of 1 follows a later reset. */
  private void addProcessedReport(VenueReport report, int expectedNumber) {
    int number = Integer.parseInt(report.fields().getValue(MsgSeqNum.FIELD));
    if (number < expectedNumber || expectedNumber == 1 || !report.fields().hasTag(ExecType.FIELD)) {
      addReport(report);
    } else if (number == expectedNumber && report.isExecution()) {
      // It may be booked, and with a stored lower total its resend would count as another trade.
      removeOrder(firstKeys.getOrDefault(report.getOrderKey(), report.getOrderKey()));
    }
  }

  private void addReport(VenueReport report) {
    FixFields fields = report.fields();
    char type = fields.getCode(ExecType.FIELD);
    if (report.isLeg()
        || report.isResent()
        || type == ExecType.PENDING_CANCEL
        || type == ExecType.PENDING_REPLACE) {
      return;
    }
    OrderKey key = report.getOrderKey();
    OrderKey firstKey = firstKeys.get(key);
    String originalId = fields.findValue(OrigClOrdID.FIELD);
    if (firstKey == null && originalId != null) {
      firstKey = firstKeys.get(OrderKey.ofClientId(originalId));
    }
    boolean isNewOrder = !fields.hasTag(ExecType.FIELD) || type == ExecType.NEW;
    if (firstKey == null && !isNewOrder && orders.containsKey(key)) {
      return; // A replacement has overtaken the report.
    }
    firstKey = Objects.requireNonNullElse(firstKey, key);
    LoggedOrder previous = removeOrder(firstKey);
    if (isNewOrder) {
      firstKey = key;
    }
    if (!report.isOrderEnded() && !isExpired(report)) {
      // Only its NewOrderSingle may have an own order's Account.
      Long book =
          report.findBook() == null && previous != null ? previous.book() : report.findBook();
      orders.put(firstKey, new LoggedOrder(book, report));
      firstKeys.put(key, firstKey);
    }
  }

  private @Nullable LoggedOrder removeOrder(OrderKey firstKey) {
    LoggedOrder order = orders.remove(firstKey);
    if (order != null) {
      firstKeys.remove(order.report().getOrderKey());
    }
    return order;
  }

  /** A venue need not report the expiry of a day order. */
  private static boolean isExpired(VenueReport report) {
    char timeInForce = report.fields().getCode(TimeInForce.FIELD);
    return timeInForce != TimeInForce.GOOD_TILL_CANCEL
        && timeInForce != TimeInForce.GOOD_TILL_DATE
        && StoreMigration.parseSendingDay(report).toEpochDay()
            < ClosedOrderLog.getFirstRetainedDay();
  }

  private void migrateOrder(TrackedOrder order, VenueReport report) {
    OrderKey key = report.getOrderKey();
    TrackedOrder currentOrder = report.createOrder(key, order.book);
    if (risk.retryCall(() -> risk.findReservation(currentOrder)) != null
        || hasState(order.book, List.of(key, report.qualifyKey(key)))) {
      return;
    }
    OpenOrder reservation = risk.retryCall(() -> risk.findReservation(order));
    if (reservation == null) {
      // The log's trades are booked. The order is reserved once its status shows that it works.
      closedOrders.addDueEntry(LocalDate.now(ZoneOffset.UTC), order.book, key);
      applyStatus(
          currentOrder,
          report.fields().replaceValue(OrdStatus.FIELD, String.valueOf(OrdStatus.DONE_FOR_DAY)),
          ExecType.DONE_FOR_DAY);
      risk.retryAction(() -> risk.discardOrder(currentOrder));
    } else if (reservation.instrument() == order.instrument
        && (reservation.quantity() > 0) == order.isBuy) {
      FixFields fields = report.fields().replaceValue(OrigClOrdID.FIELD, order.key.id());
      if (hasState(order.book, List.of(order.key))) {
        applyStatus(
            order,
            fields.replaceValue(CumQty.FIELD, null).replaceValue(LeavesQty.FIELD, null),
            ExecType.REPLACED);
      } else {
        // The reservation has not followed the replacement, so it does not show what is booked.
        applyStatus(order, fields, ExecType.REPLACED);
        risk.retryAction(() -> risk.acceptQuantity(order));
      }
    }
  }

  private boolean hasState(long book, List<OrderKey> keys) {
    return !risk.retryCall(() -> risk.findStates(List.of(book), keys)).isEmpty();
  }

  private void applyStatus(TrackedOrder order, FixFields fields, char type) {
    VenueReport report =
        new VenueReport(
            fields
                .replaceValue(ExecType.FIELD, String.valueOf(type))
                .replaceValue(ExecTransType.FIELD, null));
    ReportArguments arguments =
        report.createArguments(risk.getSessionName(), order, report.getOrderKey());
    risk.retryAction(() -> risk.applyReport(order.book, arguments));
  }
}

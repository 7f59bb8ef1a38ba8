package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.fix.OrderResolver.Resolution;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.BusinessRejectReason;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.MsgType;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrderID;
import quickfix.field.PossDupFlag;
import quickfix.field.Price;
import quickfix.field.RefMsgType;
import quickfix.field.RefSeqNum;

/**
 * Applies the venue's reports and rejects. It returns only after the grid has acknowledged either
 * the report or a halt, and throws if the gateway stops first.
 */
final class ReportHandler {
  private static final System.Logger LOGGER = System.getLogger(ReportHandler.class.getName());

  /** "Application not available", and the code of later FIX versions for a throttle. */
  private static final Set<String> TEMPORARY_REJECT_REASONS = Set.of("4", "8");

  private final RiskClient risk;
  private final SessionBooks books;
  private final OrderTracker orders;
  private final FixSession session;
  private final StatusRequests requests;
  private final ClosedOrderLog closedOrders;
  private final SuspendedBooks suspensions;
  private final OrderResolver resolver;
  private final LegOrders legOrders;

  ReportHandler(
      RiskClient risk,
      SessionBooks books,
      OrderTracker orders,
      FixSession session,
      StatusRequests requests,
      ClosedOrderLog closedOrders,
      SuspendedBooks suspensions) {
    this.risk = risk;
    this.books = books;
    this.orders = orders;
    this.session = session;
    this.requests = requests;
    this.closedOrders = closedOrders;
    this.suspensions = suspensions;
    resolver = new OrderResolver(risk, books, orders);
    legOrders = new LegOrders(risk, orders, requests);
  }

  void handleReport(VenueReport report) {
    Long book = report.findBook();
    TrackedOrder requestedOrder = null;
    try {
      if (report.isStatusReply()) {
        requestedOrder =
            requests.findOrder(
                report.fields().findValue(OrdStatusReqID.FIELD),
                report.fields().findValue(ClOrdID.FIELD),
                book);
      }
      boolean isLegRequested = requestedOrder != null && requestedOrder.key.isLegKey();
      Resolution resolution = resolver.resolveOrder(report, isLegRequested ? null : requestedOrder);
      TrackedOrder order = resolution.order();
      if (requestedOrder == null && report.isStatusReply()) {
        requestedOrder = order;
      }
      boolean wasRequested = requestedOrder != null && requests.removeRequest(requestedOrder);
      if (order != null) {
        book = order.book;
      }
      List<TrackedOrder> legs =
          legOrders.findOrders(report, order, isLegRequested ? requestedOrder : null);
      // The spread's own total has no booked trades to be compared with.
      boolean isSpreadReply = !report.isLeg() && (isLegRequested || report.hasLegRequestId());
      if (report.isExecution() || (legs.isEmpty() && !isSpreadReply)) {
        if (order == null || !repeatOutdatedRequest(report, order, requestedOrder)) {
          applyToNamedOrder(report, resolution, book, wasRequested);
        }
      }
      if (requestedOrder != null && wasRequested && !isLegRequested) {
        repeatAmbiguousRequest(report, requestedOrder, order);
      }
      // A leg's reservation falls only after its trade is booked.
      for (TrackedOrder leg : legs) {
        book = leg.book;
        applyReport(
            legOrders.convertReport(report, leg),
            leg,
            new Resolution(leg, leg.key, false),
            wasRequested);
      }
    } catch (GridException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      // A resend would fail again, and block every later fill.
      haltBook(book, "cannot book report=" + report + ": " + exception);
    }
    if (requestedOrder != null) {
      requests.releaseBook(requestedOrder);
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
    String referenceId = reject.findValue(BusinessRejectRefID.FIELD);
    String number = reject.findValue(RefSeqNum.FIELD);
    FixFields message =
        number != null && number.matches("[0-9]{1,9}")
            ? session.findStoredMessage(Integer.parseInt(number))
            : null;
    String storedType = message == null ? null : message.findValue(MsgType.FIELD);
    String storedId = message == null ? null : message.findValue(ClOrdID.FIELD);
    String rejectedType = type != null ? type : storedType;
    if (MsgType.ORDER_STATUS_REQUEST.equals(rejectedType)) {
      String storedRequestId = message == null ? null : message.findValue(OrdStatusReqID.FIELD);
      applyRequestReject(
          reject,
          requests.findOrder(
              storedRequestId != null ? storedRequestId : referenceId,
              storedId != null ? storedId : referenceId,
              null));
      return;
    }
    if (rejectedType != null && !rejectedType.equals(MsgType.ORDER_SINGLE)) {
      return;
    }
    String orderId = MsgType.ORDER_SINGLE.equals(storedType) ? storedId : null;
    if (referenceId != null && orders.findOrder(OrderKey.ofClientId(referenceId)) != null) {
      orderId = referenceId;
    }
    TrackedOrder order = orderId == null ? null : orders.findOrder(OrderKey.ofClientId(orderId));
    if (order != null) {
      applyRejection(new VenueReport(reject), order);
    } else if (orderId == null && type != null) {
      orders.requestAllStatuses(0);
    }
  }

  /**
   * A venue need not know an order that has ended or was withheld, so a lasting reject counts as
   * its answer.
   */
  private void applyRequestReject(FixFields reject, @Nullable TrackedOrder order) {
    if (order == null) {
      return;
    }
    String reason = reject.findValue(BusinessRejectReason.FIELD);
    if ((reason != null && TEMPORARY_REJECT_REASONS.contains(reason))
        || (orders.confirmOpen(order)
            && (order.withheldOrder == null || !orders.consumeDenial(order)))) {
      requests.markRejected(order);
    } else {
      closedOrders.markDenied(order.book, order.key);
      requests.removeRequest(order);
      requests.releaseBook(order);
    }
  }

  /**
   * A request names no OrderID at first, because a venue may have given it to a newer order. If the
   * reply is for another order with the ClOrdID, a second request names both ids.
   */
  private void repeatAmbiguousRequest(
      VenueReport reply, TrackedOrder requested, @Nullable TrackedOrder reported) {
    boolean isOtherOrder =
        reply.hasOtherOrderId(requested)
            && (reported == null
                || !reported.getStatusRequestId().equals(requested.getStatusRequestId()));
    requested.requestedOrderId =
        isOtherOrder && requested.requestedOrderId == null
            ? closedOrders.findOrderId(requested.book, requested.key)
            : null;
    if (requested.requestedOrderId != null) {
      requests.requireStatus(requested);
    }
  }

  private void applyToNamedOrder(
      VenueReport report, Resolution resolution, @Nullable Long book, boolean wasRequested) {
    if (resolution.isKeyConflict()) {
      // A pending order is reserved at its acknowledgement, which has its OrderID.
      if (!report.isPendingNew()
          && (report.isExecution() || report.hasFills() || report.hasLeaves())) {
        throw new IllegalArgumentException("another order has the ClOrdID, and OrderID is missing");
      }
      return;
    }
    TrackedOrder order =
        resolution.order() != null
            ? resolution.order()
            : adoptOrder(report, resolution.key(), book);
    if (order == null) {
      return;
    }
    applyReport(report, order, resolution, wasRequested);
    if (report.isSummary() && !order.isOwn) {
      legOrders.releaseOrders(report, order);
    }
  }

  /**
   * Returns whether the report answers a request whose ClOrdID has been replaced since.
   *
   * @param requestedOrder another object than {@code order} if that was reopened after the request
   */
  private boolean repeatOutdatedRequest(
      VenueReport report, TrackedOrder order, @Nullable TrackedOrder requestedOrder) {
    if (requestedOrder == null || report.isExecution()) {
      return false;
    }
    String clientOrderId = report.fields().findValue(ClOrdID.FIELD);
    boolean isExpected =
        requestedOrder.getStatusRequestId().equals(order.getStatusRequestId())
            && requestedOrder.requestedClientIds.remove(clientOrderId);
    if (clientOrderId == null || clientOrderId.equals(order.getRequestedId())) {
      return false;
    }
    if (isExpected) {
      requests.requireStatus(order);
      return true;
    }
    // An earlier process may have sent the request.
    if (report.isOrderDenied()
        && order.isRenamed()
        && orders.findOrder(order.key, order.book) != null
        && !clientOrderId.equals("NONE")) {
      requests.requireStatusLater(order);
      return true;
    }
    return false;
  }

  private void applyReport(
      VenueReport report, TrackedOrder order, Resolution resolution, boolean wasRequested) {
    boolean isNewOrder = resolution.order() == null;
    boolean wasOpen = orders.findOrder(order.key, order.book) != null;
    if (!report.isOrderDenied() || report.hasFills()) {
      orders.markDelivered(order);
    } else if (wasOpen && orders.consumeDenial(order)) {
      return;
    }
    if (isNewOrder && report.isLeg() && !report.isExecution() && report.hasLeaves()) {
      throw new IllegalArgumentException("a working leg belongs to no reserved order");
    }
    if ((report.isPendingNew() && !isNewOrder) || (report.isLeg() && !report.isExecution())) {
      return;
    }
    if (report.isOrderDenied() && !report.hasFills() && !wasOpen) {
      closedOrders.markDenied(order.book, order.key);
      return;
    }
    if (report.getType() == ReportType.REJECTION) {
      applyRejection(report, order);
      return;
    }
    if (report.isOrderDenied()
        && !order.isEndReported
        && risk.retryCall(() -> risk.rejectOrder(order)).status() == RiskStatus.ORDER_WORKING) {
      haltBook(order.book, "the last reports of an accepted order are lost: report=" + report);
    }
    ReportArguments arguments =
        report.createArguments(risk.getSessionName(), order, resolution.key());
    if (!report.isLeg() && !report.hasReadableTotals()) {
      haltBook(order.book, "CumQty and LeavesQty must be whole numbers in report=" + report);
    } else if ((report.isExecution() || report.isChangeOfWorkingOrder())
        && report.fields().hasTag(Account.FIELD)
        && !Long.valueOf(order.book).equals(report.findBook())) {
      Long account = report.findBook();
      books.haltBooks(
          account != null && books.addExistingBook(account)
              ? List.of(order.book, account)
              : List.of(order.book),
          "the Account is not that of the order in report=" + report);
    } else if (isNewOrder && resolution.isAmbiguous() && report.isExecution()) {
      haltBook(order.book, "an earlier order with another OrderID may have had report=" + report);
    }
    if (!wasOpen
        && report.isStatusReply()
        && !report.isExecution()
        && risk.retryCall(() -> risk.isClosedAsReported(order, arguments))) {
      // Orders wait for the check of every closed order, and a read is shorter than an update.
      return;
    }
    AtomicInteger attemptCount = new AtomicInteger();
    ReportResult result =
        risk.retryCall(() -> {
          attemptCount.incrementAndGet();
          return risk.applyReport(order.book, arguments);
        });
    // An earlier attempt, or an earlier process, may have applied the report and lost its result.
    boolean isResultLost =
        result.status() == RiskStatus.DUPLICATE
            && (attemptCount.get() > 1 || report.fields().isFlagSet(PossDupFlag.FIELD));
    if (result.status() == RiskStatus.UNKNOWN_TRADE) {
      throw new IllegalArgumentException("the trade in ExecRefID, or its quantity, is unknown");
    }
    if (result.status() == RiskStatus.EXECUTION_ID_REUSED) {
      throw new IllegalArgumentException(
          "a booked trade has the ExecID, and the report may or may not be its copy");
    }
    if (!report.isLeg()
        && (result.status() == RiskStatus.APPLIED
            || (isResultLost && hasStoredClientId(report, order)))) {
      updateOrder(report, order, arguments, resolution.key());
    }
    orders.recordResult(order, result);
    String orderId =
        report.isLeg() || report.getVenueOrderId() == 0 || report.hasOtherOrderId(order)
            ? null
            : report.fields().findValue(OrderID.FIELD);
    if (result.open()) {
      closedOrders.setOrderId(order.book, order.key, orderId);
    } else if (wasOpen || !report.isStatusReply()) {
      closedOrders.addEntry(LocalDate.now(ZoneOffset.UTC), order.book, order.key, orderId);
      closedOrders.writeEntries();
    }
    if (result.open() && arguments.orderPrice() == 0 && !wasOpen && !order.isOwn) {
      checkReservedPrice(report, order);
    }
    boolean hasNewPrice =
        (result.status() == RiskStatus.APPLIED || isResultLost)
            && updateLimitPrice(report, order, arguments);
    boolean isAmbiguous =
        (resolution.isAmbiguous() && !report.isStatusReply())
            || (isResultLost && report.canBeUncertain())
            // The risk model may ignore an execution's Price, which can be late or the trade's.
            || (hasNewPrice && report.isExecution() && result.open());
    confirmResult(report, order, result, isAmbiguous, wasRequested);
  }

  /** Returns whether the report shows that the order's price has changed. */
  private static boolean updateLimitPrice(
      VenueReport report, TrackedOrder order, ReportArguments arguments) {
    long price = arguments.orderPrice();
    if (report.isLeg()
        || order.key.isLegKey()
        || !report.fields().hasTag(Price.FIELD)
        || price == 0) {
      return false;
    }
    long previousPrice = order.limitPrice;
    if (report.isExecution()
        && price == arguments.tradePrice()
        && (previousPrice == 0 || (order.isBuy ? price < previousPrice : price > previousPrice))) {
      // Some venues repeat LastPx in Price, so this may be a price improvement.
      return false;
    }
    order.limitPrice = price;
    return previousPrice != 0 && price != previousPrice;
  }

  /** Returns whether the report is a replacement, and the newest that the grid has applied. */
  private boolean hasStoredClientId(VenueReport report, TrackedOrder order) {
    String clientOrderId = report.findNewClientId(order);
    return clientOrderId != null
        && risk.retryCall(() -> risk.findStates(List.of(order.book), List.of(order.key))).stream()
            .anyMatch(stored -> stored.state().clientOrderId().equals(clientOrderId));
  }

  private void updateOrder(
      VenueReport report, TrackedOrder order, ReportArguments arguments, OrderKey reportedKey) {
    String newClientId = report.findNewClientId(order);
    if (newClientId != null) {
      orders.renameOrder(order, newClientId, reportedKey);
    }
    if (arguments.venueOrderId() != 0 && reportedKey.equals(order.currentKey)) {
      order.venueOrderId = arguments.venueOrderId();
    }
    if (!order.isOwn && report.isFirstReport()) {
      order.instrument = arguments.instrument();
      order.isBuy = arguments.buy();
    }
    if (report.hasLeaves() && (report.isStatusReply() || report.isExecution())) {
      order.isEndReported = false;
    }
  }

  /** The risk model reserves the lowest price for an order that has neither a price nor a mark. */
  private void checkReservedPrice(VenueReport report, TrackedOrder order) {
    OpenOrder reservation = risk.retryCall(() -> risk.findReservation(order));
    if (reservation != null && reservation.price() == 1 && report.hasLeaves()) {
      haltBook(order.book, "neither a Price nor a mark values the order of report=" + report);
    }
  }

  /** Asks for the order's status unless the result is known to agree with the venue. */
  private void confirmResult(
      VenueReport report,
      TrackedOrder order,
      ReportResult result,
      boolean isAmbiguous,
      boolean wasRequested) {
    if (result.reopened() || (result.uncertain() && report.isOrderEnded())) {
      order.isEndReported = true;
    }
    if ((result.uncertain() || isAmbiguous) && !result.open()) {
      // Each logon asks for the open orders anyway.
      closedOrders.addDueEntry(LocalDate.now(ZoneOffset.UTC), order.book, order.key);
    }
    if (result.uncertain() && wasRequested) {
      requests.requireStatusLater(order);
    } else if (result.uncertain() || isAmbiguous) {
      requests.requireStatus(order);
    } else if (result.reopened()) {
      requests.requestStatus(order);
    }
    if (result.uncertain() || isAmbiguous) {
      suspensions.suspendBook(order.book);
    }
    if (result.unreconciled()) {
      LOGGER.log(
          Level.WARNING,
          "book=%d refuses orders: the booked trades of order=%s differ from the CumQty, AvgPx or legs after report=%s"
              .formatted(order.book, order.key.formatRowKey(risk.getSessionName()), report));
      // A fill can overtake a status reply, so the first reply that differs is checked by another.
      if (!report.isStatusReply() || !order.isUnreconciled) {
        requests.requestStatus(order);
      }
    }
    order.isUnreconciled = result.unreconciled();
  }

  private void applyRejection(VenueReport rejection, TrackedOrder order) {
    orders.markDelivered(order);
    if (!rejection.isDuplicateRejection()) {
      order.isEndReported = true;
      if (!order.isResent) {
        orders.releaseOrder(order);
        return;
      }
    }
    if (orders.findOrder(order.key, order.book) != null) {
      requests.requestStatus(order);
    }
  }

  /**
   * Returns the order of a report that someone else placed, or null if there is nothing to book.
   */
  private @Nullable TrackedOrder adoptOrder(VenueReport report, OrderKey key, @Nullable Long book) {
    boolean changesPosition = !report.isSummary() && (report.isExecution() || report.hasFills());
    if (book != null && books.addExistingBook(book)) {
      try {
        return report.createOrder(key, book);
      } catch (IllegalArgumentException exception) {
        if (changesPosition || report.hasLeaves()) {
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
    if (book != null && books.addExistingBook(book)) {
      books.haltBooks(List.of(book), cause);
    } else {
      books.haltAllBooks(cause);
    }
  }
}

package io.stategrid.fix;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.fix.TrackedOrder.Stage;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The session's open orders: it sends them, asks the venue about them, and releases unsent ones.
 */
final class OrderTracker implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(OrderTracker.class.getName());

  private final RiskClient risk;
  private final SessionBooks books;
  private final FixSession session;
  private final Map<OrderKey, TrackedOrder> orders = new ConcurrentHashMap<>();

  /** Waits for the grid in place of a caller whose order has failed. */
  private final ExecutorService releaseExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("fix-release").daemon().factory());

  /** Adopts the orders that an earlier process left reserved. */
  OrderTracker(RiskClient risk, SessionBooks books, FixSession session) {
    this.risk = risk;
    this.books = books;
    this.session = session;
    for (TrackedOrder order : risk.findOpenOrders()) {
      books.addBook(order.book);
      orders.put(order.key, order);
    }
  }

  /** Makes one attempt, because an order that waits for a grid outage would have an old price. */
  RiskStatus submitOrder(Order order) {
    if (releaseExecutor.isShutdown()) {
      throw new IllegalStateException("the gateway is closed");
    }
    if (books.isHalting()) {
      return RiskStatus.HALTED;
    }
    OrderKey key = OrderKey.ofClientId(order.clientOrderId());
    TrackedOrder tracked =
        new TrackedOrder(
            key, order.book(), order.instrument(), order.quantity() > 0, Stage.RESERVING);
    if (orders.putIfAbsent(key, tracked) != null) {
      return RiskStatus.DUPLICATE;
    }
    boolean mayBeReserved = true;
    try {
      UpdateResult<RiskResult> result = risk.reserveOrder(order);
      mayBeReserved = result.outcome() == Outcome.APPLIED || result.outcome() == Outcome.UNKNOWN;
      RiskStatus status = RiskClient.getValue(result).status();
      if (status == RiskStatus.APPLIED) {
        books.addBook(order.book());
        // The acknowledgement may have taken long enough for a halt to follow the reservation.
        status = checkBook(order.book());
      }
      if (status == RiskStatus.APPLIED && session.sendMessage(FixMessages.createNewOrder(order))) {
        tracked.stage = Stage.SENT;
      }
      return status;
    } finally {
      if (!mayBeReserved) {
        orders.remove(key, tracked);
      } else if (tracked.stage == Stage.RESERVING) {
        releaseExecutor.execute(() -> releaseOrder(tracked));
      }
    }
  }

  /**
   * Notes that an order has its MsgSeqNum. The session's send lock is held, so a status request
   * that sees the new stage follows the order.
   */
  void markStored(String clientOrderId, int sequenceNumber) {
    TrackedOrder order = orders.get(OrderKey.ofClientId(clientOrderId));
    if (order != null) {
      order.sequenceNumber = sequenceNumber;
      order.stage = session.isLoggedOn() ? Stage.SENT : Stage.STORED;
    }
  }

  /** Returns whether an order may be resent: it is still reserved, and its book accepts orders. */
  boolean approveResend(TrackedOrder order) {
    RiskStatus status =
        risk.retryCall(
            () -> risk.isReserved(order) ? checkBook(order.book) : RiskStatus.ORDER_CLOSED);
    if (status == RiskStatus.APPLIED) {
      order.isResent = order.stage == Stage.SENT;
      order.stage = Stage.SENT;
      return true;
    }
    LOGGER.log(Level.WARNING, "not resending ClOrdID=" + order.key.id() + ": status=" + status);
    if (order.stage == Stage.STORED) {
      releaseOrder(order);
    } else {
      requestStatus(order);
    }
    return false;
  }

  /** Returns an open order that has been stored or sent, or null. */
  @Nullable TrackedOrder findOrder(OrderKey key) {
    TrackedOrder order = orders.get(key);
    return order == null || order.stage == Stage.RESERVING ? null : order;
  }

  /** Tracks {@code order} for as long as the grid has it open. */
  void recordResult(TrackedOrder order, ReportResult result) {
    if (result.open()) {
      orders.putIfAbsent(order.key, order);
    } else {
      orders.remove(order.key, order);
    }
  }

  /** Releases an order that was refused or never sent. For an accepted one, it asks the venue. */
  void releaseOrder(TrackedOrder order) {
    ReportResult result = risk.retryCall(() -> risk.rejectOrder(order));
    recordResult(order, result);
    if (result.open()) {
      requestStatus(order);
    }
  }

  /** Asks about the open orders after a logon, and releases those that a reset has discarded. */
  void reconcileOrders() {
    for (TrackedOrder order : orders.values()) {
      order.isStatusRequested = false;
      if (order.stage == Stage.STORED
          && !order.key.id().equals(session.findStoredOrderId(order.sequenceNumber))) {
        LOGGER.log(
            Level.WARNING, "a sequence reset discarded the unsent ClOrdID=" + order.key.id());
        releaseOrder(order);
      }
    }
    requestAllStatuses();
  }

  void requestAllStatuses() {
    orders.values().stream()
        .filter(order -> order.stage == Stage.SENT)
        .forEach(this::requestStatus);
  }

  void requestStatus(TrackedOrder order) {
    if (order.key.isClientId() && !order.isStatusRequested && orders.containsKey(order.key)) {
      order.isStatusRequested = true;
      session.sendMessage(FixMessages.createStatusRequest(order));
    }
  }

  /** Returns the books of the open orders that the venue may have. */
  Set<Long> getBooksWithSentOrders() {
    return orders.values().stream()
        .filter(order -> order.stage == Stage.SENT)
        .map(order -> order.book)
        .collect(Collectors.toSet());
  }

  /** The next start releases what is still waiting. */
  @Override
  public void close() {
    releaseExecutor.shutdown();
  }

  private RiskStatus checkBook(long book) {
    return books.isHalting() ? RiskStatus.HALTED : risk.checkBook(book);
  }
}

package io.stategrid.fix;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.fix.TrackedOrder.Stage;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;

/**
 * The session's open orders: it sends them, asks the venue about them, and releases unsent ones.
 */
final class OrderTracker implements AutoCloseable {
  private static final System.Logger LOGGER = System.getLogger(OrderTracker.class.getName());

  private static final Duration WAIT_INTERVAL = Duration.ofNanos(100_000);

  private record DeferredOrder(TrackedOrder tracked, Order order, int lastNumber) {}

  private final RiskClient risk;
  private final SessionBooks books;
  private final FixSession session;
  private final ReceivedNumbers received;
  private final StatusRequests requests;
  private final ClosedOrderLog closedOrders;
  private final LongPredicate isAwaitingVenue;
  private final Map<OrderKey, TrackedOrder> orders = new ConcurrentHashMap<>();

  /** The open orders whose key another book's order had in {@link #orders}, by OrdStatusReqID. */
  private final Map<String, TrackedOrder> collidingOrders = new ConcurrentHashMap<>();

  private final Queue<DeferredOrder> deferredOrders = new ConcurrentLinkedQueue<>();

  /** The open orders whose current ClOrdID is not their key, by that ClOrdID. */
  private final Map<String, TrackedOrder> renamedOrders = new ConcurrentHashMap<>();

  /** Those of {@link #orders} that are {@link LegOrders}. */
  private final Map<OrderKey, TrackedOrder> legOrders = new ConcurrentHashMap<>();

  /** Keeps the session from logging on between the check of {@link #logonCount} and a send. */
  private final Object logonLock = new Object();

  private final AtomicInteger logonCount = new AtomicInteger();

  /** Waits for the grid in place of a caller whose order has failed. */
  private final ExecutorService releaseExecutor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("fix-release").daemon().factory());

  /**
   * Adopts the orders that an earlier process left reserved, also those that another has closed
   * since.
   *
   * @param isAwaitingVenue whether a book's orders must wait for a reply of the venue
   */
  OrderTracker(
      RiskClient risk,
      SessionBooks books,
      FixSession session,
      ReceivedNumbers received,
      StatusRequests requests,
      ClosedOrderLog closedOrders,
      LongPredicate isAwaitingVenue) {
    this.risk = risk;
    this.books = books;
    this.session = session;
    this.received = received;
    this.requests = requests;
    this.closedOrders = closedOrders;
    this.isAwaitingVenue = isAwaitingVenue;
    Map<OrderKey, TrackedOrder> ambiguousOrders = new HashMap<>();
    for (TrackedOrder order : risk.findOpenOrders()) {
      if (risk.isKeyAmbiguous(order)) {
        ambiguousOrders.put(order.key, order);
      } else {
        adoptOrder(order);
      }
    }
    if (!ambiguousOrders.isEmpty()) {
      session.forEachStoredOrder(
          1,
          stored -> {
            TrackedOrder order =
                ambiguousOrders.get(OrderKey.ofClientId(stored.order().clientOrderId()));
            if (order != null && order.book == stored.order().book()) {
              adoptOrder(order);
            }
          });
    }
    for (ClosedOrderLog.Entry entry : closedOrders.getOpenEntries()) {
      if (findOrder(entry.key(), entry.book()) == null) {
        TrackedOrder order = risk.findClosedOrder(entry.key(), entry.book());
        if (order != null) {
          adoptOrder(order);
        } else {
          closedOrders.removeOpenEntry(entry.book(), entry.key());
        }
      }
    }
  }

  /**
   * Makes one attempt, because an order that waits for a grid outage would have an old price.
   *
   * @param reportTimeout how long the order may wait for the venue's earlier reports to be booked
   */
  RiskStatus submitOrder(Order order, Duration reportTimeout) {
    if (releaseExecutor.isShutdown()) {
      throw new IllegalStateException("the gateway is closed");
    }
    long deadlineNs = System.nanoTime() + reportTimeout.toNanos();
    int checkedLogonCount = logonCount.get();
    boolean isCurrent = awaitReports(order.book(), deadlineNs);
    if (books.isHalting() || (!isCurrent && risk.checkBook(order.book()) == RiskStatus.HALTED)) {
      return RiskStatus.HALTED;
    }
    if (!isCurrent) {
      return RiskStatus.UNRECONCILED;
    }
    OrderKey key = OrderKey.ofClientId(order.clientOrderId());
    TrackedOrder tracked =
        new TrackedOrder(
            key, order.book(), order.instrument(), order.quantity() > 0, true, Stage.RESERVING);
    tracked.limitPrice = order.price();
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
        books.clearResolvedHalt();
        // The acknowledgement may have taken long enough for a halt to follow the reservation.
        status = checkBook(order.book());
        if (status == RiskStatus.UNRECONCILED) {
          status = checkOrder(tracked);
        }
      }
      while (status == RiskStatus.APPLIED && !trySendOrder(tracked, order, checkedLogonCount)) {
        checkedLogonCount = logonCount.get();
        status =
            awaitReports(order.book(), deadlineNs) ? checkOrder(tracked) : RiskStatus.UNRECONCILED;
      }
      if (status == RiskStatus.APPLIED && tracked.stage == Stage.RESERVING) {
        throw new UncheckedIOException(
            new IOException(
                "cannot write ClOrdID="
                    + order.clientOrderId()
                    + " to the message store; see the session's event log"));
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
   * Invalidates the checks of the orders that are not sent yet, because a logon can reveal missing
   * reports. It must precede the logon, and {@code isAwaitingVenue} must already be true.
   */
  void beginLogon() {
    synchronized (logonLock) {
      logonCount.incrementAndGet();
    }
  }

  /**
   * Notes that an order has its MsgSeqNum. The session's send lock is held, so a status request
   * that sees the new stage follows the order.
   */
  void markStored(String clientOrderId, int sequenceNumber) {
    TrackedOrder order = orders.get(OrderKey.ofClientId(clientOrderId));
    if (order != null) {
      closedOrders.addOpenEntry(order.book, order.key);
      order.sequenceNumber = sequenceNumber;
      order.stage = session.isLoggedOn() ? Stage.SENT : Stage.STORED;
    }
  }

  /**
   * Returns whether a stored order may be resent: it is the newest with its ClOrdID, all of it is
   * still reserved, and it could still be granted. If that is not known yet, it is sent anew later.
   */
  boolean approveResend(Order stored, int sequenceNumber) {
    TrackedOrder order = findOrder(OrderKey.ofClientId(stored.clientOrderId()), stored.book());
    if (order == null || !order.isOwn) {
      return false;
    }
    if (order.sequenceNumber == 0) {
      findSequenceNumbers(sequenceNumber);
    }
    if (order.sequenceNumber != sequenceNumber || order.stage == Stage.DEFERRED) {
      return false;
    }
    if (!received.hasOnlyAdminMessages(received.getLastNumber() + 1)
        || isAwaitingVenue.test(order.book)
        || !deferredOrders.isEmpty()) {
      if (order.stage == Stage.STORED) {
        deferOrder(order, stored, received.getLastNumber());
      } else {
        order.isResent = true;
        order.withheldOrder = stored;
        requests.requireStatus(order);
      }
      return false;
    }
    RiskStatus status =
        risk.retryCall(() ->
            isCovered(stored, risk.findReservation(order))
                ? checkOrder(order)
                : RiskStatus.ORDER_CLOSED);
    if (status == RiskStatus.APPLIED) {
      order.isResent = order.stage == Stage.SENT;
      order.stage = Stage.SENT;
      return true;
    }
    LOGGER.log(Level.WARNING, "not resending ClOrdID=" + order.key.id() + ": status=" + status);
    if (order.stage == Stage.STORED) {
      releaseOrder(order);
    } else {
      // A Reject of the gap fill would name the order's MsgSeqNum.
      order.isResent = true;
      requests.requestStatus(order);
    }
    return false;
  }

  /** The reports that a venue queued during a logout may have used up the book's limit. */
  synchronized void sendDeferredOrders() {
    for (DeferredOrder deferred;
        (deferred = deferredOrders.peek()) != null;
        deferredOrders.remove()) {
      TrackedOrder order = deferred.tracked();
      int checkedLogonCount = logonCount.get();
      if (!session.isLoggedOn()
          || session.isLoggingOut()
          || !isCurrent(order.book, deferred.lastNumber())) {
        return;
      }
      if (order.stage != Stage.DEFERRED) {
        continue;
      }
      RiskStatus status = risk.retryCall(() -> checkOrder(order));
      order.staleReplyCount.set(order.requestCount.get());
      order.withheldOrder = null;
      if (status == RiskStatus.APPLIED
          && !trySendOrder(order, deferred.order(), checkedLogonCount)) {
        return;
      }
      if (order.stage == Stage.DEFERRED) {
        LOGGER.log(Level.WARNING, "not sending ClOrdID=" + order.key.id() + ": status=" + status);
        releaseOrder(order);
      }
    }
  }

  /**
   * Returns whether the venue's denial of an order ends nothing: the order was withheld and is now
   * due to be sent anew, or the denial may be older than that transmission.
   */
  boolean consumeDenial(TrackedOrder order) {
    Order withheld = order.withheldOrder;
    if (withheld == null) {
      boolean mayBeStale = order.staleReplyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0;
      if (mayBeStale) {
        requests.requestStatus(order);
      }
      return mayBeStale;
    }
    if (order.stage == Stage.DEFERRED) {
      return true;
    }
    if (order.isEndReported
        || risk.retryCall(() ->
            risk.isAcknowledged(order) || !isCovered(withheld, risk.findReservation(order)))) {
      markDelivered(order);
      return false;
    }
    deferOrder(order, withheld, session.getExpectedNumber());
    return true;
  }

  /** Notes that the venue has reported on an order, which therefore must not be sent anew. */
  void markDelivered(TrackedOrder order) {
    if (order.withheldOrder != null) {
      order.withheldOrder = null;
      order.stage = Stage.SENT;
    }
  }

  /** Returns an open order that has been stored or sent, or null. */
  @Nullable TrackedOrder findOrder(OrderKey key) {
    TrackedOrder order = orders.get(key);
    return order == null || order.stage == Stage.RESERVING ? null : order;
  }

  @Nullable TrackedOrder findOrder(OrderKey key, long book) {
    TrackedOrder order = findOrder(key);
    return order != null && order.book == book
        ? order
        : collidingOrders.get(key.formatRequestId(book));
  }

  /** Also finds an open order by the ClOrdID of its last replacement. */
  @Nullable TrackedOrder findOrderByReportedKey(OrderKey key) {
    TrackedOrder order = findOrder(key);
    return order != null || !key.isClientId() ? order : renamedOrders.get(key.id());
  }

  /** Visits every open order. */
  List<TrackedOrder> findOrdersByClientId(String clientOrderId) {
    return streamSentOrders()
        .filter(order -> clientOrderId.equals(order.clientOrderId) && !order.key.isLegKey())
        .toList();
  }

  List<TrackedOrder> getLegOrders() {
    return List.copyOf(legOrders.values());
  }

  /** Releases an order that another order's reservation covers. */
  void discardOrder(TrackedOrder order) {
    risk.retryAction(() -> risk.discardOrder(order));
    removeOrder(order);
    closedOrders.writeEntries();
  }

  /** Tracks {@code order} for as long as the grid has it open. */
  void recordResult(TrackedOrder order, ReportResult result) {
    if (result.open()) {
      addOrder(order);
    } else {
      removeOrder(order);
    }
  }

  /** Precedes the {@link #recordResult} of a replacement. */
  void renameOrder(TrackedOrder order, String clientOrderId, OrderKey currentKey) {
    renamedOrders.remove(order.getRequestedId(), order);
    order.clientOrderId = clientOrderId;
    order.currentKey = currentKey;
  }

  /** Releases an order that was refused or never sent. For an accepted one, it asks the venue. */
  void releaseOrder(TrackedOrder order) {
    ReportResult result = risk.retryCall(() -> risk.rejectOrder(order));
    recordResult(order, result);
    if (result.open()) {
      requests.requestStatus(order);
    } else {
      closedOrders.writeEntries();
    }
  }

  /** Returns whether a tracked order is open in the grid, and otherwise lists it as closed. */
  boolean confirmOpen(TrackedOrder order) {
    TrackedOrder tracked = findOrder(order.key, order.book);
    if (tracked == null) {
      return false;
    }
    if (risk.retryCall(() -> risk.findReservation(tracked)) != null) {
      return true;
    }
    closedOrders.addEntry(LocalDate.now(ZoneOffset.UTC), tracked.book, tracked.key);
    removeOrder(tracked);
    closedOrders.writeEntries();
    return false;
  }

  /** Asks about the open orders after a logon, and releases those that a reset has discarded. */
  void reconcileOrders() {
    boolean hasStoredOrder = false;
    for (TrackedOrder order : orders.values()) {
      if (order.stage != Stage.STORED) {
        continue;
      }
      FixFields message = session.findStoredMessage(order.sequenceNumber);
      if (message != null && order.key.id().equals(message.findValue(ClOrdID.FIELD))) {
        hasStoredOrder = true;
      } else {
        LOGGER.log(
            Level.WARNING, "a sequence reset discarded the unsent ClOrdID=" + order.key.id());
        releaseOrder(order);
      }
    }
    if (hasStoredOrder) {
      // Only a later number shows the venue an order that was stored after the Logon.
      session.sendHeartbeat();
    }
    requestAllStatuses(Integer.MAX_VALUE);
  }

  /** Follows the loss of messages below {@code newNumber}, which may include status replies. */
  void requestAllStatuses(int newNumber) {
    requests.repeatRequests(newNumber);
    streamSentOrders().forEach(requests::requestStatus);
  }

  /** Follows the loss of a message that may have been a report on any open or closed order. */
  void requireAllStatuses() {
    streamSentOrders().forEach(requests::requireStatus);
    requests.recheckClosedOrders();
  }

  /** An earlier process may have required the status of any open order in a suspended book. */
  void requireStatusesAtLogon(LongPredicate isSuspended) {
    streamSentOrders()
        .filter(order -> isSuspended.test(order.book))
        .forEach(requests::requireStatusLater);
  }

  /**
   * Returns the books of the open orders that the venue may have. The orders that another process
   * has closed join the check after the reset.
   */
  Set<Long> getBooksWithSentOrders() {
    Set<Long> workingBooks = new HashSet<>();
    for (TrackedOrder order : streamSentOrders().toList()) {
      if (risk.retryCall(() -> risk.findReservation(order)) == null) {
        requests.requireStatusAfterReset(order);
        removeOrder(order);
      } else {
        workingBooks.add(order.book);
      }
    }
    return workingBooks;
  }

  /** The next start releases what is still waiting. */
  @Override
  public void close() {
    releaseExecutor.shutdown();
  }

  /**
   * Returns false, and neither stores nor sends the order, if a logon has begun since its check.
   */
  private boolean trySendOrder(TrackedOrder tracked, Order order, int checkedLogonCount) {
    synchronized (logonLock) {
      if (logonCount.get() != checkedLogonCount) {
        return false;
      }
      if (session.sendMessage(FixMessages.createNewOrder(order))) {
        tracked.stage = Stage.SENT;
      }
      return true;
    }
  }

  /** Waits until each message so far is processed, and each required status has arrived. */
  private boolean awaitReports(long book, long deadlineNs) {
    int lastNumber = received.getLastNumber();
    while (!isCurrent(book, lastNumber) || (session.isLoggedOn() && !deferredOrders.isEmpty())) {
      if (System.nanoTime() - deadlineNs >= 0 || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(WAIT_INTERVAL.toNanos());
    }
    return true;
  }

  private boolean isCurrent(long book, int lastNumber) {
    // A reset lowers the last number.
    return session.getExpectedNumber() > Math.min(lastNumber, received.getLastNumber())
        && !isAwaitingVenue.test(book);
  }

  private Stream<TrackedOrder> streamSentOrders() {
    return Stream.concat(orders.values().stream(), collidingOrders.values().stream())
        .filter(order -> order.stage == Stage.SENT);
  }

  private void deferOrder(TrackedOrder tracked, Order order, int lastNumber) {
    tracked.stage = Stage.DEFERRED;
    deferredOrders.add(new DeferredOrder(tracked, order, lastNumber));
  }

  private RiskStatus checkOrder(TrackedOrder order) {
    RiskStatus status = risk.checkOrder(order);
    return books.isHalting() ? RiskStatus.HALTED : status;
  }

  private void adoptOrder(TrackedOrder order) {
    books.addBook(order.book);
    // The earlier process may have resent it.
    order.isResent = true;
    addOrder(order);
  }

  private void addOrder(TrackedOrder order) {
    closedOrders.addOpenEntry(order.book, order.key);
    TrackedOrder previous = orders.putIfAbsent(order.key, order);
    if (previous == null) {
      collidingOrders.remove(order.getStatusRequestId());
    } else if (previous.book != order.book) {
      collidingOrders.putIfAbsent(order.getStatusRequestId(), order);
    }
    if (order.key.isLegKey()) {
      legOrders.putIfAbsent(order.key, order);
    } else if (!order.getRequestedId().equals(order.key.id())) {
      renamedOrders.put(order.getRequestedId(), order);
    }
  }

  private void removeOrder(TrackedOrder order) {
    closedOrders.removeOpenEntry(order.book, order.key);
    orders.remove(order.key, order);
    collidingOrders.remove(order.getStatusRequestId(), order);
    legOrders.remove(order.key, order);
    renamedOrders.remove(order.getRequestedId(), order);
  }

  /** Gives the adopted orders the number of their newest message from {@code firstNumber} on. */
  private void findSequenceNumbers(int firstNumber) {
    session.forEachStoredOrder(
        firstNumber,
        stored -> {
          TrackedOrder order = findOrder(OrderKey.ofClientId(stored.order().clientOrderId()));
          if (order != null && order.isOwn) {
            order.sequenceNumber = stored.sequenceNumber();
          }
        });
  }

  private static boolean isCovered(Order order, @Nullable OpenOrder reservation) {
    return reservation != null
        && reservation.instrument() == order.instrument()
        && reservation.quantity() == order.quantity()
        && reservation.price() >= Math.abs(order.price());
  }

  private RiskStatus checkBook(long book) {
    return books.isHalting() ? RiskStatus.HALTED : risk.checkBook(book);
  }
}

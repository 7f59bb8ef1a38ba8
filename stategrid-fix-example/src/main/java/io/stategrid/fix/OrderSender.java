package io.stategrid.fix;

import io.stategrid.GridException;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/** Reserves orders, sends each at most once, and releases those that it does not send. */
final class OrderSender implements AutoCloseable {
  /** How long an order waits for the reports that arrived before it, and for a statement. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration WAIT_INTERVAL = Duration.ofNanos(100_000);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private final RiskClient risk;
  private final FixSession session;
  private final SessionBooks books;
  private final OrderIndex orders;
  private final ReportHandler reports;
  private final LagMonitor lags;

  /** The ClOrdIDs of the orders that are neither sent nor released yet. */
  private final Set<String> pendingIds = ConcurrentHashMap.newKeySet();

  /** When the wait for each unreconciled book began. All its orders share one timeout. */
  private final Map<Long, Long> waitStartTimesNs = new ConcurrentHashMap<>();

  private volatile boolean isClosed;

  OrderSender(
      RiskClient risk,
      FixSession session,
      SessionBooks books,
      OrderIndex orders,
      ReportHandler reports,
      LagMonitor lags) {
    this.risk = risk;
    this.session = session;
    this.books = books;
    this.orders = orders;
    this.reports = reports;
    this.lags = lags;
  }

  /** Repeats no failed grid call, because an order that waits for an outage has an old price. */
  RiskStatus submitOrder(Order order) {
    checkOpen();
    long book = order.book();
    if (!books.getBooks().contains(book)) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    risk.getNames().prepareOrder(order);
    if (!pendingIds.add(order.clientOrderId())) {
      return RiskStatus.DUPLICATE;
    }
    TrackedOrder tracked = orders.createOrder(order);
    long startNs = System.nanoTime();
    boolean needsRelease = false;
    try {
      Long localGeneration = reserveLocally(order, tracked, startNs);
      if (localGeneration != null) {
        needsRelease = true;
        if (sendOrder(order, tracked, localGeneration)) {
          needsRelease = false;
          return RiskStatus.APPLIED;
        }
      }
      for (Long generation;
          (generation = awaitBook(book, startNs, session.getLastNumber())) != null; ) {
        RiskStatus status;
        if (needsRelease) {
          status = risk.verifyOrder(order, tracked.rowKey());
          if (status == RiskStatus.UNKNOWN_ORDER) {
            break; // A statement has released the reservation.
          }
        } else if (orders.findOrder(order.clientOrderId()) != null) {
          return RiskStatus.DUPLICATE;
        } else {
          status = risk.reserveOrder(order, tracked.rowKey());
          needsRelease = status == RiskStatus.APPLIED;
        }
        if (status == RiskStatus.UNRECONCILED) {
          waitStartTimesNs.putIfAbsent(book, startNs);
          books.refreshState(book);
          if (hasTimedOut(book, startNs)) {
            break;
          }
          LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
          continue;
        }
        waitStartTimesNs.remove(book);
        if (status != RiskStatus.APPLIED) {
          return status;
        }
        // The acknowledgement may have taken long enough for a suspension to follow it.
        if (risk.checkBook(book) == RiskStatus.APPLIED && sendOrder(order, tracked, generation)) {
          needsRelease = false;
          return status;
        }
        if (hasTimedOut(book, startNs)) {
          break;
        }
      }
      return getRefusal(book);
    } finally {
      if (needsRelease) {
        releaseInBackground(() -> releaseOrder(order, tracked));
      } else {
        pendingIds.remove(order.clientOrderId());
      }
    }
  }

  /** Sends a replacement only while its order holds the larger of the old and the new terms. */
  RiskStatus replaceOrder(String originalId, Order order) {
    checkOpen();
    long book = order.book();
    if (!books.getBooks().contains(book)) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    if (!order.legs().isEmpty()) {
      throw new IllegalArgumentException(
          "replacement=" + order.clientOrderId() + " must have no legs; it keeps its order's");
    }
    Long generation = awaitBook(book, System.nanoTime(), session.getLastNumber());
    if (generation == null) {
      return getRefusal(book);
    }
    TrackedOrder original = orders.findOrder(originalId);
    if (original == null || original.book() != book || original.isSpread()) {
      return RiskStatus.UNKNOWN_ORDER;
    }
    Message request = FixMessages.createReplacement(originalId, order, risk.getNames()::formatId);
    if (isUsed(order.clientOrderId()) || !pendingIds.add(order.clientOrderId())) {
      return RiskStatus.DUPLICATE;
    }
    boolean needsRelease = false;
    try {
      RiskStatus status = risk.reserveReplacement(order, original.rowKey());
      needsRelease = status == RiskStatus.APPLIED;
      needsRelease = needsRelease && !sendRequest(order, request, generation, () -> {});
      return needsRelease ? getRefusal(book) : status;
    } finally {
      if (needsRelease) {
        releaseInBackground(() -> releaseReplacement(original, order.clientOrderId()));
      } else {
        pendingIds.remove(order.clientOrderId());
      }
    }
  }

  /** Waits for nothing, because no halt or suspension may delay a cancellation. */
  RiskStatus cancelOrder(String originalId, String requestId) {
    checkOpen();
    Order.checkId(requestId);
    TrackedOrder original = orders.findOrder(originalId);
    if (original == null) {
      return RiskStatus.UNKNOWN_ORDER;
    }
    if (isUsed(requestId)) {
      return RiskStatus.DUPLICATE;
    }
    long quantity = original.totalQuantity() * (original.isBuy() ? 1 : -1);
    Order terms = new Order(requestId, original.book(), original.instrument(), quantity, 0);
    Message request = FixMessages.createCancellation(originalId, terms, risk.getNames()::formatId);
    return session.canSendRequest() && (session.sendMessage(request) || failRequest(terms))
        ? RiskStatus.APPLIED
        : RiskStatus.UNRECONCILED;
  }

  /** Gives the next suspension of each resumed book a full timeout. */
  void clearEndedWaits() {
    waitStartTimesNs.keySet().removeIf(book -> isReconciled(book, books.getGeneration(book)));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the gateway is closed");
    }
  }

  private boolean isUsed(String clientOrderId) {
    return pendingIds.contains(clientOrderId) || orders.findOrder(clientOrderId) != null;
  }

  private RiskStatus getRefusal(long book) {
    return risk.checkBook(book) == RiskStatus.HALTED ? RiskStatus.HALTED : RiskStatus.UNRECONCILED;
  }

  /**
   * Returns the generation in which the book's allowance has accepted the order, or null. It waits
   * for no fill or close of a reserved order, because those raise no worst case.
   */
  private @Nullable Long reserveLocally(Order order, TrackedOrder tracked, long startNs) {
    if (!risk.getAllowances().prepareAllowance(order.book())) {
      return null;
    }
    int lastNumber = session.getLastNumber();
    while (!session.hasDispatched(lastNumber)) {
      if (hasTimedOut(order.book(), startNs)) {
        return null;
      }
      LockSupport.parkNanos(WAIT_INTERVAL.toNanos());
    }
    Long generation = awaitBook(order.book(), startNs, reports.getLastRaisingNumber());
    return generation != null
            && orders.findOrder(order.clientOrderId()) == null
            && risk.tryReserve(order, tracked.rowKey())
        ? generation
        : null;
  }

  /**
   * Waits until the reports up to {@code lastNumber} are saved. Returns the generation in which the
   * book is reconciled, or null at a halt or the timeout.
   */
  private @Nullable Long awaitBook(long book, long startNs, int lastNumber) {
    while (risk.checkBook(book) != RiskStatus.HALTED) {
      boolean isProcessed = session.hasProcessed(lastNumber);
      long generation = books.getGeneration(book);
      if (!isReconciled(book, generation)) {
        waitStartTimesNs.putIfAbsent(book, startNs);
      } else if (isProcessed) {
        return generation;
      }
      if (hasTimedOut(book, startNs)) {
        break;
      }
      LockSupport.parkNanos(WAIT_INTERVAL.toNanos());
    }
    return null;
  }

  private boolean isReconciled(long book, long generation) {
    return session.canSendRequest()
        && books.isResumed(book, generation)
        && !lags.hasNotice(book)
        && risk.checkBook(book) != RiskStatus.UNRECONCILED;
  }

  private boolean hasTimedOut(long book, long startNs) {
    long nowNs = System.nanoTime();
    long waitNs = Math.max(nowNs - startNs, nowNs - waitStartTimesNs.getOrDefault(book, startNs));
    return waitNs >= WAIT_TIMEOUT.toNanos() || isClosed || Thread.currentThread().isInterrupted();
  }

  /** Returns false, and sends nothing, if the book has been suspended since {@code generation}. */
  private boolean sendOrder(Order order, TrackedOrder tracked, long generation) {
    Message request = FixMessages.createNewOrder(order, risk.getNames()::formatId);
    return sendRequest(order, request, generation, () -> orders.putOrder(tracked));
  }

  private boolean sendRequest(
      Order order, Message request, long generation, Runnable beforeSending) {
    synchronized (session.requestLock) {
      if (!session.canSendRequest() || !books.isResumed(order.book(), generation)) {
        return false;
      }
      beforeSending.run();
      if (session.sendMessage(request)) {
        return true;
      }
    }
    return failRequest(order);
  }

  /** Returns false after a disconnection, and throws for any other cause. */
  private boolean failRequest(Order order) {
    String cause = "cannot store or send ClOrdID=" + order.clientOrderId();
    books.suspendBooks(Set.of(order.book()), cause);
    if (session.canSendRequest()) {
      throw new UncheckedIOException(new IOException(cause + "; see the session's event log"));
    }
    return false;
  }

  /** Waits for the grid in place of a caller whose request has failed. */
  private static void releaseInBackground(Runnable release) {
    Thread.startVirtualThread(() -> {
      try {
        release.run();
      } catch (GridException _) {
        // The gateway has stopped. The statement after its next start releases it.
      }
    });
  }

  private void releaseReplacement(TrackedOrder original, String replacementId) {
    try {
      risk.retryAction(() -> risk.releaseReplacement(original, replacementId));
    } finally {
      pendingIds.remove(replacementId);
    }
  }

  private void releaseOrder(Order order, TrackedOrder tracked) {
    try {
      reports.releaseOrder(tracked);
    } finally {
      pendingIds.remove(order.clientOrderId());
    }
  }
}

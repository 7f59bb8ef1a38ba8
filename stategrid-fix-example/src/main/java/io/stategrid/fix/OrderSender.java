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
      ReportHandler reports) {
    this.risk = risk;
    this.session = session;
    this.books = books;
    this.orders = orders;
    this.reports = reports;
  }

  /** Repeats no failed grid call, because an order that waits for an outage has an old price. */
  RiskStatus submitOrder(Order order) {
    if (isClosed) {
      throw new IllegalStateException("the gateway is closed");
    }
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
      for (Long generation; (generation = awaitBook(book, startNs)) != null; ) {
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
      return risk.checkBook(book) == RiskStatus.HALTED
          ? RiskStatus.HALTED
          : RiskStatus.UNRECONCILED;
    } finally {
      if (needsRelease) {
        Thread.startVirtualThread(() -> releaseOrder(order, tracked));
      } else {
        pendingIds.remove(order.clientOrderId());
      }
    }
  }

  /** Gives the next suspension of each resumed book a full timeout. */
  void clearEndedWaits() {
    waitStartTimesNs.keySet().removeIf(book -> isReconciled(book, books.getGeneration(book)));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** Returns the generation in which the book is reconciled, or null at a halt or the timeout. */
  private @Nullable Long awaitBook(long book, long startNs) {
    int lastNumber = session.getLastNumber();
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
    return session.isLoggedOn()
        && books.isResumed(book, generation)
        && risk.checkBook(book) != RiskStatus.UNRECONCILED;
  }

  private boolean hasTimedOut(long book, long startNs) {
    long nowNs = System.nanoTime();
    long waitNs = Math.max(nowNs - startNs, nowNs - waitStartTimesNs.getOrDefault(book, startNs));
    return waitNs >= WAIT_TIMEOUT.toNanos() || isClosed || Thread.currentThread().isInterrupted();
  }

  /** Returns false, and sends nothing, if the book has been suspended since {@code generation}. */
  private boolean sendOrder(Order order, TrackedOrder tracked, long generation) {
    synchronized (session.requestLock) {
      if (!session.isLoggedOn() || !books.isResumed(order.book(), generation)) {
        return false;
      }
      orders.putOrder(tracked);
      if (session.sendMessage(FixMessages.createNewOrder(order, risk.getNames()::formatId))) {
        return true;
      }
    }
    String cause = "cannot store or send ClOrdID=" + order.clientOrderId();
    books.suspendBooks(Set.of(order.book()), cause);
    if (session.isLoggedOn()) {
      throw new UncheckedIOException(new IOException(cause + "; see the session's event log"));
    }
    return false;
  }

  /** Waits for the grid in place of a caller whose order has failed. */
  private void releaseOrder(Order order, TrackedOrder tracked) {
    try {
      reports.releaseOrder(tracked);
    } catch (GridException _) {
      // The gateway has stopped. The statement after its next start releases the order.
    } finally {
      pendingIds.remove(order.clientOrderId());
    }
  }
}

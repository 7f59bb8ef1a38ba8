package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The grid calls of one FIX session. Each makes one attempt, and throws a {@link GridException}
 * without the grid's answer. All but {@link #reserveOrder} may be passed to {@link #retryCall}.
 */
final class RiskClient {
  private static final System.Logger LOGGER = System.getLogger(RiskClient.class.getName());
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Grid grid;
  private final Reconciler reconciler;
  private final SessionNames names;
  private final CompletableFuture<TerminationCause> termination;
  private volatile boolean isStopped;

  RiskClient(Grid grid, RiskModel model, String sessionName) {
    this.grid = grid;
    reconciler = new Reconciler(grid, model, sessionName);
    names = new SessionNames(grid, this);
    termination = grid.getTermination();
  }

  SessionNames getNames() {
    return names;
  }

  Reconciler getReconciler() {
    return reconciler;
  }

  /** Repeats an idempotent call until the grid answers, or the gateway or the grid has stopped. */
  <T> T retryCall(Supplier<T> call) {
    while (true) {
      try {
        return call.get();
      } catch (GridException exception) {
        if (isStopped || termination.isDone() || Thread.currentThread().isInterrupted()) {
          throw exception;
        }
        LOGGER.log(Level.WARNING, "retrying: " + exception.getMessage());
        LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
      }
    }
  }

  void retryAction(Runnable action) {
    retryCall(() -> {
      action.run();
      return true;
    });
  }

  void stopRetries() {
    isStopped = true;
  }

  UpdateResult<RiskResult> reserveOrder(Order order, String rowKey) {
    return grid.update(
        RiskModel.RESERVE_ORDER,
        order.book(),
        new OrderArguments(order.instrument(), order.quantity(), order.price(), rowKey));
  }

  /** Returns {@code APPLIED} if a reserved order could still be granted. */
  RiskStatus checkOrder(TrackedOrder order) {
    IdArguments orderId = new IdArguments(order.rowKey());
    return getValue(grid.update(RiskModel.CHECK_ORDER, order.book(), orderId)).status();
  }

  ReportOutcome applyReport(long book, OrderReport report) {
    try {
      return getValue(reconciler.submitReport(book, report).join());
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /** Returns false if the book has no limit yet, and so cannot be halted. */
  boolean haltBook(long book, String cause) {
    LOGGER.log(Level.ERROR, "halting book=" + book + ": " + cause);
    return getValue(grid.update(RiskModel.SET_HALTED, book, new HaltArguments(true))).status()
        != RiskStatus.UNKNOWN_BOOK;
  }

  /**
   * Returns {@code APPLIED} if the book's limit row accepts orders, and otherwise why it does not.
   */
  RiskStatus checkBook(long book) {
    ReadResult<BookLimit> result = grid.get(BookLimit.TABLE, book, BookLimit.KEY);
    if (result.status() == ReadStatus.ABSENT) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    BookLimit limit = result.getValueOrThrow();
    if (limit.halted()) {
      return RiskStatus.HALTED;
    }
    return limit.unreconciledOrderCount() == 0 ? RiskStatus.APPLIED : RiskStatus.UNRECONCILED;
  }

  /**
   * Throws an {@link IllegalArgumentException} if the processor refused its arguments. Any other
   * failure, such as full row memory, can end, and is a {@link GridException}.
   */
  static <R> R getValue(UpdateResult<R> result) {
    R value = result.value();
    if (value != null) {
      return value;
    }
    String message = "the update has outcome=" + result.outcome() + ", error=" + result.error();
    boolean hasInvalidArguments =
        message.contains(IllegalArgumentException.class.getName())
            || message.contains(ArithmeticException.class.getName());
    throw hasInvalidArguments ? new IllegalArgumentException(message) : new GridException(message);
  }
}

package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.OrderDecision;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Position;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.ReportOutcome;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * The grid calls of one FIX session. Each makes one attempt, and throws a {@link GridException}
 * without the grid's answer. All but the reservations may be passed to {@link #retryCall}.
 */
final class RiskClient {
  private static final System.Logger LOGGER = System.getLogger(RiskClient.class.getName());
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Grid grid;
  private final Reconciler reconciler;
  private final OrderChecker checker;
  private final SessionAllowances allowances;
  private final Registry registry;
  private final SessionNames names;
  private final CompletableFuture<TerminationCause> termination;
  private volatile boolean isStopped;

  RiskClient(Grid grid, RiskModel model, String sessionName, long maxAllowance) {
    this.grid = grid;
    reconciler = new Reconciler(grid, model, sessionName);
    names = new SessionNames(grid, this);
    checker = new OrderChecker(grid);
    allowances = new SessionAllowances(grid, checker, sessionName, maxAllowance);
    registry = new Registry(grid);
    termination = grid.getTermination();
  }

  SessionNames getNames() {
    return names;
  }

  SessionAllowances getAllowances() {
    return allowances;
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

  /** Returns whether the book's allowance has accepted the order. */
  boolean tryReserve(Order order, String rowKey) {
    return checker.tryReserve(order.book(), createArguments(order, rowKey)) == RiskStatus.APPLIED;
  }

  RiskStatus reserveReplacement(Order order, String rowKey) {
    return logDecision(
        order,
        checker.reserveReplacement(
            order.book(), createArguments(order, rowKey), order.clientOrderId()));
  }

  void releaseReplacement(TrackedOrder order, String replacementId) {
    checker.releaseReplacement(order.book(), order.rowKey(), replacementId);
  }

  boolean isOpen(TrackedOrder order) {
    return isPresent(grid.get(OpenOrder.TABLE, order.book(), order.rowKey()));
  }

  /** An order stays reserved only if this returns {@code APPLIED}. */
  RiskStatus reserveOrder(Order order, String rowKey) {
    return logDecision(order, checker.reserveOrder(order.book(), createArguments(order, rowKey)));
  }

  /** Returns {@code APPLIED} if a reserved order could still be granted. */
  RiskStatus verifyOrder(Order order, String rowKey) {
    return logDecision(order, checker.verifyOrder(order.book(), createArguments(order, rowKey)));
  }

  private static OrderArguments createArguments(Order order, String rowKey) {
    OrderArguments arguments =
        new OrderArguments(order.instrument(), order.quantity(), order.price(), rowKey, true);
    for (Order.Leg leg : order.legs()) {
      arguments = arguments.withLeg(leg.instrument(), leg.quantity());
    }
    return arguments;
  }

  private RiskStatus logDecision(Order order, OrderDecision decision) {
    if (!decision.detail().isEmpty()) {
      LOGGER.log(
          Level.INFO,
          "%s refuses ClOrdID=%s as %s: %s"
              .formatted(
                  decision.scope().formatName(registry),
                  order.clientOrderId(),
                  decision.status(),
                  decision.detail()));
    }
    return decision.status();
  }

  ReportOutcome applyReport(long book, OrderReport report) {
    try {
      return getValue(reconciler.submitReport(book, report).join());
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  boolean hasPosition(long book, long instrument) {
    return retryCall(() -> isPresent(grid.get(Position.TABLE, book, instrument)));
  }

  private static boolean isPresent(ReadResult<?> result) {
    if (result.status() == ReadStatus.UNAVAILABLE) {
      throw new GridException("the read has status=" + result.status());
    }
    return result.status() != ReadStatus.ABSENT;
  }

  /** Returns whether a source has booked the trade, or the one that a bust names, as it stands. */
  boolean hasBookedTrade(long book, OrderReport execution) {
    OrderReport copy =
        OrderReport.builderForEncodedNumbers(
                ReportType.TRADE, execution.instrument(), execution.buy())
            .setExecution(
                execution.tradeDate(),
                execution.type() == ReportType.BUST
                    ? execution.referenceId()
                    : execution.executionId(),
                execution.tradeQuantity(),
                execution.tradePrice())
            // Any copy before the cutoff would count as booked.
            .setTimeMs(Long.MAX_VALUE)
            .setCopy(true)
            .build();
    return retryCall(() -> applyReport(book, copy)).status() == RiskStatus.DUPLICATE;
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

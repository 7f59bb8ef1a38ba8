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
import io.stategrid.risk.OrderState;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The grid calls of one FIX session. Each makes one attempt, and throws a {@link GridException}
 * without the grid's answer. All but {@link #reserveOrder} may be passed to {@link #retryCall}.
 */
final class RiskClient {
  private static final System.Logger LOGGER = System.getLogger(RiskClient.class.getName());
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final Grid grid;
  private final RiskModel model;
  private final String sessionName;
  private final CompletableFuture<TerminationCause> termination;
  private volatile boolean isStopped;

  RiskClient(Grid grid, RiskModel model, String sessionName) {
    this.grid = grid;
    this.model = model;
    this.sessionName = sessionName;
    termination = grid.getTermination();
  }

  String getSessionName() {
    return sessionName;
  }

  /** Repeats an idempotent call until the grid answers, or the gateway or the grid has stopped. */
  <T extends @Nullable Object> T retryCall(Supplier<T> call) {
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

  UpdateResult<RiskResult> reserveOrder(Order order) {
    String orderId = OrderKey.ofClientId(order.clientOrderId()).formatRowKey(sessionName);
    return grid.update(
        RiskModel.RESERVE_ORDER,
        order.book(),
        new OrderArguments(order.instrument(), order.quantity(), order.price(), orderId));
  }

  ReportResult applyReport(long book, ReportArguments report) {
    return getValue(grid.update(model.getReportProcessor(), book, report));
  }

  /** Releases an order's reservation, unless the venue has accepted the order. */
  ReportResult rejectOrder(TrackedOrder order) {
    long unreported = ReportArguments.UNREPORTED;
    return applyReport(
        order.book,
        new ReportArguments(
            ReportType.REJECTION,
            order.instrument,
            order.isBuy,
            false,
            unreported,
            0,
            0,
            0,
            unreported,
            unreported,
            unreported,
            order.key.formatRowKey(sessionName),
            "",
            "",
            "",
            "",
            false,
            0));
  }

  /** Submits every halt before it waits, so that an unavailable book delays no other. */
  void haltBooks(Collection<Long> books) {
    books.stream()
        .map(book -> grid.updateAsync(RiskModel.SET_HALTED, book, new HaltArguments(true)))
        .toList()
        .forEach(future -> getValue(future.join()));
  }

  /** Returns {@code APPLIED} if the book accepts orders, and otherwise why it does not. */
  RiskStatus checkBook(long book) {
    BookLimit limit = findValue(grid.get(BookLimit.TABLE, book, BookLimit.KEY));
    if (limit == null) {
      return RiskStatus.UNKNOWN_BOOK;
    }
    if (limit.halted()) {
      return RiskStatus.HALTED;
    }
    return limit.unreconciledOrderCount() == 0 ? RiskStatus.APPLIED : RiskStatus.UNRECONCILED;
  }

  boolean isReserved(TrackedOrder order) {
    String orderId = order.key.formatRowKey(sessionName);
    return findValue(grid.get(OpenOrder.TABLE, order.book, orderId)) != null;
  }

  /** Returns a closed order that the book still remembers, or null. */
  @Nullable TrackedOrder findClosedOrder(OrderKey key, long book) {
    OrderState state =
        findValue(grid.get(OrderState.CLOSED_TABLE, book, key.formatRowKey(sessionName)));
    return state == null || state.side() == 0
        ? null
        : new TrackedOrder(
            key, book, state.instrument(), state.side() > 0, TrackedOrder.Stage.SENT);
  }

  /** Returns this session's reserved orders. */
  List<TrackedOrder> findOpenOrders() {
    List<TrackedOrder> orders = new ArrayList<>();
    grid.scanTable(
        OpenOrder.TABLE,
        (book, row) -> {
          OrderKey key = OrderKey.parseRowKey(sessionName, row.getStringKey());
          if (key != null) {
            OpenOrder open = row.get();
            // A quantity of 0 has no sign.
            OrderState state =
                open.quantity() != 0
                    ? null
                    : findValue(grid.get(OrderState.OPEN_TABLE, book, row.getStringKey()));
            boolean isBuy = state == null ? open.quantity() > 0 : state.side() > 0;
            orders.add(
                new TrackedOrder(key, book, open.instrument(), isBuy, TrackedOrder.Stage.SENT));
          }
        });
    return orders;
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

  /** Returns null for an absent row. */
  static <T> @Nullable T findValue(ReadResult<T> result) {
    return result.status() == ReadStatus.ABSENT ? null : result.getValueOrThrow();
  }
}

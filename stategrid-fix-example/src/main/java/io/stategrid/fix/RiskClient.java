package io.stategrid.fix;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.Processor;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.BookSuspension;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderState;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.SuspensionArguments;
import io.stategrid.risk.VenueSession;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The grid calls of one FIX session. Each makes one attempt, and throws a {@link GridException}
 * without the grid's answer. All but {@link #reserveOrder} may be passed to {@link #retryCall}.
 */
final class RiskClient {
  private static final System.Logger LOGGER = System.getLogger(RiskClient.class.getName());
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration SUSPENSION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SUSPENSION_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int MAX_CONCURRENT_READ_COUNT = 64;

  private final Grid grid;
  private final RiskModel model;
  private final String sessionName;
  private final CompletableFuture<TerminationCause> termination;

  /** When the wait for each suspended book began. All its orders share one timeout. */
  private final Map<Long, Long> waitStartTimesNs = new ConcurrentHashMap<>();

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

  boolean isGridTerminated() {
    return termination.isDone();
  }

  void stopRetries() {
    isStopped = true;
  }

  UpdateResult<RiskResult> reserveOrder(Order order) {
    String orderId = OrderKey.ofClientId(order.clientOrderId()).formatRowKey(sessionName);
    return updateAfterSuspension(
        RiskModel.RESERVE_ORDER,
        order.book(),
        new OrderArguments(order.instrument(), order.quantity(), order.price(), orderId));
  }

  /** Returns {@code APPLIED} if a reserved order could still be granted. */
  RiskStatus checkOrder(TrackedOrder order) {
    IdArguments orderId = new IdArguments(order.key.formatRowKey(sessionName));
    return getValue(updateAfterSuspension(RiskModel.CHECK_ORDER, order.book, orderId)).status();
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

  /** Releases an order whatever its venue has reported. */
  void discardOrder(TrackedOrder order) {
    acceptQuantity(order);
    IdArguments orderId = new IdArguments(order.key.formatRowKey(sessionName));
    getValue(grid.update(RiskModel.CLOSE_ORDER, order.book, orderId));
  }

  /** Takes the order's reported quantity as booked. */
  void acceptQuantity(TrackedOrder order) {
    IdArguments orderId = new IdArguments(order.key.formatRowKey(sessionName));
    getValue(grid.update(RiskModel.ACCEPT_ORDER_QUANTITY, order.book, orderId));
  }

  /** Submits every halt before it waits, so that an unavailable book delays no other. */
  void haltBooks(Collection<Long> books) {
    books.stream()
        .map(book -> grid.updateAsync(RiskModel.SET_HALTED, book, new HaltArguments(true)))
        .toList()
        .forEach(future -> getValue(future.join()));
  }

  /** The result is whether the grid has acknowledged the change. It never fails. */
  CompletableFuture<Boolean> setSuspended(long book, boolean isSuspended) {
    return CompletableFuture.completedFuture(new SuspensionArguments(sessionName, isSuspended))
        .thenCompose(arguments -> grid.updateAsync(RiskModel.SET_SUSPENDED, book, arguments))
        .thenApply(RiskClient::getValue)
        .handle((_, exception) -> {
          if (exception != null) {
            LOGGER.log(
                Level.WARNING,
                "cannot set suspended="
                    + isSuspended
                    + " for book="
                    + book
                    + ": "
                    + exception.getMessage());
          }
          return exception == null;
        });
  }

  List<String> findSuspendingSessions(long book) {
    BookSuspension suspension =
        checkBook(book) == RiskStatus.APPLIED
            ? null
            : findValue(grid.get(BookSuspension.TABLE, book, BookSuspension.KEY));
    return suspension == null ? List.of() : suspension.listSessions();
  }

  /** Gives the next suspension of each resumed book a full timeout. */
  void clearEndedWaits() {
    waitStartTimesNs.keySet().removeIf(book -> findSuspendingSessions(book).isEmpty());
  }

  /** Returns whether the venue has accepted an open order. */
  boolean isAcknowledged(TrackedOrder order) {
    OrderState state =
        findValue(grid.get(OrderState.OPEN_TABLE, order.book, order.key.formatRowKey(sessionName)));
    return state != null && state.acknowledged();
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

  /** Returns the order's reservation, or null. */
  @Nullable OpenOrder findReservation(TrackedOrder order) {
    return findValue(grid.get(OpenOrder.TABLE, order.book, order.key.formatRowKey(sessionName)));
  }

  /** Returns a closed order that the book still remembers, or null. */
  @Nullable TrackedOrder findClosedOrder(OrderKey key, long book) {
    OrderState state = findClosedState(key, book);
    return state == null || state.side() == 0 ? null : TrackedOrder.ofState(key, book, state);
  }

  /** Returns whether {@code order} is closed, with the totals that {@code reply} gives. */
  boolean isClosedAsReported(TrackedOrder order, ReportArguments reply) {
    OrderState state = findClosedState(order.key, order.book);
    return state != null
        && state.acknowledged()
        && state.counted()
        && reply.leavesQuantity() == 0
        && reply.cumulativeQuantity() == state.bookedQuantity()
        && reply.doneForDay() == state.doneForDay()
        && (reply.averagePrice() == 0 || reply.averagePrice() == state.averagePrice());
  }

  /** Returns the orders and aliases that {@code books} have under {@code keys}, in that order. */
  List<StoredState> findStates(List<Long> books, List<OrderKey> keys) {
    List<StoredState> states = new ArrayList<>();
    for (int start = 0; start < books.size(); start += MAX_CONCURRENT_READ_COUNT) {
      books.subList(start, Math.min(books.size(), start + MAX_CONCURRENT_READ_COUNT)).stream()
          .map(book -> readStates(book, keys))
          .toList()
          .forEach(future -> states.addAll(awaitStates(future)));
    }
    return states;
  }

  /** Returns the reserved orders whose keys start with this session's name. */
  List<TrackedOrder> findOpenOrders() {
    List<TrackedOrder> orders = new ArrayList<>();
    grid.scanTable(
        OpenOrder.TABLE,
        (book, row) -> {
          OrderKey key = OrderKey.parseRowKey(sessionName, row.getStringKey());
          if (key != null) {
            OpenOrder open = row.get();
            OrderState state = findValue(grid.get(OrderState.OPEN_TABLE, book, row.getStringKey()));
            orders.add(
                state != null
                    ? TrackedOrder.ofState(key, book, state)
                    : new TrackedOrder(
                        key,
                        book,
                        open.instrument(),
                        open.quantity() > 0,
                        true,
                        TrackedOrder.Stage.SENT));
          }
        });
    return orders;
  }

  /**
   * Returns whether the key of an open order may be that of a session with a longer name. Such a
   * session has a row, unless it stored the order in format version 1, without a state.
   */
  boolean isKeyAmbiguous(TrackedOrder order) {
    String rowKey = order.key.formatRowKey(sessionName);
    int index = order.key.findSeparator(0);
    if (index >= 0) {
      OrderState state = findValue(grid.get(OrderState.OPEN_TABLE, order.book, rowKey));
      if (state == null || state.fixedValue()) {
        return true;
      }
    }
    for (; index >= 0; index = order.key.findSeparator(index + 1)) {
      String otherName = rowKey.substring(0, sessionName.length() + 1 + index);
      if (findValue(grid.get(VenueSession.TABLE, VenueSession.ROUTING_KEY, otherName)) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable OrderState findClosedState(OrderKey key, long book) {
    String rowKey = key.formatRowKey(sessionName);
    // The message log also names orders whose ids were too long to be stored.
    return rowKey.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_KEY_LENGTH
        ? null
        : findValue(grid.get(OrderState.CLOSED_TABLE, book, rowKey));
  }

  /** Another session's gap usually closes within milliseconds, and must then refuse no order. */
  private <A> UpdateResult<RiskResult> updateAfterSuspension(
      Processor<A, RiskResult> processor, long book, A arguments) {
    for (boolean isLastAttempt = false; ; isLastAttempt = !awaitResumption(book)) {
      UpdateResult<RiskResult> result = grid.update(processor, book, arguments);
      RiskResult value = result.value();
      if (value == null || value.status() != RiskStatus.UNRECONCILED) {
        waitStartTimesNs.remove(book);
        return result;
      }
      if (isLastAttempt) {
        return result;
      }
    }
  }

  /** Returns whether the book was suspended, and has been resumed within the timeout. */
  private boolean awaitResumption(long book) {
    boolean wasSuspended = false;
    while (!findSuspendingSessions(book).isEmpty()) {
      wasSuspended = true;
      long startNs = waitStartTimesNs.computeIfAbsent(book, _ -> System.nanoTime());
      if (System.nanoTime() - startNs >= SUSPENSION_TIMEOUT.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(SUSPENSION_POLL_INTERVAL.toNanos());
    }
    return wasSuspended;
  }

  private CompletableFuture<List<StoredState>> readStates(long book, List<OrderKey> keys) {
    List<Row<OrderState>> rows = new ArrayList<>();
    for (OrderKey key : keys) {
      rows.add(OrderState.OPEN_TABLE.newRow().setKey(key.formatRowKey(sessionName)));
      rows.add(OrderState.CLOSED_TABLE.newRow().setKey(key.formatRowKey(sessionName)));
    }
    return grid.readAsync(book, rows.toArray(Row<?>[]::new))
        .thenApply(status -> {
          if (status != ReadStatus.PRESENT && status != ReadStatus.ABSENT) {
            throw new GridException("the read of book=" + book + " has status=" + status);
          }
          return IntStream.range(0, rows.size())
              .filter(index -> rows.get(index).exists())
              .mapToObj(index ->
                  new StoredState(book, keys.get(index / 2), rows.get(index).get(), index % 2 == 0))
              .filter(stored -> !stored.isAlias() || !stored.state().aliasedOrderId().isEmpty())
              .toList();
        });
  }

  private static List<StoredState> awaitStates(CompletableFuture<List<StoredState>> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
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

package io.stategrid.scenario.order;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandler;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.WorstCases;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.order.VenueJournal.Field;
import io.stategrid.scenario.order.VenueJournal.State;
import io.stategrid.scenario.report.MetricsRecorder;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.LimitPlan;
import io.stategrid.scenario.workload.OrderGenerator;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The orders of one start of a worker: its allowances, its load, and its reconciliations. */
public final class OrderLoad implements AutoCloseable {
  /** A process's share of the data set and its files. */
  public record Setup(
      Scenario scenario, DataSet dataSet, int processIndex, int incarnation, Path directory) {}

  private static final System.Logger LOGGER = System.getLogger(OrderLoad.class.getName());
  private static final long CYCLE_NS = 1_000_000;
  private static final long LOAD_POLL_INTERVAL_NS = 20_000_000;
  private static final long PROGRESS_TIMEOUT_NS = 30_000_000_000L;
  private static final int MAX_CONCURRENT_CALL_COUNT = 64;

  private final Setup setup;
  private final Grid grid;
  private final DataSet dataSet;
  private final HistoryRecorder history;
  private final BooleanSupplier isStopRequested;
  private final OrderChecker checker;
  private final OrderSettler settler;
  private final VenueJournal journal;
  private final List<Integer> books = new ArrayList<>();

  /** Closes {@code history} with itself. */
  public OrderLoad(
      Setup setup,
      Grid grid,
      RiskModel model,
      HistoryRecorder history,
      BooleanSupplier isStopRequested) {
    this.setup = setup;
    this.grid = grid;
    this.history = history;
    this.isStopRequested = isStopRequested;
    dataSet = setup.dataSet();
    checker = new OrderChecker(grid);
    settler = new OrderSettler(grid, model, dataSet, history);
    // The light trading can be longer than the phases.
    long maxOrderCount =
        OrderGenerator.countDraws(setup.scenario(), setup.processIndex())
            + (long) setup.scenario().phases().getFirst().orders().perSecond() * 3600;
    journal =
        VenueJournal.create(
            setup.directory(), setup.processIndex(), setup.incarnation(), maxOrderCount);
  }

  /** Creates this process's share of the desks. Process 0 also sets the firm's limit. */
  public void createDesks() {
    LimitPlan limits = dataSet.getLimitPlan();
    RiskControls controls = new RiskControls(grid);
    int processCount = setup.scenario().topology().getProcessCount();
    for (int desk = setup.processIndex(); desk < limits.getDeskCount(); desk += processCount) {
      int firstBook = desk * LimitPlan.BOOKS_PER_DESK;
      List<Long> deskBooks =
          LongStream.range(
                  firstBook, Math.min(firstBook + LimitPlan.BOOKS_PER_DESK, dataSet.getBookCount()))
              .boxed()
              .toList();
      deskBooks.forEach(book -> awaitPositions(book.intValue()));
      // Another process may not have created a book without positions yet.
      callConcurrently(
          deskBooks,
          book ->
              grid.update(
                      RiskModel.CREATE_BOOK,
                      book,
                      new AmountArguments(limits.getBookLimit(book.intValue())))
                  .getValueOrThrow());
      LimitChange change =
          new LimitChange().addBooks(deskBooks).setNetLimit(limits.getDeskLimit(desk));
      RiskScope scope = RiskScope.ofDesk(desk);
      requireSuccess(repeatCall(() -> controls.changeLimits(scope, change)));
    }
    if (setup.processIndex() == 0) {
      LimitChange change = new LimitChange().setNetLimit(limits.getFirmLimit());
      requireSuccess(repeatCall(() -> controls.changeLimits(RiskScope.FIRM, change)));
    }
  }

  /**
   * Starts a thread that makes the orders of {@code load} and ends them all. The first also
   * reconciles this process's earlier starts, and the last closes the allowances.
   */
  public Thread startThread(Scenario load, MetricsRecorder processMetrics, long startNs) {
    return Thread.ofPlatform()
        .name("order-load")
        .daemon()
        .start(() -> {
          if (books.isEmpty()) {
            reconcileJournals(other ->
                other.belongsTo(setup.processIndex())
                    && !other.getName().equals(journal.getName()));
            openAllowances();
          }
          try (MetricsRecorder metrics = processMetrics.openThread("orders")) {
            if (runLoad(load, metrics, startNs)
                && load.equals(setup.scenario())
                && callConcurrently(books, book -> checker.closeAllowance(book))) {
              journal.markClosed();
            }
          }
        });
  }

  /**
   * Reconciles the gateways of this machine that have died or have not closed, this one included.
   *
   * @param hasAllGateways whether no other machine has any, so that no book may hold anything
   */
  public void auditBooks(boolean hasAllGateways) {
    if (reconcileJournals(_ -> true) && hasAllGateways) {
      OperatorLog log = new OperatorLog(setup.directory());
      RiskControls controls = new RiskControls(grid);
      // The release of an order that failed continues in the background.
      long deadlineNs = System.nanoTime() + grid.getConfig().getUpdateTimeout().toNanos();
      for (int book = 0; book < dataSet.getBookCount(); book++) {
        long heldAmount = readHeldAmount(controls, book);
        while (heldAmount != 0 && System.nanoTime() < deadlineNs) {
          LockSupport.parkNanos(CYCLE_NS);
          heldAmount = readHeldAmount(controls, book);
        }
        if (heldAmount != 0) {
          log.appendEntry(OperatorLog.Kind.LEAKED, book, heldAmount);
        }
      }
    }
  }

  @Override
  public void close() {
    history.close();
  }

  /**
   * Waits for the process that loads {@code book}. Listing a book advances its counter, which a
   * position that is loaded afterwards would store, while the checker expects 0.
   */
  private void awaitPositions(int book) {
    Row<Position> row = Position.TABLE.newRow();
    int endPosition = dataSet.getFirstPosition(book + 1);
    for (int position = dataSet.getFirstPosition(book); position < endPosition; position++) {
      row.setKey(dataSet.getInstrument(book, position));
      while (grid.read(book, row) != ReadStatus.PRESENT) {
        requireSuccess(!isStopRequested.getAsBoolean());
        LockSupport.parkNanos(LOAD_POLL_INTERVAL_NS);
      }
    }
  }

  /** The exposure cancels in the sum of the two net worst cases. */
  private long readHeldAmount(RiskControls controls, int book) {
    try {
      WorstCases cases = controls.getUsage(RiskScope.ofBook(book)).worstCases();
      return cases.longAmount() + cases.shortAmount();
    } catch (GridException _) {
      return 0; // The final check reports the book as unavailable.
    }
  }

  private void openAllowances() {
    OrderGenerator generator =
        new OrderGenerator(setup.scenario(), dataSet, setup.processIndex(), 0);
    IntStream.range(0, dataSet.getBookCount()).filter(generator::isGateway).forEach(books::add);
    for (int book : books) {
      repeatCall(() -> checker.openAllowance(book, journal.getName(), dataSet.getLimit(book)));
    }
  }

  /** Returns whether every order has been settled. */
  private boolean runLoad(Scenario load, MetricsRecorder metrics, long startNs) {
    long skippedNs = Math.max(0, System.nanoTime() - startNs);
    OrderGenerator generator = new OrderGenerator(load, dataSet, setup.processIndex(), skippedNs);
    OrderLoop loop = new OrderLoop(checker, dataSet, journal, settler, metrics);
    long endNs = startNs + load.getDurationNs();
    for (long nowNs = System.nanoTime();
        nowNs < endNs && !isStopRequested.getAsBoolean();
        nowNs = System.nanoTime()) {
      metrics.advanceTime(nowNs);
      for (OrderGenerator.Order order; (order = generator.drawOrder(nowNs - startNs)) != null; ) {
        loop.checkOrder(order);
      }
      loop.pollOrders(nowNs);
      LockSupport.parkNanos(nowNs + CYCLE_NS - System.nanoTime());
    }
    LOGGER.log(Level.INFO, "Orders that no allowance decided: " + loop.getFallbackCounts());
    return waitUntil(() -> {
      loop.pollOrders(Long.MAX_VALUE);
      return loop.isIdle();
    });
  }

  /**
   * Follows the manual for each selected gateway that has not closed: it revokes the allowances,
   * books the fills, closes the other orders, and releases the allowances. The venue cancels the
   * working orders of a session that has ended.
   */
  private boolean reconcileJournals(Predicate<VenueJournal> isSelected) {
    List<VenueJournal> journals =
        VenueJournal.openAll(setup.directory()).stream()
            .filter(isSelected)
            .filter(other -> !other.isClosed())
            .toList();
    if (journals.isEmpty()) {
      return true;
    }
    Set<String> holders = journals.stream().map(VenueJournal::getName).collect(Collectors.toSet());
    Set<Map.Entry<Long, Long>> allowances = new HashSet<>();
    RowHandler<Allowance> collector =
        (book, row) -> {
          if (holders.contains(row.get().holder())) {
            allowances.add(Map.entry(book, row.getLongKey()));
          }
        };
    AllowanceControls controls = new AllowanceControls(grid);
    boolean isReconciled =
        repeatCall(() -> grid.scanTable(Allowance.TABLE, collector))
            && callConcurrently(
                allowances, key -> controls.revokeAllowance(key.getKey(), key.getValue()))
            && settleOrders(journals)
            && callConcurrently(
                allowances,
                key -> controls.releaseAllowance(key.getKey(), key.getValue(), List.of()));
    if (isReconciled) {
      journals.forEach(VenueJournal::markClosed);
    }
    return isReconciled;
  }

  private boolean settleOrders(List<VenueJournal> journals) {
    for (VenueJournal other : journals) {
      for (int index = 0; index < other.getOrderCount(); index++) {
        if (other.getState(index) == State.WORKING) {
          other.endOrder(index, false, System.nanoTime());
        }
        if (other.getField(index, Field.IS_SETTLED) == 0) {
          settler.addOrder(other, index);
        }
      }
    }
    return waitUntil(() -> {
      settler.pollSession();
      return settler.isIdle();
    });
  }

  private <T> boolean callConcurrently(Collection<T> items, Consumer<T> call) {
    long deadlineNs = System.nanoTime() + PROGRESS_TIMEOUT_NS;
    return !items.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_CALL_COUNT,
                item -> System.nanoTime() < deadlineNs && repeatCall(() -> call.accept(item))))
        .toList()
        .contains(false);
  }

  private boolean repeatCall(Runnable call) {
    return waitUntil(() -> {
      try {
        call.run();
        return true;
      } catch (GridException _) {
        return false;
      }
    });
  }

  /** Returns false at the timeout, or once the worker has been told to stop. */
  private boolean waitUntil(BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + PROGRESS_TIMEOUT_NS;
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs || isStopRequested.getAsBoolean()) {
        return false;
      }
      LockSupport.parkNanos(CYCLE_NS);
    }
    return true;
  }

  private static void requireSuccess(boolean isSuccess) {
    if (!isSuccess) {
      throw new GridException("cannot set the limits of the desks and the firm");
    }
  }
}

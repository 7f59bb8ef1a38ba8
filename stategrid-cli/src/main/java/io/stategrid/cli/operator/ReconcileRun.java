package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.BookSuspension;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.IdArguments;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderHistory;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.StatementResult;
import io.stategrid.risk.SuspensionArguments;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of one {@link ReconcileCommand} on a set of books. */
final class ReconcileRun {
  /** The tables that the member must copy. */
  static final Table<?>[] TABLES = {
    BookLimit.TABLE, OpenOrder.TABLE, NameEntry.TABLE, FxRate.TABLE
  };

  private static final int MAX_CONCURRENT_BOOK_COUNT = 8;

  private final Grid grid;
  private final Registry registry;
  private final PrintWriter output;
  private final Set<Long> books = new TreeSet<>();
  private final Map<Long, List<String>> orderIdsByBook = new HashMap<>();
  private final Map<Long, String> failuresByBook = new TreeMap<>();

  /** An empty {@code selectedBooks} selects every book that has a limit. */
  ReconcileRun(Grid grid, List<Long> selectedBooks, PrintWriter output) {
    this.grid = grid;
    registry = new Registry(grid);
    this.output = output;
    books.addAll(selectedBooks);
    int partitionCount = grid.getClusterStatus().partitions().size();
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      ScanResult scan = grid.scanPartition(partitionId, TABLES);
      if (selectedBooks.isEmpty()) {
        scan.forEachRow(BookLimit.TABLE, (book, _) -> books.add(book));
      }
      scan.forEachRow(
          OpenOrder.TABLE,
          (book, row) ->
              orderIdsByBook.computeIfAbsent(book, _ -> new ArrayList<>()).add(row.getStringKey()));
    }
  }

  void closeOrders() {
    for (long book : books) {
      List<String> orderIds = orderIdsByBook.getOrDefault(book, List.of());
      mapConcurrently(
              orderIds.stream(),
              id -> grid.update(RiskModel.CLOSE_ORDER, book, new IdArguments(id)))
          .forEach(entry -> {
            if (entry.getValue().outcome() != Outcome.APPLIED) {
              failuresByBook.put(
                  book, "cannot close orderId=" + entry.getKey() + ": " + entry.getValue());
            }
          });
      if (!failuresByBook.containsKey(book)) {
        printReleasedOrders(book, orderIds);
      }
    }
  }

  /** Unless {@code mayHaveOrders} is false, a book whose history is unknown counts its exposure. */
  void confirmBooks(boolean mayHaveOrders) {
    applyToBooks(book -> {
      BookLimit limit = readRow(BookLimit.TABLE, book, BookLimit.KEY);
      return Reconciler.confirmBook(
          grid,
          book,
          mayHaveOrders && limit != null && OrderHistory.mayHaveOrders(grid, book, limit));
    });
  }

  void confirmLossForNewBooks() {
    List<Long> lostBooks = new RiskControls(grid).confirmLoss();
    if (!lostBooks.isEmpty()) {
      output.printf(
          "These books were lost entirely. Create or import each again, and repeat --confirm-loss:"
              + " %s%n",
          registry.formatIds(lostBooks));
    }
  }

  void confirmLoss() {
    applyToBooks(book -> Reconciler.confirmLoss(grid, book));
  }

  void clearHalts() {
    applyToBooks(book -> updateBook(RiskModel.SET_HALTED, book, new HaltArguments(false)));
  }

  void retireSource(String source) {
    if (BookLoad.isImportSource(source)) {
      throw new IllegalArgumentException("only an import removes source=" + source);
    }
    Reconciler reconciler = new Reconciler(grid, new RiskModel(), source);
    applyToBooks(book ->
        reconciler.listOpenOrders(book).isEmpty()
            ? updateBook(RiskModel.SET_SUSPENDED, book, new SuspensionArguments(source, false))
            : new StatementResult(
                RiskStatus.ORDER_WORKING,
                "source=" + source + " has open orders; apply its last statement first",
                List.of()));
  }

  private <A> StatementResult updateBook(
      Processor<A, RiskResult> processor, long book, A arguments) {
    RiskResult result = grid.update(processor, book, arguments).value();
    if (result == null) {
      throw new GridException(
          "cannot reach book=" + registry.formatId(book) + "; see 'stategrid status'");
    }
    return new StatementResult(result.status(), "processor=" + processor.getName(), List.of());
  }

  void applyStatement(String source, long asOfMs, Map<Long, List<OrderReport>> reportsByBook) {
    Reconciler reconciler = new Reconciler(grid, new RiskModel(), source);
    applyToBooks(book -> {
      // Execution ids are unique per source, so a misspelt one would book every execution again.
      if (!reconciler.isRegistered(book)) {
        return new StatementResult(
            RiskStatus.UNKNOWN_BOOK,
            "no gateway has registered --source=" + source + " for this book",
            List.of());
      }
      List<OrderReport> reports =
          reconciler.resolveOrderIds(book, asOfMs, reportsByBook.getOrDefault(book, List.of()));
      return reconciler.applyPastStatement(
          book,
          asOfMs,
          reports.stream().filter(report -> !report.isExecution()).toList(),
          reports.stream()
              .filter(OrderReport::isExecution)
              .sorted(Comparator.comparingLong(OrderReport::timeMs))
              .toList());
    });
  }

  /** Returns their number. */
  int printUnreconciledBooks() {
    mapConcurrently(books.stream(), this::listReasons)
        .forEach(entry ->
            entry
                .getValue()
                .forEach(reason ->
                    failuresByBook.merge(
                        entry.getKey(), reason, (first, second) -> first + "; " + second)));
    failuresByBook.forEach(
        (book, reason) -> output.printf("book=%s: %s%n", registry.formatId(book), reason));
    output.printf(
        "%d of %d books are reconciled.%n", books.size() - failuresByBook.size(), books.size());
    return failuresByBook.size();
  }

  private List<String> listReasons(long book) {
    StatementResult check = updateBook(RiskModel.CHECK_BOOK, book, new AmountArguments(0));
    BookLimit limit = readRow(BookLimit.TABLE, book, BookLimit.KEY);
    BookSuspension suspension = readRow(BookSuspension.TABLE, book, BookSuspension.KEY);
    List<String> reasons = new ArrayList<>();
    for (String source : suspension == null ? List.<String>of() : suspension.listSessions()) {
      reasons.add(
          BookLoad.isImportSource(source)
              ? source + " is running or was interrupted; repeat it with --as-of"
              : "source=" + source + " awaits a statement");
    }
    int orderCount =
        limit == null ? 0 : limit.unreconciledOrderCount() - (suspension == null ? 0 : 1);
    if (orderCount > 0) {
      reasons.add(orderCount + " orders have another booked quantity than their venue reports");
    }
    if (limit != null && limit.stage() != BookLimit.Stage.CURRENT && limit.mayHaveOrders()) {
      reasons.add(
          "its orders precede an upgrade or its limit, so it needs a statement or, without a"
              + " gateway, --confirm");
    }
    StatementResult reconciliation =
        check.status() == RiskStatus.HALTED
            ? updateBook(RiskModel.CHECK_RECONCILIATION, book, new AmountArguments(0))
            : check;
    if (reasons.isEmpty() && reconciliation.status() == RiskStatus.UNRECONCILED) {
      reasons.add(
          "a gateway's lease has expired, or a loss was accepted; for a loss, repeat the imports,"
              + " limits and halts that may be lost, and pass --confirm-loss");
    }
    if (check.status() == RiskStatus.HALTED) {
      reasons.add(
          "it is halted; check its positions, and pass --clear-halt or run 'stategrid resume'");
    }
    return reasons;
  }

  private void applyToBooks(Function<Long, StatementResult> action) {
    mapConcurrently(books.stream(), action)
        .forEach(entry -> {
          StatementResult result = entry.getValue();
          printReleasedOrders(entry.getKey(), result.releasedOrderIds());
          if (result.status() != RiskStatus.APPLIED) {
            failuresByBook.put(entry.getKey(), result.status() + ": " + result.detail());
          }
        });
  }

  private void printReleasedOrders(long book, List<String> orderIds) {
    if (!orderIds.isEmpty()) {
      output.printf(
          "Closed %d orders of book=%s: %s%n",
          orderIds.size(), registry.formatId(book), FileComparison.formatIds(orderIds));
    }
  }

  private <T> @Nullable T readRow(Table<T> table, long book, long key) {
    Row<T> row = table.newRow().setKey(key);
    if (grid.read(book, row) == ReadStatus.UNAVAILABLE) {
      throw new GridException(
          "cannot read book=" + registry.formatId(book) + "; see 'stategrid status'");
    }
    return row.exists() ? row.get() : null;
  }

  private static <K, V> Stream<Map.Entry<K, V>> mapConcurrently(
      Stream<K> keys, Function<K, V> mapper) {
    return keys.gather(
        Gatherers.mapConcurrent(
            MAX_CONCURRENT_BOOK_COUNT, key -> Map.entry(key, mapper.apply(key))));
  }
}

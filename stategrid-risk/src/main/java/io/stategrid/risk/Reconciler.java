package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.risk.SourceStep.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;

/**
 * The client of one source: the only writer of a venue's orders and executions. A book grants
 * reservations only while none of its sources is suspended, and only a statement resumes a source.
 *
 * <p>Thread-safe. Each method throws a {@link GridException} unless the grid has confirmed its
 * updates, and is safe to repeat.
 */
public final class Reconciler {
  /** A source is suspended this long after its last statement or {@link #renewLeases}. */
  public static final Duration LEASE_DURATION = Duration.ofSeconds(20);

  private static final int MAX_IN_FLIGHT = 256;

  /** A step counts as in flight for at most this long, which exceeds the usual release delays. */
  private static final long PERMIT_TIMEOUT_MS = 250;

  /** A running gateway answers a file's begin with statements of its own, at growing intervals. */
  private static final int MAX_FILE_ATTEMPT_COUNT = 5;

  private final Grid grid;
  private final RiskModel model;
  private final Registry registry;

  /** The instruments whose terms this instance has added. */
  private final Map<Long, Set<Long>> instrumentsByBook = new ConcurrentHashMap<>();

  private final Map<Long, Long> lagNumbersByBook = new ConcurrentHashMap<>();
  private final String source;
  private final long writerId = ThreadLocalRandom.current().nextLong() | 1;

  /**
   * Creates the writer of {@code source}. From its first suspension or statement on, the reports of
   * any other instance count as late.
   */
  public Reconciler(Grid grid, RiskModel model, String source) {
    BookSources.checkName(source);
    this.grid = grid;
    this.model = model;
    registry = new Registry(grid);
    this.source = source;
  }

  /**
   * Registers and suspends the source, and invalidates its running statement. Call it whenever a
   * report may be missing. The book needs no limit.
   */
  public SourceState suspendBook(long book) {
    return applyStep(book, createStep(Kind.SUSPEND));
  }

  /** Calls {@link #suspendBook} for many books at once. */
  public Map<Long, SourceState> suspendBooks(Collection<Long> books) {
    return applySteps(books, Kind.SUSPEND);
  }

  /** Suspends every source of the book, as after a drop copy that matches no execution. */
  public SourceState suspendAllSources(long book) {
    return applyStep(book, createStep(Kind.SUSPEND_ALL));
  }

  /** Returns the source's state. It is an update, which also stores an expiry or a loss. */
  public SourceState getState(long book) {
    return applyStep(book, createStep(Kind.CHECK));
  }

  /**
   * Returns whether the book has this source. Unlike the other methods, it does not register it.
   */
  public boolean isRegistered(long book) {
    return isRegistered(book, source);
  }

  private boolean isRegistered(long book, String name) {
    ReadStatus status = grid.get(BookSource.TABLE, book, name).status();
    if (status == ReadStatus.UNAVAILABLE) {
      throw new GridException("cannot read the sources of book=" + book);
    }
    return status == ReadStatus.PRESENT;
  }

  /** Calls {@link #getState} for many books at once. */
  public Map<Long, SourceState> getStates(Collection<Long> books) {
    return applySteps(books, Kind.CHECK);
  }

  /** Works as {@link #getStates}, and confirms that every report so far has been applied. */
  public Map<Long, SourceState> renewLeases(Collection<Long> books) {
    return applySteps(books, Kind.RENEW);
  }

  /**
   * Tells the books how far the venue's clock is behind. A fill that only this lag puts after an
   * import is booked, and halts its book.
   *
   * @param requestTimeMs the wall time before a request was sent
   * @param venueTimeMs the venue's time in its reply
   */
  public void recordVenueTime(Collection<Long> books, long requestTimeMs, long venueTimeMs) {
    long lagMs = Math.max(0, TradeTimes.computeClockLagMs(requestTimeMs, venueTimeMs));
    SourceStep step = new SourceStep(Kind.RECORD_CLOCK_LAG, source, writerId, 0, lagMs, "");
    applyAll(List.copyOf(books), book -> grid.updateAsync(model.getSourceProcessor(), book, step));
  }

  /**
   * Tells the book, without waiting, whether this writer holds reports that it cannot apply in
   * time. While it does, the book refuses reservations, but needs no statement. The last call
   * counts, and each {@link #renewLeases} repeats it. A repeated notice of a lag extends the lease.
   */
  public CompletableFuture<UpdateResult<SourceState>> submitLag(long book, boolean isLagging) {
    lagNumbersByBook.compute(
        book,
        (_, stored) -> {
          long number = stored == null ? 0 : stored;
          return (number % 2 == 1) == isLagging ? number : number + 1;
        });
    return submitStep(book, Kind.SET_LAG);
  }

  /** Suspends the source for a new statement. Ask the venue only after this has returned. */
  public SourceState beginStatement(long book) {
    return applyStep(book, createStep(Kind.BEGIN));
  }

  /** Calls {@link #beginStatement} for many books at once. */
  public Map<Long, SourceState> beginStatements(Collection<Long> books) {
    return applySteps(books, Kind.BEGIN);
  }

  /**
   * Books the missing executions, replaces the source's orders, and resumes it. An order with a
   * live report since {@code begun} keeps that report's state. A statement whose executions
   * contradict the booked ones changes nothing.
   *
   * @param begun the result of {@link #beginStatement}
   */
  public StatementResult applyStatement(long book, SourceState begun, Statement statement) {
    return applyStatement(book, begun, statement, writerId);
  }

  private StatementResult applyStatement(
      long book, SourceState begun, Statement statement, long senderId) {
    long statementId = begun.statementId();
    // An accepted loss may have removed terms, and always causes a statement.
    instrumentsByBook.remove(book);
    try {
      statement.orders().forEach(report -> addTerms(book, report));
      statement.executions().forEach(report -> addTerms(book, report));
    } catch (IllegalArgumentException exception) {
      return new StatementResult(
          RiskStatus.UNKNOWN_TERMS, String.valueOf(exception.getMessage()), List.of());
    }
    StatementEntries entries = new StatementEntries(statement, begun.cutoffMs());
    UnaryOperator<OrderReport> signer = report -> report.withSender(source, senderId, statementId);
    entries.checkEntries(reports ->
        awaitAll(
                reports,
                report ->
                    grid.updateAsync(model.getEntryCheckProcessor(), book, signer.apply(report)))
            .stream()
            .map(Reconciler::getCheck)
            .toList());
    if (entries.getResult().status() != RiskStatus.APPLIED) {
      return entries.getResult();
    }
    boolean isFile = senderId == 0;
    // Only a new execution can be a booked one under another id.
    long fromMs =
        !entries.hasNewExecution()
            ? Long.MAX_VALUE
            : Math.max(1, isFile ? statement.getFirstTimeMs() : begun.fromMs());
    SourceState coverage =
        applyStep(
            book,
            new SourceStep(
                Kind.CHECK_COVERAGE,
                source,
                senderId,
                statementId,
                fromMs,
                "",
                entries.countRequiredExecutions(fromMs)));
    if (coverage.status() != RiskStatus.APPLIED) {
      return new StatementResult(coverage.status(), coverage.detail(), List.of());
    }
    if (!isFile && entries.mayPrecedeAmendment()) {
      applyStep(book, new SourceStep(Kind.INVALIDATE, source, senderId, statementId, 0, ""));
    }
    entries.applyEntries(reports ->
        applyAll(
            reports,
            report ->
                grid.updateAsync(model.getOrderReportProcessor(), book, signer.apply(report))));
    StatementResult result = entries.getResult();
    if (result.status() != RiskStatus.APPLIED && result.status() != RiskStatus.HALTED) {
      return result;
    }
    StatementResult completion =
        completeBook(
            book,
            new SourceStep(Kind.COMPLETE, source, senderId, statementId, statement.cursorMs(), ""));
    return completion.status() == RiskStatus.APPLIED && result.status() == RiskStatus.HALTED
        ? new StatementResult(result.status(), result.detail(), completion.releasedOrderIds())
        : completion;
  }

  /**
   * Begins and applies a statement that was produced at {@code asOfMs}, such as a file. It keeps
   * the orders that have changed since, and is stale if the source has been suspended since. It
   * does not replace the source's writer, and starts a lease unless that has suspended the source
   * last.
   */
  public StatementResult applyPastStatement(
      long book, long asOfMs, List<OrderReport> orders, List<OrderReport> executions) {
    Statement statement = new Statement(asOfMs, orders, executions);
    for (int attemptCount = 1; ; attemptCount++) {
      SourceState begun = applyStep(book, new SourceStep(Kind.BEGIN, source, 0, 0, asOfMs, ""));
      if (begun.status() != RiskStatus.APPLIED) {
        return new StatementResult(begun.status(), begun.detail(), List.of());
      }
      StatementResult result = applyStatement(book, begun, statement, 0);
      if (result.status() != RiskStatus.STALE_STATEMENT || attemptCount == MAX_FILE_ATTEMPT_COUNT) {
        return result;
      }
    }
  }

  /** Applies a live report. One that is outside the venue contract suspends the source. */
  public ReportOutcome applyReport(long book, OrderReport report) {
    addTerms(book, report);
    return grid.update(
            model.getOrderReportProcessor(), book, report.withSender(source, writerId, 0))
        .getValueOrThrow();
  }

  /**
   * Submits {@link #applyReport} without waiting for the outcome. A book's first report of an
   * instrument with terms waits until the book has them.
   */
  public CompletableFuture<UpdateResult<ReportOutcome>> submitReport(
      long book, OrderReport report) {
    addTerms(book, report);
    return grid.updateAsync(
        model.getOrderReportProcessor(), book, report.withSender(source, writerId, 0));
  }

  private void addTerms(long book, OrderReport report) {
    if (Firm.hasTerms(report.instrument()) && !report.copy()) {
      Set<Long> instruments =
          instrumentsByBook.computeIfAbsent(book, _ -> ConcurrentHashMap.newKeySet());
      if (!instruments.contains(report.instrument())) {
        registry.addInstrument(book, registry.getInstrument(report.instrument()));
        instruments.add(report.instrument());
      }
    }
  }

  /**
   * Returns the source's open orders by id, except those that f4c13b4 has stored and nothing has
   * changed since. The grid must copy {@link OpenOrder#TABLE}.
   */
  public Map<String, OrderState> listOpenOrders(long book) {
    List<String> orderIds = new ArrayList<>();
    grid.scan(book, OpenOrder.TABLE)
        .forEachRow(OpenOrder.TABLE, (_, order) -> orderIds.add(order.getStringKey()));
    Map<String, Boolean> registrations = new HashMap<>();
    Predicate<String> isSource =
        name -> registrations.computeIfAbsent(name, _ -> isRegistered(book, name));
    orderIds.removeIf(id -> !BookSources.isOwner(isSource, source, id));
    return readOrders(book, OrderState.OPEN_TABLE, orderIds);
  }

  /**
   * Gives each entry of a file the id of the stored order with its {@link
   * OrderReport#venueOrderId}, which a replacement does not change. Any other order gets an id that
   * no stored or listed order has. The grid must copy {@link OpenOrder#TABLE}.
   *
   * @param asOfMs the time for {@link #applyPastStatement}
   */
  public List<OrderReport> resolveOrderIds(long book, long asOfMs, List<OrderReport> entries) {
    Map<String, OrderState> openOrders = listOpenOrders(book);
    List<String> endedIds = new ArrayList<>();
    SourceState page;
    do {
      String lastId = endedIds.isEmpty() ? "" : endedIds.getLast();
      page = applyStep(book, new SourceStep(Kind.LIST_ENDED_ORDERS, source, 0, 0, asOfMs, lastId));
    } while (page.hasRemainingWork()
        && endedIds.addAll(List.of(page.detail().split(SourceState.ID_SEPARATOR, -1))));
    Map<String, OrderState> orders = readOrders(book, OrderState.CLOSED_TABLE, endedIds);
    orders.putAll(openOrders);
    return OrderIds.resolveEntries(source, orders, entries);
  }

  private Map<String, OrderState> readOrders(
      long book, Table<OrderState> table, List<String> orderIds) {
    List<Row<OrderState>> rows = orderIds.stream().map(id -> table.newRow().setKey(id)).toList();
    Iterator<ReadStatus> statuses = awaitAll(rows, row -> grid.readAsync(book, row)).iterator();
    Map<String, OrderState> ordersById = new LinkedHashMap<>();
    for (Row<OrderState> row : rows) {
      // The batch may have exceeded max_forwarded_reads.
      if (statuses.next() == ReadStatus.UNAVAILABLE
          && grid.read(book, row) == ReadStatus.UNAVAILABLE) {
        throw new GridException("cannot read the orders of book=" + book);
      }
      if (row.exists()) {
        ordersById.put(row.getStringKey(), row.get());
      }
    }
    return ordersById;
  }

  /**
   * Resumes an upgraded book whose orders an application writes: it keeps them, and rebuilds their
   * totals. It resumes no source, and changes no other book's reservations.
   *
   * @param hasOrders whether the limit must cover the exposure, even if no stored row shows an
   *     order
   */
  public static StatementResult confirmBook(Grid grid, long book, boolean hasOrders) {
    return applyConfirmation(grid, book, hasOrders ? Kind.CONFIRM_WITH_ORDERS : Kind.CONFIRM);
  }

  /**
   * Lets a book grant reservations again after an accepted loss. Call it once the imports, limits,
   * halts, reservations and fills that may be lost have been repeated. It resumes no source.
   */
  public static StatementResult confirmLoss(Grid grid, long book) {
    RiskStatus status = LossRecovery.bindBook(grid, book);
    return status == RiskStatus.APPLIED
        ? applyConfirmation(grid, book, Kind.CONFIRM_LOSS)
        : new StatementResult(
            status, "the hierarchy lists the book, but cannot bind it", List.of());
  }

  private static StatementResult applyConfirmation(Grid grid, long book, Kind kind) {
    // A step without a source depends on neither the retention nor the source's name.
    return new Reconciler(grid, new RiskModel(), "confirmation")
        .completeBook(book, new SourceStep(kind, "", 0, 0, 0, ""));
  }

  /** Settles each order in its own update, so no book exceeds the length of one. */
  private StatementResult completeBook(long book, SourceStep step) {
    List<String> releasedIds = new ArrayList<>();
    SourceState state = applyStep(book, step);
    for (; state.hasRemainingWork(); state = applyStep(book, step)) {
      if (!state.detail().isEmpty()) {
        List<String> orderIds = List.of(state.detail().split(SourceState.ID_SEPARATOR, -1));
        for (String name : StoredSessions.findOtherOwners(grid, step.source(), orderIds)) {
          applyStep(book, new SourceStep(Kind.CHECK, name, 0, 0, 0, ""));
        }
        applyAll(
                orderIds,
                id -> grid.updateAsync(model.getSourceProcessor(), book, step.createOrderStep(id)))
            .stream()
            .filter(result -> result.status() == RiskStatus.APPLIED && !result.detail().isEmpty())
            .forEach(result -> releasedIds.add(result.detail()));
      }
    }
    return new StatementResult(state.status(), state.detail(), releasedIds);
  }

  private SourceStep createStep(Kind kind) {
    return new SourceStep(kind, source, writerId, 0, 0, "");
  }

  /**
   * Any answer admits the next step, and so does {@link #PERMIT_TIMEOUT_MS}, so an unavailable
   * partition delays no other. A book grants orders until its suspension arrives, so only the
   * grid's back pressure delays that.
   */
  private Map<Long, SourceState> applySteps(Collection<Long> books, Kind kind) {
    Semaphore permits = new Semaphore(kind == Kind.SUSPEND ? Integer.MAX_VALUE : MAX_IN_FLIGHT);
    Map<Long, CompletableFuture<UpdateResult<SourceState>>> futuresByBook = new LinkedHashMap<>();
    for (long book : List.copyOf(books)) {
      permits.acquireUninterruptibly();
      CompletableFuture<UpdateResult<SourceState>> future = submitStep(book, kind);
      futuresByBook.put(book, future);
      future
          .copy()
          .orTimeout(PERMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .whenComplete((_, _) -> permits.release());
    }
    futuresByBook.values().forEach(CompletableFuture::join);
    Map<Long, SourceState> statesByBook = new LinkedHashMap<>();
    futuresByBook.forEach(
        (book, future) -> statesByBook.put(book, future.join().getValueOrThrow()));
    return statesByBook;
  }

  private CompletableFuture<UpdateResult<SourceState>> submitStep(long book, Kind kind) {
    long lagNumber = lagNumbersByBook.getOrDefault(book, 0L);
    return grid.updateAsync(
        model.getSourceProcessor(),
        book,
        new SourceStep(kind, source, writerId, 0, 0, "", 0, lagNumber));
  }

  private SourceState applyStep(long book, SourceStep step) {
    return grid.update(model.getSourceProcessor(), book, step).getValueOrThrow();
  }

  /** A check always ends as rejected. */
  private static EntryCheck getCheck(UpdateResult<EntryCheck> result) {
    EntryCheck check = result.value();
    return check != null ? check : result.getValueOrThrow();
  }

  private static <T, R> List<R> applyAll(
      List<T> items, Function<T, CompletableFuture<UpdateResult<R>>> submitter) {
    return awaitAll(items, submitter).stream().map(UpdateResult::getValueOrThrow).toList();
  }

  private static <T, R> List<R> awaitAll(
      List<T> items, Function<T, CompletableFuture<R>> submitter) {
    return items.stream()
        .map(submitter)
        .gather(Gatherers.windowFixed(MAX_IN_FLIGHT))
        .flatMap(List::stream)
        .map(CompletableFuture::join)
        .toList();
  }
}

package io.stategrid.risk;

import static io.stategrid.risk.GridCalls.callProcessor;
import static io.stategrid.risk.LimitChange.NO_LIMIT;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.PartitionInfo;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.risk.BookControlProcessor.Verification;
import io.stategrid.risk.HaltProcessor.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets the limits, the hierarchy and the halts that an {@link OrderChecker} enforces. Thread-safe.
 *
 * <p>A change binds every check that starts {@code max_staleness} after the call has returned. Each
 * call is safe to repeat. It throws a {@link GridException} if the grid did not answer, and an
 * {@link IllegalArgumentException} for an unknown book or desk.
 */
public final class RiskControls {
  /** What a member must copy to halt or resume the firm, and to list position limits. */
  public static final List<Table<?>> SCANNED_TABLES =
      List.of(BookLimit.TABLE, HaltSet.TABLE, BookControls.POSITION_TABLE);

  /** The table that {@link #forEachControlledBook} needs in its scan. */
  public static final Table<?> CONTROL_TABLE = BookControls.TABLE;

  private static final int MAX_CONCURRENT_UPDATE_COUNT = 32;

  private final Grid grid;

  public RiskControls(Grid grid) {
    this.grid = grid;
  }

  /**
   * Applies {@code change} in one update, even if the scope is then past a limit.
   *
   * @throws IllegalArgumentException for more than 500 books or 1,000 position limits, or a value
   *     that the kind of scope does not have
   */
  public void changeLimits(RiskScope scope, LimitChange change) {
    change.checkScopeKind(scope.kind());
    if (scope.kind() == RiskScope.Kind.BOOK) {
      changeBook(scope, change);
    } else {
      changeParent(scope, change);
    }
  }

  /**
   * Lets a book that has been removed from the hierarchy grant {@link RiskModel#RESERVE} and {@link
   * RiskModel#RESERVE_ORDER} again, which no desk or firm limit or halt covers.
   */
  public void detachBook(long book) {
    if (findParent(book) != null) {
      throw new IllegalArgumentException("remove book=" + book + " from the hierarchy first");
    }
    setVerification(book, Verification.NOT_REQUIRED);
  }

  /** Returns the book's desk, the firm if it is listed without one, or null. */
  public @Nullable RiskScope findParent(long book) {
    Hierarchy hierarchy = Hierarchy.readHierarchy(grid);
    return hierarchy.listParents(book).isEmpty() ? null : hierarchy.getParentScope(book);
  }

  /**
   * Passes each book that has a parent, a limit other than the net one, or a halt with a reason.
   */
  public static void forEachControlledBook(ScanResult scan, LongConsumer action) {
    scan.forEachRow(
        BookControls.TABLE,
        (book, row) -> {
          BookControls controls = row.get();
          if (controls.needsVerification()
              || controls.hasHalts()
              || controls.positionLimitCount() > 0
              || controls.grossLimit() != NO_LIMIT
              || controls.maxOrderAmount() != NO_LIMIT
              || controls.collarBasisPoints() != NO_LIMIT) {
            action.accept(book);
          }
        });
  }

  /** Returns whether only an {@link OrderChecker} may reserve in the book, as after its removal. */
  public boolean needsVerification(long book) {
    Row<BookControls> row = BookControls.TABLE.newRow().setKey(BookControls.KEY);
    GridCalls.readRows(grid, RiskScope.ofBook(book), row);
    return row.getBoolean(BookControls.NEEDS_VERIFICATION);
  }

  /** Returns the desks that have a book. */
  public List<RiskScope> listDesks() {
    return Hierarchy.readHierarchy(grid).parents().keySet().stream()
        .filter(scope -> scope.kind() == RiskScope.Kind.DESK)
        .toList();
  }

  /** Returns the scope's books. It reads none of a desk or the firm. */
  public List<Long> listBooks(RiskScope scope) {
    return scope.kind() == RiskScope.Kind.BOOK
        ? getUsage(scope).books()
        : readParent(scope).books();
  }

  public LimitUsage getUsage(RiskScope scope) {
    if (scope.kind() != RiskScope.Kind.BOOK) {
      Hierarchy.Parent parent = readParent(scope);
      return new LimitUsage(
          parent.limits().netLimit(),
          parent.limits().grossLimit(),
          NO_LIMIT,
          NO_LIMIT,
          SharedSum.sumBooks(grid, parent.books()),
          true,
          parent.books());
    }
    BookTotalRows totals = new BookTotalRows();
    GridCalls.readRows(grid, scope, totals.rows);
    checkStatus(scope, totals.limit.exists() ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_BOOK);
    BookControls controls = totals.controls.exists() ? totals.controls.get() : BookControls.NONE;
    return new LimitUsage(
        totals.limit.getLong(BookLimit.LIMIT),
        controls.grossLimit(),
        controls.maxOrderAmount(),
        controls.collarBasisPoints(),
        totals.computeWorstCases(),
        totals.exposure.getBoolean(BookExposure.HAS_WORST_GROSS),
        List.of(scope.id()));
  }

  /** Returns the greatest quantity by instrument. */
  public SortedMap<Long, Long> listPositionLimits(long book) {
    SortedMap<Long, Long> limits = new TreeMap<>();
    grid.scan(book, BookControls.POSITION_TABLE)
        .forEachRow(
            BookControls.POSITION_TABLE,
            (_, row) -> limits.put(row.getLongKey(), row.getLong(BookControls.MAX_QUANTITY)));
    return limits;
  }

  /**
   * Refuses new orders until {@code reason} is resumed. It blocks no fill, report or close. The
   * firm's halt is then also set in each book outside the hierarchy, with {@link Halt#FIRM_PREFIX},
   * because the callers of {@link RiskModel#RESERVE_ORDER} read no other.
   *
   * @param isReduceOnly admits closing orders. It replaces the mode of a halt with the same reason.
   */
  public void haltScope(RiskScope scope, String reason, boolean isReduceOnly) {
    if (isReduceOnly && List.of(Halt.UNSPECIFIED_REASON, Halt.LOSS_REASON).contains(reason)) {
      throw new IllegalArgumentException("reason=" + reason + " is reserved for automatic halts");
    }
    Halt.checkReason(reason);
    Action action = isReduceOnly ? Action.HALT_TO_REDUCE_ONLY : Action.HALT;
    changeHalt(scope, action, reason);
    if (scope.kind() == RiskScope.Kind.FIRM) {
      Set<Long> listedBooks = Set.copyOf(listBooks(scope));
      changeBookHalts(BookLimit.TABLE, book -> !listedBooks.contains(book), action, reason);
    }
  }

  /** Clears one halt, and returns false if the scope has none with this reason. */
  public boolean resumeScope(RiskScope scope, String reason) {
    boolean wasHalted = changeHalt(scope, Action.RESUME, reason);
    if (scope.kind() == RiskScope.Kind.FIRM) {
      wasHalted |= changeBookHalts(HaltSet.TABLE, book -> book != Firm.KEY, Action.RESUME, reason);
    }
    return wasHalted;
  }

  /** Returns the scope's own halts, oldest first, without those of its parents. */
  public List<Halt> listHalts(RiskScope scope) {
    if (scope.kind() == RiskScope.Kind.FIRM) {
      refreshFirmHalts(grid);
    }
    return readHalts(scope);
  }

  /**
   * Works as {@link #listHalts} does, but runs no update. After an accepted loss, it lacks the
   * firm's halt until an order or a command has met that.
   */
  public List<Halt> readHalts(RiskScope scope) {
    Row<HaltSet> row = HaltSet.createRow(scope);
    Row<BookLimit> limit = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
    GridCalls.readRows(grid, scope, row, limit);
    return HaltSet.listHalts(
        row, scope.kind() == RiskScope.Kind.BOOK && limit.getBoolean(BookLimit.HALTED));
  }

  static void refreshFirmHalts(Grid grid) {
    callProcessor(
        grid,
        HaltProcessor.CHANGE_HALT,
        RiskScope.FIRM,
        new HaltProcessor.Arguments(Action.REFRESH, RiskScope.Kind.FIRM, 0, "", ""));
  }

  private boolean changeHalt(RiskScope scope, Action action, String reason) {
    HaltProcessor.Arguments arguments =
        new HaltProcessor.Arguments(
            action, scope.kind(), scope.id(), reason, DecisionRows.formatCaller(grid));
    RiskStatus status = callProcessor(grid, HaltProcessor.CHANGE_HALT, scope, arguments).status();
    checkStatus(scope, status);
    return status == RiskStatus.APPLIED;
  }

  /** Passes a change of the firm's halt on to the selected books. Returns whether any changed. */
  private <T> boolean changeBookHalts(
      Table<T> table, LongPredicate isSelected, Action action, String firmReason) {
    String reason = Halt.FIRM_PREFIX + firmReason;
    Set<Integer> failedIds = new ConcurrentSkipListSet<>();
    // An unavailable partition delays no book of another.
    Function<PartitionInfo, Boolean> changePartition =
        partition -> {
          try {
            if (partition.unavailableReason() == null) {
              List<Long> books = new ArrayList<>();
              grid.scanPartition(partition.partitionId(), table)
                  .forEachRow(table, (book, _) -> books.add(book));
              books.removeIf(book -> !isSelected.test(book));
              return mapConcurrently(
                      books, book -> changeHalt(RiskScope.ofBook(book), action, reason))
                  .contains(true);
            }
          } catch (GridException _) {
            // It is reported once the other partitions are done.
          }
          failedIds.add(partition.partitionId());
          return false;
        };
    boolean hasChanged =
        mapConcurrently(grid.getClusterStatus().partitions(), changePartition).contains(true);
    if (!failedIds.isEmpty()) {
      throw new GridException(
          ("the firm's halt is %s, except in any book outside the hierarchy in the unavailable"
                  + " partitionIds=%s; repeat this once they are served")
              .formatted(action == Action.RESUME ? "cleared" : "set", failedIds));
    }
    return hasChanged;
  }

  private void changeBook(RiskScope book, LimitChange change) {
    List<Long> pairs =
        change.maxQuantitiesByInstrument.entrySet().stream()
            .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
            .toList();
    updateBook(
        book,
        new BookControlProcessor.Arguments(
            change.netLimit,
            change.grossLimit,
            change.maxOrderAmount,
            change.collarBasisPoints,
            Verification.UNCHANGED,
            LongLists.encodeList(pairs),
            DecisionRows.formatCaller(grid)));
  }

  private void changeParent(RiskScope parent, LimitChange change) {
    // A book refuses orders until it is listed, so none changes unless all can.
    mapConcurrently(change.addedBooks, book -> setVerification(book, Verification.POSSIBLE));
    mapConcurrently(change.addedBooks, book -> setVerification(book, Verification.REQUIRED));
    HierarchyRows.Change arguments =
        new HierarchyRows.Change(
            parent.kind(),
            parent.id(),
            change.netLimit,
            change.grossLimit,
            LongLists.encodeList(change.addedBooks),
            LongLists.encodeList(change.removedBooks),
            DecisionRows.formatCaller(grid));
    checkStatus(
        parent, callProcessor(grid, HierarchyRows.CHANGE_HIERARCHY, parent, arguments).status());
  }

  /** Maps a single item on the calling thread. */
  private static <T, R> List<R> mapConcurrently(List<T> items, Function<T, R> mapper) {
    return items.size() == 1
        ? List.of(mapper.apply(items.getFirst()))
        : items.stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_UPDATE_COUNT, mapper))
            .toList();
  }

  private RiskStatus setVerification(long book, Verification verification) {
    return updateBook(RiskScope.ofBook(book), new BookControlProcessor.Arguments(verification));
  }

  private RiskStatus updateBook(RiskScope book, BookControlProcessor.Arguments arguments) {
    RiskStatus status =
        callProcessor(grid, BookControlProcessor.CHANGE_BOOK, book, arguments).status();
    checkStatus(book, status);
    return status;
  }

  private Hierarchy.Parent readParent(RiskScope scope) {
    Hierarchy.Parent parent = Hierarchy.readHierarchy(grid).parents().get(scope);
    if (parent != null) {
      return parent;
    }
    Row<HierarchyRows.Limits> limits = HierarchyRows.LIMIT_TABLE.newRow().setKey(scope.getRowKey());
    GridCalls.readRows(grid, scope, limits);
    checkStatus(scope, limits.exists() ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_DESK);
    return new Hierarchy.Parent(scope, limits.get(), List.of());
  }

  private void checkStatus(RiskScope scope, RiskStatus status) {
    String problem =
        switch (status) {
          case UNKNOWN_BOOK -> " has no limit; create or import it first";
          case UNKNOWN_DESK -> " does not exist; adding its first book creates it";
          case ORDER_WORKING -> " still has an allowance";
          case UNLISTED_BOOK -> " does not have each removed book";
          case UNRECONCILED ->
              " has orders that precede an upgrade or its limit; reconcile it first";
          default -> null;
        };
    if (problem != null) {
      throw new IllegalArgumentException(scope.formatName(new Registry(grid)) + problem);
    }
  }
}

package io.stategrid.risk;

import static io.stategrid.risk.GridCalls.callProcessor;
import static io.stategrid.risk.LimitChange.NO_LIMIT;
import static io.stategrid.risk.LimitChange.UNCHANGED;
import static io.stategrid.risk.PartitionSweep.mapConcurrently;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.risk.BookControlProcessor.Verification;
import io.stategrid.risk.HaltProcessor.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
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
  /** What a member must copy to halt or resume the firm, and to list position limits or desks. */
  public static final List<Table<?>> SCANNED_TABLES =
      List.of(
          BookLimit.TABLE, HaltSet.TABLE, BookControls.POSITION_TABLE, HierarchyRows.LIMIT_TABLE);

  /** The table that {@link #forEachControlledBook} needs in its scan. */
  public static final Table<?> CONTROL_TABLE = BookControls.TABLE;

  private final Grid grid;

  public RiskControls(Grid grid) {
    this.grid = grid;
  }

  /**
   * Applies {@code change} in one update, even if the scope is then past a limit.
   *
   * @throws IllegalArgumentException for more than 500 books or 1,000 position limits, a value that
   *     the kind of scope does not have, or an added book that another desk has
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
   * Throws the {@link IllegalArgumentException} with which {@link #changeLimits} would now refuse
   * the books of {@code change} for a new desk. It changes nothing.
   */
  public void checkNewDesk(LimitChange change) {
    change.checkScopeKind(RiskScope.Kind.DESK);
    tryChange(RiskScope.ofDesk(Firm.KEY), change); // No desk has that id.
  }

  /**
   * Lets a book outside the hierarchy grant {@link RiskModel#RESERVE} and {@link
   * RiskModel#RESERVE_ORDER}, also after its removal or while the firm has a limit. No parent's
   * limit covers it then, but the firm's halts do.
   */
  public void detachBook(long book) {
    FirmGuard.Snapshot guard = FirmPropagation.refreshGuard(grid, book, true);
    if (guard.isListed()) {
      throw new IllegalArgumentException(
          "remove %s from the hierarchy first".formatted(formatScope(RiskScope.ofBook(book))));
    }
    setVerification(book, Verification.NOT_REQUIRED, guard.detachVersion());
  }

  /**
   * Confirms an accepted loss for the books that are created from now on; each existing book needs
   * {@link Reconciler#confirmLoss}. Until then a new book is unreconciled, because it may replace
   * one that was lost. The member must copy {@link Registry#TABLES}.
   *
   * @return the listed or named books that were lost entirely. Each needs its own confirmation once
   *     it has been created again.
   */
  public List<Long> confirmLoss() {
    return LossRecovery.confirmNewBooks(grid);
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
    forEachControlledBook(scan, true, action);
  }

  /** Omits the books that have only halts, unless {@code countsHalts} is true. */
  public static void forEachControlledBook(
      ScanResult scan, boolean countsHalts, LongConsumer action) {
    scan.forEachRow(
        BookControls.TABLE,
        (book, row) -> {
          BookControls controls = row.get();
          if (controls.needsVerification()
              || (countsHalts && controls.hasHalts())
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

  /** Returns whether {@link #detachBook} has exempted the book from the firm's limits. */
  public boolean isDetached(long book) {
    Row<BookControls> row = BookControls.TABLE.newRow().setKey(BookControls.KEY);
    GridCalls.readRows(grid, RiskScope.ofBook(book), row);
    return row.getBoolean(BookControls.IS_DETACHED);
  }

  /** Returns whether the firm has a halt or a limit, which also binds books without a listing. */
  public boolean hasFirmRestrictions() {
    return FirmGuard.hasFlags(grid.getClusterValue(FirmGuard.VALUE_NAME));
  }

  /** Returns the desks that have a book. */
  public List<RiskScope> listDesks() {
    return Hierarchy.readHierarchy(grid).parents().keySet().stream()
        .filter(scope -> scope.kind() == RiskScope.Kind.DESK)
        .toList();
  }

  /**
   * Returns the desks without a book. Their limits and halts bind the books that are added later.
   */
  public List<RiskScope> listEmptyDesks() {
    List<RiskScope> desks = new ArrayList<>();
    grid.scan(Firm.KEY, HierarchyRows.LIMIT_TABLE)
        .forEachRow(
            HierarchyRows.LIMIT_TABLE,
            (_, row) -> desks.add(RiskScope.parseRowKey(row.getStringKey())));
    desks.removeAll(Hierarchy.readHierarchy(grid).parents().keySet());
    desks.sort(Comparator.comparingLong(RiskScope::id));
    return desks;
  }

  /** Returns the scope's books. It reads none of a desk or the firm. */
  public List<Long> listBooks(RiskScope scope) {
    return scope.kind() == RiskScope.Kind.BOOK
        ? getUsage(scope).books()
        : readParent(scope).books();
  }

  /**
   * Returns the limits and books of a desk or the firm, with worst cases of 0. It reads no book.
   */
  public LimitUsage getParentLimits(RiskScope scope) {
    return createUsage(readParent(scope), WorstCases.ZERO);
  }

  public LimitUsage getUsage(RiskScope scope) {
    if (scope.kind() != RiskScope.Kind.BOOK) {
      Hierarchy.Parent parent = readParent(scope);
      return createUsage(parent, SharedSum.sumBooks(grid, Timer.SYSTEM, parent.books()));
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
   * firm's halt binds {@link RiskModel#RESERVE_ORDER} too, in every book outside the hierarchy, and
   * is copied into each with {@link Halt#FIRM_PREFIX}.
   *
   * @param isReduceOnly admits closing orders. It replaces the mode of a halt with the same reason.
   */
  public void haltScope(RiskScope scope, String reason, boolean isReduceOnly) {
    if (isReduceOnly && List.of(Halt.UNSPECIFIED_REASON, Halt.LOSS_REASON).contains(reason)) {
      throw new IllegalArgumentException("reason=" + reason + " is reserved for automatic halts");
    }
    Halt.checkReason(reason);
    if (scope.kind() == RiskScope.Kind.BOOK && reason.startsWith(Halt.FIRM_PREFIX)) {
      throw new IllegalArgumentException(
          "reason=%s starts with \"%s\", which is reserved for the firm's halts"
              .formatted(reason, Halt.FIRM_PREFIX));
    }
    Action action = isReduceOnly ? Action.HALT_TO_REDUCE_ONLY : Action.HALT;
    changeHalt(scope, action, reason);
    if (scope.kind() == RiskScope.Kind.FIRM) {
      FirmPropagation.propagateHalt(grid, action, reason);
    }
  }

  /** Clears one halt, and returns false if the scope has none with this reason. */
  public boolean resumeScope(RiskScope scope, String reason) {
    boolean wasHalted = changeHalt(scope, Action.RESUME, reason);
    if (scope.kind() == RiskScope.Kind.FIRM) {
      wasHalted |= completeFirmResumption(reason);
    }
    return wasHalted;
  }

  /**
   * Ends each halt that the firm no longer has in the books that an interrupted {@link
   * #resumeScope} has missed. Returns whether a book had one.
   */
  public boolean completeFirmResumption() {
    return completeFirmResumption("");
  }

  private boolean completeFirmResumption(String resumedReason) {
    refreshFirmHalts(grid);
    return FirmPropagation.propagateResumption(grid, readHalts(RiskScope.FIRM), resumedReason);
  }

  /**
   * Returns the scope's own halts, oldest first, without those of its parents. For the firm, it
   * first completes an interrupted change of its halts or limits, so that they bind every book.
   */
  public List<Halt> listHalts(RiskScope scope) {
    if (scope.kind() == RiskScope.Kind.FIRM) {
      var _ = FirmPropagation.propagateGuard(grid, grid.getClusterValue(FirmGuard.VALUE_NAME));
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
    RiskStatus status = HaltProcessor.changeHalt(grid, scope, action, reason);
    checkStatus(scope, status);
    return status == RiskStatus.APPLIED;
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
    List<Long> newBooks = change.listNewBooks();
    long earlierGuard = grid.getClusterValue(FirmGuard.VALUE_NAME);
    HierarchyRows.Result result;
    do {
      // A book refuses orders until it is listed, so none changes unless all can.
      HierarchyRows.Result trial =
          newBooks.isEmpty() ? HierarchyRows.Result.NO_TRIAL : tryChange(parent, change);
      mapConcurrently(
          newBooks, book -> setVerification(book, Verification.REQUIRED, trial.detachVersion()));
      result = changeHierarchy(parent, change, trial);
    } while (result.status() == RiskStatus.OUT_OF_ORDER);
    if (parent.equals(RiskScope.FIRM)
        && (change.netLimit != UNCHANGED || change.grossLimit != UNCHANGED)) {
      Set<Integer> missedIds = FirmPropagation.propagateGuard(grid, earlierGuard);
      if (!missedIds.isEmpty()) {
        throw new GridException(
            "the firm's limits are changed, but for books outside the hierarchy the unavailable partitionIds=%s have not confirmed that"
                .formatted(missedIds));
      }
    }
  }

  private HierarchyRows.Result tryChange(RiskScope parent, LimitChange change) {
    HierarchyRows.Result trial = changeHierarchy(parent, change, null);
    mapConcurrently(
        change.listNewBooks(),
        book ->
            updateBook(
                RiskScope.ofBook(book), new BookControlProcessor.Arguments(Verification.POSSIBLE)));
    return trial;
  }

  /** Runs a trial if {@code trial} is null. */
  private HierarchyRows.Result changeHierarchy(
      RiskScope parent, LimitChange change, HierarchyRows.@Nullable Result trial) {
    HierarchyRows.Change arguments =
        new HierarchyRows.Change(parent, change, DecisionRows.formatCaller(grid), trial);
    HierarchyRows.Result result =
        callProcessor(grid, HierarchyRows.CHANGE_HIERARCHY, parent, arguments);
    RiskScope book = RiskScope.ofBook(result.book());
    switch (result.status()) {
      case DUPLICATE ->
          throw new IllegalArgumentException(
              "%s is in %s; to take it out of that desk, use --move-books or LimitChange.moveBooks"
                  .formatted(formatScope(book), formatScope(RiskScope.ofDesk(result.desk()))));
      case UNLISTED_BOOK ->
          throw new IllegalArgumentException(
              "%s does not have the removed %s".formatted(formatScope(parent), formatScope(book)));
      case UNKNOWN_DESK -> checkStatus(parent, result.status());
      default -> {}
    }
    return result;
  }

  private RiskStatus setVerification(long book, Verification verification, long detachVersion) {
    return updateBook(
        RiskScope.ofBook(book), new BookControlProcessor.Arguments(verification, detachVersion));
  }

  private RiskStatus updateBook(RiskScope book, BookControlProcessor.Arguments arguments) {
    RiskStatus status = BookControlProcessor.changeBook(grid, book.id(), arguments);
    checkStatus(book, status);
    return status;
  }

  private static LimitUsage createUsage(Hierarchy.Parent parent, WorstCases worstCases) {
    HierarchyRows.Limits limits = parent.limits();
    return new LimitUsage(
        limits.netLimit(),
        limits.grossLimit(),
        NO_LIMIT,
        NO_LIMIT,
        worstCases,
        true,
        parent.books());
  }

  private String formatScope(RiskScope scope) {
    return scope.formatName(new Registry(grid));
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
          case OUT_OF_ORDER -> " is being added to the hierarchy, so it was not detached";
          case UNRECONCILED ->
              " has orders that precede an upgrade or its limit; reconcile it first";
          default -> null;
        };
    if (problem != null) {
      throw new IllegalArgumentException(formatScope(scope) + problem);
    }
  }
}

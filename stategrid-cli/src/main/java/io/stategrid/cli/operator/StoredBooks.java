package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.cli.csv.BookState;
import io.stategrid.risk.Allowance;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.BookSuspension;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderHistory;
import io.stategrid.risk.Position;
import io.stategrid.risk.ReservationHistory;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Reads every book of a cluster, each at one version. */
final class StoredBooks {
  /** The tables that the member must copy. */
  static final Table<?>[] TABLES = {
    BookLimit.TABLE,
    BookExposure.TABLE,
    Position.TABLE,
    OpenOrder.TABLE,
    Allowance.TABLE,
    NameEntry.TABLE,
    FxRate.TABLE,
    RiskControls.CONTROL_TABLE
  };

  /** The rows of one book. */
  static final class StoredBook {
    final long id;
    final Long2ObjectHashMap<Position> positionsByInstrument = new Long2ObjectHashMap<>();
    @Nullable BookLimit limit;
    @Nullable BookExposure exposure;
    final List<String> orderIds = new ArrayList<>();
    boolean hasOtherLimits;

    /** Unlike {@link #hasOtherLimits}, it is false for a book that has only halts. */
    boolean hasParentOrLimits;

    private long orderDigest;

    /** An allowance may cover orders that its holder has not recorded. */
    private long allowanceDigest;

    private long fillDigest;
    private long updateIdDigest;
    private long upgradeTimeMs;

    StoredBook(long id) {
      this.id = id;
    }

    /** Earlier releases let a tick create a book. */
    boolean hasOnlyTicks() {
      return limit == null
          && orderIds.isEmpty()
          && positionsByInstrument.values().stream().allMatch(Position::markOnly);
    }

    BookState getState() {
      return BookState.fromRows(
          limit,
          exposure,
          orderDigest + allowanceDigest,
          fillDigest + upgradeTimeMs,
          updateIdDigest);
    }

    /** Returns the state as release 0.4 exported it, without allowances and the upgrade time. */
    BookState getEarlierReleaseState() {
      return BookState.fromRows(limit, exposure, orderDigest, fillDigest, updateIdDigest);
    }

    /** Releases 0.1 and 0.2 stored no checksum of their fills. */
    private boolean hasOnlyFillsWithoutChecksum() {
      return exposure != null
          && !exposure.untraded()
          && positionsByInstrument.values().stream()
              .allMatch(position -> position.fillChecksum() == 0);
    }

    private void addPosition(long instrument, Position position) {
      positionsByInstrument.put(instrument, position);
      if (position.quantity() != 0 || position.fillChecksum() != 0) {
        fillDigest +=
            RiskModel.computeChecksum(position.quantity(), position.fillChecksum(), instrument);
      }
    }

    private void addOrder(String orderId, OpenOrder order) {
      orderIds.add(orderId);
      orderDigest +=
          RiskModel.computeChecksum(order.instrument(), order.quantity(), orderId.hashCode());
    }
  }

  private StoredBooks() {}

  /**
   * Scans each partition once, because scanning one book costs as much.
   *
   * @param needsUpdateIds selects the books whose ids of reserved amounts are read too. No scan has
   *     those, so they may be from a later version.
   */
  static void scanBooks(Grid grid, Predicate<Long> needsUpdateIds, Consumer<StoredBook> consumer) {
    int partitionCount = grid.getClusterStatus().partitions().size();
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      Map<Long, StoredBook> books = new HashMap<>();
      ScanResult scan = grid.scanPartition(partitionId, TABLES);
      scan.forEachRow(
          BookLimit.TABLE,
          (book, row) -> books.computeIfAbsent(book, StoredBook::new).limit = row.get());
      scan.forEachRow(
          BookExposure.TABLE,
          (book, row) -> books.computeIfAbsent(book, StoredBook::new).exposure = row.get());
      scan.forEachRow(
          Position.TABLE,
          (book, row) ->
              books
                  .computeIfAbsent(book, StoredBook::new)
                  .addPosition(row.getLongKey(), row.get()));
      scan.forEachRow(
          OpenOrder.TABLE,
          (book, row) ->
              books.computeIfAbsent(book, StoredBook::new).addOrder(row.getStringKey(), row.get()));
      scan.forEachRow(
          Allowance.TABLE,
          (book, row) ->
              books.computeIfAbsent(book, StoredBook::new).allowanceDigest +=
                  RiskModel.computeChecksum(
                      row.getLongKey(), row.get().recordedOrderCount(), book));
      RiskControls.forEachControlledBook(
          scan, book -> books.computeIfAbsent(book, StoredBook::new).hasOtherLimits = true);
      RiskControls.forEachControlledBook(
          scan,
          false,
          book -> books.computeIfAbsent(book, StoredBook::new).hasParentOrLimits = true);
      Map<Long, Long> digestsByBook =
          ReservationHistory.readIdDigests(
              grid, books.keySet().stream().filter(needsUpdateIds).toList());
      books.values().forEach(book -> book.updateIdDigest = digestsByBook.getOrDefault(book.id, 0L));
      for (StoredBook book : books.values()) {
        if (digestsByBook.containsKey(book.id) && book.hasOnlyFillsWithoutChecksum()) {
          book.upgradeTimeMs = OrderHistory.readUpgradeTimeMs(grid, book.id);
        }
      }
      books.values().forEach(consumer);
    }
  }

  /**
   * Neither the end of a lease nor an accepted loss writes a row, so it asks the book's primary.
   */
  static boolean isUnreconciled(Grid grid, StoredBook book) {
    return isUnreconciledAsync(grid, book).join();
  }

  static CompletableFuture<Boolean> isUnreconciledAsync(Grid grid, StoredBook book) {
    // An upgraded book awaits only a confirmation, unless it also has a source.
    if (book.limit == null
        || (book.limit.stage() != BookLimit.Stage.CURRENT && !book.limit.hasSources())) {
      return CompletableFuture.completedFuture(false);
    }
    return grid.updateAsync(RiskModel.CHECK_RECONCILIATION, book.id, new AmountArguments(0))
        .thenApply(check -> {
          RiskResult result = check.value();
          return result == null || result.status() == RiskStatus.UNRECONCILED;
        });
  }

  static boolean hasImportSuspension(Grid grid, long book) {
    BookSuspension suspension = grid.get(BookSuspension.TABLE, book, BookSuspension.KEY).value();
    return suspension != null && hasImportSource(suspension);
  }

  private static boolean hasImportSource(BookSuspension suspension) {
    return suspension.listSessions().stream().anyMatch(BookLoad::isImportSource);
  }

  /** Returns whether an import has suspended the book, which may then have half of a file. */
  static boolean isBeingImported(Grid grid, StoredBook book) {
    if (book.limit == null || book.limit.unreconciledOrderCount() == 0) {
      return false;
    }
    BookSuspension suspension = grid.get(BookSuspension.TABLE, book.id, BookSuspension.KEY).value();
    // A suspension that has ended since the scan may have been an import's.
    return suspension == null
        ? grid.get(BookLimit.TABLE, book.id, BookLimit.KEY)
                .getValueOrThrow()
                .unreconciledOrderCount()
            < book.limit.unreconciledOrderCount()
        : hasImportSource(suspension);
  }
}

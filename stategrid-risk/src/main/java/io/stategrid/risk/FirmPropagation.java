package io.stategrid.risk;

import static io.stategrid.risk.PartitionSweep.mapConcurrently;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Row;
import io.stategrid.risk.HaltProcessor.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;

/**
 * Passes the firm's stored halts and limits on to the books outside the hierarchy. Each method
 * derives its work from the firm's rows, so a repetition completes an interrupted call.
 *
 * <p>The {@link FirmGuard} binds every such book. A halt is also copied into each, which needs no
 * coordinator, and shows in {@link BookLimit#halted}.
 */
final class FirmPropagation {
  private FirmPropagation() {}

  static FirmGuard.Snapshot refreshGuard(Grid grid, long book, boolean detachesBook) {
    return GridCalls.callProcessor(
        grid, FirmGuard.REFRESH, RiskScope.FIRM, new FirmGuard.Request(book, detachesBook));
  }

  /** Makes the cluster value equal to the firm's guard. */
  static void publishGuard(Grid grid) {
    while (true) {
      // It is read first, so that a delayed call cannot replace a newer guard.
      long publishedValue = grid.getClusterValue(FirmGuard.VALUE_NAME);
      long value = refreshGuard(grid, Firm.KEY, false).value();
      if (value == publishedValue) {
        return;
      }
      if (FirmGuard.hasLimit(value) && !FirmGuard.hasLimit(publishedValue)) {
        markDetachedBooks(grid);
      }
      grid.compareAndSetClusterValue(FirmGuard.VALUE_NAME, publishedValue, value);
    }
  }

  /** Release 0.4 stored a detachment only as a removed book that needs no verification. */
  private static void markDetachedBooks(Grid grid) {
    List<Long> removedBooks = Hierarchy.readHierarchy(grid).removedBooks();
    if (removedBooks.isEmpty()) {
      return;
    }
    var _ =
        PartitionSweep.forEachPartition(
            grid,
            id -> removedBooks.stream().anyMatch(book -> grid.getPartitionId(book) == id),
            id ->
                removedBooks.stream()
                    .filter(book -> grid.getPartitionId(book) == id)
                    .forEach(book -> markIfDetached(grid, book)));
  }

  private static void markIfDetached(Grid grid, long book) {
    Row<BookControls> row = BookControls.TABLE.newRow().setKey(BookControls.KEY);
    GridCalls.readRows(grid, RiskScope.ofBook(book), row);
    if (row.exists() && !row.get().needsVerification() && !row.get().isDetached()) {
      FirmGuard.Snapshot guard = refreshGuard(grid, book, true);
      if (!guard.isListed()) {
        BookControlProcessor.changeBook(
            grid,
            book,
            new BookControlProcessor.Arguments(
                BookControlProcessor.Verification.NOT_REQUIRED, guard.detachVersion()));
      }
    }
  }

  /**
   * Publishes the guard. If that is not {@code earlierValue}, whoever has published it, this
   * returns the partitions that have not confirmed it.
   */
  static Set<Integer> propagateGuard(Grid grid, long earlierValue) {
    publishGuard(grid);
    return grid.getClusterValue(FirmGuard.VALUE_NAME) != earlierValue
        ? ClusterValues.awaitAllPartitions(grid, FirmGuard.VALUE_NAME)
        : Set.of();
  }

  /** Passes on a halt that the firm has. */
  static void propagateHalt(Grid grid, Action action, String firmReason) {
    Set<Long> listedBooks = Hierarchy.readHierarchy(grid).parentsByBook().keySet();
    changeBooks(
        grid,
        "set",
        partitionId -> {
          List<Long> books = new ArrayList<>();
          grid.scanPartition(partitionId, BookLimit.TABLE)
              .forEachRow(BookLimit.TABLE, (book, _) -> books.add(book));
          books.removeAll(listedBooks);
          mapConcurrently(
              books,
              book ->
                  HaltProcessor.changeHalt(
                      grid, RiskScope.ofBook(book), action, Halt.FIRM_PREFIX + firmReason));
        });
  }

  /**
   * Clears each copy of a halt that is not in {@code firmHalts}, and returns whether there was one.
   * Release 0.4 stored a book's own halt with the prefix as it stored a copy, so such a halt is
   * cleared only by its own {@code resumedReason}, which may be empty.
   */
  static boolean propagateResumption(Grid grid, List<Halt> firmHalts, String resumedReason) {
    Set<String> keptReasons =
        firmHalts.stream()
            .map(halt -> Halt.FIRM_PREFIX + halt.reason())
            .collect(Collectors.toSet());
    AtomicBoolean hasCleared = new AtomicBoolean();
    changeBooks(
        grid,
        "cleared",
        partitionId -> {
          List<Map.Entry<Long, String>> copies = new ArrayList<>();
          grid.scanPartition(partitionId, HaltSet.TABLE)
              .forEachRow(
                  HaltSet.TABLE,
                  (book, row) ->
                      HaltSet.listHalts(row, false).stream()
                          .map(Halt::reason)
                          .filter(reason ->
                              book != Firm.KEY
                                  && reason.startsWith(Halt.FIRM_PREFIX)
                                  && !keptReasons.contains(reason)
                                  && (reason.equals(Halt.FIRM_PREFIX + resumedReason)
                                      || !HaltSet.hasUnmarkedHalt(row, reason)))
                          .forEach(reason -> copies.add(Map.entry(book, reason))));
          if (mapConcurrently(
                  copies,
                  copy ->
                      HaltProcessor.changeHalt(
                          grid, RiskScope.ofBook(copy.getKey()), Action.RESUME, copy.getValue()))
              .contains(RiskStatus.APPLIED)) {
            hasCleared.set(true);
          }
        });
    return hasCleared.get();
  }

  /** Publishes the guard meanwhile, so that an absent coordinator delays no book. */
  private static void changeBooks(Grid grid, String participle, IntConsumer changePartition) {
    CompletableFuture<Boolean> isPublished =
        CompletableFuture.runAsync(() -> publishGuard(grid), Thread.ofVirtual()::start)
            .handle((_, failure) -> failure == null);
    SortedSet<Integer> missedIds =
        PartitionSweep.forEachPartition(
            grid,
            _ -> true,
            partitionId -> {
              changePartition.accept(partitionId);
              if (isPublished.join()) {
                ClusterValues.awaitValue(
                    grid, ClusterValues.findRoutingKey(grid, partitionId), FirmGuard.VALUE_NAME);
              }
            });
    List<String> exceptions = new ArrayList<>();
    if (!missedIds.isEmpty()) {
      exceptions.add(
          "the unavailable partitionIds=%s have not confirmed that".formatted(missedIds));
    }
    if (!isPublished.join()) {
      exceptions.add("no coordinator has confirmed that");
    }
    if (!exceptions.isEmpty()) {
      throw new GridException(
          "the firm's halt is %s, but for books outside the hierarchy %s; repeat this once they are served"
              .formatted(participle, String.join(", and ", exceptions)));
    }
  }
}

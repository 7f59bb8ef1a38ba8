package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.BookControlProcessor.Verification;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The steps that precede a {@link LossConfirmation}. After a loss or a restore, the firm's rows and
 * a book's are from different instants.
 */
final class LossRecovery {
  private LossRecovery() {}

  /** Lets the firm's rows bind {@code book} again. Returns {@code APPLIED}, or why they cannot. */
  static RiskStatus bindBook(Grid grid, long book) {
    FirmGuard.Snapshot guard = FirmPropagation.refreshGuard(grid, book, false);
    if (guard.value() != grid.getClusterValue(FirmGuard.VALUE_NAME)) {
      FirmPropagation.publishGuard(grid);
    }
    if (!guard.isListed()) {
      ClusterValues.awaitValue(grid, book, FirmGuard.VALUE_NAME);
      return RiskStatus.APPLIED;
    }
    return BookControlProcessor.changeBook(
        grid,
        book,
        new BookControlProcessor.Arguments(Verification.REQUIRED, guard.detachVersion()));
  }

  /** Implements {@link RiskControls#confirmLoss}. */
  static List<Long> confirmNewBooks(Grid grid) {
    long confirmedEpoch = grid.getClusterValue(LossConfirmation.VALUE_NAME);
    long lossEpoch = FirmPropagation.refreshGuard(grid, Firm.KEY, false).lossEpoch();
    if (lossEpoch == 0) {
      return List.of();
    }
    Set<Long> listedBooks = Hierarchy.readHierarchy(grid).parentsByBook().keySet();
    SortedSet<Long> knownBooks = new TreeSet<>(listedBooks);
    grid.scan(Firm.KEY, NameEntry.TABLE)
        .forEachRow(
            NameEntry.TABLE,
            (_, row) -> {
              if (row.get().kind() == NameKind.BOOK) {
                knownBooks.add(row.get().id());
              }
            });
    List<Long> lostBooks =
        PartitionSweep.mapConcurrently(
                List.copyOf(knownBooks),
                book ->
                    markIfLost(grid, book, listedBooks.contains(book))
                        ? List.of(book)
                        : List.<Long>of())
            .stream()
            .flatMap(List::stream)
            .toList();
    // A primary that has the confirmation then has the guard too.
    FirmPropagation.publishGuard(grid);
    if (confirmedEpoch != lossEpoch
        && !grid.compareAndSetClusterValue(LossConfirmation.VALUE_NAME, confirmedEpoch, lossEpoch)
        && grid.getClusterValue(LossConfirmation.VALUE_NAME) != lossEpoch) {
      throw new GridException("another loss was confirmed meanwhile; repeat this");
    }
    SortedSet<Integer> missedIds =
        ClusterValues.awaitAllPartitions(grid, LossConfirmation.VALUE_NAME);
    if (!missedIds.isEmpty()) {
      throw new GridException(
          "partitionIds=%s are unavailable; repeat this once they are served".formatted(missedIds));
    }
    return lostBooks;
  }

  private static boolean markIfLost(Grid grid, long book, boolean isListed) {
    return GridCalls.callProcessor(
                grid,
                LossConfirmation.MARK_LOST_BOOK,
                RiskScope.ofBook(book),
                new LossConfirmation.KnownBook(isListed))
            .status()
        == RiskStatus.APPLIED;
  }
}

package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.Book;
import io.stategrid.risk.BookLoad;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Finds the books in which an import could drop a fill that an earlier release booked after the
 * cutoff. Such a fill has no time, so it shows only as a difference between the file and the book.
 */
final class UnloggedFills {
  private UnloggedFills() {}

  /** Changes no position. */
  static SortedSet<Long> findAffectedBooks(
      Grid grid, List<Book> books, long cutoffMs, Supplier<FileComparison> comparison) {
    LoadWindow window = ImportRun.createWindow(grid);
    Set<Long> upgradedIds =
        ImportRun.checkBooks(grid, books, BookLoad.checkCutoff(cutoffMs)).keySet();
    SortedSet<Long> affectedIds = new TreeSet<>();
    if (upgradedIds.isEmpty()) {
      return affectedIds;
    }
    PositionBatch batch = new PositionBatch(0);
    for (Book book : books.stream().filter(book -> upgradedIds.contains(book.getId())).toList()) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        batch.addEncodedPosition(book.getInstrument(index), book.getQuantity(index), 0);
        if (batch.isFull() || index == book.getPositionCount() - 1) {
          submitCheck(
              window,
              book.getId(),
              BookLoad.compareQuantities(batch.takeArguments(), cutoffMs),
              affectedIds);
        }
      }
    }
    for (FileComparison.OmittedPosition position : comparison.get().getOmittedPositions()) {
      if (upgradedIds.contains(position.book())) {
        batch.addEncodedPosition(position.instrument(), 0, 0);
        submitCheck(
            window,
            position.book(),
            BookLoad.compareQuantities(batch.takeArguments(), cutoffMs),
            affectedIds);
      }
    }
    window.awaitLoads();
    return affectedIds;
  }

  private static void submitCheck(
      LoadWindow window, long book, BookLoad check, Set<Long> differingIds) {
    window.submitLoad(
        RiskModel.LOAD_BOOK,
        book,
        check,
        result -> {
          if (result.differingCount() > 0) {
            differingIds.add(book);
          }
        });
  }
}

package io.stategrid.cli.csv;

import io.stategrid.risk.RiskModel;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The content of a valid position file.
 *
 * @param books in the order of their first lines
 * @param ignoredTitles the columns that an import does not use
 * @param rowCount the number of rows below the header, without blank rows and the total row
 * @param hasPositionColumns false for a file of limits, which says nothing about positions
 */
public record PositionFile(
    List<Book> books, List<String> ignoredTitles, long rowCount, boolean hasPositionColumns) {
  /** Creates the file that an export of {@code books} writes. */
  public PositionFile(List<Book> books) {
    this(
        books,
        List.of(),
        books.stream().mapToLong(book -> Math.max(1, book.getPositionCount())).sum(),
        true);
  }

  /** Returns this file with further books. */
  public PositionFile withBooks(List<Book> addedBooks) {
    return new PositionFile(
        Stream.concat(books.stream(), addedBooks.stream()).toList(),
        ignoredTitles,
        rowCount,
        hasPositionColumns);
  }

  public long getPositionCount() {
    return books.stream().mapToLong(Book::getPositionCount).sum();
  }

  /** Returns a hash of the books, which is never 0. */
  public long computeDigest() {
    long digest = 0;
    for (Book book : books) {
      digest =
          RiskModel.computeChecksum(
              book.getId(), Objects.requireNonNullElse(book.getLimit(), -1L), digest);
      BookState state = book.getState();
      String stateText = state == null ? "null" : state.formatForDigest();
      digest = RiskModel.computeChecksum(book.getPositionCount(), stateText.hashCode(), digest);
      for (int index = 0; index < book.getPositionCount(); index++) {
        digest =
            RiskModel.computeChecksum(
                book.getQuantity(index),
                book.getMarkPrice(index),
                digest + book.getInstrument(index));
      }
    }
    return digest | 1;
  }

  /**
   * Returns a hash of the positions, or of the books if there are none, which is never 0. Neither
   * the order of the rows nor an ignored column changes it.
   */
  public long computePositionDigest() {
    boolean hasPositions = getPositionCount() > 0;
    long digest = 0;
    for (Book book : books) {
      if (!hasPositions) {
        digest += RiskModel.computeChecksum(0, 0, book.getId());
      }
      for (int index = 0; index < book.getPositionCount(); index++) {
        long key = RiskModel.computeChecksum(book.getInstrument(index), 0, book.getId());
        digest += RiskModel.computeChecksum(book.getQuantity(index), book.getMarkPrice(index), key);
      }
    }
    return digest | 1;
  }

  /** Returns a hash of the limits in any order, which is 0 if there are none. */
  public long computeLimitDigest() {
    long digest = 0;
    for (Book book : books) {
      Long limit = book.getLimit();
      digest += limit == null ? 0 : RiskModel.computeChecksum(limit, 0, book.getId());
    }
    return digest;
  }

  /** Returns the control totals, to compare with those of the system that has the other copy. */
  public String describeTotals() {
    ControlTotals totals = ControlTotals.sumBooks(books);
    return "%d positions in %d books, total exposure %s, total limit %s."
        .formatted(getPositionCount(), books.size(), totals.exposure(), totals.limit());
  }
}

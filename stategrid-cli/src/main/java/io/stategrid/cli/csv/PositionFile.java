package io.stategrid.cli.csv;

import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a valid position file.
 *
 * @param books in the order of their first lines
 * @param marketValueSum null unless each position has a market value
 * @param ignoredTitles the columns that an import does not use
 * @param rowCount the number of rows below the header, without blank rows and the total row
 * @param hasPositionColumns false for a file of limits, which says nothing about positions
 * @param venueLeadSeconds how far the times of an export's executions may follow its scan
 */
public record PositionFile(
    List<Book> books,
    FileNames names,
    ControlTotals totals,
    @Nullable BigDecimal marketValueSum,
    List<String> ignoredTitles,
    long rowCount,
    boolean hasPositionColumns,
    long venueLeadSeconds) {
  /** Creates the file that an export of {@code books} writes. */
  public PositionFile(List<Book> books, FileNames names, long venueLeadSeconds) {
    this(
        books,
        names,
        ControlTotals.sumBooks(books, names),
        null,
        List.of(),
        countExportedRows(books),
        true,
        venueLeadSeconds);
  }

  static long countExportedRows(List<Book> books) {
    return books.stream().mapToLong(book -> Math.max(1, book.getPositionCount())).sum();
  }

  /** Returns this file with further books, which are empty. */
  public PositionFile withBooks(List<Book> addedBooks) {
    return new PositionFile(
        Stream.concat(books.stream(), addedBooks.stream()).toList(),
        names,
        totals,
        marketValueSum,
        ignoredTitles,
        rowCount,
        hasPositionColumns,
        venueLeadSeconds);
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
    return "%d positions in %d books, total exposure %s, total limit %s.%s"
        .formatted(
            getPositionCount(),
            books.size(),
            totals.exposure(),
            totals.limit(),
            marketValueSum == null
                ? ""
                : " The market values add up to "
                    + marketValueSum.setScale(RiskModel.DECIMAL_PLACES, RoundingMode.HALF_UP)
                    + ".");
  }
}

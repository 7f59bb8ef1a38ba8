package io.stategrid.cli.csv;

import io.stategrid.risk.Firm;
import io.stategrid.risk.Instrument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.regex.Pattern;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Finds the subtotals that have a quantity and a price. Their label is an unregistered name that is
 * a category of products, or that has a word for a total beside the sum of adjacent rows.
 * Securities such as TOTAL and SUM have only the word. See
 * journal/bugs/bug-230-total-row-as-cash.md.
 */
final class PricedSubtotalCheck {
  private record RowKey(Book book, long instrument) {}

  private static final String CATEGORY = "equities|stocks|bonds|fixed income|options|futures";
  private static final Pattern CATEGORY_LABEL =
      Pattern.compile(
          "(?i)(?:%s|totals?[-: ]+(?:%1$s|equity|shares|funds|cash|longs?|shorts?|portfolio|holdings|positions|investments|securities|assets)):?"
              .formatted(CATEGORY));

  /** Swaps with this name have round notional amounts, which are often sums by chance. */
  private static final Pattern TOTAL_RETURN = Pattern.compile("(?i)\\btotal return\\b");

  private final List<Book> books;
  private final FileNames names;
  private final boolean hasTotalRow;
  private final LongHashSet labelIds = new LongHashSet();
  private final List<RowKey> labelledRows = new ArrayList<>();
  private final Set<Book> labelledBooks = new HashSet<>();
  private final Set<RowKey> sumRows = new HashSet<>();

  /**
   * @param hasTotalRow restricts the sums to those from the start or the end of a book. A total row
   *     is no proof, because a spreadsheet adds the subtotals into it.
   */
  PricedSubtotalCheck(List<Book> books, FileNames names, boolean hasTotalRow) {
    this.hasTotalRow = hasTotalRow;
    this.books = books;
    this.names = names;
  }

  /** Adds an error for each subtotal. {@code lineFinder} takes a book and an instrument's id. */
  void checkRows(KnownNames known, ToLongBiFunction<Book, Long> lineFinder, FileErrors errors) {
    for (Instrument instrument : names.getInstruments()) {
      String name = instrument.name();
      if (!known.instrumentsByName().containsKey(name)
          && (CATEGORY_LABEL.matcher(name).matches()
              || (SubtotalCheck.isTotalLabel(name) && !TOTAL_RETURN.matcher(name).find()))) {
        labelIds.add(instrument.id());
      }
    }
    if (labelIds.isEmpty()) {
      return;
    }
    books.forEach(this::addLabelledRows);
    for (boolean isReversed : List.of(false, true)) {
      findSums(PricedSubtotalCheck::getQuantity, isReversed);
      findSums(PricedSubtotalCheck::getAbsoluteQuantity, isReversed);
      findSums(this::computeValue, isReversed);
      findSums((book, index) -> Math.abs(computeValue(book, index)), isReversed);
    }
    // A security that many books hold is a sum in a few of them by chance, so the majority decides.
    Map<Long, Integer> votesByInstrument = new HashMap<>();
    labelledRows.forEach(row ->
        votesByInstrument.merge(row.instrument(), sumRows.contains(row) ? 1 : -1, Integer::sum));
    for (RowKey row : labelledRows) {
      String name = names.getInstrument(row.instrument()).name();
      boolean isSum = votesByInstrument.getOrDefault(row.instrument(), 0) >= 0;
      String sumEvidence =
          "has the sum of adjacent rows" + (sumRows.contains(row) ? "" : " in another book");
      if (isSum || CATEGORY_LABEL.matcher(name).matches()) {
        errors.addError(
            lineFinder.applyAsLong(row.book(), row.instrument()),
            "instrument=%s %s, so it may be a subtotal. Remove its row; if it is a position, pass --total-quantity or --total-exposure once"
                .formatted(FieldReader.quoteText(name), isSum ? sumEvidence : "names a category"));
      }
    }
  }

  private void addLabelledRows(Book book) {
    for (int index = 0; index < book.getPositionCount(); index++) {
      if (labelIds.contains(book.getInstrument(index)) && book.getQuantity(index) != 0) {
        RowKey row = new RowKey(book, book.getInstrument(index));
        labelledRows.add(row);
        labelledBooks.add(book);
        if (repeatsRow(book, index, index - 1) || repeatsRow(book, index, index + 1)) {
          sumRows.add(row);
        }
      }
    }
  }

  /** Equal quantities are common, so the total of one row must have its value too. */
  private boolean repeatsRow(Book book, int index, int otherIndex) {
    return otherIndex >= 0
        && otherIndex < book.getPositionCount()
        && getAbsoluteQuantity(book, index) == getAbsoluteQuantity(book, otherIndex)
        && Math.abs(computeValue(book, index)) == Math.abs(computeValue(book, otherIndex));
  }

  /**
   * Finds the labelled rows whose figure is the sum of at least two nonzero ones directly before
   * them, from any row of their book or from the start of any book. A sum that overflows wraps
   * around, which preserves equality.
   */
  private void findSums(ToLongBiFunction<Book, Integer> figureReader, boolean isReversed) {
    // Each maps a prefix sum to the number of nonzero figures in the shortest prefix with that sum.
    Long2LongHashMap bookStarts = new Long2LongHashMap(Long.MAX_VALUE);
    long sum = 0;
    long figureCount = 0;
    for (Book book : isReversed ? books.reversed() : books) {
      bookStarts.putIfAbsent(sum, figureCount);
      Long2LongHashMap rowStarts = new Long2LongHashMap(Long.MAX_VALUE);
      boolean hasLabels = labelledBooks.contains(book);
      int rowCount = book.getPositionCount();
      for (int step = 0; step < rowCount; step++) {
        int index = isReversed ? rowCount - 1 - step : step;
        long figure = figureReader.applyAsLong(book, index);
        if (figure == 0) {
          continue;
        }
        if (hasLabels) {
          if (labelIds.contains(book.getInstrument(index))
              && Math.min(rowStarts.get(sum - figure), bookStarts.get(sum - figure))
                  <= figureCount - 2) {
            sumRows.add(new RowKey(book, book.getInstrument(index)));
          }
          if (!hasTotalRow) {
            rowStarts.putIfAbsent(sum, figureCount);
          }
        }
        sum += figure;
        figureCount++;
      }
    }
  }

  /** Returns it with {@link Instrument#MAX_DECIMAL_PLACES}, whatever its instrument has. */
  private static long getQuantity(Book book, int index) {
    int decimalPlaces = Firm.getQuantityDecimalPlaces(book.getInstrument(index));
    return book.getQuantity(index)
        * Math.powExact(10L, Instrument.MAX_DECIMAL_PLACES - decimalPlaces);
  }

  private static long getAbsoluteQuantity(Book book, int index) {
    return Long.signum(book.getQuantity(index)) * getQuantity(book, index);
  }

  private long computeValue(Book book, int index) {
    long instrument = book.getInstrument(index);
    return names
        .getTerms(instrument)
        .computeValue(instrument, book.getQuantity(index), book.getMarkPrice(index));
  }
}

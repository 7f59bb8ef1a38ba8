package io.stategrid.scenario.history;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The lowest and the highest exposure that each book can have had in each interval of a run,
 * according to the results of its marks and fills. It needs a complete history.
 */
public final class ExposureBounds {
  private static final long INTERVAL_NS = 250_000_000;

  private final long startNs;
  private final int intervalCount;

  /** By book and interval. The second holds the negated highest exposure. */
  private final long[][] lowest;

  private final long[][] negatedHighest;

  /**
   * Times before {@code startNs} count in the first interval, and those after {@code endNs} in the
   * last.
   *
   * @param priceRange the greatest difference between two marks, which are at most {@code maxPrice}
   */
  public ExposureBounds(
      InitialState state,
      List<History> histories,
      long startNs,
      long endNs,
      long priceRange,
      long maxPrice) {
    this.startNs = startNs;
    intervalCount = (int) ((endNs - startNs) / INTERVAL_NS) + 1;
    lowest = new long[state.getBookCount()][intervalCount];
    negatedHighest = new long[state.getBookCount()][intervalCount];
    BookIndex index = new BookIndex(state, histories);
    index.forEachBook(book -> {
      BookHistory history = index.decodeBook(book);
      addResults(history);
      addUnknownOutcomes(history, priceRange, maxPrice);
    });
  }

  public int getIntervalIndex(long timeNs) {
    return Math.clamp((timeNs - startNs) / INTERVAL_NS, 0, intervalCount - 1);
  }

  /** Returns the minimum of {@code side} (1 or -1) times the exposure, in an inclusive range. */
  public long getMinimum(int book, int side, int firstInterval, int lastInterval) {
    long[] values = side > 0 ? lowest[book] : negatedHighest[book];
    return Arrays.stream(values, firstInterval, lastInterval + 1).min().orElseThrow();
  }

  /** A result can hold from its submission until the acknowledgement of the next one. */
  private void addResults(BookHistory history) {
    int book = history.book;
    InitialState state = history.state;
    Arrays.fill(lowest[book], Long.MAX_VALUE);
    Arrays.fill(negatedHighest[book], Long.MAX_VALUE);
    long exposure =
        IntStream.range(state.getFirstPosition(book), state.getFirstPosition(book + 1))
            .mapToLong(position -> state.getQuantity(position) * state.getMarkPrice(position))
            .sum();
    int firstInterval = 0;
    for (Event event : history.observed) {
      if (event.isAppliedUpdate() && event.type() != EventType.RESERVE) {
        addExposure(book, exposure, firstInterval, getIntervalIndex(event.endNs()));
        exposure = event.exposure();
        firstInterval = getIntervalIndex(event.startNs());
      }
    }
    addExposure(book, exposure, firstInterval, intervalCount - 1);
  }

  private void addExposure(int book, long exposure, int firstInterval, int lastInterval) {
    for (int index = firstInterval; index <= lastInterval; index++) {
      lowest[book][index] = Math.min(lowest[book][index], exposure);
      negatedHighest[book][index] = Math.min(negatedHighest[book][index], -exposure);
    }
  }

  /** No result shows the exposure after an unknown update, so its effect widens the bounds. */
  private void addUnknownOutcomes(BookHistory history, long priceRange, long maxPrice) {
    if (history.unknown.isEmpty()) {
      return;
    }
    long[] maxQuantities = new long[history.getRowCount()];
    for (Event event : history.observed) {
      int row = history.getRowIndex(event);
      maxQuantities[row] = Math.max(maxQuantities[row], Math.abs(event.amount()));
    }
    long[] effects = new long[intervalCount];
    for (Event event : history.unknown) {
      effects[getIntervalIndex(event.startNs())] +=
          switch (event.type()) {
            case MARK -> maxQuantities[history.getRowIndex(event)] * priceRange;
            case FILL -> Math.abs(event.argument()) * maxPrice;
            default -> 0;
          };
    }
    long margin = 0;
    for (int index = 0; index < intervalCount; index++) {
      margin += effects[index];
      lowest[history.book][index] -= margin;
      negatedHighest[history.book][index] -= margin;
    }
  }
}

package io.stategrid.cli.csv;

import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import org.jspecify.annotations.Nullable;

/**
 * What a book has besides its limit and its positions. A file carries the first three, and only
 * records that the book has open orders and execution ids.
 *
 * @param reserved the fixed-point sum of the book's reserved amounts
 * @param maxMarkAgeSeconds 0 for the default
 */
public record BookState(
    boolean halted,
    long reserved,
    int maxMarkAgeSeconds,
    boolean hasOpenOrders,
    boolean hasExecutions) {
  public static final BookState NONE = new BookState(false, 0, 0, false, false);

  /** Returns the state of a book with these rows, each null if absent. */
  public static BookState fromRows(@Nullable BookLimit limit, @Nullable BookExposure exposure) {
    // A row stored before the untraded flag existed has had no trade if it has had no update.
    boolean hasExecutions = exposure != null && !exposure.untraded() && exposure.sequence() > 0;
    return limit == null
        ? new BookState(false, 0, 0, false, hasExecutions)
        : new BookState(
            limit.halted(),
            Math.max(0, limit.used()),
            limit.maxMarkAgeSeconds(),
            limit.openBuyAmount() != 0
                || limit.openSellAmount() != 0
                || limit.unreconciledOrderCount() != 0,
            hasExecutions);
  }
}

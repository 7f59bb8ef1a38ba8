package io.stategrid.cli.csv;

import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import org.jspecify.annotations.Nullable;

/**
 * What a book has besides its limit and its positions. A file only records that the book has open
 * orders and execution ids, with checksums by which a cluster can tell whether it has the same.
 *
 * @param reserved the fixed-point sum of the book's reserved amounts
 * @param maxMarkAgeSeconds 0 for the default
 * @param hasHadOrders whether the book's limit covers its exposure
 * @param ordersChecksum 0 without open orders, or if the file lacks it
 * @param executionsChecksum 0 without executions, or if the file lacks it
 */
public record BookState(
    boolean halted,
    long reserved,
    int maxMarkAgeSeconds,
    boolean hasOpenOrders,
    boolean hasExecutions,
    boolean hasHadOrders,
    long ordersChecksum,
    long executionsChecksum) {
  public static final BookState NONE = new BookState(false, 0, 0, false, false, false, 0, 0);

  /** A spreadsheet shows at most 11 digits without an exponent. */
  private static final long MAX_CHECKSUM = 99_999_999_999L;

  /**
   * Returns the state of a book with these rows, each null if absent. The update ids of its
   * reserved amounts, whose digest is {@code updateIdDigest}, count as execution ids.
   */
  public static BookState fromRows(
      @Nullable BookLimit limit,
      @Nullable BookExposure exposure,
      long orderDigest,
      long fillDigest,
      long updateIdDigest) {
    // A row stored before the untraded flag existed has had no trade if it has had no update.
    boolean hasExecutions =
        updateIdDigest != 0
            || (exposure != null && !exposure.untraded() && exposure.sequence() > 0);
    long executionsChecksum = hasExecutions ? toChecksum(fillDigest + updateIdDigest) : 0;
    if (limit == null) {
      return new BookState(false, 0, 0, false, hasExecutions, false, 0, executionsChecksum);
    }
    boolean hasOpenOrders =
        limit.openBuyAmount() != 0
            || limit.openSellAmount() != 0
            || limit.unreconciledOrderCount() != 0
            || orderDigest != 0;
    return new BookState(
        limit.halted(),
        Math.max(0, limit.used()),
        limit.maxMarkAgeSeconds(),
        hasOpenOrders,
        hasExecutions,
        limit.hasOrders() || hasOpenOrders, // Format version 1 lacks the flag.
        hasOpenOrders ? toChecksum(orderDigest + limit.unreconciledOrderCount()) : 0,
        executionsChecksum);
  }

  /** Returns this state with the halt, the reserved amount and the mark age of {@code other}. */
  public BookState withValuesOf(BookState other) {
    return new BookState(
        other.halted,
        other.reserved,
        other.maxMarkAgeSeconds,
        hasOpenOrders,
        hasExecutions,
        hasHadOrders,
        ordersChecksum,
        executionsChecksum);
  }

  /** Returns this state for an unreconciled book, which may lack orders and executions. */
  public BookState withMissingReports() {
    return new BookState(
        halted,
        reserved,
        maxMarkAgeSeconds,
        true,
        hasExecutions,
        hasHadOrders,
        hasOpenOrders ? ordersChecksum : toChecksum(0),
        executionsChecksum);
  }

  /** Returns this state with a halt. */
  public BookState withHalt() {
    return new BookState(
        true,
        reserved,
        maxMarkAgeSeconds,
        hasOpenOrders,
        hasExecutions,
        hasHadOrders,
        ordersChecksum,
        executionsChecksum);
  }

  /** Returns this state for a book that has had an order. */
  public BookState withPastOrders() {
    return new BookState(
        halted,
        reserved,
        maxMarkAgeSeconds,
        hasOpenOrders,
        hasExecutions,
        true,
        ordersChecksum,
        executionsChecksum);
  }

  /** Returns the text from which the stored digests of format version 2 were computed. */
  String formatForDigest() {
    return "BookState[halted="
        + halted
        + ", reserved="
        + reserved
        + ", maxMarkAgeSeconds="
        + maxMarkAgeSeconds
        + ", hasOpenOrders="
        + hasOpenOrders
        + ", hasExecutions="
        + hasExecutions
        + "]";
  }

  private static long toChecksum(long digest) {
    return 1 + Math.floorMod(digest, MAX_CHECKSUM);
  }
}

package io.stategrid.risk;

/**
 * How a risk processor ended. Every status but {@link #APPLIED} comes with a rejection, except that
 * the first close of an unknown order is stored.
 */
public enum RiskStatus {
  APPLIED,
  /** The execution id was already booked or busted, or the order id is already reserved. */
  DUPLICATE,
  /** A net limit would be exceeded. */
  LIMIT_EXCEEDED,
  HALTED,
  /** The position has a newer mark. */
  LATE_TICK,
  UNKNOWN_BOOK,
  UNKNOWN_POSITION,
  /** The order is completely filled or closed, or was never reserved. */
  UNKNOWN_ORDER,
  /**
   * A bust has no quantity, and its execution id was never booked, is past the retention or names
   * both sides of a cross.
   */
  UNKNOWN_TRADE,
  /**
   * No tick or import has given the instrument a price in this book, or the last one is 0 or too
   * old.
   */
  NO_VALID_MARK,
  /**
   * The book is not known to match its venues: it has a {@link BookSuspension}, an expired lease, a
   * lagging source or an order with unbooked fills, or awaits its reconciliation after an upgrade
   * or a loss.
   */
  UNRECONCILED,
  /** A release is greater than the limit counter, so it has been applied before. */
  EXCESS_RELEASE,
  /** The order id was closed or filled before this reservation. */
  ORDER_CLOSED,
  /** The execution id was booked with another quantity. This trade is not booked. */
  EXECUTION_ID_REUSED,
  /** A rejection or a close names an order that its venue has accepted. It stays reserved. */
  ORDER_WORKING,
  /** The execution id or the order id is a FIX gateway's, which alone books it. */
  GATEWAY_ID,
  /** The source has been suspended, or has begun another statement, since this one. */
  STALE_STATEMENT,
  /** The book lacks the instrument's multiplier and FX rate; see {@link Registry#addInstrument}. */
  UNKNOWN_TERMS,
  /** The gross worst case would exceed its limit, and the order is not a closing one. */
  GROSS_LIMIT_EXCEEDED,
  /** Fills of the open orders on this side could take the quantity past the position limit. */
  POSITION_LIMIT_EXCEEDED,
  ORDER_TOO_LARGE,
  PRICE_OUTSIDE_COLLAR,
  /** A halt admits only orders that, with their side's open orders, at most close the position. */
  REDUCE_ONLY,
  /** The book has been added to the hierarchy, so only an {@link OrderChecker} reserves in it. */
  VERIFICATION_REQUIRED,
  /** The book has been removed from the hierarchy, or is not in one that has a limit. */
  UNLISTED_BOOK,
  UNKNOWN_DESK,
  /** The allowance is absent, revoked, too small or not verified. Its book's owner can decide. */
  NO_ALLOWANCE,
  /** The local copy cannot prove its freshness. The book's owner can decide. */
  STALE_COPY,
  /**
   * Only the book's owner can decide: a halt is reduce-only, a limit is exceeded, the instrument
   * has a position limit, the order has legs or a huge quantity, or the order id is not 1 to 200
   * printable ASCII characters.
   */
  OWNER_REQUIRED,
  /**
   * A reduce-only halt, an exceeded gross limit or a new position limit depends on orders that an
   * allowance may not have recorded. It lasts until the allowance's holder reports, or until its
   * release.
   */
  ALLOWANCE_UNCONFIRMED,
  /** The book lacks the report with the previous {@link OrderReport#number}. Submit that first. */
  OUT_OF_ORDER,
  /** The venue has not answered the order's last replacement. */
  REPLACEMENT_PENDING,
  /** In a {@link Decision}: the check has failed, or the replacement was rejected or not sent. */
  WITHDRAWN,
  /** An owner's rows take 90% of its {@code max_row_memory}. The rest is kept for fills. */
  ROW_MEMORY_LOW
}

package io.stategrid.risk;

import io.stategrid.DecimalPlaces;

/**
 * The record of an order check, or of a change of limits or halts. The update that decides writes
 * it. The row key is its number, which counts the records of a book, or those of the desks and the
 * firm. A component that its kind does not have is 0 or empty.
 *
 * @param status {@code APPLIED}, or why the order was refused
 * @param timeMs the owner's wall time of the decision
 * @param lossEpoch changes with an accepted loss, after which numbers can recur
 * @param caller the holder of the allowance, or the user and address that the process has stated
 * @param subject the order's id, or the halt's reason
 * @param quantity it and the two prices have the decimal places of {@code instrument}
 * @param worstNetAmount the book's worst case on the order's side, with the order or its allowance
 * @param detail the values behind a refusal, or the changed limits
 * @param items see {@link #listItems}
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
public record Decision(
    Kind kind,
    RiskStatus status,
    long timeMs,
    long lossEpoch,
    RiskScope.Kind scopeKind,
    long scopeId,
    String caller,
    String subject,
    long instrument,
    long quantity,
    long price,
    long markPrice,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long exposure,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long worstNetAmount,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long netLimit,
    String detail,
    byte[] items) {

  /** What was decided. */
  public enum Kind {
    /** The book's owner has checked an order. It was accepted unless a refusal follows. */
    ORDER,
    /** An allowance has accepted an order. The values are those that its check has read. */
    LOCAL_ORDER,
    /** The book's owner has checked new terms of an order. */
    REPLACEMENT,
    /** A parent, a halt or a failure has refused an order or a replacement, which holds nothing. */
    REFUSAL,
    LIMIT_CHANGE,
    BOOKS_ADDED,
    BOOKS_REMOVED,
    HALT,
    REDUCE_ONLY_HALT,
    RESUMPTION;

    public boolean isOrder() {
      return compareTo(REFUSAL) <= 0;
    }
  }

  /** Returns the scope that has changed, or that has decided the order. */
  public RiskScope getScope() {
    return new RiskScope(scopeKind, scopeId);
  }

  /** Returns the added or removed books, or pairs of an instrument and its new position limit. */
  public long[] listItems() {
    return LongLists.decodeList(items);
  }
}

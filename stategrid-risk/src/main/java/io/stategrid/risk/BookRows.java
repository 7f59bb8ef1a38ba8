package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/**
 * Writes that keep a book's rows, their checksums and its update counter consistent.
 *
 * <p>The counter is the greater of the exposure row's and the limit row's sequence, so an update
 * writes only the one that it changes.
 */
final class BookRows {
  private BookRows() {}

  static Row<BookExposure> getExposureRow(ProcessorContext context) {
    return context.getRow(BookExposure.TABLE, BookExposure.KEY);
  }

  static Row<BookLimit> getLimitRow(ProcessorContext context) {
    return context.getRow(BookLimit.TABLE, BookLimit.KEY);
  }

  static long getSequence(Row<BookExposure> exposure, Row<BookLimit> limit) {
    return Math.max(exposure.getLong(BookExposure.SEQUENCE), limit.getLong(BookLimit.SEQUENCE));
  }

  static void writeExposure(Row<BookExposure> exposure, long amount, long sequence) {
    if (!exposure.exists()) {
      exposure.setBoolean(BookExposure.UNTRADED, true);
      exposure.setBoolean(BookExposure.HAS_WORST_GROSS, true);
    }
    exposure.setLong(BookExposure.EXPOSURE, amount);
    exposure.setLong(BookExposure.SEQUENCE, sequence);
    exposure.setLong(BookExposure.CHECKSUM, RiskModel.computeChecksum(amount, 0, sequence));
  }

  /** Completes a change of the limit row. */
  static void writeLimitSequence(Row<BookLimit> limit, long sequence) {
    limit.setLong(BookLimit.SEQUENCE, sequence);
    limit.setLong(
        BookLimit.CHECKSUM,
        RiskModel.computeChecksum(
            limit.getLong(BookLimit.LIMIT), limit.getLong(BookLimit.USED), sequence));
  }

  /** Completes a change of the limit row, unless the book has none. */
  static void incrementSequence(ProcessorContext context) {
    Row<BookLimit> limit = getLimitRow(context);
    if (limit.exists()) {
      writeLimitSequence(limit, getSequence(getExposureRow(context), limit) + 1);
    }
  }

  /** Halts the book, or else its first limit will. The caller writes the sequence. */
  static void haltBook(ProcessorContext context) {
    if (getLimitRow(context).exists()) {
      HaltProcessor.setBookHalted(context, true);
    } else {
      BookValuation.getHaltRow(context).setBoolean(BookValuation.OUTDATED, true);
    }
  }

  static void addUnreconciledCount(Row<BookLimit> limit, int change) {
    limit.setInt(
        BookLimit.UNRECONCILED_ORDER_COUNT,
        limit.getInt(BookLimit.UNRECONCILED_ORDER_COUNT) + change);
  }

  static boolean mayHaveTrades(ProcessorContext context) {
    Row<BookExposure> exposure = getExposureRow(context);
    return exposure.exists() && !exposure.getBoolean(BookExposure.UNTRADED);
  }

  /** Ends an update that changes the limit row if {@code status} is {@code APPLIED}. */
  static void finishLimitUpdate(
      ProcessorContext context, RiskStatus status, Row<BookLimit> limit, Value<RiskResult> result) {
    Row<BookExposure> exposure = getExposureRow(context);
    if (status == RiskStatus.APPLIED) {
      writeLimitSequence(limit, getSequence(exposure, limit) + 1);
    }
    finishUpdate(context, status, exposure, limit, result);
  }

  /** Fills in the result, and rejects the update unless {@code status} is {@code APPLIED}. */
  static void finishUpdate(
      ProcessorContext context,
      RiskStatus status,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      Value<RiskResult> result) {
    if (status != RiskStatus.APPLIED) {
      context.reject();
    }
    writeResult(status, exposure, limit, result);
  }

  static void writeResult(
      RiskStatus status,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      Value<RiskResult> result) {
    result.setEnum(RiskResult.STATUS, status);
    result.setLong(RiskResult.SEQUENCE, getSequence(exposure, limit));
    result.setLong(RiskResult.EXPOSURE, exposure.getLong(BookExposure.EXPOSURE));
    result.setLong(RiskResult.USED, limit.getLong(BookLimit.USED));
  }

  static void reportPosition(Row<Position> position, Value<RiskResult> result) {
    result.setLong(RiskResult.QUANTITY, position.getLong(Position.QUANTITY));
    result.setLong(RiskResult.MARK_PRICE, position.getLong(Position.MARK_PRICE));
  }
}

package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;

/**
 * Writes of a position that keep its checksum, the book's exposure and the value of the open orders
 * consistent with it. {@code sequence} is the book's update counter after the update.
 */
final class PositionRows {
  private PositionRows() {}

  static void applyTick(
      ProcessorContext context,
      Row<Position> position,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      long price,
      long sequence) {
    if (!position.exists()) {
      position.setBoolean(Position.MARK_ONLY, true);
    }
    long oldPrice = position.getLong(Position.MARK_PRICE);
    boolean lackedMark = UnmarkedPositions.lacksMark(position);
    long markPrice = Marks.recordMark(context, position, price, true);
    writePosition(
        context,
        position,
        exposure,
        limit,
        position.getLong(Position.QUANTITY),
        markPrice,
        sequence);
    if (lackedMark) {
      UnmarkedPositions.followPosition(context, position, false);
    }
    if (markPrice != oldPrice) {
      OpenAmounts.revalueOrders(context, position, limit, sequence);
    }
  }

  /**
   * Revalues a position at {@code terms}, unless it has a newer FX rate. A missing position is
   * created without a mark, so that publishers learn of it.
   */
  static void applyTerms(
      ProcessorContext context, long instrument, PositionTerms terms, long sequence) {
    Row<Position> position = context.getRow(Position.TABLE, instrument);
    Row<PositionTerms> stored = context.getRow(PositionTerms.TABLE, instrument);
    boolean isNewer =
        Firm.hasTerms(instrument)
            && (!stored.exists()
                || stored.getLong(PositionTerms.FX_RATE_TIME_MS) < terms.fxRateTimeMs());
    if (!position.exists()) {
      position.setBoolean(Position.MARK_ONLY, true);
    } else if (!isNewer) {
      return;
    }
    long oldValue = stored.exists() ? computeValue(context, position) : 0;
    if (isNewer) {
      long markPrice = position.getLong(Position.MARK_PRICE);
      double oldUnitValue = Valuation.computeUnitValue(stored, instrument, markPrice);
      stored.set(terms);
      MarkRises.followValue(
          context,
          instrument,
          oldUnitValue,
          Valuation.computeUnitValue(stored, instrument, markPrice));
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    replacePosition(
        context,
        position,
        BookRows.getExposureRow(context),
        limit,
        oldValue,
        position.getLong(Position.QUANTITY),
        position.getLong(Position.MARK_PRICE),
        sequence);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /**
   * Adds a signed {@code quantity} at the position's last mark. A bust adds the negated quantity,
   * and a correction is a bust and a trade.
   *
   * @param price the trade's, or 0. It values a position that has never had a mark until that
   *     position is flat, but is no valid mark.
   */
  static void addTrade(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    long oldQuantity = position.getLong(Position.QUANTITY);
    long oldPrice = position.getLong(Position.MARK_PRICE);
    long markPrice = oldPrice;
    boolean needsPrice =
        markPrice == 0 || (oldQuantity == 0 && position.getLong(Position.MARK_SEQUENCE) != 0);
    if (needsPrice && price != 0) {
      markPrice = price;
      position.setLong(Position.MARK_SEQUENCE, sequence);
      // Earlier releases stored a tick of 0 as the mark price.
      position.setBoolean(Position.TICKED, false);
    }
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    writePosition(
        context,
        position,
        exposure,
        limit,
        Math.addExact(oldQuantity, quantity),
        markPrice,
        sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    if (UnmarkedPositions.lacksMark(position)) {
      UnmarkedPositions.followPosition(context, position, needsPrice);
    }
    // With the time, two clusters that have booked equal quantities differ.
    long fillChecksum =
        RiskModel.computeChecksum(
            position.getInt(Position.FILL_CHECKSUM), context.getPartitionTimeMs(), sequence);
    position.setInt(Position.FILL_CHECKSUM, (int) fillChecksum | 1);
    if (exposure.getBoolean(BookExposure.UNTRADED)) {
      recordFirstTrade(context, exposure);
    }
    if (markPrice != oldPrice) {
      OpenAmounts.revalueOrders(context, position, limit, sequence);
    }
  }

  /** Sets a position to a file's values. The mark's age and the order of ticks start again. */
  static void importPosition(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long oldPrice = position.getLong(Position.MARK_PRICE);
    boolean isNew = !position.exists();
    boolean lackedMark = !isNew && UnmarkedPositions.lacksMark(position);
    boolean isTick = oldPrice == price && Marks.hasValidTick(context, position, limit);
    long markPrice = Marks.recordMark(context, position, price, isTick);
    if (isNew || markPrice != oldPrice || position.getLong(Position.QUANTITY) != quantity) {
      writePosition(
          context,
          position,
          BookRows.getExposureRow(context),
          limit,
          quantity,
          markPrice,
          sequence);
    }
    position.setBoolean(Position.MARK_ONLY, false);
    position.setLong(Position.MARK_TIME, 0);
    if (lackedMark) {
      UnmarkedPositions.followPosition(context, position, false);
    }
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /** Sets a position to a file's quantity, at its mark price. */
  static void importQuantity(ProcessorContext context, Row<Position> position, long quantity) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long sequence = BookRows.getSequence(exposure, limit);
    writePosition(
        context,
        position,
        exposure,
        limit,
        quantity,
        position.getLong(Position.MARK_PRICE),
        sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    if (UnmarkedPositions.lacksMark(position)) {
      UnmarkedPositions.followPosition(context, position, false);
    }
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  private static void recordFirstTrade(ProcessorContext context, Row<BookExposure> exposure) {
    exposure.setBoolean(BookExposure.UNTRADED, false);
    LogCoverage.markComplete(context);
    if (!BookRows.getLimitRow(context).exists()) {
      BookValuation.recordActivity(context, false);
    }
  }

  static long computeValue(ProcessorContext context, Row<Position> position) {
    return Valuation.computeValue(
        context,
        position.getLongKey(),
        position.getLong(Position.QUANTITY),
        position.getLong(Position.MARK_PRICE));
  }

  private static void writePosition(
      ProcessorContext context,
      Row<Position> position,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      long quantity,
      long markPrice,
      long sequence) {
    MarkRises.followMark(
        context, position.getLongKey(), position.getLong(Position.MARK_PRICE), markPrice);
    replacePosition(
        context,
        position,
        exposure,
        limit,
        computeValue(context, position),
        quantity,
        markPrice,
        sequence);
  }

  private static void replacePosition(
      ProcessorContext context,
      Row<Position> position,
      Row<BookExposure> exposure,
      Row<BookLimit> limit,
      long oldValue,
      long quantity,
      long markPrice,
      long sequence) {
    long instrument = position.getLongKey();
    long newValue = Valuation.computeValue(context, instrument, quantity, markPrice);
    long valueChange = Math.subtractExact(newValue, oldValue);
    BookRows.writeExposure(
        exposure, Math.addExact(exposure.getLong(BookExposure.EXPOSURE), valueChange), sequence);
    GrossAmounts.changePositionValue(context, exposure, limit, instrument, oldValue, newValue);
    position.setLong(Position.QUANTITY, quantity);
    position.setLong(Position.MARK_PRICE, markPrice);
    position.setLong(Position.SEQUENCE, sequence);
    position.setLong(Position.CHECKSUM, RiskModel.computeChecksum(quantity, markPrice, sequence));
  }
}

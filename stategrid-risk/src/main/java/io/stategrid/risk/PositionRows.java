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
    long markPrice = Marks.recordMark(context, position, price, true);
    writePosition(position, exposure, position.getLong(Position.QUANTITY), markPrice, sequence);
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
    long markPrice = position.getLong(Position.MARK_PRICE);
    boolean needsPrice =
        markPrice == 0 || (oldQuantity == 0 && position.getLong(Position.MARK_SEQUENCE) != 0);
    if (needsPrice && price != 0) {
      markPrice = price;
      position.setLong(Position.MARK_SEQUENCE, sequence);
      // Earlier releases stored a tick of 0 as the mark price.
      position.setBoolean(Position.TICKED, false);
    }
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    writePosition(position, exposure, Math.addExact(oldQuantity, quantity), markPrice, sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    // With the time, two clusters that have booked equal quantities differ.
    long fillChecksum =
        RiskModel.computeChecksum(
            position.getInt(Position.FILL_CHECKSUM), context.getPartitionTimeMs(), sequence);
    position.setInt(Position.FILL_CHECKSUM, (int) fillChecksum | 1);
    if (exposure.getBoolean(BookExposure.UNTRADED)) {
      recordFirstTrade(context, exposure);
    }
    OpenAmounts.revalueOrders(context, position, BookRows.getLimitRow(context), sequence);
  }

  /** Sets a position to a file's values. The mark's age and the order of ticks start again. */
  static void importPosition(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long oldPrice = position.getLong(Position.MARK_PRICE);
    boolean isNew = !position.exists();
    boolean isTick = oldPrice == price && Marks.hasValidTick(context, position, limit);
    long markPrice = Marks.recordMark(context, position, price, isTick);
    if (isNew || markPrice != oldPrice || position.getLong(Position.QUANTITY) != quantity) {
      writePosition(position, BookRows.getExposureRow(context), quantity, markPrice, sequence);
    }
    position.setBoolean(Position.MARK_ONLY, false);
    position.setLong(Position.MARK_TIME, 0);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /** Sets a position to a file's quantity, at its mark price. */
  static void importQuantity(ProcessorContext context, Row<Position> position, long quantity) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long sequence = BookRows.getSequence(exposure, limit);
    writePosition(position, exposure, quantity, position.getLong(Position.MARK_PRICE), sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  private static void recordFirstTrade(ProcessorContext context, Row<BookExposure> exposure) {
    exposure.setBoolean(BookExposure.UNTRADED, false);
    if (!BookRows.getLimitRow(context).exists()) {
      BookValuation.recordActivity(context, false);
    }
  }

  private static void writePosition(
      Row<Position> position,
      Row<BookExposure> exposure,
      long quantity,
      long markPrice,
      long sequence) {
    long oldValue = position.getLong(Position.QUANTITY) * position.getLong(Position.MARK_PRICE);
    long valueChange = Math.subtractExact(Math.multiplyExact(quantity, markPrice), oldValue);
    BookRows.writeExposure(
        exposure, Math.addExact(exposure.getLong(BookExposure.EXPOSURE), valueChange), sequence);
    position.setLong(Position.QUANTITY, quantity);
    position.setLong(Position.MARK_PRICE, markPrice);
    position.setLong(Position.SEQUENCE, sequence);
    position.setLong(Position.CHECKSUM, RiskModel.computeChecksum(quantity, markPrice, sequence));
  }
}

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
    writePosition(position, exposure, position.getLong(Position.QUANTITY), price, sequence);
    Marks.resetAge(context, position, true);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /** Adds a traded {@code quantity} to a position at its mark price. */
  static void addQuantity(
      Row<Position> position, Row<BookExposure> exposure, long quantity, long sequence) {
    addQuantity(position, exposure, quantity, position.getLong(Position.MARK_PRICE), sequence);
  }

  /** Adds a trade, whose price becomes the mark unless it is 0 or the position has a valid tick. */
  static void addTrade(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (price == 0 || Marks.hasValidTick(context, position, limit)) {
      addQuantity(position, exposure, quantity, sequence);
      return;
    }
    addQuantity(position, exposure, quantity, price, sequence);
    Marks.resetAge(context, position, false);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /** Subtracts a busted trade. Its price is used only for a position that has none. */
  static void subtractTrade(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    long markPrice = position.getLong(Position.MARK_PRICE);
    addQuantity(
        position,
        BookRows.getExposureRow(context),
        Math.negateExact(quantity),
        markPrice == 0 ? price : markPrice,
        sequence);
  }

  /** Sets a position to a file's values. The mark's age and the order of ticks start again. */
  static void importPosition(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    boolean isSamePrice = position.getLong(Position.MARK_PRICE) == price;
    boolean isTick = isSamePrice && Marks.hasValidTick(context, position, limit);
    if (!position.exists() || !isSamePrice || position.getLong(Position.QUANTITY) != quantity) {
      writePosition(position, BookRows.getExposureRow(context), quantity, price, sequence);
    }
    position.setBoolean(Position.MARK_ONLY, false);
    position.setLong(Position.MARK_TIME, 0);
    Marks.resetAge(context, position, isTick);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
  }

  /** Sets a position to a file's quantity, at its mark price. */
  static void importQuantity(ProcessorContext context, Row<Position> position, long quantity) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    long sequence = BookRows.getSequence(exposure, BookRows.getLimitRow(context));
    writePosition(position, exposure, quantity, position.getLong(Position.MARK_PRICE), sequence);
    position.setBoolean(Position.MARK_ONLY, false);
  }

  private static void addQuantity(
      Row<Position> position,
      Row<BookExposure> exposure,
      long quantity,
      long markPrice,
      long sequence) {
    long newQuantity = Math.addExact(position.getLong(Position.QUANTITY), quantity);
    writePosition(position, exposure, newQuantity, markPrice, sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    exposure.setBoolean(BookExposure.UNTRADED, false);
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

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
    position.setLong(Position.MARK_SEQUENCE, 0);
    Marks.resetAge(context, position, true);
    OpenAmounts.revalueOrders(context, position, limit, sequence);
    migrateOrders(context, limit, sequence);
    OrderMigration.migrateOrderFlag(context, limit);
  }

  /** Adds a traded {@code quantity} to a position at its mark price. */
  static void addQuantity(
      ProcessorContext context, Row<Position> position, long quantity, long sequence) {
    addQuantity(context, position, quantity, position.getLong(Position.MARK_PRICE), sequence);
  }

  /** Adds a trade, whose price becomes the mark unless it is 0 or the position has a valid tick. */
  static void addTrade(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    if (price == 0 || Marks.hasValidTick(context, position, BookRows.getLimitRow(context))) {
      addQuantity(context, position, quantity, sequence);
    } else {
      Marks.resetAge(context, position, false);
      addQuantity(context, position, quantity, price, sequence);
    }
    if (position.getLong(Position.MARK_PRICE) == price && !position.getBoolean(Position.TICKED)) {
      position.setLong(Position.MARK_SEQUENCE, sequence);
    }
  }

  /** Subtracts a busted trade. Its price values a position that has none, but is no valid mark. */
  static void subtractTrade(
      ProcessorContext context, Row<Position> position, long quantity, long price, long sequence) {
    long markPrice = position.getLong(Position.MARK_PRICE);
    if (markPrice == 0) {
      Marks.clearAge(position);
    }
    addQuantity(
        context,
        position,
        Math.negateExact(quantity),
        markPrice == 0 ? price : markPrice,
        sequence);
  }

  /**
   * Changes the quantity of a trade. Its new price replaces only a mark that the trade itself has
   * set, and renews no age.
   *
   * @param tradeSequence the update that booked the trade
   */
  static void correctTrade(
      ProcessorContext context,
      Row<Position> position,
      long quantityChange,
      long price,
      long tradeSequence,
      long sequence) {
    if (price != 0
        && tradeSequence != 0
        && position.getLong(Position.MARK_SEQUENCE) == tradeSequence) {
      addQuantity(context, position, quantityChange, price, sequence);
    } else {
      subtractTrade(context, position, Math.negateExact(quantityChange), price, sequence);
    }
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
    position.setLong(Position.MARK_SEQUENCE, 0);
    Marks.resetAge(context, position, isTick);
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

  private static void migrateOrders(ProcessorContext context, Row<BookLimit> limit, long sequence) {
    if (OrderMigration.isPending(context, limit)) {
      OrderMigration.migrateOrders(context, limit);
      BookRows.writeLimitSequence(limit, sequence);
    }
  }

  private static void addQuantity(
      ProcessorContext context,
      Row<Position> position,
      long quantity,
      long markPrice,
      long sequence) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    long newQuantity = Math.addExact(position.getLong(Position.QUANTITY), quantity);
    writePosition(position, exposure, newQuantity, markPrice, sequence);
    position.setBoolean(Position.MARK_ONLY, false);
    // With the time, two clusters that have booked equal quantities differ.
    long fillChecksum =
        RiskModel.computeChecksum(
            position.getInt(Position.FILL_CHECKSUM), context.getPartitionTimeMs(), sequence);
    position.setInt(Position.FILL_CHECKSUM, (int) fillChecksum | 1);
    exposure.setBoolean(BookExposure.UNTRADED, false);
    OpenAmounts.revalueOrders(context, position, BookRows.getLimitRow(context), sequence);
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

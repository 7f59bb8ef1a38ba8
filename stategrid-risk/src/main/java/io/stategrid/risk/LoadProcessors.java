package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Creates books and positions. They never overwrite a row, nor increment the update counter. */
final class LoadProcessors {
  private LoadProcessors() {}

  static void createBook(
      ProcessorContext context, Value<AmountArguments> arguments, Value<LoadResult> result) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (limit.exists()) {
      boolean isDiffering =
          limit.getLong(BookLimit.LIMIT) != arguments.getLong(AmountArguments.AMOUNT);
      result.setInt(LoadResult.EXISTING_COUNT, 1);
      result.setInt(LoadResult.DIFFERING_COUNT, isDiffering ? 1 : 0);
      return;
    }
    limit.setLong(BookLimit.LIMIT, LimitProcessors.getLimitAmount(arguments));
    BookRows.writeLimitSequence(limit, BookRows.getSequence(exposure, limit));
    if (!exposure.exists()) {
      BookRows.writeExposure(exposure, 0, 0);
    }
    result.setInt(LoadResult.CREATED_COUNT, 1);
  }

  static void loadPositions(
      ProcessorContext context, Value<LoadArguments> arguments, Value<LoadResult> result) {
    byte[] padding =
        new byte[PositionBatch.checkPaddingLength(arguments.getInt(LoadArguments.PADDING_LENGTH))];
    ByteBuffer items =
        ByteBuffer.wrap(arguments.getBytes(LoadArguments.POSITIONS)).order(ByteOrder.LITTLE_ENDIAN);
    if (items.capacity() % PositionBatch.ITEM_LENGTH != 0) {
      throw new IllegalArgumentException(
          "positions length="
              + items.capacity()
              + " must be a multiple of "
              + PositionBatch.ITEM_LENGTH);
    }
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    long sequence = BookRows.getSequence(exposure, BookRows.getLimitRow(context));
    int createdCount = 0;
    int differingCount = 0;
    while (items.hasRemaining()) {
      Row<Position> position = context.getRow(Position.TABLE, items.getLong());
      long quantity = items.getLong();
      long markPrice = items.getLong();
      if (!position.exists() || position.getBoolean(Position.MARK_ONLY)) {
        boolean hasTick = Marks.hasValidTick(context, position, BookRows.getLimitRow(context));
        long price = hasTick ? position.getLong(Position.MARK_PRICE) : markPrice;
        PositionRows.importPosition(context, position, quantity, price, sequence);
        position.setBytes(Position.PADDING, padding, 0, padding.length);
        createdCount++;
        continue;
      }
      long storedQuantity = position.getLong(Position.QUANTITY);
      differingCount += storedQuantity == quantity ? 0 : 1;
      if (position.getLong(Position.MARK_PRICE) == markPrice) {
        PositionRows.importPosition(context, position, storedQuantity, markPrice, sequence);
      } else {
        position.setLong(Position.MARK_TIME, 0);
      }
    }
    result.setInt(LoadResult.DIFFERING_COUNT, differingCount);
    result.setInt(LoadResult.CREATED_COUNT, createdCount);
    result.setInt(
        LoadResult.EXISTING_COUNT, items.capacity() / PositionBatch.ITEM_LENGTH - createdCount);
  }
}

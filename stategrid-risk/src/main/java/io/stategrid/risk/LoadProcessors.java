package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sets books and positions to a file's values, without incrementing the update counter. A position
 * that only ticks have written counts as missing.
 */
final class LoadProcessors {
  /**
   * How a batch is loaded; see {@link BookLoad#loadPositions}.
   *
   * @param assumedCutoff null for exactly {@code cutoffMs}, or if that is 0, the time of the load
   */
  record Mode(
      boolean replacesMarks,
      long cutoffMs,
      boolean isPartial,
      boolean hasInvalidMarks,
      @Nullable AssumedCutoff assumedCutoff,
      MarkTimes markTimes,
      boolean hasUnmarkedPositions) {}

  private LoadProcessors() {}

  static void createBook(
      ProcessorContext context, Value<AmountArguments> arguments, Value<LoadResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long amount = LimitProcessors.getLimitAmount(arguments);
    if (limit.exists()) {
      reportExistingBook(limit.getLong(BookLimit.LIMIT) == amount, result);
      return;
    }
    limit.setLong(BookLimit.LIMIT, amount);
    finishNewBook(context, limit, result);
  }

  static void checkBook(
      ProcessorContext context, Value<AmountArguments> unused, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    BookRows.finishUpdate(
        context,
        LimitProcessors.checkBook(context, limit),
        BookRows.getExposureRow(context),
        limit,
        result);
  }

  static void checkReconciliation(
      ProcessorContext context, Value<AmountArguments> unused, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    RiskStatus status =
        limit.exists() && LimitProcessors.isUnreconciled(context, limit)
            ? RiskStatus.UNRECONCILED
            : LimitProcessors.checkBook(context, limit);
    BookRows.finishUpdate(context, status, BookRows.getExposureRow(context), limit, result);
  }

  static void restoreBook(
      ProcessorContext context, Value<BookArguments> arguments, Value<LoadResult> result) {
    BookArguments book = arguments.get();
    if (book.limit() < 0 || book.used() < 0 || book.maxMarkAgeSeconds() < 0) {
      throw new IllegalArgumentException(book + " must have no negative component");
    }
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (limit.exists()) {
      if (book.hasOrders()) {
        limit.setBoolean(BookLimit.HAS_ORDERS, true);
      }
      BookLimit stored = limit.get();
      reportExistingBook(
          book.equals(
              new BookArguments(
                  stored.limit(),
                  Math.max(0, stored.used()),
                  book.awaitsLimits() ? book.halted() : stored.halted(),
                  stored.maxMarkAgeSeconds(),
                  book.hasOrders(),
                  book.awaitsLimits())),
          result);
      return;
    }
    limit.setLong(BookLimit.LIMIT, book.limit());
    limit.setLong(BookLimit.USED, book.used());
    limit.setBoolean(BookLimit.HALTED, book.halted());
    limit.setInt(BookLimit.MAX_MARK_AGE_SECONDS, book.maxMarkAgeSeconds());
    limit.setBoolean(BookLimit.HAS_ORDERS, book.hasOrders());
    finishNewBook(context, limit, result);
    if (book.awaitsLimits()) {
      HaltProcessor.haltBook(context, Halt.IMPORT_REASON);
    }
  }

  static void correctQuantity(
      ProcessorContext context, Value<QuantityArguments> arguments, Value<LoadResult> result) {
    Row<Position> position =
        context.getRow(Position.TABLE, arguments.getLong(QuantityArguments.INSTRUMENT));
    Firm.checkScale(
        position.getLongKey(), arguments.getBoolean(QuantityArguments.USES_INSTRUMENT_SCALE));
    long quantity = arguments.getLong(QuantityArguments.QUANTITY);
    boolean hasNewFill =
        arguments.getBoolean(QuantityArguments.CHECKS_FILLS)
            && position.getInt(Position.FILL_CHECKSUM)
                != arguments.getInt(QuantityArguments.EXPECTED_FILL_CHECKSUM);
    if (position.exists()
        && !hasNewFill
        && position.getLong(Position.QUANTITY)
            == arguments.getLong(QuantityArguments.EXPECTED_QUANTITY)) {
      PositionRows.importQuantity(context, position, quantity);
      ImportCutoff.setPositionTimeMs(context, position.getLongKey(), context.getWallTimeMs());
    }
    result.setInt(LoadResult.EXISTING_COUNT, position.exists() ? 1 : 0);
    result.setInt(
        LoadResult.DIFFERING_COUNT,
        !hasNewFill && position.getLong(Position.QUANTITY) == quantity ? 0 : 1);
  }

  static void loadPositions(
      ProcessorContext context, Value<LoadArguments> arguments, Value<LoadResult> result) {
    loadBatch(
        context,
        arguments.get(),
        new Mode(false, 0, false, false, null, MarkTimes.NONE, false),
        result);
  }

  static void reloadPositions(
      ProcessorContext context, Value<LoadArguments> arguments, Value<LoadResult> result) {
    loadBatch(
        context,
        arguments.get(),
        new Mode(true, 0, false, false, null, MarkTimes.NONE, false),
        result);
  }

  static void flattenPosition(ProcessorContext context, long instrument) {
    ImportCutoff cutoff = ImportCutoff.getCutoff(context, instrument);
    long quantity =
        ExecutionLog.sumLaterExecutions(
            context, instrument, cutoff.timeMs(), cutoff.uncertainUntilMs());
    PositionRows.importQuantity(context, context.getRow(Position.TABLE, instrument), quantity);
  }

  static int countChangedQuantities(ProcessorContext context, LoadArguments batch, long cutoffMs) {
    int changedCount = 0;
    ByteBuffer items = ByteBuffer.wrap(batch.positions()).order(ByteOrder.LITTLE_ENDIAN);
    for (int offset = 0; offset < items.capacity(); offset += PositionBatch.ITEM_LENGTH) {
      long instrument = items.getLong(offset);
      Row<Position> position = context.getRow(Position.TABLE, instrument);
      long quantity =
          Math.addExact(
              items.getLong(offset + Long.BYTES),
              ExecutionLog.sumLaterExecutions(context, instrument, cutoffMs, 0, () -> {}));
      boolean hasQuantity = position.exists() && !position.getBoolean(Position.MARK_ONLY);
      changedCount += hasQuantity && position.getLong(Position.QUANTITY) != quantity ? 1 : 0;
    }
    return changedCount;
  }

  static void loadBatch(
      ProcessorContext context, LoadArguments arguments, Mode mode, Value<LoadResult> result) {
    boolean replacesMarks = mode.replacesMarks();
    long cutoffMs = mode.cutoffMs();
    byte[] padding = new byte[PositionBatch.checkPaddingLength(arguments.paddingLength())];
    ByteBuffer items = ByteBuffer.wrap(arguments.positions()).order(ByteOrder.LITTLE_ENDIAN);
    if (items.capacity() % PositionBatch.ITEM_LENGTH != 0) {
      throw new IllegalArgumentException(
          "positions length="
              + items.capacity()
              + " must be a multiple of "
              + PositionBatch.ITEM_LENGTH);
    }
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    long sequence = BookRows.getSequence(exposure, BookRows.getLimitRow(context));
    AssumedCutoff assumedCutoff = mode.assumedCutoff();
    int createdCount = 0;
    int differingCount = 0;
    int tickedCount = 0;
    while (items.hasRemaining()) {
      long instrument = items.getLong();
      Row<Position> position = context.getRow(Position.TABLE, instrument);
      long quantity = items.getLong();
      long markPrice = items.getLong();
      if (cutoffMs != 0) {
        long uncertainUntilMs = assumedCutoff == null ? 0 : assumedCutoff.uncertainUntilMs();
        if (mode.isPartial()) {
          ImportCutoff.setPositionTimeMs(context, instrument, cutoffMs, uncertainUntilMs);
        }
        quantity =
            Math.addExact(
                quantity,
                ExecutionLog.sumLaterExecutions(context, instrument, cutoffMs, uncertainUntilMs));
        if (position.exists()
            && !position.getBoolean(Position.MARK_ONLY)
            && position.getLong(Position.QUANTITY) != quantity) {
          PositionRows.importQuantity(context, position, quantity);
        }
      }
      if (!position.exists() || position.getBoolean(Position.MARK_ONLY)) {
        boolean hasTick =
            Marks.hasRecentTick(
                    context, position, BookRows.getLimitRow(context), arguments.elapsedSeconds())
                && Marks.isWrittenSince(context, position, mode.markTimes().fileTimeMs());
        long price = hasTick && !replacesMarks ? position.getLong(Position.MARK_PRICE) : markPrice;
        if (cutoffMs == 0) {
          if (assumedCutoff == null) {
            assumedCutoff = beginBatch(context, items, padding.length);
          }
          ImportCutoff.recordNewQuantity(context, instrument, quantity, assumedCutoff);
        }
        importPosition(mode, context, position, quantity, price, sequence);
        position.setBytes(Position.PADDING, padding, 0, padding.length);
        createdCount++;
        differingCount += price == markPrice ? 0 : 1;
        tickedCount += price == markPrice ? 0 : 1;
        continue;
      }
      long storedQuantity = position.getLong(Position.QUANTITY);
      boolean hasOnlyTradePrice = cutoffMs != 0 && position.getLong(Position.MARK_SEQUENCE) != 0;
      if (replacesMarks
          || hasOnlyTradePrice
          || markPrice == 0
          || position.getLong(Position.MARK_PRICE) == markPrice) {
        differingCount += storedQuantity == quantity ? 0 : 1;
        importPosition(mode, context, position, storedQuantity, markPrice, sequence);
      } else {
        differingCount++;
        tickedCount += storedQuantity == quantity && position.getBoolean(Position.TICKED) ? 1 : 0;
        position.setLong(Position.MARK_TIME, 0);
      }
    }
    result.setInt(LoadResult.TICKED_COUNT, tickedCount);
    result.setInt(LoadResult.DIFFERING_COUNT, differingCount);
    result.setInt(LoadResult.CREATED_COUNT, createdCount);
    result.setInt(
        LoadResult.EXISTING_COUNT, items.capacity() / PositionBatch.ITEM_LENGTH - createdCount);
  }

  private static AssumedCutoff beginBatch(
      ProcessorContext context, ByteBuffer items, int paddingLength) {
    int positionCount = items.capacity() / PositionBatch.ITEM_LENGTH;
    return ImportCutoff.beginBatch(
        context,
        IntStream.range(0, positionCount)
            .anyMatch(index -> items.getLong(index * PositionBatch.ITEM_LENGTH + Long.BYTES) != 0),
        positionCount == PositionBatch.computeCapacity(paddingLength));
  }

  private static void importPosition(
      Mode mode,
      ProcessorContext context,
      Row<Position> position,
      long quantity,
      long price,
      long sequence) {
    if (mode.hasInvalidMarks()
        && position.getLong(Position.MARK_SEQUENCE) != 0
        && position.getLong(Position.MARK_PRICE) == price
        && position.getLong(Position.QUANTITY) == quantity) {
      return; // The file only repeats the price of the position's trade.
    }
    long exportedTimeMs = mode.markTimes().exportedTimeMs();
    boolean keepsInvalidation =
        exportedTimeMs != 0
            && (mode.hasInvalidMarks()
                ? Marks.isInvalidated(position)
                : Marks.isInvalidatedSinceExport(context, position, price, mode.markTimes()));
    int writeSeconds =
        exportedTimeMs == 0 || keepsInvalidation
            ? position.getInt(Position.MARK_WRITE_SECONDS)
            : Marks.findExportedWriteSeconds(context, position, price, exportedTimeMs);
    PositionRows.importPosition(context, position, quantity, price, sequence);
    if (exportedTimeMs != 0) {
      position.setInt(Position.MARK_WRITE_SECONDS, writeSeconds);
    }
    if (mode.hasInvalidMarks() || keepsInvalidation) {
      position.setBoolean(Position.IMPORTED, false);
    }
    if (mode.hasUnmarkedPositions()
        && position.getLong(Position.MARK_PRICE) == price
        && !position.getBoolean(Position.TICKED)) {
      position.setBoolean(Position.IMPORTED, false);
      position.setInt(Position.MARK_WRITE_SECONDS, 0);
      position.setLong(Position.MARK_SEQUENCE, Math.max(1, sequence));
      UnmarkedPositions.followPosition(context, position, true);
    }
  }

  private static void reportExistingBook(boolean isEqual, Value<LoadResult> result) {
    result.setInt(LoadResult.EXISTING_COUNT, 1);
    result.setInt(LoadResult.DIFFERING_COUNT, isEqual ? 0 : 1);
  }

  private static void finishNewBook(
      ProcessorContext context, Row<BookLimit> limit, Value<LoadResult> result) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    BookRows.writeLimitSequence(limit, BookRows.getSequence(exposure, limit));
    BookUpgrade.initializeLimit(context, limit);
    LossConfirmation.initializeBook(context);
    LimitProcessors.recordLimit(context, limit);
    if (limit.getBoolean(BookLimit.HALTED)) {
      DecisionRows.addBookChange(context, Decision.Kind.HALT, Halt.UNSPECIFIED_REASON, "");
    }
    if (!exposure.exists()) {
      BookRows.writeExposure(exposure, 0, 0);
    }
    result.setInt(LoadResult.CREATED_COUNT, 1);
  }
}

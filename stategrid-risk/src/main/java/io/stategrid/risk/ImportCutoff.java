package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * Which executions a position file includes. The row key is {@link #KEY} for a whole book, and the
 * instrument as a string for a position of a partial file.
 *
 * @param timeMs the file includes each execution before this time
 * @param importTimeMs the wall time of the import, before which the file was produced
 * @param epoch the number of cutoffs of the whole book, each of which replaces those of positions
 */
record ImportCutoff(long timeMs, long importTimeMs, long epoch) {
  static final Table<ImportCutoff> TABLE = Table.ofReplicasOnly("risk.cutoffs", ImportCutoff.class);
  static final long KEY = 0;

  static void setTimeMs(ProcessorContext context, long timeMs) {
    Row<ImportCutoff> row = context.getRow(TABLE, KEY);
    row.set(new ImportCutoff(timeMs, context.getWallTimeMs(), row.get().epoch + 1));
  }

  /** Sets the cutoff of a book that has neither one nor an execution. Returns whether it did. */
  static boolean initializeTimeMs(ProcessorContext context, long timeMs) {
    boolean isFirst = !context.getRow(TABLE, KEY).exists() && !BookRows.mayHaveTrades(context);
    if (isFirst) {
      setTimeMs(context, timeMs);
    }
    return isFirst;
  }

  /**
   * A quantity that is created without a cutoff includes every earlier execution. It says nothing
   * about the other positions of a book that may lack executions.
   */
  static void recordNewQuantity(ProcessorContext context, long instrument) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    if (limit.exists()
        && LimitProcessors.checkBook(context, limit) != RiskStatus.APPLIED
        && limit.get().mayHaveOrders()) {
      setPositionTimeMs(context, instrument, context.getWallTimeMs());
    } else if (!initializeTimeMs(context, context.getWallTimeMs())
        && BookRows.mayHaveTrades(context)) {
      recordStatedQuantity(context, instrument);
    }
  }

  /** Keeps the book's sources from adding earlier executions to a quantity that was just set. */
  static void recordStatedQuantity(ProcessorContext context, long instrument) {
    if (context.getRow(BookSources.Lease.TABLE, BookSources.Lease.KEY).exists()) {
      setPositionTimeMs(context, instrument, context.getWallTimeMs());
    }
  }

  static void setPositionTimeMs(ProcessorContext context, long instrument, long timeMs) {
    long epoch = context.getRow(TABLE, KEY).get().epoch;
    context
        .getRow(TABLE, Long.toString(instrument))
        .set(new ImportCutoff(timeMs, context.getWallTimeMs(), epoch));
  }

  /** Returns 0 if the book has no cutoff. */
  static long getTimeMs(ProcessorContext context) {
    return context.getRow(TABLE, KEY).get().timeMs;
  }

  /** Logs an execution without a time as having happened now. It does not allocate. */
  static void recordUntimedExecution(
      ProcessorContext context, long instrument, long quantity, long tradeTimeMs) {
    long timeMs = context.getWallTimeMs();
    ExecutionLog.appendEntry(
        context, instrument, quantity, timeMs, tradeTimeMs == 0 ? timeMs : tradeTimeMs);
  }

  /** Logs a new trade, and returns the part of its signed quantity that the position lacks. */
  static long recordTrade(ProcessorContext context, long instrument, long quantity, long timeMs) {
    if (timeMs == 0) {
      recordUntimedExecution(context, instrument, quantity, 0);
      return quantity;
    }
    return recordAmendment(context, instrument, quantity, timeMs, timeMs);
  }

  /** Does the same for an amendment, and halts the book if the file may include it. */
  static long recordAmendment(
      ProcessorContext context, long instrument, long change, long timeMs, long tradeTimeMs) {
    if (change == 0) {
      return 0;
    }
    ExecutionLog.appendEntry(context, instrument, change, timeMs, tradeTimeMs);
    ImportCutoff cutoff = context.getRow(TABLE, KEY).get();
    Row<ImportCutoff> positionCutoff = context.getRow(TABLE, Long.toString(instrument));
    if (positionCutoff.exists() && positionCutoff.get().epoch == cutoff.epoch) {
      cutoff = positionCutoff.get();
    }
    if (timeMs < cutoff.timeMs) {
      return 0;
    }
    if (tradeTimeMs < cutoff.timeMs && timeMs <= cutoff.importTimeMs) {
      BookRows.haltBook(context);
    }
    return change;
  }
}

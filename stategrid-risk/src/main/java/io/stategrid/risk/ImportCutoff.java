package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Table;

/**
 * Which executions a book's position file includes.
 *
 * @param timeMs the file includes each execution before this time
 * @param importTimeMs the wall time of the import, before which the file was produced
 */
record ImportCutoff(long timeMs, long importTimeMs) {
  static final Table<ImportCutoff> TABLE = Table.ofReplicasOnly("risk.cutoffs", ImportCutoff.class);
  static final long KEY = 0;

  static void setTimeMs(ProcessorContext context, long timeMs) {
    context.getRow(TABLE, KEY).set(new ImportCutoff(timeMs, context.getWallTimeMs()));
  }

  /** Returns 0 if the book has no cutoff. */
  static long getTimeMs(ProcessorContext context) {
    return context.getRow(TABLE, KEY).get().timeMs;
  }

  /** Returns the part of a new trade's signed {@code quantity} that the position lacks. */
  static long recordTrade(ProcessorContext context, long instrument, long quantity, long timeMs) {
    return timeMs < getTimeMs(context) ? 0 : quantity;
  }

  /** Returns the same for an amendment, and halts the book if the file may include it. */
  static long recordAmendment(
      ProcessorContext context, long instrument, long change, long timeMs, long tradeTimeMs) {
    ImportCutoff cutoff = context.getRow(TABLE, KEY).get();
    long quantity = recordTrade(context, instrument, change, timeMs);
    if (quantity != 0 && tradeTimeMs < cutoff.timeMs && timeMs <= cutoff.importTimeMs) {
      BookRows.haltBook(context);
    }
    return quantity;
  }
}

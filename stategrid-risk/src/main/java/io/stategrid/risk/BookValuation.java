package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * Records that a book without a limit has had a trade or an order. f50aa4d8 also wrote it for each
 * book whose {@link BookLimit#hasOrders} it had decided.
 *
 * @param oldestMarkSeconds 0 unless f50aa4d8 has written the row
 * @param outdated whether the book has had an order
 */
record BookValuation(int oldestMarkSeconds, boolean outdated) {
  static final Table<BookValuation> TABLE =
      Table.ofReplicasOnly("risk.book_valuations", BookValuation.class);
  static final BooleanField<BookValuation> OUTDATED = TABLE.getSchema().getBooleanField("outdated");

  static final long KEY = 0;
  private static final long HALT_KEY = 1;

  static Row<BookValuation> getRow(ProcessorContext context) {
    return context.getRow(TABLE, KEY);
  }

  /** The row exists while a book without a limit awaits its halt. */
  static Row<BookValuation> getHaltRow(ProcessorContext context) {
    return context.getRow(TABLE, HALT_KEY);
  }

  static void recordActivity(ProcessorContext context, boolean hasOrder) {
    Row<BookValuation> row = getRow(context);
    row.setBoolean(OUTDATED, hasOrder || row.getBoolean(OUTDATED));
  }
}

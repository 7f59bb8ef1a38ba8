package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * Exists once {@link OrderMigration} has finished with a book. A book without a limit has it only
 * after an order.
 *
 * @param oldestMarkSeconds unused; a stored component cannot be removed
 * @param outdated see {@link UnreservedOrders}
 */
record BookValuation(int oldestMarkSeconds, boolean outdated) {
  static final Table<BookValuation> TABLE =
      Table.ofReplicasOnly("risk.book_valuations", BookValuation.class);
  static final BooleanField<BookValuation> OUTDATED = TABLE.getSchema().getBooleanField("outdated");

  static final long KEY = 0;

  static Row<BookValuation> getRow(ProcessorContext context) {
    return context.getRow(TABLE, KEY);
  }

  static void resetRow(ProcessorContext context, boolean isOutdated) {
    getRow(context).setBoolean(OUTDATED, isOutdated);
  }
}

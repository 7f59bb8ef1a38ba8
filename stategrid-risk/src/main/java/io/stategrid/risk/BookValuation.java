package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.IntField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * Tells when a book's {@link OrderTotals} need a revaluation, because no update happens when a mark
 * expires. A book lacks this row until {@link OrderMigration} has finished with it. A book without
 * a limit has it only after an order; see {@link UnreservedOrders}.
 *
 * @param oldestMarkSeconds no later than the write time of each mark that is counted as valid
 * @param outdated whether the validity of a mark may have changed even so
 */
record BookValuation(int oldestMarkSeconds, boolean outdated) {
  static final Table<BookValuation> TABLE =
      Table.ofReplicasOnly("risk.book_valuations", BookValuation.class);
  static final IntField<BookValuation> OLDEST_MARK_SECONDS =
      TABLE.getSchema().getIntField("oldestMarkSeconds");
  static final BooleanField<BookValuation> OUTDATED = TABLE.getSchema().getBooleanField("outdated");

  static final long KEY = 0;

  static Row<BookValuation> getRow(ProcessorContext context) {
    return context.getRow(TABLE, KEY);
  }

  /** Creates the row, or starts it again before a revaluation of the whole book. */
  static void resetRow(ProcessorContext context, boolean isOutdated) {
    Row<BookValuation> row = getRow(context);
    row.setInt(OLDEST_MARK_SECONDS, Marks.getTimeSeconds(context));
    row.setBoolean(OUTDATED, isOutdated);
  }

  /** Records that open orders are valued at a valid mark from {@code markWriteSeconds}. */
  static void addMark(ProcessorContext context, int markWriteSeconds) {
    Row<BookValuation> row = getRow(context);
    if (row.exists() && markWriteSeconds - row.getInt(OLDEST_MARK_SECONDS) < 0) {
      row.setInt(OLDEST_MARK_SECONDS, markWriteSeconds);
    }
  }

  static boolean isOutdated(ProcessorContext context, Row<BookLimit> limit) {
    Row<BookValuation> row = getRow(context);
    return row.getBoolean(OUTDATED)
        || Marks.isExpired(context, row.getInt(OLDEST_MARK_SECONDS), limit);
  }
}

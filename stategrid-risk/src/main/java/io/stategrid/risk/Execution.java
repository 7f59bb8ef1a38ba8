package io.stategrid.risk;

import io.stategrid.BytesField;
import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import java.time.Duration;

/**
 * A row of {@link ExecutionIds}, or one fill that an earlier release has booked. The key of such a
 * fill is its execution id, or a string for each further leg.
 *
 * @param leg that fill's instrument and side; 0 in a row that was stored without them
 * @param childCount a stream's pages, a bucket's base rows (0 or 1), or a window's new streams
 * @param content the {@link StreamEntries} or {@link BucketEntries}
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
record Execution(long leg, int childCount, byte[] content) {
  private static final Schema<Execution> SCHEMA = Schema.of(Execution.class);
  static final LongField<Execution> LEG = SCHEMA.getLongField("leg");
  static final IntField<Execution> CHILD_COUNT = SCHEMA.getIntField("childCount");
  static final BytesField<Execution> CONTENT = SCHEMA.getBytesField("content");

  static Table<Execution> createTable(Duration retention) {
    return Table.ofReplicasOnly("risk.executions", Execution.class, retention);
  }

  /** Tells such a fill from a stream, which has a long key too, and is never empty. */
  static boolean isOfEarlierRelease(Row<Execution> row) {
    return row.exists() && row.getLength(CONTENT) == 0;
  }
}

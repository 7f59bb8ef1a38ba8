package io.stategrid.risk;

import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * What {@link ExecutionIds} keeps for a position that has had a fill. The row key is the
 * instrument.
 *
 * @param positionNumber stands for the instrument in the book's other rows; it starts at 1
 * @param splitCount the number of the position's buckets, less 1
 * @param firstWindow the window from which {@code load} counts
 * @param load the estimated bytes of the buckets' entries. It restarts when {@code firstWindow}
 *     expires, so there are as many buckets as the busiest retention period has needed.
 * @param streamlessWindow the last window with an id whose range had no stream, or 0
 */
record ExecutionIndex(
    int positionNumber, int splitCount, long firstWindow, long load, long streamlessWindow) {
  static final Table<ExecutionIndex> TABLE =
      Table.ofReplicasOnly("risk.execution_indexes", ExecutionIndex.class);

  private static final Schema<ExecutionIndex> SCHEMA = TABLE.getSchema();
  static final IntField<ExecutionIndex> POSITION_NUMBER = SCHEMA.getIntField("positionNumber");
  static final IntField<ExecutionIndex> SPLIT_COUNT = SCHEMA.getIntField("splitCount");
  static final LongField<ExecutionIndex> FIRST_WINDOW = SCHEMA.getLongField("firstWindow");
  static final LongField<ExecutionIndex> LOAD = SCHEMA.getLongField("load");
  static final LongField<ExecutionIndex> STREAMLESS_WINDOW =
      SCHEMA.getLongField("streamlessWindow");

  static Row<ExecutionIndex> getOrCreateRow(ProcessorContext context, long instrument) {
    Row<ExecutionIndex> row = context.getRow(TABLE, instrument);
    if (!row.exists()) {
      Row<ExecutionCounters> counters = ExecutionCounters.getRow(context);
      int positionNumber = Math.incrementExact(counters.getInt(ExecutionCounters.POSITION_COUNT));
      counters.setInt(ExecutionCounters.POSITION_COUNT, positionNumber);
      row.setInt(POSITION_NUMBER, positionNumber);
    }
    return row;
  }
}

package io.stategrid.risk;

import io.stategrid.IntField;
import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;

/**
 * What {@link ExecutionIds} keeps for a book.
 *
 * @param positionCount the highest {@link ExecutionIndex#positionNumber}
 * @param window the window whose row was last renewed
 * @param renewalTimeMs the partition time of that renewal
 */
record ExecutionCounters(int positionCount, long window, long renewalTimeMs) {
  static final Table<ExecutionCounters> TABLE =
      Table.ofReplicasOnly("risk.execution_counters", ExecutionCounters.class);
  static final IntField<ExecutionCounters> POSITION_COUNT =
      TABLE.getSchema().getIntField("positionCount");
  static final LongField<ExecutionCounters> WINDOW = TABLE.getSchema().getLongField("window");
  static final LongField<ExecutionCounters> RENEWAL_TIME_MS =
      TABLE.getSchema().getLongField("renewalTimeMs");

  static Row<ExecutionCounters> getRow(ProcessorContext context) {
    return context.getRow(TABLE, 0);
  }
}

package io.stategrid.risk;

import io.stategrid.BooleanField;
import io.stategrid.BytesField;
import io.stategrid.LongField;
import io.stategrid.Schema;
import io.stategrid.Table;
import java.time.Duration;

/**
 * A row of {@link ExecutionIds} or {@link ExecutionWindows}, or one fill that an earlier release
 * has booked. The key of such a fill is its execution id, or a string for each further leg.
 *
 * @param leg that fill's instrument and side; 0 in a row that was stored without them
 * @param hasBase for a delta, whether its bucket has a base
 * @param sharesBlock for a delta, whether the base may have one of its blocks
 * @param content an {@link ExecutionIdList}, or the partition time of a window's last renewal
 */
@SuppressWarnings("ArrayRecordComponent") // Declares a byte[] field of the schema.
record Execution(long leg, boolean hasBase, boolean sharesBlock, byte[] content) {
  private static final Schema<Execution> SCHEMA = Schema.of(Execution.class);
  static final LongField<Execution> LEG = SCHEMA.getLongField("leg");
  static final BooleanField<Execution> HAS_BASE = SCHEMA.getBooleanField("hasBase");
  static final BooleanField<Execution> SHARES_BLOCK = SCHEMA.getBooleanField("sharesBlock");
  static final BytesField<Execution> CONTENT = SCHEMA.getBytesField("content");

  static Table<Execution> createTable(Duration retention) {
    return Table.ofReplicasOnly("risk.executions", Execution.class, retention);
  }
}

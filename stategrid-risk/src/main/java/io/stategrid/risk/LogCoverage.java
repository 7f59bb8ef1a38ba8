package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * From when the {@link ExecutionLog} has all executions of a book. Earlier releases logged none,
 * and stored no time for them. See journal/decisions/limits-check.md.
 *
 * @param startTimeMs a wall time after the last execution that an earlier release has booked, or 0
 *     if it has booked none
 */
record LogCoverage(long startTimeMs) {
  static final Table<LogCoverage> TABLE =
      Table.ofReplicasOnly("risk.log_coverage", LogCoverage.class);

  private static final LongField<LogCoverage> START_TIME_MS =
      TABLE.getSchema().getLongField("startTimeMs");
  static final long KEY = 0;

  /** Records that the book's first execution is logged. */
  static void markComplete(ProcessorContext context) {
    context.getRow(TABLE, KEY).setLong(START_TIME_MS, 0);
  }

  /**
   * Returns whether an execution at or after {@code cutoffMs} may be neither in the log nor in a
   * gateway's statement. The first call for an upgraded book records its own time as the start.
   */
  static boolean mayLackExecutions(ProcessorContext context, long cutoffMs) {
    if (!BookRows.mayHaveTrades(context)) {
      return false;
    }
    Row<LogCoverage> row = context.getRow(TABLE, KEY);
    if (!row.exists()) {
      row.setLong(START_TIME_MS, hasIdsWithoutSource(context) ? context.getWallTimeMs() : 0);
    }
    return cutoffMs < row.getLong(START_TIME_MS);
  }

  /** A cutoff is within the retention, so each later execution still has its id. */
  private static boolean hasIdsWithoutSource(ProcessorContext context) {
    if (context.hasRows(PositionProcessors.READ_ONLY_TABLE)) {
      return true;
    }
    AtomicBoolean isFound = new AtomicBoolean();
    context.forEachRow(
        TradeProcessors.READ_ONLY_TABLE,
        trade -> {
          if (trade.getLong(TradeProcessors.TIME_MS) == 0
              && !StringKeys.isGatewayId(trade.getStringKey())) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }
}

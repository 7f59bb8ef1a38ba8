package io.stategrid.risk;

import io.stategrid.LongField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.TradeProcessors.Trade;
import java.util.Objects;

/** Tells which of a book's trades may have expired, also after a change of their retention. */
final class TradeExpiry {
  /**
   * Outlasts a restore, unlike {@link ProcessorContext#getMinExpiredAgeMs}. The row key is 0.
   *
   * @param retentionMs the retention at the last step of a source
   * @param horizonMs the horizon when that retention was last lengthened, or 0
   */
  record State(long retentionMs, long horizonMs) {}

  static final Table<State> TABLE = Table.ofReplicasOnly("risk.trade_expiry", State.class);

  private static final LongField<State> RETENTION_MS =
      TABLE.getSchema().getLongField("retentionMs");
  private static final LongField<State> HORIZON_MS = TABLE.getSchema().getLongField("horizonMs");

  private final Table<Trade> tradeTable;

  TradeExpiry(Table<Trade> tradeTable) {
    this.tradeTable = tradeTable;
  }

  /** Returns the wall time from which each booked trade still has its row. */
  long getHorizonMs(ProcessorContext context) {
    Row<State> state = context.getRow(TABLE, 0);
    long retentionMs = Math.min(getRetentionMs(context), context.getMinExpiredAgeMs(tradeTable));
    if (state.exists()) {
      retentionMs = Math.min(retentionMs, state.getLong(RETENTION_MS));
    }
    return Math.max(state.getLong(HORIZON_MS), context.getWallTimeMs() - retentionMs);
  }

  /** A longer retention restores no expired row, so it keeps the horizon. */
  void recordRetention(ProcessorContext context) {
    Row<State> state = context.getRow(TABLE, 0);
    long retentionMs = getRetentionMs(context);
    if (state.exists() && retentionMs > state.getLong(RETENTION_MS)) {
      state.setLong(HORIZON_MS, getHorizonMs(context));
    }
    if (retentionMs != state.getLong(RETENTION_MS)) {
      state.setLong(RETENTION_MS, retentionMs);
    }
  }

  private long getRetentionMs(ProcessorContext context) {
    return Objects.requireNonNull(context.getRetention(tradeTable)).toMillis();
  }
}

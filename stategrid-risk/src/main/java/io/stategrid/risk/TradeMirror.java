package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.BOOKED;
import static io.stategrid.risk.TradeProcessors.BUSTED;
import static io.stategrid.risk.TradeProcessors.INSTRUMENT;
import static io.stategrid.risk.TradeProcessors.QUANTITY;
import static io.stategrid.risk.TradeProcessors.REPORT_HASH;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.risk.TradeProcessors.Trade;
import org.jspecify.annotations.Nullable;

/**
 * The report processor's view of the trade and bust processors' rows, so that an execution id is
 * booked and busted once, whichever processors receive it. A venue may use the id for several
 * trades, so a row names the one that it mirrors: {@code tradeId} is that trade's report id.
 */
final class TradeMirror {
  private final Table<Trade> tradeTable;

  TradeMirror(Table<Trade> tradeTable) {
    this.tradeTable = tradeTable;
  }

  /** Returns the stored row, unless it is absent or mirrors another trade. */
  @Nullable Row<Trade> findTrade(
      ProcessorContext context, Value<ReportArguments> report, String executionId, String tradeId) {
    if (executionId.isEmpty()) {
      return null;
    }
    Row<Trade> row = getRow(context, report, executionId);
    int hash = row.getInt(REPORT_HASH);
    return row.exists() && (hash == 0 || hash == computeHash(tradeId)) ? row : null;
  }

  /**
   * Returns the row if the trade processor has booked it and no report has matched it yet. A row of
   * format version 1 or 2 does not say who booked it.
   */
  @Nullable Row<Trade> findDirectTrade(
      ProcessorContext context, Value<ReportArguments> report, String executionId, String tradeId) {
    Row<Trade> row = findTrade(context, report, executionId, tradeId);
    return row != null
            && (row.getBoolean(TradeProcessors.UNCOUNTED)
                || row.getInt(TradeProcessors.ORDER_HASH) != 0)
        ? row
        : null;
  }

  /** Returns whether the trade processor has counted {@code row} in the report's order. */
  static boolean isBookedForOrder(Row<Trade> row, Value<ReportArguments> report) {
    return row.getInt(TradeProcessors.ORDER_HASH)
        == computeHash(StringKeys.copyKey(report, ReportArguments.ORDER_ID));
  }

  /** Returns whether the bust processor has reversed a trade that a report has booked. */
  boolean isBusted(
      ProcessorContext context,
      Value<ReportArguments> report,
      String executionId,
      String tradeId,
      long quantity) {
    Row<Trade> row = findTrade(context, report, executionId, tradeId);
    return row != null
        && row.getBoolean(BUSTED)
        && row.getLong(QUANTITY) == quantity
        && (row.getInt(REPORT_HASH) != 0 || !row.getBoolean(BOOKED));
  }

  /** Returns whether {@code executionId} is not empty, and no trade is booked under it. */
  boolean isUnbooked(ProcessorContext context, Value<ReportArguments> report, String executionId) {
    return !executionId.isEmpty() && !getRow(context, report, executionId).getBoolean(BOOKED);
  }

  /** Replaces the row, which from then on mirrors this trade. */
  void storeTrade(
      ProcessorContext context,
      Value<ReportArguments> report,
      String executionId,
      String tradeId,
      long quantity,
      boolean isBooked,
      boolean isBusted,
      long sequence) {
    if (!executionId.isEmpty()) {
      Row<Trade> row = getRow(context, report, executionId);
      row.setLong(INSTRUMENT, report.getLong(ReportArguments.INSTRUMENT));
      row.setLong(QUANTITY, quantity);
      row.setBoolean(BOOKED, isBooked);
      row.setBoolean(BUSTED, isBusted);
      row.setLong(TradeProcessors.SEQUENCE, sequence);
      row.setBoolean(TradeProcessors.UNCOUNTED, false);
      row.setInt(TradeProcessors.ORDER_HASH, 0);
      row.setInt(REPORT_HASH, computeHash(tradeId));
    }
  }

  private Row<Trade> getRow(
      ProcessorContext context, Value<ReportArguments> report, String executionId) {
    return TradeProcessors.getLeg(
        context,
        tradeTable,
        new StringBuilder(executionId),
        report.getLong(ReportArguments.INSTRUMENT),
        report.getBoolean(ReportArguments.BUY) ? 1 : -1);
  }

  /** Returns {@link String#hashCode}, or 1 in place of 0, without allocating. */
  static int computeHash(CharSequence id) {
    int hash = 0;
    for (int index = 0; index < id.length(); index++) {
      hash = 31 * hash + id.charAt(index);
    }
    return hash == 0 ? 1 : hash;
  }
}

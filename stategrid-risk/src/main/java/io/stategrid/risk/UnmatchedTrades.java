package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.risk.ReportCopies.FirstReport;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Matches a call of the trade processor with a drop copy, whose execution id names another session.
 * Whichever is booked first leaves a row in {@link ReportCopies#TABLE} until its counterpart or its
 * original report arrives. The key has the ExecID, the instrument, the quantity and the price.
 */
final class UnmatchedTrades {
  private static final int DATE_LENGTH = 8;

  private UnmatchedTrades() {}

  /** Returns the update in which a drop copy has booked the trade, or else {@code sequence}. */
  static long claimTrade(ProcessorContext context, Value<TradeArguments> trade, long sequence) {
    Row<FirstReport> row =
        findRow(
            context,
            StringKeys.copyKey(trade, TradeArguments.EXECUTION_ID),
            trade.getLong(TradeArguments.INSTRUMENT),
            trade.getLong(TradeArguments.QUANTITY),
            trade.getLong(TradeArguments.PRICE));
    if (row == null) {
      return sequence;
    }
    int tradeDay = parseDay(context, StringKeys.copyKey(trade, TradeArguments.EXECUTION_ID));
    if (row.exists() && row.get().dropCopy() && row.get().tradeDay() == tradeDay) {
      long copySequence = row.get().sequence();
      row.delete();
      return copySequence;
    }
    row.set(new FirstReport(0, tradeDay, false, false, sequence, 0));
    return sequence;
  }

  /** Returns the row, present or absent, of a reported trade; or null if it can have none. */
  static @Nullable Row<FirstReport> findRow(
      ProcessorContext context, Value<ReportArguments> report) {
    long quantity = report.getLong(ReportArguments.TRADE_QUANTITY);
    return report.getEnum(ReportArguments.TYPE) != ReportType.TRADE
        ? null
        : findRow(
            context,
            StringKeys.copyKey(report, ReportArguments.EXECUTION_ID),
            report.getLong(ReportArguments.INSTRUMENT),
            report.getBoolean(ReportArguments.BUY) ? quantity : -quantity,
            report.getLong(ReportArguments.TRADE_PRICE));
  }

  /** Returns null unless {@code id}, which it overwrites, is {@code SESSION/TradeDate/ExecID}. */
  private static @Nullable Row<FirstReport> findRow(
      ProcessorContext context, StringBuilder id, long instrument, long quantity, long price) {
    int separatorIndex = id.lastIndexOf("/");
    if (id.indexOf("FIX") != 0 || separatorIndex <= DATE_LENGTH) {
      return null;
    }
    int hash = TradeMirror.computeHash(id.delete(0, separatorIndex));
    StringBuilder key = StringKeys.appendLeg(StringKeys.formatKey(hash), instrument, quantity);
    return context.getRow(
        ReportCopies.TABLE, key.append(' ').append(quantity).append(' ').append(price));
  }

  /** An id without a TradeDate counts as today's. */
  private static int parseDay(ProcessorContext context, StringBuilder id) {
    int endIndex = id.lastIndexOf("/");
    int today = (int) TimeUnit.MILLISECONDS.toDays(context.getWallTimeMs());
    try {
      String date = id.substring(endIndex - DATE_LENGTH, endIndex);
      return date.endsWith("/")
          ? today
          : (int) LocalDate.parse(date, DateTimeFormatter.BASIC_ISO_DATE).toEpochDay();
    } catch (DateTimeParseException _) {
      return today;
    }
  }
}

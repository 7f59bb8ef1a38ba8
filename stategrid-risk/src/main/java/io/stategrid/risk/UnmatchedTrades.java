package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.risk.ReportCopies.FirstReport;
import java.lang.System.Logger.Level;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Matches a call of the trade processor with a report whose execution id names another session.
 * Whichever is booked first leaves a row in {@link ReportCopies#TABLE} until its counterpart or a
 * second session's report arrives. The key has the ExecID, the instrument, the quantity and the
 * price.
 */
final class UnmatchedTrades {
  /** {@code SESSION/TradeDate/ExecID}, where the session and the ExecID may contain slashes. */
  private static final Pattern EXECUTION_ID = Pattern.compile("FIX.*?/([0-9]{8}|)/(.+)");

  private UnmatchedTrades() {}

  /**
   * Returns the update in which a report has booked the trade, or else {@code sequence}. Without
   * the same OrderID and day, the report may be another trade, which halts the book.
   */
  static long claimTrade(ProcessorContext context, Value<TradeArguments> trade, long sequence) {
    Matcher id = parseId(StringKeys.copyKey(trade, TradeArguments.EXECUTION_ID));
    if (id == null) {
      return sequence;
    }
    TradeArguments values = trade.get();
    Row<FirstReport> row =
        getRow(context, id, values.instrument(), values.quantity(), values.price());
    int tradeDay = parseDay(context, id.group(1));
    Row<OrderState> order =
        values.orderId().isEmpty() ? null : OrderRows.getState(context, values.orderId());
    long venueOrderId = order == null ? 0 : order.getLong(OrderState.VENUE_ORDER_ID);
    boolean isReserved = order != null && order.getBoolean(OrderState.RESERVED);
    FirstReport copy = row.exists() ? row.get() : null;
    if (copy != null
        && (copy.dropCopy()
            ? copy.tradeDay() == tradeDay || !copy.hasOtherOrderId(venueOrderId)
            : copy.sessionId() != 0 && copy.canBeSameTrade(tradeDay, venueOrderId, isReserved))) {
      if (copy.tradeDay() == tradeDay && copy.hasOrderId(venueOrderId)) {
        row.delete();
        return copy.sequence();
      }
      Row<BookLimit> limit = BookRows.getLimitRow(context);
      if (limit.exists()) {
        limit.setBoolean(BookLimit.HALTED, true);
        BookRows.writeLimitSequence(limit, sequence);
        logHalt(context.getRoutingKey(), values);
      }
    }
    row.set(new FirstReport(0, tradeDay, false, isReserved, sequence, 0, venueOrderId));
    return sequence;
  }

  /** Returns the row, present or absent, of a reported trade; or null if it can have none. */
  static @Nullable Row<FirstReport> findRow(
      ProcessorContext context, Value<ReportArguments> report) {
    Matcher id = parseId(StringKeys.copyKey(report, ReportArguments.EXECUTION_ID));
    long quantity = report.getLong(ReportArguments.TRADE_QUANTITY);
    return id == null || report.getEnum(ReportArguments.TYPE) != ReportType.TRADE
        ? null
        : getRow(
            context,
            id,
            report.getLong(ReportArguments.INSTRUMENT),
            report.getBoolean(ReportArguments.BUY) ? quantity : -quantity,
            report.getLong(ReportArguments.TRADE_PRICE));
  }

  /** Uses another thread, because a blocked log would block the member. */
  private static void logHalt(long book, TradeArguments trade) {
    Thread.startVirtualThread(() ->
        System.getLogger(UnmatchedTrades.class.getName())
            .log(
                Level.ERROR,
                "halting book="
                    + book
                    + ": a report with another execution id may have booked trade="
                    + trade));
  }

  /** Returns null for an id of another form, and allocates only for that of a FIX session. */
  private static @Nullable Matcher parseId(StringBuilder id) {
    Matcher matcher = id.indexOf("FIX") == 0 ? EXECUTION_ID.matcher(id.toString()) : null;
    return matcher != null && matcher.matches() ? matcher : null;
  }

  private static Row<FirstReport> getRow(
      ProcessorContext context, Matcher id, long instrument, long quantity, long price) {
    String text = instrument + " " + quantity + " " + price + " " + id.group(2);
    return context.getRow(
        ReportCopies.TABLE,
        UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString());
  }

  /** An id without a TradeDate counts as today's. */
  private static int parseDay(ProcessorContext context, String date) {
    int today = (int) TimeUnit.MILLISECONDS.toDays(context.getWallTimeMs());
    try {
      return date.isEmpty()
          ? today
          : (int) LocalDate.parse(date, DateTimeFormatter.BASIC_ISO_DATE).toEpochDay();
    } catch (DateTimeParseException _) {
      return today;
    }
  }
}

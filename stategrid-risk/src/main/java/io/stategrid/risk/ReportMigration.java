package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.risk.ReportProcessor.Report;
import io.stategrid.risk.TradeProcessors.Trade;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Creates the {@link TradeMirror} row of a trade that the FIX gateway reported in format version 2,
 * which wrote none. The report's key is a digest of the order id, the instrument and the ExecID.
 */
final class ReportMigration {
  /** Any declared retention is at least this long. */
  private static final Table<Report> READ_ONLY_TABLE =
      Table.ofReplicasOnly("risk.reports", Report.class, Duration.ofMillis(1));

  private ReportMigration() {}

  /**
   * Fills in {@code trade} if it is absent and such a report has the execution in {@code
   * arguments}.
   */
  static void migrateTrade(
      ProcessorContext context, Value<TradeArguments> arguments, Row<Trade> trade) {
    if (trade.exists() || arguments.getLength(TradeArguments.ORDER_ID) == 0) {
      return;
    }
    // Only an order that a report has acknowledged can have one.
    CharSequence orderId = StringKeys.copyKey(arguments, TradeArguments.ORDER_ID);
    String reportId =
        OrderRows.getState(context, orderId).getBoolean(OrderState.ACKNOWLEDGED)
            ? findReportId(arguments.get())
            : null;
    if (reportId == null) {
      return;
    }
    Row<Report> row = context.getRow(READ_ONLY_TABLE, reportId);
    Report report = row.exists() ? row.get() : null;
    if (report != null && report.tradeId().isEmpty() && report.executionId().isEmpty()) {
      trade.setLong(TradeProcessors.INSTRUMENT, arguments.getLong(TradeArguments.INSTRUMENT));
      trade.setLong(
          TradeProcessors.QUANTITY,
          report.busted() ? arguments.getLong(TradeArguments.QUANTITY) : report.quantity());
      trade.setBoolean(TradeProcessors.BOOKED, report.applied());
      trade.setBoolean(TradeProcessors.BUSTED, report.busted());
      trade.setInt(TradeProcessors.REPORT_HASH, TradeMirror.computeHash(reportId));
    }
  }

  /**
   * Returns null unless the execution id is {@code SESSION/TradeDate/ExecID}, with the order's
   * session.
   */
  private static @Nullable String findReportId(TradeArguments trade) {
    String executionId = trade.executionId();
    for (int index = executionId.indexOf('/');
        index >= 0;
        index = executionId.indexOf('/', index + 1)) {
      String sessionName = executionId.substring(0, index);
      String rest = executionId.substring(index + 1);
      if ((trade.orderId().startsWith(sessionName + "/")
              || trade.orderId().startsWith(sessionName + "#"))
          && rest.matches("([0-9]{8})?/.+")) {
        String text =
            trade.orderId()
                + '\u0001'
                + trade.instrument()
                + '\u0001'
                + rest.substring(rest.indexOf('/') + 1);
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
      }
    }
    return null;
  }
}

package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.AMENDMENT_TIME_MS;
import static io.stategrid.risk.TradeProcessors.BOOKED;
import static io.stategrid.risk.TradeProcessors.BUSTED;
import static io.stategrid.risk.TradeProcessors.QUANTITY;
import static io.stategrid.risk.TradeProcessors.TIME_MS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.BytesField;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.risk.TradeProcessors.Trade;
import java.time.Duration;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;

/** Finds the executions that the gateway of an earlier release has booked. They have no time. */
final class StoredExecutions {
  /**
   * A report of 1d28820 or f50aa4d8, which also stored a {@link Trade}. The row key is a digest of
   * the order id, the instrument and the ExecID.
   *
   * @param tradeDay the trade's epoch day, or 0
   * @param tradeId empty unless the report is a correction
   * @param executionId empty while the report has no {@link Trade}
   */
  record Report(
      boolean applied,
      boolean busted,
      long quantity,
      long cumulativeQuantity,
      int tradeDay,
      String tradeId,
      boolean rewritten,
      boolean hasQuantity,
      boolean counted,
      long sequence,
      String executionId,
      long price) {}

  private static final BytesField<Report> EXECUTION_ID =
      Schema.of(Report.class).getBytesField("executionId");

  private final Table<Trade> tradeTable;
  private final Table<Report> reportTable;

  StoredExecutions(Table<Trade> tradeTable, Duration retention) {
    this.tradeTable = tradeTable;
    reportTable = Table.ofReplicasOnly("risk.reports", Report.class, retention);
  }

  Table<Report> getReportTable() {
    return reportTable;
  }

  /** Makes {@code trade} describe what an earlier release has left of it in the position. */
  void migrateTrade(
      ProcessorContext context,
      Row<BookSource> source,
      OrderReport report,
      String executionId,
      Row<Trade> trade) {
    if (isReplaced(context, report)) {
      discardStoredRow(trade);
      return;
    }
    // The older keys lack the date, so they must not match a later trade.
    if (trade.exists()
        || !source.getBoolean(BookSource.UPGRADED)
        || !(report.isAmendment() || precedesSource(source, report))) {
      return;
    }
    Row<Trade> undated =
        ReportedExecutions.getRow(context, tradeTable, report.source(), "", executionId, report);
    if (undated.exists() && undated.getLong(TIME_MS) == 0) {
      undated.setLong(TIME_MS, report.timeMs());
      copyTrade(undated, trade);
      return;
    }
    Row<Report> row = context.getRow(reportTable, findReportId(context, report, executionId));
    if (row.exists() && isUnclaimedTrade(row.get(), report)) {
      row.setString(EXECUTION_ID, executionId);
      trade.setLong(TradeProcessors.INSTRUMENT, report.instrument());
      trade.setLong(QUANTITY, row.get().quantity() != 0 ? row.get().quantity() : report.getSide());
      trade.setBoolean(BOOKED, row.get().applied());
      trade.setBoolean(BUSTED, row.get().quantity() == 0);
    }
  }

  /** f4c13b4 stored a correction as a bust, and as a trade with the correction's id. */
  static void migrateCorrection(
      ProcessorContext context, OrderReport report, Row<Trade> correction, Row<Trade> trade) {
    if (!isReplaced(context, report)
        && correction.getBoolean(BOOKED)
        && (!trade.exists() || trade.getBoolean(BUSTED))) {
      copyTrade(correction, trade);
      ImportCutoff.recordTrade(
          context,
          report.instrument(),
          trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY),
          report.timeMs());
    }
  }

  /**
   * Returns whether a new amendment may name a trade that f4c13b4 has stored as busted and
   * corrected.
   */
  static boolean mayHideCorrection(
      Row<BookSource> source, OrderReport amendment, Row<Trade> trade) {
    return trade.getBoolean(BUSTED)
        && trade.getLong(AMENDMENT_TIME_MS) == 0
        && (trade.getLong(TIME_MS) == 0 || amendment.type() == ReportType.CORRECTION)
        && !precedesSource(source, amendment);
  }

  /**
   * Returns whether f50aa4d8 may have booked the bust, which it stored on no row of a trade that
   * f4c13b4 had booked.
   *
   * @param reference the row that the bust names
   */
  boolean mayBeBooked(
      ProcessorContext context, Row<BookSource> source, OrderReport bust, Row<Trade> reference) {
    return reference.getBoolean(BOOKED)
        && reference.getLength(TradeProcessors.TRADE_ID) > 0
        && isUnlogged(context, source, bust)
        && context.hasRows(reportTable);
  }

  /** Returns whether the position may include an amendment that the {@link ExecutionLog} lacks. */
  static boolean isUnlogged(
      ProcessorContext context, Row<BookSource> source, OrderReport amendment) {
    return source.getBoolean(BookSource.UPGRADED)
        && precedesSource(source, amendment)
        && !isReplaced(context, amendment);
  }

  /**
   * Returns whether an import of an earlier release, which stored no cutoff, may include an unknown
   * execution. One that is not resent is new if it follows the last write of its mark, which each
   * import renewed. That time proves nothing for a flat position, which a file may have omitted,
   * and f4c13b4 did not store it.
   */
  static boolean mayBeImported(
      ProcessorContext context, Row<BookSource> source, OrderReport report) {
    Row<Position> position = context.getRow(Position.TABLE, report.instrument());
    if (isReplaced(context, report)) {
      return false;
    }
    if (position.getLong(Position.QUANTITY) != 0
        && position.getInt(Position.FILL_CHECKSUM) == 0
        && !source.getBoolean(BookSource.UPGRADED)) {
      // Only an earlier release has loaded a quantity without a cutoff.
      source.setBoolean(BookSource.UPGRADED, true);
    }
    return source.getBoolean(BookSource.UPGRADED)
        && (report.resent() || report.isAmendment() || !followsLastImport(context, report))
        && precedesSource(source, report)
        && BookRows.getExposureRow(context).exists();
  }

  /** Does the same for an amendment that would change a trade which an earlier release booked. */
  static boolean mayBeImported(
      ProcessorContext context, Row<BookSource> source, OrderReport amendment, Row<Trade> trade) {
    long quantity = amendment.type() == ReportType.BUST ? 0 : amendment.getSignedQuantity();
    return isUnlogged(context, source, amendment)
        && !trade.getBoolean(TradeProcessors.AWAITS_REPORT)
        && !trade.getBoolean(BUSTED)
        && trade.getLong(QUANTITY) != quantity
        && !followsLastImport(context, amendment);
  }

  private static boolean followsLastImport(ProcessorContext context, OrderReport report) {
    Row<Position> position = context.getRow(Position.TABLE, report.instrument());
    long markWriteSeconds = Integer.toUnsignedLong(position.getInt(Position.MARK_WRITE_SECONDS));
    return markWriteSeconds != 0
        && position.getLong(Position.QUANTITY) != 0
        && report.timeMs() / 1000 > markWriteSeconds;
  }

  /** Keeps {@link #mayBeImported} true after a trade that precedes the first statement. */
  static void discardWriteTimeIfFlat(Row<BookSource> source, Row<Position> position) {
    if (source.getBoolean(BookSource.UPGRADED)
        && source.getLong(BookSource.CUTOFF_MS) == 0
        && source.getLong(BookSource.CURSOR_MS) == 0
        && position.getLong(Position.QUANTITY) == 0) {
      position.setInt(Position.MARK_WRITE_SECONDS, 0);
    }
  }

  /** An import has replaced whatever an earlier release booked, unless a report has logged it. */
  private static boolean isReplaced(ProcessorContext context, OrderReport report) {
    return ImportCutoff.getCutoff(context, report.instrument()).timeMs() != 0;
  }

  private static boolean precedesSource(Row<BookSource> source, OrderReport report) {
    return report.timeMs() <= source.getLong(BookSource.CREATE_TIME_MS);
  }

  /** The row stays, because the further legs of its id are found through it. */
  private static void discardStoredRow(Row<Trade> trade) {
    if (trade.exists() && trade.getLong(TIME_MS) == 0 && trade.getLong(AMENDMENT_TIME_MS) == 0) {
      trade.setBoolean(BOOKED, false);
      trade.setBoolean(BUSTED, false);
    }
  }

  private static void copyTrade(Row<Trade> source, Row<Trade> target) {
    target.setLong(TradeProcessors.INSTRUMENT, source.getLong(TradeProcessors.INSTRUMENT));
    target.setLong(QUANTITY, source.getLong(QUANTITY));
    target.setBoolean(BOOKED, source.getBoolean(BOOKED));
    target.setBoolean(BUSTED, source.getBoolean(BUSTED));
  }

  /** The key has the order's first id, which the report of a replaced order lacks. */
  private String findReportId(ProcessorContext context, OrderReport report, String executionId) {
    String reportId = computeReportId(report.orderId(), report, executionId);
    if (context.getRow(reportTable, reportId).exists()
        || (!report.orderId().isEmpty()
            && OrderRows.getState(context, report.orderId()).getBoolean(OrderState.RESERVED))) {
      return reportId;
    }
    Map<String, Report> reportsById = new HashMap<>();
    context.forEachRow(reportTable, row -> reportsById.put(row.getStringKey(), row.get()));
    reportsById.values().removeIf(stored -> !isUnclaimedTrade(stored, report));
    SortedSet<String> orderIds = new TreeSet<>();
    if (!reportsById.isEmpty()) {
      context.forEachRow(OpenOrder.TABLE, row -> orderIds.add(row.getStringKey()));
      context.forEachRow(OrderState.CLOSED_TABLE, row -> orderIds.add(row.getStringKey()));
    }
    return orderIds.stream()
        .filter(orderId -> BookSources.isOwner(context, report.source(), orderId))
        .map(orderId -> computeReportId(orderId, report, executionId))
        .filter(reportsById::containsKey)
        .findFirst()
        .orElse(reportId);
  }

  private static boolean isUnclaimedTrade(Report stored, OrderReport report) {
    return stored.tradeId().isEmpty()
        && stored.executionId().isEmpty()
        && stored.quantity() * report.getSide() >= 0
        && (stored.tradeDay() == 0
            || LocalDate.ofEpochDay(stored.tradeDay())
                .format(DateTimeFormatter.BASIC_ISO_DATE)
                .equals(report.tradeDate()));
  }

  private static String computeReportId(String orderId, OrderReport report, String executionId) {
    String text = orderId + '\u0001' + report.instrument() + '\u0001' + executionId;
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }
}

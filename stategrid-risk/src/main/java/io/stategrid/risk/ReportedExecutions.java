package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.AMENDMENT_TIME_MS;
import static io.stategrid.risk.TradeProcessors.BOOKED;
import static io.stategrid.risk.TradeProcessors.BUSTED;
import static io.stategrid.risk.TradeProcessors.INSTRUMENT;
import static io.stategrid.risk.TradeProcessors.QUANTITY;
import static io.stategrid.risk.TradeProcessors.REPORTED_QUANTITY;
import static io.stategrid.risk.TradeProcessors.STATEMENT_ID;
import static io.stategrid.risk.TradeProcessors.TIME_MS;
import static io.stategrid.risk.TradeProcessors.TRADE_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.TradeProcessors.Trade;
import java.time.Duration;
import java.util.UUID;

/** Books each execution of a source once, under {@code SOURCE/TRADE_DATE/EXECUTION_ID}. */
final class ReportedExecutions {
  /**
   * The effect of an execution.
   *
   * @param quantity the signed change of its trade's quantity
   */
  record Booking(RiskStatus status, long quantity) {}

  private static final Booking DUPLICATE = new Booking(RiskStatus.DUPLICATE, 0);
  private static final Booking UNKNOWN_TRADE = new Booking(RiskStatus.UNKNOWN_TRADE, 0);
  private static final Booking ID_REUSED = new Booking(RiskStatus.EXECUTION_ID_REUSED, 0);

  /** Leaves room for {@link StringKeys#appendLeg}. */
  private static final int MAX_ID_LENGTH = Limits.MAX_KEY_LENGTH - 22;

  private final Table<Trade> tradeTable;
  private final long retentionMs;
  private final StoredExecutions stored;

  ReportedExecutions(Table<Trade> tradeTable, Duration retention, StoredExecutions stored) {
    this.tradeTable = tradeTable;
    this.retentionMs = retention.toMillis();
    this.stored = stored;
  }

  Booking bookExecution(
      ProcessorContext context, Row<BookSource> source, OrderReport report, long sequence) {
    return report.isAmendment()
        ? bookAmendment(context, source, report, sequence)
        : bookTrade(context, source, report, sequence);
  }

  /** Returns {@code DUPLICATE} if any source or the position file has the copy's execution. */
  RiskStatus compareCopy(ProcessorContext context, OrderReport copy) {
    boolean isBust = copy.type() == ReportType.BUST;
    String executionId = isBust ? copy.referenceId() : copy.executionId();
    for (String name : BookSources.listNames(context)) {
      Row<Trade> row = getRow(context, tradeTable, name, copy.tradeDate(), executionId, copy);
      if (isBust && row.getLength(TRADE_ID) > 0) {
        row = getRow(context, tradeTable, name, copy.tradeDate(), row.getString(TRADE_ID), copy);
      }
      if (isBust
          ? row.getBoolean(BUSTED)
          : row.exists() && row.getLong(REPORTED_QUANTITY) == copy.getSignedQuantity()) {
        return RiskStatus.DUPLICATE;
      }
    }
    return copy.isExecution() && copy.timeMs() >= ImportCutoff.getTimeMs(context)
        ? RiskStatus.UNKNOWN_TRADE
        : RiskStatus.DUPLICATE;
  }

  /** Returns the number of live trades that the source's current statement should have listed. */
  static long countOmittedTrades(ProcessorContext context, Row<BookSource> source, String name) {
    long[] count = {source.getLong(BookSource.DUE_COUNT)};
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    if (count[0] > 0 && fileTimeMs != 0) {
      context.forEachRow(
          TradeProcessors.READ_ONLY_TABLE,
          trade -> {
            if (isDue(source, trade)
                && trade.getLong(TIME_MS) >= fileTimeMs
                && BookSources.hasPrefix(trade.getStringKey(), name)) {
              count[0]--;
            }
          });
    }
    return count[0];
  }

  static Row<Trade> getRow(
      ProcessorContext context,
      Table<Trade> table,
      String source,
      String tradeDate,
      String executionId,
      OrderReport report) {
    String key = source + "/" + tradeDate + "/" + executionId + (report.isSummary() ? "\0M" : "");
    byte[] bytes = key.getBytes(UTF_8);
    if (bytes.length > MAX_ID_LENGTH) {
      key = source + "/" + UUID.nameUUIDFromBytes(bytes);
    }
    return TradeProcessors.getLeg(
        context, table, new StringBuilder(key), report.instrument(), report.getSide());
  }

  private Row<Trade> getRow(ProcessorContext context, OrderReport report, String executionId) {
    return getRow(context, tradeTable, report.source(), report.tradeDate(), executionId, report);
  }

  private Booking bookTrade(
      ProcessorContext context, Row<BookSource> source, OrderReport report, long sequence) {
    Row<Trade> trade = getRow(context, report, report.executionId());
    long quantity = report.getSignedQuantity();
    if (trade.getLong(TIME_MS) != 0) {
      if (trade.getLength(TRADE_ID) > 0 || trade.getLong(REPORTED_QUANTITY) != quantity) {
        return ID_REUSED;
      }
      if (report.statementId() != 0 && isUnlisted(source, trade)) {
        OpenAmounts.addValue(source, BookSource.UNLISTED_COUNT, -1);
        OpenAmounts.addValue(source, BookSource.DUE_COUNT, isDue(source, trade) ? -1 : 0);
        trade.setLong(STATEMENT_ID, 0);
      }
      return DUPLICATE;
    }
    stored.migrateTrade(context, source, report, report.executionId(), trade);
    if (trade.getBoolean(BOOKED)) {
      // A later import must add this trade to its file if it follows the cutoff.
      long storedQuantity = trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY);
      ImportCutoff.recordTrade(context, report.instrument(), storedQuantity, report.timeMs());
      recordReport(trade, report);
      return DUPLICATE;
    }
    if (!report.isSummary() && mayBeInPosition(context, source, report)) {
      return UNKNOWN_TRADE;
    }
    recordReport(trade, report);
    trade.setLong(QUANTITY, quantity);
    trade.setBoolean(BOOKED, true);
    trade.setInt(TradeProcessors.ORDER_HASH, (int) report.venueOrderId());
    if (isBookedByOtherSource(context, report)) {
      BookRows.haltBook(context);
    }
    if (!report.isSummary()) {
      if (report.statementId() == 0 && report.timeMs() >= source.getLong(BookSource.CUTOFF_MS)) {
        trade.setLong(STATEMENT_ID, source.getLong(BookSource.STATEMENT_ID));
        OpenAmounts.addValue(source, BookSource.UNLISTED_COUNT, 1);
        // The next statement must start early enough to list it.
        source.setLong(
            BookSource.CURSOR_MS, Math.min(source.getLong(BookSource.CURSOR_MS), report.timeMs()));
      }
      changePosition(
          context,
          source,
          report,
          ImportCutoff.recordTrade(context, report.instrument(), quantity, report.timeMs()),
          sequence);
    }
    return new Booking(RiskStatus.APPLIED, quantity);
  }

  /** Returns whether the trade may be a drop copy that is not marked as one. */
  private boolean isBookedByOtherSource(ProcessorContext context, OrderReport trade) {
    return trade.venueOrderId() != 0
        && BookSources.listNames(context).stream()
            .filter(name -> !name.equals(trade.source()))
            .map(name ->
                getRow(context, tradeTable, name, trade.tradeDate(), trade.executionId(), trade)
                    .get())
            .anyMatch(other ->
                other.reportedQuantity() == trade.getSignedQuantity()
                    && other.orderHash() == (int) trade.venueOrderId());
  }

  /** The newest amendment sets the trade's quantity, in whichever order they arrive. */
  private Booking bookAmendment(
      ProcessorContext context, Row<BookSource> source, OrderReport report, long sequence) {
    boolean isBust = report.type() == ReportType.BUST;
    boolean isLive = report.statementId() == 0;
    String tradeId = report.referenceId();
    Row<Trade> trade = getRow(context, report, tradeId);
    if (trade.getLength(TRADE_ID) > 0) {
      tradeId = trade.getString(TRADE_ID);
      trade = getRow(context, report, tradeId);
    }
    stored.migrateTrade(context, source, report, tradeId, trade);
    Row<Trade> correction = isBust ? trade : getRow(context, report, report.executionId());
    boolean isKnown = isBust ? trade.getBoolean(BUSTED) : correction.getLong(TIME_MS) != 0;
    if (!isBust && !isKnown) {
      StoredExecutions.migrateCorrection(context, source, report, correction, trade);
    }
    if (!trade.getBoolean(BOOKED) && !trade.getBoolean(BUSTED)) {
      // A statement that omits the trade shows that it is older, and so is in the position.
      if (isLive
          || !isBust
          || report.tradeQuantity() == 0
          || mayBeInPosition(context, source, report)) {
        return report.isSummary() && !isLive ? DUPLICATE : UNKNOWN_TRADE;
      }
      trade.setLong(INSTRUMENT, report.instrument());
      trade.setLong(QUANTITY, report.getSignedQuantity());
    }
    if (isBust && isKnown) {
      return StoredExecutions.mayHideCorrection(source, report, trade) ? UNKNOWN_TRADE : DUPLICATE;
    }
    if (!isBust) {
      if (report.executionId().equals(tradeId)
          || (isKnown
              && (!correction.getString(TRADE_ID).equals(tradeId)
                  || correction.getLong(REPORTED_QUANTITY) != report.getSignedQuantity()))) {
        return ID_REUSED;
      }
      recordReport(correction, report);
      correction.setLong(QUANTITY, report.getSide());
      correction.setString(TRADE_ID, tradeId);
    }
    // A statement repeats its corrections, because only their order tells equal times apart.
    long newestTimeMs = trade.getLong(AMENDMENT_TIME_MS);
    if ((isKnown && isLive)
        || (!isBust && report.timeMs() < newestTimeMs)
        || (trade.getBoolean(BUSTED) && (newestTimeMs == 0 || report.timeMs() == newestTimeMs))) {
      return DUPLICATE;
    }
    long quantity = isBust ? 0 : report.getSignedQuantity();
    long change =
        Math.subtractExact(quantity, trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY));
    trade.setLong(AMENDMENT_TIME_MS, Math.max(newestTimeMs, report.timeMs()));
    trade.setBoolean(BUSTED, quantity == 0);
    if (quantity != 0) {
      trade.setLong(QUANTITY, quantity); // Its sign is the row's side.
    }
    if (isKnown && change == 0) {
      return DUPLICATE;
    }
    if (!report.isSummary()) {
      changePosition(
          context,
          source,
          report,
          ImportCutoff.recordAmendment(
              context, report.instrument(), change, report.timeMs(), trade.getLong(TIME_MS)),
          sequence);
    }
    return new Booking(RiskStatus.APPLIED, change);
  }

  /**
   * Returns whether an execution without a row may have been booked, or imported without a cutoff.
   */
  private boolean mayBeInPosition(
      ProcessorContext context, Row<BookSource> source, OrderReport report) {
    boolean mayHaveExpired =
        report.timeMs() < context.getWallTimeMs() - retentionMs
            && (source.getBoolean(BookSource.UPGRADED)
                || BookSources.getFirstRegistrationMs(context)
                    < context.getWallTimeMs() - retentionMs);
    return report.timeMs() >= source.getLong(BookSource.CUTOFF_MS)
        && (mayHaveExpired || StoredExecutions.mayBeImported(context, source, report));
  }

  private static boolean isUnlisted(Row<BookSource> source, Row<Trade> trade) {
    return trade.getLong(STATEMENT_ID)
        >= Math.max(1, source.getLong(BookSource.CUTOFF_STATEMENT_ID));
  }

  private static boolean isDue(Row<BookSource> source, Row<Trade> trade) {
    return isUnlisted(source, trade)
        && trade.getLong(STATEMENT_ID) < source.getLong(BookSource.STATEMENT_ID);
  }

  private static void recordReport(Row<Trade> row, OrderReport report) {
    row.setLong(INSTRUMENT, report.instrument());
    row.setLong(TIME_MS, report.timeMs());
    row.setLong(REPORTED_QUANTITY, report.getSignedQuantity());
  }

  private static void changePosition(
      ProcessorContext context,
      Row<BookSource> source,
      OrderReport report,
      long quantity,
      long sequence) {
    Row<Position> position = context.getRow(Position.TABLE, report.instrument());
    StoredExecutions.discardWriteTimeIfFlat(source, position);
    PositionRows.addTrade(context, position, quantity, report.tradePrice(), sequence);
  }
}

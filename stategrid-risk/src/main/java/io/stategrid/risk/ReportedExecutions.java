package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.AMENDMENT_TIME_MS;
import static io.stategrid.risk.TradeProcessors.AWAITS_REPORT;
import static io.stategrid.risk.TradeProcessors.BOOKED;
import static io.stategrid.risk.TradeProcessors.BUSTED;
import static io.stategrid.risk.TradeProcessors.INSTRUMENT;
import static io.stategrid.risk.TradeProcessors.LACKS_ORDER;
import static io.stategrid.risk.TradeProcessors.QUANTITY;
import static io.stategrid.risk.TradeProcessors.REPORTED_QUANTITY;
import static io.stategrid.risk.TradeProcessors.TIME_MS;
import static io.stategrid.risk.TradeProcessors.TRADE_ID;
import static io.stategrid.risk.TradeProcessors.VERSIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.TradeProcessors.Trade;
import java.util.Map;
import java.util.UUID;

/** Books each execution of a source once, under {@code SOURCE/TRADE_DATE/EXECUTION_ID}. */
final class ReportedExecutions {
  /**
   * The effect of an execution.
   *
   * @param quantity the signed change of its trade's quantity. For a duplicate in a statement, it
   *     is the quantity that was booked without an order.
   * @param isFirstLiveReport whether it is a duplicate of a trade that only statements have listed
   */
  record Booking(RiskStatus status, long quantity, boolean isFirstLiveReport) {
    Booking(RiskStatus status, long quantity) {
      this(status, quantity, false);
    }
  }

  private static final Booking DUPLICATE = new Booking(RiskStatus.DUPLICATE, 0);
  private static final Booking UNKNOWN_TRADE = new Booking(RiskStatus.UNKNOWN_TRADE, 0);
  private static final Booking ID_REUSED = new Booking(RiskStatus.EXECUTION_ID_REUSED, 0);

  /** Leaves room for {@link StringKeys#appendLeg}. */
  private static final int MAX_ID_LENGTH = Limits.MAX_KEY_LENGTH - 22;

  private static final String SUMMARY_SUFFIX = "\0M";

  private final Table<Trade> tradeTable;
  private final TradeExpiry expiry;
  private final StoredExecutions stored;

  ReportedExecutions(Table<Trade> tradeTable, TradeExpiry expiry, StoredExecutions stored) {
    this.tradeTable = tradeTable;
    this.expiry = expiry;
    this.stored = stored;
  }

  Booking bookExecution(
      ProcessorContext context, Row<BookSource> source, OrderReport report, long sequence) {
    return report.isAmendment()
        ? bookAmendment(context, source, report, sequence)
        : bookTrade(context, source, report, sequence);
  }

  /** Books a statement's execution. The caller rejects the update. */
  EntryCheck checkExecution(ProcessorContext context, Row<BookSource> source, OrderReport entry) {
    Row<Trade> trade = getRow(context, entry, findTradeId(context, entry));
    boolean isDue = !entry.isAmendment() && StatementCoverage.isDue(source, trade);
    TradeVersions versions = new TradeVersions(trade);
    long requiredTimeMs = 0;
    if (!entry.isAmendment()) {
      requiredTimeMs = StatementCoverage.getRequiredTradeTimeMs(source, trade);
    } else if (versions.isNewest(entry)) {
      requiredTimeMs = StatementCoverage.getRequiredAmendmentTimeMs(source, trade);
    }
    RiskStatus status = bookExecution(context, source, entry, 1).status();
    // Without the statement's earlier entries, a stored amendment can seem to move.
    boolean isStored = status == RiskStatus.APPLIED && versions.hasAmendment(entry);
    return new EntryCheck(isStored ? RiskStatus.DUPLICATE : status, isDue, requiredTimeMs);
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
      if (copy.isAmendment() && hasVersion(context, copy.withSender(name, 0, 0))) {
        return RiskStatus.DUPLICATE;
      }
    }
    return copy.isExecution()
            && copy.timeMs() >= ImportCutoff.getCutoff(context, copy.instrument()).timeMs()
        ? RiskStatus.UNKNOWN_TRADE
        : RiskStatus.DUPLICATE;
  }

  /** A statement may have booked the amendment under another id. */
  private boolean hasVersion(ProcessorContext context, OrderReport amendment) {
    return new TradeVersions(getRow(context, amendment, findTradeId(context, amendment)))
        .hasAmendment(amendment);
  }

  static boolean isSummary(Row<Trade> trade) {
    return trade.getStringKey().contains(SUMMARY_SUFFIX);
  }

  static Row<Trade> getRow(
      ProcessorContext context,
      Table<Trade> table,
      String source,
      String tradeDate,
      String executionId,
      OrderReport report) {
    String key =
        source + "/" + tradeDate + "/" + executionId + (report.isSummary() ? SUMMARY_SUFFIX : "");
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
      return repeatTrade(source, report, trade);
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
    return addTrade(context, source, report, trade, sequence);
  }

  private static Booking repeatTrade(Row<BookSource> source, OrderReport report, Row<Trade> trade) {
    if (report.statementId() == 0) {
      boolean isFirstLiveReport = trade.getBoolean(AWAITS_REPORT);
      if (isFirstLiveReport) {
        trade.setBoolean(AWAITS_REPORT, false);
      }
      return new Booking(RiskStatus.DUPLICATE, 0, isFirstLiveReport);
    }
    StatementCoverage.markListed(source, trade);
    if (!trade.getBoolean(LACKS_ORDER) || report.orderId().isEmpty()) {
      return DUPLICATE;
    }
    trade.setBoolean(LACKS_ORDER, false);
    return new Booking(
        RiskStatus.DUPLICATE, trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY));
  }

  private Booking addTrade(
      ProcessorContext context,
      Row<BookSource> source,
      OrderReport report,
      Row<Trade> trade,
      long sequence) {
    boolean isLive = report.statementId() == 0;
    long quantity = report.getSignedQuantity();
    long storedGrantTimeMs = ReportedOrders.findGrantTimeMs(context, source, report);
    long grantTimeMs = TradeTimes.selectGrantTimeMs(context, source, report, storedGrantTimeMs);
    long latestMs = TradeTimes.getLatestTimeMs(context, report.timeMs(), grantTimeMs);
    long cutoffMs = ImportCutoff.getCutoff(context, report.instrument()).timeMs();
    recordReport(trade, report);
    trade.setBoolean(BOOKED, true);
    trade.setBoolean(AWAITS_REPORT, !isLive);
    trade.setBoolean(LACKS_ORDER, report.orderId().isEmpty());
    trade.setInt(TradeProcessors.ORDER_HASH, (int) report.venueOrderId());
    trade.setBoolean(TradeProcessors.GRANTED, storedGrantTimeMs != 0);
    if (isBookedByOtherSource(context, report, storedGrantTimeMs != 0)) {
      BookRows.haltBook(context);
    }
    // A bust that has preceded its trade assumed its own quantity. That stays the better value of
    // a trade in the file, unless a statement also brings the corrections.
    boolean replacesVersion =
        trade.getLength(VERSIONS) > 0
            ? !isLive || latestMs >= cutoffMs
            : (report.timeMs() < cutoffMs) != (latestMs < cutoffMs);
    long change = 0;
    if (trade.getLength(VERSIONS) == 0) {
      trade.setLong(QUANTITY, quantity);
    }
    if (replacesVersion) {
      TradeVersions versions = new TradeVersions(trade);
      versions.setTrade(latestMs, quantity);
      change = saveVersions(context, source, report, trade, versions, sequence);
    }
    if (!report.isSummary()) {
      if (isLive && report.timeMs() >= source.getLong(BookSource.CUTOFF_MS)) {
        StatementCoverage.addLiveTrade(source, trade, report.timeMs());
      }
      if (report.timeMs() > source.getLong(BookSource.LAST_TRADE_TIME_MS)) {
        source.setLong(BookSource.LAST_TRADE_TIME_MS, report.timeMs());
      }
      if (source.getLong(BookSource.CURSOR_MS) == 0) {
        BookSources.lowerTimeMs(source, BookSource.FORMER_CURSOR_MS, latestMs);
      }
      long addedQuantity =
          TradeTimes.recordTrade(
              context, report.instrument(), quantity, report.timeMs(), grantTimeMs);
      changePosition(context, source, report, addedQuantity, sequence);
    }
    return new Booking(RiskStatus.APPLIED, Math.addExact(quantity, change));
  }

  /**
   * Returns whether the trade may be a drop copy that is not marked as one. Two venues can have
   * equal ids, so it is none if each source has placed its own order, or if the times are far
   * apart.
   */
  private boolean isBookedByOtherSource(
      ProcessorContext context, OrderReport trade, boolean isGranted) {
    return trade.venueOrderId() != 0
        && BookSources.listNames(context).stream()
            .filter(name -> !name.equals(trade.source()))
            .map(name ->
                getRow(context, tradeTable, name, trade.tradeDate(), trade.executionId(), trade)
                    .get())
            .anyMatch(other ->
                other.reportedQuantity() == trade.getSignedQuantity()
                    && other.orderHash() == (int) trade.venueOrderId()
                    && !(isGranted && other.granted())
                    && Math.abs(other.timeMs() - trade.timeMs()) <= TradeTimes.CLOCK_TOLERANCE_MS);
  }

  /** The newest amendment sets the trade's quantity, in whichever order they arrive. */
  private Booking bookAmendment(
      ProcessorContext context, Row<BookSource> source, OrderReport report, long sequence) {
    boolean isBust = report.type() == ReportType.BUST;
    boolean isLive = report.statementId() == 0;
    String tradeId = findTradeId(context, report);
    Row<Trade> trade = getRow(context, report, tradeId);
    stored.migrateTrade(context, source, report, tradeId, trade);
    Row<Trade> correction = isBust ? trade : getRow(context, report, report.executionId());
    boolean isKnown = isBust ? trade.getBoolean(BUSTED) : correction.getLong(TIME_MS) != 0;
    if (!isBust && !isKnown) {
      StoredExecutions.migrateCorrection(context, report, correction, trade);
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
    if (((isBust || !isKnown) && StoredExecutions.mayHideCorrection(source, report, trade))
        || (isBust
            && !isKnown
            && stored.mayBeBooked(
                context, source, report, getRow(context, report, report.referenceId())))) {
      return UNKNOWN_TRADE;
    }
    if (!isKnown
        && !report.isSummary()
        && StoredExecutions.mayBeImported(context, source, report, trade)) {
      return UNKNOWN_TRADE;
    }
    if (!report.isSummary() && StoredExecutions.isUnlogged(context, source, report)) {
      // An import whose cutoff falls between the trade and this amendment must halt the book.
      ExecutionLog.appendEntry(
          context, report.instrument(), 0, report.timeMs(), trade.getLong(TIME_MS));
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
    TradeVersions versions = new TradeVersions(trade);
    boolean isStored = versions.hasAmendment(report);
    // An earlier release has booked the known amendments that have no version.
    if (!isStored
        && (isKnown || (trade.getBoolean(BUSTED) && trade.getLong(AMENDMENT_TIME_MS) == 0))) {
      return DUPLICATE;
    }
    if (isBust && !(isStored && isLive)) {
      checkBustedQuantity(context, source, report, versions);
    }
    versions.putAmendment(report);
    long change = 0;
    if (!isBust && correction.getLength(VERSIONS) > 0) {
      // A bust has named this correction while neither it nor its trade was known.
      TradeVersions assumedVersions = new TradeVersions(correction);
      versions.takeAmendments(assumedVersions);
      change = saveVersions(context, source, report, correction, assumedVersions, sequence);
    }
    change += saveVersions(context, source, report, trade, versions, sequence);
    if (change != 0 && report.orderId().isEmpty()) {
      trade.setBoolean(LACKS_ORDER, true);
    }
    return isStored && change == 0 ? DUPLICATE : new Booking(RiskStatus.APPLIED, change);
  }

  /** An amendment may name an earlier correction instead of its trade. */
  private String findTradeId(ProcessorContext context, OrderReport report) {
    if (!report.isAmendment()) {
      return report.executionId();
    }
    Row<Trade> reference = getRow(context, report, report.referenceId());
    return reference.getLength(TRADE_ID) > 0 ? reference.getString(TRADE_ID) : report.referenceId();
  }

  /** A bust of a quantity that the trade never had shows a correction that the file may include. */
  private static void checkBustedQuantity(
      ProcessorContext context, Row<BookSource> source, OrderReport bust, TradeVersions versions) {
    long cutoffMs = ImportCutoff.getCutoff(context, bust.instrument()).timeMs();
    if (bust.tradeQuantity() == 0
        || bust.isSummary()
        || versions.hasQuantity(bust.getSignedQuantity())
        || versions.getTradeTimeMs() >= cutoffMs
        || bust.timeMs() < cutoffMs) {
      return;
    }
    if (bust.statementId() == 0) {
      BookSources.suspendSource(context, source, context.getWallTimeMs());
    } else if (!versions.isListed(bust)) {
      BookRows.haltBook(context);
    }
  }

  /**
   * Books the changes that follow the cutoff. Returns the signed change of the trade's quantity.
   */
  private static long saveVersions(
      ProcessorContext context,
      Row<BookSource> source,
      OrderReport report,
      Row<Trade> trade,
      TradeVersions versions,
      long sequence) {
    long tradeTimeMs = versions.getTradeTimeMs();
    long totalChange = 0;
    for (Map.Entry<Long, Long> change : versions.saveVersions(trade).entrySet()) {
      totalChange = Math.addExact(totalChange, change.getValue());
      if (!report.isSummary()) {
        long timeMs = Math.max(tradeTimeMs, change.getKey());
        long quantity =
            ImportCutoff.recordAmendment(
                context, report.instrument(), change.getValue(), timeMs, tradeTimeMs);
        changePosition(context, source, report, quantity, sequence);
      }
    }
    return totalChange;
  }

  /**
   * Returns whether an execution without a row may have been booked, or imported without a cutoff.
   */
  private boolean mayBeInPosition(
      ProcessorContext context, Row<BookSource> source, OrderReport report) {
    long horizonMs = expiry.getHorizonMs(context);
    boolean mayHaveExpired =
        report.timeMs() - source.getLong(BookSource.CLOCK_LEAD_MS) < horizonMs
            && (source.getBoolean(BookSource.UPGRADED)
                || BookSources.getFirstRegistrationMs(context) < horizonMs);
    return report.timeMs() >= source.getLong(BookSource.CUTOFF_MS)
        && (mayHaveExpired || StoredExecutions.mayBeImported(context, source, report));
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

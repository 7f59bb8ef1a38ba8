package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.STATEMENT_ID;
import static io.stategrid.risk.TradeProcessors.TIME_MS;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.risk.TradeProcessors.Trade;
import java.util.List;

/**
 * Which stored executions a statement must list. One that it omits may be listed under another id,
 * and would then be booked twice.
 *
 * <p>A live trade is <i>due</i> until a statement has listed it, which a counter tracks. Where a
 * file is involved, whose ids a spreadsheet can change, every execution in the shared time range is
 * required too, which takes a scan.
 */
final class StatementCoverage {
  private StatementCoverage() {}

  /** Makes the next statement list a new live trade. */
  static void addLiveTrade(Row<BookSource> source, Row<Trade> trade, long timeMs) {
    trade.setLong(STATEMENT_ID, source.getLong(BookSource.STATEMENT_ID));
    OpenAmounts.addValue(source, BookSource.UNLISTED_COUNT, 1);
    source.setLong(BookSource.CURSOR_MS, Math.min(source.getLong(BookSource.CURSOR_MS), timeMs));
    BookSources.lowerTimeMs(source, BookSource.EARLIEST_LIVE_TIME_MS, timeMs);
  }

  static void markListed(Row<BookSource> source, Row<Trade> trade) {
    if (isUnlisted(source, trade)) {
      OpenAmounts.addValue(source, BookSource.UNLISTED_COUNT, -1);
      OpenAmounts.addValue(source, BookSource.DUE_COUNT, precedesStatement(source, trade) ? -1 : 0);
      trade.setLong(STATEMENT_ID, 0);
    }
  }

  static boolean isDue(Row<BookSource> source, Row<Trade> trade) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    return isUnlisted(source, trade)
        && precedesStatement(source, trade)
        && (fileTimeMs == 0 || trade.getLong(TIME_MS) < fileTimeMs);
  }

  /** Returns the trade's time if a statement that starts by then must list it, or else 0. */
  static long getRequiredTradeTimeMs(Row<BookSource> source, Row<Trade> trade) {
    boolean isEarlierTrade =
        trade.getLength(TradeProcessors.TRADE_ID) == 0 && precedesStatement(source, trade);
    return isEarlierTrade ? selectRequiredTimeMs(source, trade, trade.getLong(TIME_MS)) : 0;
  }

  /** Does the same for the trade's newest amendment. */
  static long getRequiredAmendmentTimeMs(Row<BookSource> source, Row<Trade> trade) {
    return trade.getLength(TradeProcessors.VERSIONS) == 0
        ? 0
        : selectRequiredTimeMs(source, trade, new TradeVersions(trade).getAmendmentTimeMs());
  }

  /** Counts the due trades, and the other required executions from {@code fromMs} on. */
  static long countRequiredExecutions(
      ProcessorContext context, Row<BookSource> source, long fromMs) {
    long dueCount = source.getLong(BookSource.DUE_COUNT);
    boolean isFile = source.getLong(BookSource.FILE_TIME_MS) != 0;
    if (fromMs >= getRangeEndMs(source) && (!isFile || dueCount == 0)) {
      return dueCount;
    }
    List<String> names = BookSources.listNames(context);
    long[] count = {dueCount};
    context.forEachRow(
        TradeProcessors.READ_ONLY_TABLE,
        trade -> {
          if (BookSources.findOwner(names, trade.getStringKey()).equals(source.getStringKey())) {
            if (!isDue(source, trade)) {
              // The counter includes the live trades that follow a file.
              count[0] -= isUnlisted(source, trade) && precedesStatement(source, trade) ? 1 : 0;
              count[0] += getRequiredTradeTimeMs(source, trade) >= fromMs ? 1 : 0;
            }
            count[0] += getRequiredAmendmentTimeMs(source, trade) >= fromMs ? 1 : 0;
          }
        });
    return count[0];
  }

  private static long selectRequiredTimeMs(Row<BookSource> source, Row<Trade> trade, long timeMs) {
    boolean isInRange =
        timeMs >= source.getLong(BookSource.CUTOFF_MS) && timeMs < getRangeEndMs(source);
    return isInRange && !ReportedExecutions.isSummary(trade) ? timeMs : 0;
  }

  /** Returns the time of the running statement's file, or else of the last applied file. */
  private static long getRangeEndMs(Row<BookSource> source) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    return fileTimeMs != 0 ? fileTimeMs : source.getLong(BookSource.LAST_FILE_TIME_MS);
  }

  private static boolean isUnlisted(Row<BookSource> source, Row<Trade> trade) {
    return trade.getLong(STATEMENT_ID)
        >= Math.max(1, source.getLong(BookSource.CUTOFF_STATEMENT_ID));
  }

  private static boolean precedesStatement(Row<BookSource> source, Row<Trade> trade) {
    return trade.getLong(STATEMENT_ID) < source.getLong(BookSource.BEGUN_STATEMENT_ID);
  }
}

package io.stategrid.risk;

import static io.stategrid.risk.BookSource.CURSOR_MS;
import static io.stategrid.risk.BookSource.HAS_ACTIVE_WRITER;
import static io.stategrid.risk.BookSource.SUSPENDED;
import static io.stategrid.risk.BookSource.WRITER_ID;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import java.time.Instant;
import java.util.List;

/** Applies the steps of a {@link Reconciler}. Each is safe to repeat. */
final class SourceProcessor {
  private static final String STALE_DETAIL = "the source has changed during the statement";

  private final TradeExpiry expiry;
  private final PendingCopies copies;

  SourceProcessor(TradeExpiry expiry, PendingCopies copies) {
    this.copies = copies;
    this.expiry = expiry;
  }

  void applyStep(ProcessorContext context, Value<SourceStep> arguments, Value<SourceState> result) {
    SourceStep step = arguments.get();
    result.set(step.source().isEmpty() ? confirmBook(context, step) : changeSource(context, step));
  }

  private SourceState changeSource(ProcessorContext context, SourceStep step) {
    Row<BookSource> source = BookSources.getSource(context, step.source());
    expiry.recordRetention(context);
    switch (step.kind()) {
      case SET_LAG -> {
        if (BookSources.isLagRepeated(source, step) && !source.getBoolean(SUSPENDED)) {
          BookSources.resumeSource(context, source, true);
        }
        BookSources.setLagNumber(context, source, step);
      }
      case RENEW -> {
        if (source.getLong(WRITER_ID) == step.writerId() && !source.getBoolean(HAS_ACTIVE_WRITER)) {
          source.setBoolean(HAS_ACTIVE_WRITER, true);
        }
        BookSources.setLagNumber(context, source, step);
        if (!source.getBoolean(SUSPENDED) && source.getLong(WRITER_ID) == step.writerId()) {
          if (SpreadLegs.hasTimedOut(context, step.source())) {
            BookSources.suspendSource(context, source, context.getWallTimeMs());
          } else {
            BookSources.resumeSource(context, source, true);
          }
        }
        String cause = copies.haltForUnlistedCopies(context);
        cause = cause.isEmpty() ? copies.suspendAtRenewal(context) : cause;
        return createState(context, source, RiskStatus.APPLIED, false, cause);
      }
      case RECORD_CLOCK_LAG -> source.setLong(BookSource.REPLY_LAG_MS, step.timeMs());
      case SUSPEND -> {
        source.setBoolean(HAS_ACTIVE_WRITER, false);
        BookSources.setWriter(source, step.writerId());
        BookSources.suspendSource(context, source, context.getWallTimeMs());
      }
      case SUSPEND_ALL -> BookSources.suspendAllSources(context, context.getWallTimeMs());
      case BEGIN -> {
        return beginStatement(context, source, step);
      }
      case SETTLE_ORDER, COMPLETE -> {
        return continueStatement(context, source, step);
      }
      case CHECK_COVERAGE -> {
        return checkCoverage(context, source, step);
      }
      case INVALIDATE -> StatementOrders.invalidateStatement(context, source, step.statementId());
      case LIST_ENDED_ORDERS -> {
        List<String> orderIds = StatementOrders.listEndedOrders(context, source, step);
        return createState(
            context,
            source,
            RiskStatus.APPLIED,
            !orderIds.isEmpty(),
            String.join(SourceState.ID_SEPARATOR, orderIds));
      }
      case CHECK, CONFIRM, CONFIRM_WITH_ORDERS, CONFIRM_LOSS -> {}
    }
    return createState(context, source, RiskStatus.APPLIED, false, "");
  }

  private SourceState beginStatement(
      ProcessorContext context, Row<BookSource> source, SourceStep step) {
    // A file has the venue's time, and the suspension the cluster's.
    long requiredTimeMs =
        Math.max(
            source.getLong(BookSource.SUSPEND_TIME_MS) + source.getLong(BookSource.CLOCK_LEAD_MS),
            Math.max(source.getLong(CURSOR_MS), source.getLong(BookSource.LAST_FILE_TIME_MS)));
    if (step.writerId() != 0) {
      // A program that applies only files may register its source by this step.
      source.setBoolean(HAS_ACTIVE_WRITER, source.getLong(WRITER_ID) != 0);
      BookSources.setWriter(source, step.writerId());
    } else if (step.timeMs() < requiredTimeMs) {
      String detail =
          "the statement's time=%s precedes the source's last suspension or statement at %s"
              .formatted(Instant.ofEpochMilli(step.timeMs()), Instant.ofEpochMilli(requiredTimeMs));
      return createState(context, source, RiskStatus.STALE_STATEMENT, false, detail);
    }
    BookSources.suspendSource(context, source, 0);
    if (source.getBoolean(BookSource.FOLLOWS_LOSS)) {
      rewindCursor(context, source);
    }
    source.setBoolean(BookSource.BEGUN, true);
    source.setLong(BookSource.FILE_TIME_MS, step.timeMs());
    source.setLong(BookSource.DUE_COUNT, source.getLong(BookSource.UNLISTED_COUNT));
    source.setLong(BookSource.BEGUN_STATEMENT_ID, source.getLong(BookSource.STATEMENT_ID));
    source.setLong(BookSource.EARLIEST_LIVE_TIME_MS, 0);
    return createState(context, source, RiskStatus.APPLIED, false, "");
  }

  /**
   * A lost trade may have been reported late, with a time before the stored cursor. The cursor
   * stays well within the retention, because an older trade could not be told from a booked one.
   */
  private void rewindCursor(ProcessorContext context, Row<BookSource> source) {
    long cutoffMs = source.getLong(BookSource.CUTOFF_MS);
    long retainedMs = context.getWallTimeMs() - expiry.getHorizonMs(context);
    long earliestMs =
        Math.max(
            cutoffMs != 0 || !source.getBoolean(BookSource.UPGRADED)
                ? cutoffMs
                : source.getLong(BookSource.CREATE_TIME_MS) + 1,
            context.getWallTimeMs() - retainedMs / 8 * 7);
    source.setLong(CURSOR_MS, Math.min(source.getLong(CURSOR_MS), earliestMs));
    source.setBoolean(BookSource.FOLLOWS_LOSS, false);
  }

  /** A statement that only a suspension has followed still passes, so that the next does less. */
  private SourceState checkCoverage(
      ProcessorContext context, Row<BookSource> source, SourceStep step) {
    if (source.getLong(BookSource.BEGUN_STATEMENT_ID) != step.statementId()) {
      return createState(context, source, RiskStatus.STALE_STATEMENT, false, STALE_DETAIL);
    }
    long omittedCount =
        StatementCoverage.countRequiredExecutions(context, source, step.timeMs())
            - step.listedCount();
    if (omittedCount > 0) {
      String detail =
          "the statement omits tradeCount=%d that are booked, or lists them under other ids"
              .formatted(omittedCount);
      return createState(context, source, RiskStatus.UNRECONCILED, false, detail);
    }
    return createState(context, source, RiskStatus.APPLIED, false, "");
  }

  private SourceState continueStatement(
      ProcessorContext context, Row<BookSource> source, SourceStep step) {
    RiskStatus status = BookSources.checkStatement(source, step.statementId());
    if (status == RiskStatus.STALE_STATEMENT) {
      return createState(context, source, status, false, STALE_DETAIL);
    }
    if (status == RiskStatus.DUPLICATE) {
      return createState(context, source, RiskStatus.APPLIED, false, "");
    }
    if (step.kind() == SourceStep.Kind.SETTLE_ORDER) {
      boolean isReleased = StatementOrders.settleOrder(context, source, step);
      return createState(context, source, status, false, isReleased ? step.orderId() : "");
    }
    List<String> orderIds = List.of();
    if (!BookUpgrade.deleteStoredTotals(context)
        || !(orderIds = StatementOrders.listUnsettledOrders(context, step.source())).isEmpty()) {
      return createState(
          context, source, status, true, String.join(SourceState.ID_SEPARATOR, orderIds));
    }
    String difference = StatementOrders.describeDifference(context, step.source());
    if (!difference.isEmpty()) {
      return createState(context, source, RiskStatus.UNRECONCILED, false, difference);
    }
    String suspensionCause = copies.suspendAtCompletion(context, source);
    if (!suspensionCause.isEmpty()) {
      return createState(context, source, RiskStatus.STALE_STATEMENT, false, suspensionCause);
    }
    advanceCursor(source, step.timeMs());
    if (step.writerId() != 0) {
      source.setBoolean(HAS_ACTIVE_WRITER, true);
    }
    // A writer that has not closed may be cut off from the grid while its venue trades.
    BookSources.resumeSource(context, source, source.getBoolean(HAS_ACTIVE_WRITER));
    // The orders of a gateway that has not started yet keep the book unreconciled.
    String detail = BookUpgrade.finishRebuild(context, true);
    String haltCause = copies.haltForUnlistedCopies(context);
    if (!haltCause.isEmpty()) {
      return createState(context, source, RiskStatus.HALTED, false, haltCause);
    }
    detail = detail.isEmpty() ? StatementOrders.describeKeptOrder(context, source) : detail;
    return createState(context, source, status, false, detail);
  }

  /** The next statement must list each live trade that this one did not have to. */
  private static void advanceCursor(Row<BookSource> source, long cursorMs) {
    long fileTimeMs = source.getLong(BookSource.FILE_TIME_MS);
    if (fileTimeMs != 0) {
      // Nothing says which clock has given a file its time.
      cursorMs = Math.max(source.getLong(CURSOR_MS), fileTimeMs - TradeTimes.CLOCK_TOLERANCE_MS);
      source.setLong(BookSource.LAST_FILE_TIME_MS, fileTimeMs);
    }
    long liveTimeMs = source.getLong(BookSource.EARLIEST_LIVE_TIME_MS);
    source.setLong(
        CURSOR_MS, Math.clamp(cursorMs, 1, liveTimeMs != 0 ? liveTimeMs : Long.MAX_VALUE));
    source.setLong(BookSource.FORMER_CURSOR_MS, 0);
  }

  private SourceState confirmBook(ProcessorContext context, SourceStep step) {
    Row<BookSource> noSource = BookSource.TABLE.newRow();
    if (!BookRows.getLimitRow(context).exists()) {
      return createState(
          context, noSource, RiskStatus.UNKNOWN_BOOK, false, "the book has no limit");
    }
    if (step.kind() == SourceStep.Kind.CONFIRM_LOSS) {
      LossConfirmation.confirmLoss(context);
      return createState(context, noSource, RiskStatus.APPLIED, false, "");
    }
    if (step.kind() == SourceStep.Kind.SETTLE_ORDER) {
      OrderRows.saveState(context, step.orderId(), OrderRows.getState(context, step.orderId()));
      return createState(context, noSource, RiskStatus.APPLIED, false, "");
    }
    if (!BookUpgrade.isValuingOrders(context, BookRows.getLimitRow(context))) {
      BookSources.registerUpgradedSessions(context);
    }
    List<String> orderIds = List.of();
    if (!BookUpgrade.deleteStoredTotals(context)
        || !(orderIds = StatementOrders.listUnsettledOrders(context, "")).isEmpty()) {
      return createState(
          context,
          noSource,
          RiskStatus.APPLIED,
          true,
          String.join(SourceState.ID_SEPARATOR, orderIds));
    }
    String detail =
        BookUpgrade.finishRebuild(context, step.kind() == SourceStep.Kind.CONFIRM_WITH_ORDERS);
    return createState(
        context,
        noSource,
        detail.isEmpty() ? RiskStatus.APPLIED : RiskStatus.UNRECONCILED,
        false,
        detail);
  }

  private SourceState createState(
      ProcessorContext context,
      Row<BookSource> source,
      RiskStatus status,
      boolean hasRemainingWork,
      String detail) {
    long cutoffMs = source.getLong(BookSource.CUTOFF_MS);
    long cursorMs = source.getLong(CURSOR_MS);
    if (cursorMs == 0) {
      cursorMs = Math.min(cutoffMs, source.getLong(BookSource.FORMER_CURSOR_MS));
    }
    long horizonMs = expiry.getHorizonMs(context);
    // A correction before the cutoff changes no position, but decides what a later bust reverses.
    boolean mayHaveStoredTrades = cursorMs > horizonMs;
    long tradeTimeMs = source.getLong(BookSource.LAST_TRADE_TIME_MS);
    return new SourceState(
        status,
        source.getBoolean(SUSPENDED),
        source.getLong(BookSource.STATEMENT_ID),
        mayHaveStoredTrades ? cursorMs : Math.max(cursorMs, cutoffMs),
        cutoffMs,
        hasRemainingWork,
        detail,
        tradeTimeMs > horizonMs ? tradeTimeMs : 0);
  }
}

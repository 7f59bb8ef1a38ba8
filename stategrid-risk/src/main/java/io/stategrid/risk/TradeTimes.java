package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import java.time.Duration;

/**
 * Decides whether a position file includes a trade. The reported time is not trusted where the
 * grid's own clock contradicts it: a fill follows its order's grant, and precedes its booking.
 */
final class TradeTimes {
  /** How far a venue's clock may differ from the cluster's. */
  static final long CLOCK_TOLERANCE_MS = 60_000;

  /** No clock and no time zone explains a larger difference, so the time is no Unix time in ms. */
  private static final long MAX_OFFSET_MS = Duration.ofDays(1).toMillis();

  private TradeTimes() {}

  /**
   * An order's acknowledgement follows its grant, so an earlier time shows a clock that is behind.
   */
  static void recordClockLag(Row<BookSource> source, Row<OrderState> order, long reportTimeMs) {
    long grantTimeMs = order.getLong(OrderState.GRANT_TIME_MS);
    long lagMs = computeClockLagMs(grantTimeMs, reportTimeMs);
    if (grantTimeMs != 0 && lagMs >= 0 && lagMs != source.getLong(BookSource.CLOCK_LAG_MS)) {
      source.setLong(BookSource.CLOCK_LAG_MS, lagMs);
    }
  }

  /**
   * Returns the least lag of a clock that showed {@code venueTimeMs} after {@code wallTimeMs}, or
   * -1 if that is no time.
   */
  static long computeClockLagMs(long wallTimeMs, long venueTimeMs) {
    // The time may have whole seconds.
    long lagMs = Math.max(0, wallTimeMs - venueTimeMs - 999);
    return lagMs <= MAX_OFFSET_MS ? lagMs : -1;
  }

  /**
   * Returns a wall time that a source's trade does not precede, to be used as its grant's; or 0. A
   * venue whose clock is far behind also dates its position files by it, so only a file that was
   * imported before the trade refutes its time. If only the lag of a reply does so, the file may
   * include the trade, and the book halts.
   */
  static long selectGrantTimeMs(
      ProcessorContext context, Row<BookSource> source, OrderReport trade, long grantTimeMs) {
    ImportCutoff cutoff = ImportCutoff.getCutoff(context, trade.instrument());
    if (trade.timeMs() < cutoff.timeMs()) {
      long earliestMs =
          Math.max(grantTimeMs, addLag(context, trade, source.getLong(BookSource.CLOCK_LAG_MS)));
      if (earliestMs >= cutoff.importTimeMs()) {
        return earliestMs;
      }
      long assumedMs = addLag(context, trade, source.getLong(BookSource.REPLY_LAG_MS));
      if (assumedMs >= cutoff.importTimeMs() && !trade.isSummary()) {
        BookRows.haltBook(context);
        return assumedMs;
      }
    }
    long lagMs = grantTimeMs - trade.timeMs();
    return lagMs <= CLOCK_TOLERANCE_MS || lagMs > MAX_OFFSET_MS ? grantTimeMs : 0;
  }

  /** A time in the future refutes the lag: it is outdated, or that of another clock. */
  private static long addLag(ProcessorContext context, OrderReport trade, long lagMs) {
    return trade.timeMs() + (trade.timeMs() + lagMs <= context.getWallTimeMs() ? lagMs : 0);
  }

  /** Returns {@code timeMs}, or {@code defaultTimeMs} if that is 0 or too far in the future. */
  static long selectTimeMs(ProcessorContext context, long timeMs, long defaultTimeMs) {
    return timeMs != 0 && isPlausible(context, timeMs, 0) ? timeMs : defaultTimeMs;
  }

  /** Returns the latest time at which a trade can have happened. {@code grantTimeMs} may be 0. */
  static long getLatestTimeMs(ProcessorContext context, long timeMs, long grantTimeMs) {
    return isPlausible(context, timeMs, grantTimeMs)
        ? Math.max(timeMs, grantTimeMs)
        : context.getWallTimeMs();
  }

  /**
   * Logs a new trade, and returns the part of its signed quantity that the position lacks. If the
   * file may or may not include the trade, it is added, and the book halts. It does not allocate
   * for a {@code timeMs} of 0.
   */
  static long recordTrade(
      ProcessorContext context, long instrument, long quantity, long timeMs, long grantTimeMs) {
    long latestMs = getLatestTimeMs(context, timeMs, grantTimeMs);
    if (timeMs == 0 || latestMs == timeMs) {
      return ImportCutoff.recordTrade(context, instrument, quantity, timeMs);
    }
    if (timeMs > latestMs && timeMs - latestMs <= MAX_OFFSET_MS) {
      // A cutoff up to that time may be from the same clock, so its import must halt the book.
      ExecutionLog.appendEntry(context, instrument, 0, timeMs, latestMs);
    }
    long earliestMs =
        isPlausible(context, timeMs, grantTimeMs)
            ? timeMs
            : grantTimeMs != 0 ? Math.min(grantTimeMs, latestMs) : latestMs;
    ImportCutoff cutoff = ImportCutoff.getCutoff(context, instrument);
    if (grantTimeMs >= cutoff.importTimeMs()) {
      // The file was produced before the order existed.
      earliestMs = Math.max(earliestMs, Math.min(cutoff.timeMs(), latestMs));
    } else if (earliestMs < cutoff.timeMs() && latestMs >= cutoff.timeMs()) {
      BookRows.haltBook(context);
    }
    return ImportCutoff.recordAmendment(context, instrument, quantity, latestMs, earliestMs);
  }

  /** Remembers a new fill if the cutoff excludes it, and an allowance may yet record its order. */
  static void recordExcludedFill(
      ProcessorContext context, Row<OrderState> order, long quantity, long timeMs) {
    if (timeMs != 0
        && !order.getBoolean(OrderState.RESERVED)
        && BookControls.getRow(context).getLong(BookControls.ALLOWANCE_AMOUNT) > 0
        && timeMs
            < ImportCutoff.getCutoff(context, order.getLong(OrderState.INSTRUMENT)).timeMs()) {
      OpenAmounts.addValue(order, OrderState.EXCLUDED_QUANTITY, quantity);
    }
  }

  /** Stores the time of an allowance's grant, and adds the excluded fills if it refutes theirs. */
  static void recordLateGrant(ProcessorContext context, Row<OrderState> order, long grantTimeMs) {
    order.setLong(OrderState.GRANT_TIME_MS, grantTimeMs);
    long quantity = order.getLong(OrderState.EXCLUDED_QUANTITY);
    if (quantity == 0) {
      return;
    }
    order.setLong(OrderState.EXCLUDED_QUANTITY, 0);
    long instrument = order.getLong(OrderState.INSTRUMENT);
    long cutoffMs = ImportCutoff.getCutoff(context, instrument).timeMs();
    if (grantTimeMs >= cutoffMs) {
      // The log has them at their reported times too, so an earlier cutoff must halt the book.
      ExecutionLog.appendEntry(context, instrument, 0, cutoffMs - 1, 0);
      PositionRows.addTrade(
          context,
          context.getRow(Position.TABLE, instrument),
          recordTrade(context, instrument, quantity, cutoffMs - 1, grantTimeMs),
          0,
          BookRows.getSequence(BookRows.getExposureRow(context), BookRows.getLimitRow(context))
              + 1);
    }
  }

  private static boolean isPlausible(ProcessorContext context, long timeMs, long grantTimeMs) {
    return timeMs >= grantTimeMs - MAX_OFFSET_MS
        && timeMs <= context.getWallTimeMs() + CLOCK_TOLERANCE_MS;
  }
}

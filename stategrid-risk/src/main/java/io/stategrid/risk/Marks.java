package io.stategrid.risk;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/** The age, validity and order of a position's mark prices. */
final class Marks {
  private static final int DEFAULT_MAX_AGE_SECONDS =
      (int) RiskModel.DEFAULT_MAX_MARK_AGE.toSeconds();

  /** How long after its last accepted tick a feed counts as running. */
  private static final int FEED_TIMEOUT_SECONDS = 60;

  private Marks() {}

  static void checkMark(
      ProcessorContext context, Value<InstrumentArguments> arguments, Value<RiskResult> result) {
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    Row<Position> position = context.getRow(Position.TABLE, arguments.get().instrument());
    RiskStatus status =
        hasValidMark(context, position, limit) ? RiskStatus.APPLIED : RiskStatus.NO_VALID_MARK;
    BookRows.finishUpdate(context, status, BookRows.getExposureRow(context), limit, result);
  }

  /** Returns whether the mark price, and any FX rate, were set within the book's maximum age. */
  static boolean hasValidMark(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    long instrument = position.getLongKey();
    return hasValidPrice(
            position, limit, context.getPartitionTimeMs(), context.getLastRebootTimeMs())
        && (!Firm.hasTerms(instrument)
            || hasValidRate(
                context.getRow(PositionTerms.TABLE, instrument), limit, context.getWallTimeMs()));
  }

  static boolean hasValidPrice(
      Row<Position> position, Row<BookLimit> limit, long partitionTimeMs, long rebootTimeMs) {
    return (position.getBoolean(Position.TICKED) || position.getBoolean(Position.IMPORTED))
        && position.getLong(Position.MARK_PRICE) != 0
        && isYoungerThan(
            partitionTimeMs,
            rebootTimeMs,
            position.getInt(Position.MARK_WRITE_SECONDS),
            getMaxAgeSeconds(limit));
  }

  static boolean hasValidRate(Row<PositionTerms> terms, Row<BookLimit> limit, long wallTimeMs) {
    return isRateValid(
        wallTimeMs, terms.getLong(PositionTerms.FX_RATE_TIME_MS), getMaxAgeSeconds(limit));
  }

  static boolean isRateValid(long wallTimeMs, long rateTimeMs, int maxAgeSeconds) {
    return rateTimeMs == 0 || wallTimeMs - rateTimeMs < maxAgeSeconds * 1000L;
  }

  static boolean hasValidTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    return position.getBoolean(Position.TICKED) && hasValidMark(context, position, limit);
  }

  /**
   * Returns whether the position has a newer tick than {@code markTime}, even one of 0. A timestamp
   * never halves, so a value that has, and is followed by nothing newer, belongs to a restarted
   * sequence.
   */
  static boolean isLateTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, long markTime) {
    long newestMarkTime = position.getLong(Position.MARK_TIME);
    return markTime < newestMarkTime
        && !isExpired(context, position, limit)
        && (markTime > newestMarkTime / 2
            || isYoungerThan(context, position, FEED_TIMEOUT_SECONDS));
  }

  /** Returns whether the mark is a valid tick of a feed that ran {@code elapsedSeconds} ago. */
  static boolean hasRecentTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, int elapsedSeconds) {
    return hasValidTick(context, position, limit)
        && isYoungerThan(context, position, (long) FEED_TIMEOUT_SECONDS + elapsedSeconds);
  }

  /** Returns whether the mark was certainly written at or after {@code wallTimeMs}. */
  static boolean isWrittenSince(ProcessorContext context, Row<Position> position, long wallTimeMs) {
    return toWallTimeMs(
            context.getPartitionTimeMs(),
            context.getWallTimeMs(),
            position.getInt(Position.MARK_WRITE_SECONDS))
        >= wallTimeMs;
  }

  /** Returns the earliest wall time of a mark with {@code writeSeconds}. */
  static long toWallTimeMs(long partitionTimeMs, long wallTimeMs, int writeSeconds) {
    int elapsedSeconds = (int) (partitionTimeMs / 1000) - writeSeconds;
    return wallTimeMs - partitionTimeMs % 1000 - elapsedSeconds * 1000L;
  }

  /**
   * Returns the write time of a {@code price} from an export, which is no news: that of the
   * exported mark, or of an equal stored one if it is later. Without either, it is the present.
   */
  static int findExportedWriteSeconds(
      ProcessorContext context, Row<Position> position, long price, long exportedTimeMs) {
    boolean isStored =
        position.getLong(Position.MARK_PRICE) == price
            && (position.getBoolean(Position.TICKED) || position.getBoolean(Position.IMPORTED));
    int storedSeconds = position.getInt(Position.MARK_WRITE_SECONDS);
    if (exportedTimeMs == MarkTimes.UNKNOWN_TIME_MS) {
      return isStored ? storedSeconds : getTimeSeconds(context);
    }
    long ageMs = Math.max(0, context.getWallTimeMs() - exportedTimeMs);
    return isStored && isWrittenSince(context, position, exportedTimeMs - 1000)
        ? storedSeconds
        : (int) ((context.getPartitionTimeMs() - ageMs) / 1000);
  }

  /**
   * Returns whether a price of 0 has invalidated the mark after the export's start. If that time is
   * unknown, any invalidation of the exported {@code price} counts.
   */
  static boolean isInvalidatedSinceExport(
      ProcessorContext context, Row<Position> position, long price, MarkTimes times) {
    return isInvalidated(position)
        && (times.exportedTimeMs() == MarkTimes.UNKNOWN_TIME_MS
            ? position.getLong(Position.MARK_PRICE) == price
            : isWrittenSince(context, position, times.fileTimeMs() - 1000));
  }

  static boolean isInvalidated(Row<Position> position) {
    return position.getInt(Position.MARK_WRITE_SECONDS) != 0
        && !position.getBoolean(Position.TICKED)
        && !position.getBoolean(Position.IMPORTED);
  }

  /**
   * Records that a tick or an import has published {@code price} now, and returns the position's
   * new mark price. A price of 0 invalidates the mark, and keeps the last price.
   */
  static long recordMark(
      ProcessorContext context, Row<Position> position, long price, boolean isTick) {
    position.setInt(Position.MARK_WRITE_SECONDS, getTimeSeconds(context));
    position.setBoolean(Position.TICKED, price != 0 && isTick);
    position.setBoolean(Position.IMPORTED, price != 0 && !isTick);
    if (price == 0) {
      return position.getLong(Position.MARK_PRICE);
    }
    position.setLong(Position.MARK_SEQUENCE, 0);
    return price;
  }

  private static boolean isExpired(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    return !isYoungerThan(context, position, getMaxAgeSeconds(limit));
  }

  private static int getMaxAgeSeconds(Row<BookLimit> limit) {
    return getMaxAgeSeconds(limit.getInt(BookLimit.MAX_MARK_AGE_SECONDS));
  }

  static int getMaxAgeSeconds(int storedSeconds) {
    return storedSeconds == 0 ? DEFAULT_MAX_AGE_SECONDS : storedSeconds;
  }

  private static boolean isYoungerThan(
      ProcessorContext context, Row<Position> position, long ageSeconds) {
    return isYoungerThan(
        context.getPartitionTimeMs(),
        context.getLastRebootTimeMs(),
        position.getInt(Position.MARK_WRITE_SECONDS),
        ageSeconds);
  }

  /** A row without a write time reads as 0. Nothing has measured a reboot of every host. */
  static boolean isYoungerThan(
      long partitionTimeMs, long rebootTimeMs, int writeSeconds, long ageSeconds) {
    int elapsedSeconds = (int) (partitionTimeMs / 1000) - writeSeconds;
    boolean hasUnknownAge =
        rebootTimeMs != Long.MIN_VALUE && writeSeconds - (int) (rebootTimeMs / 1000) < 0;
    return writeSeconds != 0
        && !hasUnknownAge
        && elapsedSeconds >= 0
        && elapsedSeconds < ageSeconds;
  }

  static int getTimeSeconds(ProcessorContext context) {
    return (int) (context.getPartitionTimeMs() / 1000);
  }
}

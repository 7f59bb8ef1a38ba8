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
        getValidPrice(context, position, limit) == 0
            ? RiskStatus.NO_VALID_MARK
            : RiskStatus.APPLIED;
    BookRows.finishUpdate(context, status, BookRows.getExposureRow(context), limit, result);
  }

  /** Returns the mark price, or 0 if it is missing or has reached the book's maximum age. */
  static long getValidPrice(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    return isExpired(context, position.getInt(Position.MARK_WRITE_SECONDS), limit)
        ? 0
        : position.getLong(Position.MARK_PRICE);
  }

  /** Returns whether a mark that was written at {@code writeSeconds} has the book's maximum age. */
  static boolean isExpired(ProcessorContext context, int writeSeconds, Row<BookLimit> limit) {
    int maxAgeSeconds = limit.getInt(BookLimit.MAX_MARK_AGE_SECONDS);
    return !isYoungerThan(
        context, writeSeconds, maxAgeSeconds == 0 ? DEFAULT_MAX_AGE_SECONDS : maxAgeSeconds);
  }

  /** Returns whether the mark is a valid tick, which a trade's price does not replace. */
  static boolean hasValidTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    return position.getBoolean(Position.TICKED) && getValidPrice(context, position, limit) != 0;
  }

  /**
   * Returns whether the position has a newer tick than {@code markTime}. A timestamp never halves,
   * so a value that has, and is followed by nothing newer, belongs to a restarted sequence.
   */
  static boolean isLateTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, long markTime) {
    long newestMarkTime = position.getLong(Position.MARK_TIME);
    return markTime < newestMarkTime
        && hasValidTick(context, position, limit)
        && (markTime > newestMarkTime / 2 || hasRecentTick(context, position, limit));
  }

  /** Returns whether the mark is a valid tick of a feed that is running. */
  static boolean hasRecentTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit) {
    return hasRecentTick(context, position, limit, 0);
  }

  /** Returns whether the mark is a valid tick of a feed that ran {@code elapsedSeconds} ago. */
  static boolean hasRecentTick(
      ProcessorContext context, Row<Position> position, Row<BookLimit> limit, int elapsedSeconds) {
    return hasValidTick(context, position, limit)
        && isYoungerThan(
            context,
            position.getInt(Position.MARK_WRITE_SECONDS),
            (int) Math.min(Integer.MAX_VALUE, (long) FEED_TIMEOUT_SECONDS + elapsedSeconds));
  }

  /** Records that the mark price was written now. */
  static void resetAge(ProcessorContext context, Row<Position> position, boolean isTick) {
    position.setInt(Position.MARK_WRITE_SECONDS, getTimeSeconds(context));
    position.setBoolean(Position.TICKED, isTick);
  }

  /** Makes the mark price invalid until its next write. */
  static void clearAge(Row<Position> position) {
    position.setInt(Position.MARK_WRITE_SECONDS, 0);
    position.setBoolean(Position.TICKED, false);
  }

  /** A row without a write time reads as 0. Nothing has measured a reboot of every host. */
  private static boolean isYoungerThan(ProcessorContext context, int writeSeconds, int ageSeconds) {
    int elapsedSeconds = getTimeSeconds(context) - writeSeconds;
    long rebootTimeMs = context.getLastRebootTimeMs();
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

package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Value;
import org.jspecify.annotations.Nullable;

/**
 * A partition's clocks at one instant, with which a reader of its rows tells valid marks from
 * expired ones.
 */
public record MarkClock(long partitionTimeMs, long lastRebootTimeMs, long wallTimeMs) {
  static final Processor<InstrumentArguments, MarkClock> READ_CLOCK =
      Processor.of(
          "risk.read_mark_clock",
          1,
          InstrumentArguments.class,
          MarkClock.class,
          MarkClock::reportClock);

  /**
   * Call it after reading the rows. Returns null if the partition of {@code book} runs no update.
   */
  public static @Nullable MarkClock readClock(Grid grid, long book) {
    return grid.update(READ_CLOCK, book, new InstrumentArguments(0)).value();
  }

  /** Applies the rule of {@link RiskModel#CHECK_MARK}. An absent row is null. */
  public boolean isMarkValid(
      Position position, @Nullable PositionTerms terms, @Nullable BookLimit limit) {
    int maxAgeSeconds = Marks.getMaxAgeSeconds(limit == null ? 0 : limit.maxMarkAgeSeconds());
    return (position.ticked() || position.imported())
        && Marks.isYoungerThan(
            partitionTimeMs, lastRebootTimeMs, position.markWriteSeconds(), maxAgeSeconds)
        && (terms == null || Marks.isRateValid(wallTimeMs, terms.fxRateTimeMs(), maxAgeSeconds));
  }

  /** Returns the earliest wall time at which the mark of {@code position} may have been set. */
  public long getMarkTimeMs(Position position) {
    return Marks.toWallTimeMs(partitionTimeMs, wallTimeMs, position.markWriteSeconds());
  }

  /** Returns whether a trade has opened the position, and no tick or import has valued it. */
  public static boolean isUnmarked(long instrument, Position position) {
    boolean lacksValue =
        position.markPrice() == 0
            ? position.markWriteSeconds() == 0
                && (position.fillChecksum() != 0 || position.markSequence() != 0)
            : position.markSequence() != 0 && !Firm.isNamed(instrument);
    return position.quantity() != 0 && lacksValue;
  }

  private static void reportClock(
      ProcessorContext context, Value<InstrumentArguments> unused, Value<MarkClock> result) {
    result.set(
        new MarkClock(
            context.getPartitionTimeMs(), context.getLastRebootTimeMs(), context.getWallTimeMs()));
    context.reject();
  }
}

package io.stategrid.risk;

import io.stategrid.DecimalPlaces;
import io.stategrid.EnumField;
import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;

/**
 * Stores the rates and ticks of a {@link PricePublisher}. Each carries the time of its publication
 * on its partition's clock, so that a delayed one neither replaces a newer value nor looks new. A
 * time of 0 only asks for that clock.
 */
final class Publications {
  record Tick(
      long instrument,
      @DecimalPlaces(RiskModel.DECIMAL_PLACES) long price,
      long publicationTimeMs,
      long markTime) {}

  record TickResult(RiskStatus status, long partitionTimeMs) {}

  record Rate(
      String currency, @DecimalPlaces(FxRate.DECIMAL_PLACES) long rate, long publicationTimeMs) {}

  /** Has the {@link FxRate} that is stored after the update. */
  record RateResult(
      @DecimalPlaces(FxRate.DECIMAL_PLACES) long rate, long timeMs, long partitionTimeMs) {}

  /**
   * The error of a publication time that changes nothing. A value's age starts this much later, and
   * it replaces one whose age starts twice as much later.
   */
  static final long TOLERANCE_MS = 50;

  static final Processor<Tick, TickResult> PUBLISH_TICK =
      Processor.of("risk.publish_tick", 1, Tick.class, TickResult.class, Publications::applyTick)
          .withLowPriority()
          .withReusedHandles();

  static final Processor<Rate, RateResult> PUBLISH_RATE =
      Processor.of("risk.publish_rate", 1, Rate.class, RateResult.class, Publications::applyRate);

  static final LongField<Tick> INSTRUMENT =
      PUBLISH_TICK.getArgumentSchema().getLongField("instrument");
  static final LongField<Tick> PRICE = PUBLISH_TICK.getArgumentSchema().getLongField("price");
  static final LongField<Tick> PUBLICATION_TIME_MS =
      PUBLISH_TICK.getArgumentSchema().getLongField("publicationTimeMs");
  static final LongField<Tick> MARK_TIME =
      PUBLISH_TICK.getArgumentSchema().getLongField("markTime");
  static final LongField<TickResult> PARTITION_TIME_MS =
      PUBLISH_TICK.getResultSchema().getLongField("partitionTimeMs");

  private static final EnumField<TickResult, RiskStatus> STATUS =
      PUBLISH_TICK.getResultSchema().getEnumField("status", RiskStatus.class);

  private Publications() {}

  private static void applyTick(
      ProcessorContext context, Value<Tick> arguments, Value<TickResult> result) {
    long publicationTimeMs = arguments.getLong(PUBLICATION_TIME_MS);
    long nowMs = context.getPartitionTimeMs();
    Row<Position> position = context.getRow(Position.TABLE, arguments.getLong(INSTRUMENT));
    int writeSeconds = position.getInt(Position.MARK_WRITE_SECONDS);
    long markTime = arguments.getLong(MARK_TIME);
    // A tick with a time of its own is ordered by that. A file's price is older than its import.
    boolean hasNewerTick =
        markTime == 0
            && writeSeconds != 0
            && !position.getBoolean(Position.IMPORTED)
            && publicationTimeMs + 2 * TOLERANCE_MS < nowMs
            && writeSeconds - toSeconds(publicationTimeMs + 2 * TOLERANCE_MS) > 0;
    RiskStatus status =
        publicationTimeMs == 0 || hasNewerTick
            ? RiskStatus.LATE_TICK
            : PositionProcessors.markPosition(
                context,
                position,
                BookRows.getExposureRow(context),
                BookRows.getLimitRow(context),
                arguments.getLong(PRICE),
                markTime);
    if (status == RiskStatus.APPLIED) {
      position.setInt(
          Position.MARK_WRITE_SECONDS,
          toSeconds(Math.min(nowMs, publicationTimeMs + TOLERANCE_MS)));
    } else {
      context.reject();
    }
    result.setEnum(STATUS, status);
    result.setLong(PARTITION_TIME_MS, nowMs);
  }

  private static void applyRate(
      ProcessorContext context, Value<Rate> arguments, Value<RateResult> result) {
    Rate rate = arguments.get();
    Row<FxRate> row = RegistryProcessors.getRateRow(context, rate.currency());
    long ageMs =
        Math.max(0, context.getPartitionTimeMs() - rate.publicationTimeMs() - TOLERANCE_MS);
    long timeMs = context.getWallTimeMs() - ageMs;
    long storedTimeMs = row.get().timeMs();
    if (rate.publicationTimeMs() == 0
        || (ageMs > TOLERANCE_MS && storedTimeMs > timeMs + TOLERANCE_MS)) {
      context.reject();
    } else {
      row.set(new FxRate(rate.currency(), rate.rate(), Math.max(timeMs, storedTimeMs + 1)));
    }
    result.set(new RateResult(row.get().rate(), row.get().timeMs(), context.getPartitionTimeMs()));
  }

  private static int toSeconds(long timeMs) {
    return (int) (timeMs / 1000);
  }
}

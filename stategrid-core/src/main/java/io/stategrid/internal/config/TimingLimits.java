package io.stategrid.internal.config;

import static io.stategrid.internal.config.SettingParser.createError;
import static io.stategrid.internal.config.SettingParser.formatDuration;
import static java.util.Objects.requireNonNullElse;

import io.stategrid.GridConfig;
import java.time.Duration;

/** The relations between the tick, the release delay and the lease, whether fixed or adaptive. */
public final class TimingLimits {
  private static final Duration MAX_AUTOMATIC_TICK = Duration.ofMillis(10);

  /** A short lease or release delay lowers the limit of the automatic tick, but not below this. */
  private static final Duration MIN_TICK_LIMIT = Duration.ofMillis(5);

  /** A renewal waits for a tick of the primary, the backup and two relays, after one of its own. */
  private static final int MIN_LEASE_TICK_COUNT = 5;

  /** Twice the age that a frame of a large cluster reaches without any delay. */
  private static final int MIN_DELAY_TICK_COUNT = 5;

  /** What a duty cycle may take beyond two ticks before that counts as a pause of the process. */
  private static final long PAUSE_THRESHOLD_NS = 2_000_000;

  private TimingLimits() {}

  /** Returns the longest tick that a member with {@code config} can have. */
  public static Duration getMaxTick(GridConfig config) {
    Duration tick = config.getTickInterval();
    if (tick != null) {
      return tick;
    }
    Duration delay = config.getReleaseDelay();
    Duration lease = config.getLeaseDuration();
    long limitNs = delay == null ? Long.MAX_VALUE : delay.toNanos() / MIN_DELAY_TICK_COUNT;
    if (lease != null) {
      long renewalTimeNs = lease.minus(requireNonNullElse(delay, Duration.ZERO)).toNanos();
      limitNs = Math.min(limitNs, renewalTimeNs / MIN_LEASE_TICK_COUNT);
    }
    return Duration.ofNanos(
        Math.clamp(limitNs, MIN_TICK_LIMIT.toNanos(), MAX_AUTOMATIC_TICK.toNanos()));
  }

  /** Returns the longest gap between two duty cycles that is not a pause of the process. */
  public static long getMaxCycleGapNs(long tickIntervalNs) {
    return 2 * tickIntervalNs + PAUSE_THRESHOLD_NS;
  }

  /**
   * Returns the most that one duty cycle advances the membership's timeouts. They are long, so a
   * short tick need not discount the small delays of a busy host. It exceeds every automatic tick.
   */
  public static long getMaxControlStepNs(GridConfig config) {
    long tickNs = requireNonNullElse(config.getTickInterval(), MIN_TICK_LIMIT).toNanos();
    return getMaxCycleGapNs(Math.max(tickNs, MIN_TICK_LIMIT.toNanos()));
  }

  /**
   * Refuses a fixed lease that can be too short. An adaptive lease is long enough for every valid
   * tick and delay, and an adaptive delay stays below a fixed lease.
   */
  public static void checkLease(GridConfig config) {
    Duration lease = config.getLeaseDuration();
    if (lease == null) {
      return;
    }
    Duration tick = getMaxTick(config);
    String tickNote =
        config.getTickInterval() == null
            ? ", since an automatic tick_interval can reach " + formatDuration(tick)
            : "";
    Duration renewalLead = requireNonNullElse(config.getReleaseDelay(), Duration.ZERO).plus(tick);
    if (lease.compareTo(renewalLead) <= 0) {
      throw createError(
          "lease_duration",
          lease,
          "exceed release_delay + tick_interval=" + formatDuration(renewalLead) + tickNote);
    }
    Duration minLease = tick.multipliedBy(MIN_LEASE_TICK_COUNT);
    if (lease.compareTo(minLease) < 0) {
      throw createError(
          "lease_duration",
          lease,
          "be at least %d * tick_interval=%s%s"
              .formatted(MIN_LEASE_TICK_COUNT, formatDuration(minLease), tickNote));
    }
  }
}

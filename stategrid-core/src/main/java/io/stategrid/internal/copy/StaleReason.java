package io.stategrid.internal.copy;

import java.util.Locale;

/** Why a local copy could not prove a read. */
public enum StaleReason {
  /** The partition's copy is missing or loading. */
  NO_COPY,
  /** The closed timestamp is too old, whatever the primary's clock shows within its bounds. */
  LATE_COPY,
  /** The bounds of the primary's clock are unknown or too wide. */
  CLOCK_BOUNDS,
  /** The table is not copied, or the copy changed during the read. */
  OTHER;

  /** The start of each reason's counter name. */
  public static final String COUNTER_PREFIX = "reads_stale_";

  public String getCounterName() {
    return COUNTER_PREFIX + name().toLowerCase(Locale.ROOT);
  }
}

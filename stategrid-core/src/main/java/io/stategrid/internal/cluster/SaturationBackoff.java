package io.stategrid.internal.cluster;

/**
 * Decides for how long a member that was saturated is given no further role. Its load is light
 * right after its relief, which does not show that it can take the roles back. The duration doubles
 * if the saturation returns with them.
 */
public final class SaturationBackoff {
  private static final long MIN_DURATION_NS = 8_000_000_000L;
  private static final long MAX_DURATION_NS = 256_000_000_000L;
  private static final long REPETITION_WINDOW_NS = 20_000_000_000L;

  private long durationNs = MIN_DURATION_NS;
  private long endNs = Long.MIN_VALUE;

  /** Starts the backoff, or keeps it from ending soon. */
  public void recordSaturation(long nowNs) {
    if (isActive(nowNs)) {
      endNs = Math.max(endNs, nowNs + MIN_DURATION_NS);
    } else {
      durationNs = isExpired(nowNs) ? MIN_DURATION_NS : Math.min(2 * durationNs, MAX_DURATION_NS);
      endNs = nowNs + durationNs;
    }
  }

  public boolean isActive(long nowNs) {
    return nowNs < endNs;
  }

  /** Returns whether the next saturation would count as the first. */
  boolean isExpired(long nowNs) {
    return nowNs >= endNs + REPETITION_WINDOW_NS;
  }
}

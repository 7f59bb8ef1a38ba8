package io.stategrid.internal.partition;

/**
 * Decides for how long a saturated member leaves the relay role to a sibling. As the relay, it
 * would make every copy on its host stale. The duration doubles if the saturation returns with the
 * role.
 */
final class RelayBackoff {
  private static final long MIN_DURATION_NS = 4_000_000_000L;
  private static final long MAX_DURATION_NS = 256_000_000_000L;
  private static final long REPETITION_WINDOW_NS = 10_000_000_000L;

  private long durationNs = MIN_DURATION_NS;
  private long endNs = Long.MIN_VALUE;

  /** Records the member's state at {@code nowNs}, and returns whether it should avoid the role. */
  boolean updateAvoidance(boolean isSaturated, boolean isBusy, long nowNs) {
    boolean isAvoiding = nowNs < endNs;
    if (isSaturated && !isAvoiding) {
      boolean isRepeated = nowNs < endNs + REPETITION_WINDOW_NS;
      durationNs = isRepeated ? Math.min(2 * durationNs, MAX_DURATION_NS) : MIN_DURATION_NS;
      endNs = nowNs + durationNs;
    } else if (isBusy && isAvoiding) {
      endNs = Math.max(endNs, nowNs + MIN_DURATION_NS);
    }
    return nowNs < endNs;
  }
}

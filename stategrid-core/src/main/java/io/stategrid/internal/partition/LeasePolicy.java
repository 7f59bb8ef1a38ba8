package io.stategrid.internal.partition;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;
import java.time.Duration;

/**
 * Chooses the duration of this member's leases. A short lease makes failover fast, but must outlast
 * the gaps between renewals. By default it follows the longest recent gap, so that a loaded or slow
 * cluster does not replace healthy primaries all the time.
 */
final class LeasePolicy {
  /** No lease is longer. A restarted member assumes that it had granted one this long. */
  static final long MAX_LEASE_NS = 1_000_000_000;

  private static final long MIN_ADAPTIVE_NS = 40_000_000;
  private static final long MAX_ADAPTIVE_NS = 200_000_000;
  private static final long OVERLOADED_GAP_NS = 60_000_000;

  /** A long gap is forgotten in about 2 s on a fast network, and in 7 s on a slow one. */
  private static final long TICKS_PER_DECAY = 300;

  private static final long MAX_DECAY_INTERVAL_NS = 500_000_000;

  private final MemberContext context;
  private final long fixedDurationNs;
  private long longestGapNs = MAX_ADAPTIVE_NS / 2;
  private long nextDecayNs;

  /** The shortest round trip to any backup in the last decay interval, or 0 without a sample. */
  private long roundTripNs;

  private long nextRoundTripNs = Long.MAX_VALUE;
  private long durationNs;

  LeasePolicy(MemberContext context) {
    this.context = context;
    Duration fixed = context.getConfig().getLeaseDuration();
    fixedDurationNs = fixed == null ? 0 : fixed.toNanos();
    durationNs = fixed == null ? MAX_ADAPTIVE_NS : fixedDurationNs;
  }

  /** Converts a duration on another clock to one that is at least as long on any clock. */
  static long addDrift(long durationNs) {
    return durationNs + durationNs / (1_000_000 / (2 * ClockBounds.MAX_DRIFT_PPM)) + 1;
  }

  long getDurationNs() {
    return durationNs;
  }

  long getRenewalIntervalNs() {
    return Math.min(durationNs, 2 * MIN_ADAPTIVE_NS) / 8;
  }

  /** Records the age of a lease at its renewal. A longer gap than any lease was a real failure. */
  void recordRenewalGap(long gapNs) {
    if (gapNs < MAX_ADAPTIVE_NS) {
      longestGapNs = Math.max(longestGapNs, gapNs);
    }
  }

  void recordRoundTrip(long durationNs) {
    nextRoundTripNs = Math.min(nextRoundTripNs, durationNs);
  }

  /**
   * An overloaded member soon has a long gap, and a failover would only add to the cluster's load.
   */
  void update(long releaseDelayNs, boolean isOverloaded) {
    if (isOverloaded) {
      recordRenewalGap(OVERLOADED_GAP_NS);
    }
    if (context.getNowNs() > nextDecayNs) {
      nextDecayNs =
          context.getNowNs()
              + Math.min(TICKS_PER_DECAY * context.getTickIntervalNs(), MAX_DECAY_INTERVAL_NS);
      longestGapNs -= longestGapNs / 8;
      roundTripNs = nextRoundTripNs == Long.MAX_VALUE ? 0 : nextRoundTripNs;
      nextRoundTripNs = Long.MAX_VALUE;
    }
    if (fixedDurationNs == 0) {
      long adaptiveNs = Math.max(MIN_ADAPTIVE_NS, 5 * longestGapNs / 2) + releaseDelayNs;
      // A lease counts from its request, so one below the round trip has expired on arrival.
      durationNs = Math.min(adaptiveNs, MAX_ADAPTIVE_NS);
      durationNs = Math.clamp(2 * roundTripNs, durationNs, MAX_LEASE_NS);
    }
  }
}

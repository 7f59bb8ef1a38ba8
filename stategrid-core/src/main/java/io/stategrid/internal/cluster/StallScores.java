package io.stategrid.internal.cluster;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a lasting shortage of CPU time from the bursts that every virtual machine has. A host's
 * score is the time that it has stalled beyond the usual share, less the time by which it has
 * stayed below that since. See journal/decisions/one-placement-rule.md.
 */
final class StallScores {
  private static final double TOLERATED_PERCENT = 4;
  private static final double MEDIAN_FACTOR = 2;

  /** Stalls of any severity must last for {@link #MAX_SCORE} divided by this many seconds. */
  private static final double MAX_COUNTED_PERCENT = 12.5;

  /** In percent times seconds. */
  private static final double MAX_SCORE = 25;

  /**
   * {@link #MAX_SCORE} holds up to this many hosts, and then grows with the square root of their
   * number. A larger cluster has more bursts, and more processes that a move disturbs.
   */
  private static final double REFERENCE_HOST_COUNT = 10;

  private static final class Host {
    double excessPercent;
    double score;
  }

  private final Map<String, Host> hostsByName = new HashMap<>();
  private double sizeFactor = 1;
  private long updateTimeNs;

  /**
   * Counts the previous values until {@code nowNs}, and takes the new ones.
   *
   * @param hasSpareCapacity false if the other hosts could not take any more work
   */
  void updateScores(
      Map<String, Long> percentsByHost, long medianPercent, boolean hasSpareCapacity, long nowNs) {
    double elapsedSeconds = (nowNs - updateTimeNs) / 1e9;
    updateTimeNs = nowNs;
    sizeFactor = Math.max(1, Math.sqrt(percentsByHost.size() / REFERENCE_HOST_COUNT));
    double usualPercent = TOLERATED_PERCENT + MEDIAN_FACTOR * medianPercent;
    hostsByName.keySet().retainAll(percentsByHost.keySet());
    percentsByHost.forEach((hostName, percent) -> {
      Host host = hostsByName.computeIfAbsent(hostName, _ -> new Host());
      host.score =
          Math.clamp(host.score + host.excessPercent * elapsedSeconds, 0, sizeFactor * MAX_SCORE);
      host.excessPercent =
          Math.min(
              percent - usualPercent, hasSpareCapacity ? MAX_COUNTED_PERCENT : -TOLERATED_PERCENT);
    });
  }

  /** Returns whether the host stalls more than usual now. */
  boolean isStalling(String hostName) {
    Host host = hostsByName.get(hostName);
    return host != null && host.excessPercent > 0;
  }

  /** Returns whether the host has stalled more than usual for long enough to move its roles. */
  boolean isStarved(String hostName) {
    Host host = hostsByName.get(hostName);
    return host != null && host.score >= sizeFactor * MAX_SCORE;
  }
}

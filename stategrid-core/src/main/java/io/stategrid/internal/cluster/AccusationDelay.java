package io.stategrid.internal.cluster;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses for how long an accusation must persist before the coordinator acts on it. The delay is 0
 * in a healthy cluster. In an overloaded one, a silent member is more often late than dead, and
 * replacing it would add to the load. See journal/decisions/false-failover.md.
 *
 * <p>Two signs show an overload: the primaries of several hosts report pauses of their own, or many
 * suspected members prove to be alive. Only the second covers a congested network.
 */
final class AccusationDelay {
  private static final long MAX_DELAY_NS = 2_000_000_000;

  /** The shortest lease outlasts twice this pause. */
  private static final long TOLERATED_PAUSE_NS = 20_000_000;

  /** The next pause of any host can be much longer than the last pauses of most. */
  private static final int DELAY_PER_PAUSE = 4;

  /** The pauses of one host, or of one in this many, are failures of those hosts. */
  private static final int HOSTS_PER_IGNORED_HOST = 12;

  private static final double SCORE_TIME_CONSTANT_NS = 4e9;
  private static final double TOLERATED_SCORE = 4;
  private static final long DELAY_PER_FALSE_SUSPICION_NS = 100_000_000;

  private double falseSuspicionScore;
  private long commonPauseNs;

  AccusationDelay(int falseSuspicionScore) {
    this.falseSuspicionScore = falseSuspicionScore;
  }

  long getDelayNs() {
    long pauseDelayNs = DELAY_PER_PAUSE * (commonPauseNs - TOLERATED_PAUSE_NS);
    long scoreDelayNs =
        (long) ((falseSuspicionScore - TOLERATED_SCORE) * DELAY_PER_FALSE_SUSPICION_NS);
    return Math.clamp(Math.max(pauseDelayNs, scoreDelayNs), 0, MAX_DELAY_NS);
  }

  /** Returns the number of recent false suspicions, weighted by their age. */
  int getFalseSuspicionScore() {
    return (int) Math.round(falseSuspicionScore);
  }

  void recordFalseSuspicion() {
    falseSuspicionScore++;
  }

  /** Ages the score by {@code elapsedNs}, and takes the pauses from {@code recentHeartbeats}. */
  void update(long elapsedNs, List<Heartbeat> recentHeartbeats) {
    falseSuspicionScore *= Math.max(0, 1 - elapsedNs / SCORE_TIME_CONSTANT_NS);
    Map<String, Long> pausesByHost = new HashMap<>();
    for (Heartbeat heartbeat : recentHeartbeats) {
      // Other members are often slow for reasons of their own, such as a recent start.
      if (heartbeat.reports().stream().anyMatch(report -> report.kind() == ReportKind.LOAD)) {
        pausesByHost.merge(
            heartbeat.sender().hostName(),
            Math.min(heartbeat.longestPauseNs(), MAX_DELAY_NS),
            Math::max);
      }
    }
    commonPauseNs =
        pausesByHost.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(Math.max(1, pausesByHost.size() / HOSTS_PER_IGNORED_HOST))
            .findFirst()
            .orElse(0L);
  }
}

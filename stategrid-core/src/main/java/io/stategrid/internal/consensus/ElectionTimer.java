package io.stategrid.internal.consensus;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Decides when a voter campaigns. The timeout rises with each election and with late heartbeats, so
 * that slow disks and overloaded machines still keep a leader, and it decays while one is stable.
 */
final class ElectionTimer {
  private static final long MIN_HEARTBEAT_INTERVAL_NS = 10_000_000;

  /** Bounds the leader's message rate in a new cluster, where every seed is a voter. */
  private static final long HEARTBEAT_INTERVAL_PER_VOTER_NS = 1_000_000;

  private static final int MIN_HEARTBEATS_PER_TIMEOUT = 5;
  private static final long MIN_TIMEOUT_NS = MIN_HEARTBEATS_PER_TIMEOUT * MIN_HEARTBEAT_INTERVAL_NS;
  private static final long MAX_TIMEOUT_NS = 3_000_000_000L;
  private static final double DECAY_TIME_CONSTANT_NS = 4e9;

  private final long nodeId;
  private final RandomGenerator random;
  private long heartbeatIntervalNs = MIN_HEARTBEAT_INTERVAL_NS;
  private long timeoutNs = MIN_TIMEOUT_NS;
  private long deadlineNs;
  private long lastLeaderNodeId;

  ElectionTimer(long nodeId, RandomGenerator random) {
    this.nodeId = nodeId;
    this.random = random;
  }

  /** Sets the size of the largest configuration that the accepted proposal has. */
  void setVoterCount(int voterCount) {
    heartbeatIntervalNs =
        Math.max(MIN_HEARTBEAT_INTERVAL_NS, voterCount * HEARTBEAT_INTERVAL_PER_VOTER_NS);
  }

  long getHeartbeatIntervalNs() {
    return heartbeatIntervalNs;
  }

  long getTimeoutNs() {
    return Math.max(timeoutNs, MIN_HEARTBEATS_PER_TIMEOUT * heartbeatIntervalNs);
  }

  long getRemainingNs(long nowNs) {
    return Math.max(0, deadlineNs - nowNs);
  }

  boolean isExpired(long nowNs) {
    return nowNs >= deadlineNs;
  }

  void setLastLeaderNodeId(long leaderNodeId) {
    lastLeaderNodeId = leaderNodeId;
  }

  /**
   * Sets the deadline by this member's rank, which prevents split votes. The voter after the last
   * leader has rank 0; a member that is not one of {@code voters} ranks last.
   */
  void resetDeadline(List<Voter> voters, long nowNs) {
    int index = Proposal.findIndex(voters, nodeId);
    int leaderIndex = Proposal.findIndex(voters, lastLeaderNodeId);
    int rank = index < 0 ? voters.size() : Math.floorMod(index - leaderIndex - 1, voters.size());
    long rankStepNs = getTimeoutNs() / 3;
    deadlineNs = nowNs + getTimeoutNs() + rank * rankStepNs + random.nextLong(rankStepNs / 4);
  }

  void onElection() {
    setTimeoutNs(timeoutNs * 3 / 2);
  }

  /** Records the time between two heartbeats of one leader. */
  void onHeartbeatGap(long gapNs) {
    // A longer gap is an outage, and says nothing about the usual delay.
    long boundedGapNs =
        Math.clamp(gapNs - heartbeatIntervalNs + MIN_HEARTBEAT_INTERVAL_NS, 0, timeoutNs);
    long decayedNs = timeoutNs - (long) (timeoutNs * (boundedGapNs / DECAY_TIME_CONSTANT_NS));
    setTimeoutNs(Math.max(decayedNs, 2 * boundedGapNs));
  }

  private void setTimeoutNs(long newTimeoutNs) {
    timeoutNs = Math.clamp(newTimeoutNs, MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
  }
}

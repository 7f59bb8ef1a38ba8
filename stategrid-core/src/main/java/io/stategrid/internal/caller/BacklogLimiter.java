package io.stategrid.internal.caller;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives a session back pressure once its updates to one backlogged partition need a tenth of {@code
 * update_timeout} at the measured rate. An accepted update thus completes in time, and a backlog
 * ends soon after its overload. See journal/decisions/sustained-overload.md.
 *
 * <p>It also limits the requests in flight to three times that count. A send window counts bytes,
 * and holds more slow calls than their timeout allows.
 *
 * <p>The rate is measured from one result to another, while updates wait, and the higher of the
 * last two intervals counts. A burst is therefore accepted, and so are the updates that wait
 * through an outage.
 */
final class BacklogLimiter {
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int TIMEOUT_DIVISOR = 10;
  private static final int INTERVALS_PER_MAX_WAIT = 4;

  /** Beside a backlog of other sessions or of futures, each session keeps this part. */
  private static final int SHARE_DIVISOR = 4;

  /** Below half of the timeout, which a late update has left when it is sent. */
  private static final int MAX_WAITS_IN_FLIGHT = 3;

  private static final double ROUND_TRIP_MARGIN = 1.25;

  private final long maxWaitNs;

  /** How many updates one session may have in flight. Without a backlog, nobody writes it. */
  private final AtomicInteger sessionLimit = new AtomicInteger(UNLIMITED);

  private boolean hasBacklog;
  private int maxBacklogCount = UNLIMITED;
  private int lastBacklogCount;
  private long intervalStartNs;

  /** The results since the one that began the interval, or -1 before that one. */
  private long resultCount = -1;

  BacklogLimiter(long updateTimeoutNs) {
    maxWaitNs = updateTimeoutNs / TIMEOUT_DIVISOR;
  }

  /** Returns the holder of the limit, which submitting threads read. */
  AtomicInteger getSessionLimit() {
    return sessionLimit;
  }

  /**
   * Returns how many requests may be sent without a result. Those of less than one round trip would
   * lower the measured rate, and so this count, without end.
   *
   * @param idleLatencyNs the round trip of a request that no other one precedes
   */
  long getMaxSentCount(long idleLatencyNs) {
    double waitCount = ROUND_TRIP_MARGIN * idleLatencyNs / maxWaitNs;
    return (long)
        (Math.clamp(waitCount, MAX_WAITS_IN_FLIGHT, 2 * MAX_WAITS_IN_FLIGHT) * maxBacklogCount);
  }

  void recordResult(long nowNs) {
    if (!hasBacklog) {
      return;
    }
    long elapsedNs = nowNs - intervalStartNs;
    if (++resultCount == 0) {
      intervalStartNs = nowNs;
    } else if (elapsedNs > maxWaitNs / INTERVALS_PER_MAX_WAIT) {
      int backlogCount = (int) Math.ceil((double) resultCount * maxWaitNs / elapsedNs);
      maxBacklogCount = Math.max(backlogCount, lastBacklogCount);
      lastBacklogCount = backlogCount;
      intervalStartNs = nowNs;
      resultCount = 0;
    }
  }

  /**
   * Records the number of unsent updates. While some have a low priority, none is limited: those
   * are refused first, by the {@link OverloadDetector}.
   */
  void recordBacklog(int unsentCount, boolean hasLowPriority) {
    if (unsentCount == 0 && !hasBacklog) {
      return;
    }
    hasBacklog = unsentCount > 0;
    if (!hasBacklog) {
      maxBacklogCount = UNLIMITED;
      lastBacklogCount = 0;
      resultCount = -1;
    }
    int limit = UNLIMITED;
    if (maxBacklogCount != UNLIMITED && !hasLowPriority) {
      limit = Math.ceilDiv(maxBacklogCount, unsentCount > maxBacklogCount ? SHARE_DIVISOR : 1);
    }
    if (sessionLimit.get() != limit) {
      sessionLimit.set(limit);
    }
  }
}

package io.stategrid.internal.copy;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;

/**
 * Rates this process as a writer of its host's copy, and reports that to the present writer.
 *
 * <pre>
 * COPY_CANDIDATE: priority u8, which is 0 if the process must not be chosen, and otherwise has the
 *                 bits: eligible, healthy, not an owner, and 2 for fewer pauses
 * </pre>
 */
final class Candidacy {
  static final long REPORT_INTERVAL_NS = 500_000_000;

  /** No process sleeps for this long, so a longer gap between two duty cycles is a pause. */
  static final long MIN_PAUSE_NS = 100_000_000;

  /** A report is lost while the writer does not know the new member yet. */
  private static final long FIRST_REPORT_INTERVAL_NS = 20_000_000;

  private static final int ELIGIBLE = 1 << 4;
  private static final int HEALTHY = 1 << 3;
  private static final int NOT_OWNER = 1 << 2;

  /** This many recent pauses count as much as one that reaches the writer's timeout. */
  private static final int PAUSE_LIMIT = 3;

  /**
   * A process must be at that limit for this long to lose HEALTHY. While a host is short of CPU
   * time or its code is cold, whichever process writes seems to pause, and each import makes that
   * worse.
   */
  private static final long LASTING_PAUSES_NS = 30_000_000_000L;

  /** After this long without a pause, all pauses are forgotten. A slow start has several. */
  private static final long MAX_PAUSE_INTERVAL_NS = 5_000_000_000L;

  private final MemberContext context;
  private final SharedMemoryShortage shortage;
  private boolean isOwner;
  private boolean isMemoryFull;
  private boolean isWithdrawn;
  private int pauseCount;
  private long pauseLimitStartNs = Long.MAX_VALUE;
  private long lastPauseEndNs;
  private long writerPauseExpiryNs = Long.MIN_VALUE;

  /** The previous writer paused too, so the cause is the host, and another handover is useless. */
  private boolean hasInheritedPauses;

  private long reportedWriterId;
  private int reportedPriority;
  private long reportIntervalNs;
  private long nextReportNs;

  Candidacy(MemberContext context, SharedMemoryShortage shortage) {
    this.context = context;
    this.shortage = shortage;
  }

  /**
   * Returns whether {@code priority} is so much higher that it is worth building another copy. On a
   * machine where every process pauses, having paused less is not.
   */
  static boolean isClearlyHigher(int priority, int otherPriority) {
    int pauseCount = PAUSE_LIMIT - (priority & PAUSE_LIMIT);
    boolean isOtherHealthy = (otherPriority & HEALTHY) != 0;
    int mask = ELIGIBLE | NOT_OWNER | (pauseCount == 0 || isOtherHealthy ? HEALTHY : 0);
    return (priority & mask) > (otherPriority & mask)
        && !(isOtherHealthy && pauseCount == PAUSE_LIMIT);
  }

  /** Returns whether no other process can be clearly better than one with {@code priority}. */
  static boolean isFirstChoice(int priority) {
    return (priority & (HEALTHY | NOT_OWNER)) == (HEALTHY | NOT_OWNER);
  }

  boolean isOwner() {
    return isOwner;
  }

  void setOwner(boolean isOwner) {
    this.isOwner = isOwner;
  }

  boolean isMemoryFull() {
    return isMemoryFull;
  }

  void setMemoryFull(boolean isMemoryFull) {
    this.isMemoryFull = isMemoryFull;
  }

  /** Makes this process ineligible, because its member is leaving. */
  void withdraw() {
    isWithdrawn = true;
  }

  boolean isEligible() {
    return !isWithdrawn && !shortage.isActive();
  }

  void recordPause(long durationNs) {
    int weight = durationNs < KnownCopy.PAUSE_TIMEOUT_NS ? 1 : PAUSE_LIMIT;
    pauseCount = Math.min(pauseCount + weight, PAUSE_LIMIT);
    lastPauseEndNs = context.getNowNs();
  }

  /** Records that a sibling is pausing while it writes the host's copy. */
  void recordWriterPause() {
    writerPauseExpiryNs = context.getNowNs() + 2 * MAX_PAUSE_INTERVAL_NS;
  }

  int computePriority() {
    long nowNs = context.getNowNs();
    pauseCount = nowNs - lastPauseEndNs > MAX_PAUSE_INTERVAL_NS ? 0 : pauseCount;
    if (pauseCount < PAUSE_LIMIT) {
      pauseLimitStartNs = Long.MAX_VALUE;
    } else if (pauseLimitStartNs == Long.MAX_VALUE) {
      pauseLimitStartNs = nowNs;
      hasInheritedPauses = nowNs < writerPauseExpiryNs;
    }
    boolean keepsPausing = !hasInheritedPauses && pauseLimitStartNs < nowNs - LASTING_PAUSES_NS;
    if (!isEligible()) {
      return 0;
    }
    return ELIGIBLE
        | (keepsPausing || isMemoryFull ? 0 : HEALTHY)
        | (isOwner ? 0 : NOT_OWNER)
        | (PAUSE_LIMIT - pauseCount);
  }

  /** Sends the priority to {@code writerId}, if either is new or the last report is old. */
  void reportTo(long writerId) {
    int priority = computePriority();
    if (writerId != reportedWriterId || priority != reportedPriority) {
      reportedWriterId = writerId;
      reportedPriority = priority;
      reportIntervalNs = FIRST_REPORT_INTERVAL_NS;
      nextReportNs = Long.MIN_VALUE;
    }
    if (context.getNowNs() > nextReportNs) {
      nextReportNs = context.getNowNs() + reportIntervalNs;
      reportIntervalNs = Math.min(2 * reportIntervalNs, REPORT_INTERVAL_NS);
      context.getWriter().begin(MessageType.COPY_CANDIDATE).putByte((byte) priority).send(writerId);
    }
  }
}

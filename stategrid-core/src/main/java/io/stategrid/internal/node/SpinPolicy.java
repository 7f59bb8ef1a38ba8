package io.stategrid.internal.node;

/**
 * Decides whether the agent spins for the next step of an update. It does if most recent waits were
 * short, and while no other thread needs its core. journal/decisions/adaptive-spinning.md has the
 * measurements.
 */
final class SpinPolicy {
  /** The longest spin for a message: an update's path through sleeping agents on a fast network. */
  static final long MESSAGE_SPIN_NS = 500_000;

  /** The longest spin for a submission: the time in which a blocked caller wakes and resubmits. */
  static final long SUBMISSION_SPIN_NS = 100_000;

  /** After a longer yield, the core is shared with a thread that uses whole time slices. */
  static final long MAX_YIELD_NS = 500_000;

  /** A long yield suspends spinning for this multiple of its duration, so few waits have one. */
  static final int SUSPENSION_FACTOR = 128;

  private static final long MAX_SUSPENSION_NS = 1_000_000_000;

  /** A saturating counter that is positive if over two thirds of the recent waits were short. */
  private static final class WaitPredictor {
    private static final int MAX_SCORE = 8;

    final long maxSpinNs;
    int score;

    WaitPredictor(long maxSpinNs) {
      this.maxSpinNs = maxSpinNs;
    }

    void recordWait(long durationNs) {
      score = Math.clamp(score + (durationNs <= maxSpinNs ? 1 : -2), -MAX_SCORE, MAX_SCORE);
    }
  }

  private final WaitPredictor messagePredictor = new WaitPredictor(MESSAGE_SPIN_NS);
  private final WaitPredictor submissionPredictor = new WaitPredictor(SUBMISSION_SPIN_NS);
  private WaitPredictor predictor = submissionPredictor;
  private long lastEventCount;
  private long lastEventNs;
  private long suspensionEndNs = Long.MIN_VALUE;

  /**
   * Returns whether to spin after a duty cycle.
   *
   * @param eventCount a number that changes with each step of any update in this member
   * @param isExpectingMessages false if only a submission can be the next step
   */
  boolean shouldSpin(long nowNs, long eventCount, boolean isExpectingMessages) {
    if (eventCount != lastEventCount) {
      predictor.recordWait(nowNs - lastEventNs);
      predictor = isExpectingMessages ? messagePredictor : submissionPredictor;
      lastEventCount = eventCount;
      lastEventNs = nowNs;
    }
    return predictor.score > 0
        && nowNs - lastEventNs < predictor.maxSpinNs
        && nowNs >= suspensionEndNs;
  }

  /**
   * Records one yield of the core. On a contended core, a thread that sleeps runs sooner: the
   * scheduler lets it preempt the others when it wakes.
   */
  void recordYield(long startNs, long endNs) {
    long durationNs = endNs - startNs;
    if (durationNs > MAX_YIELD_NS) {
      suspensionEndNs = endNs + Math.min(durationNs * SUSPENSION_FACTOR, MAX_SUSPENSION_NS);
    }
  }
}

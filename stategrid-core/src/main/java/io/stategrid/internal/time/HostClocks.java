package io.stategrid.internal.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.WallClock;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * The monotonic clock and the wall clock of this member's host, and the steps of the wall clock.
 *
 * <pre>
 * sample: nodeId i64, bootId i64, monotonicMs i64, wallMs i64
 * </pre>
 */
public final class HostClocks {
  /** A smaller change of the wall clock against the monotonic clock is not a step yet. */
  static final long STEP_THRESHOLD_MS = 100;

  /** Covers the truncation of the readings to milliseconds. */
  static final long ROUNDING_MS = 3;

  private final long nodeId;
  private final Clock clock;
  private final WallClock wallClock;
  private long wallOffsetMs;
  private long forwardStepsMs;
  private int stepCount;

  public HostClocks(long nodeId, Clock clock, WallClock wallClock) {
    this.nodeId = nodeId;
    this.clock = clock;
    this.wallClock = wallClock;
    long startTimeNs = clock.getTimeNs();
    wallOffsetMs = wallClock.getTimeMs() - NANOSECONDS.toMillis(startTimeNs);
  }

  /** Looks for a step of the wall clock. {@code nowNs} must have been read before this call. */
  public void detectStep(long nowNs) {
    long maxOffsetMs = wallClock.getTimeMs() - NANOSECONDS.toMillis(nowNs);
    if (Math.abs(maxOffsetMs - wallOffsetMs) <= STEP_THRESHOLD_MS) {
      return;
    }
    // A pause between the two readings looks like a step.
    if (NANOSECONDS.toMillis(clock.getTimeNs() - nowNs) < STEP_THRESHOLD_MS / 2) {
      forwardStepsMs += Math.max(0, maxOffsetMs - wallOffsetMs);
      wallOffsetMs = maxOffsetMs;
      stepCount++;
    }
  }

  /** Appends a sample for {@link PartitionTime#onSample}. */
  public void writeSample(MessageWriter writer) {
    writer.putLong(nodeId).putLong(wallClock.getBootId());
    writer.putLong(NANOSECONDS.toMillis(clock.getTimeNs())).putLong(wallClock.getTimeMs());
  }

  /** Returns this host's sample for the earlier instant {@code timeNs}. */
  ClockSample createSample(long timeNs) {
    long wallMs = wallClock.getTimeMs();
    long delayMs = NANOSECONDS.toMillis(clock.getTimeNs() - timeNs) + 1;
    return new ClockSample(
        nodeId,
        wallClock.getBootId(),
        NANOSECONDS.toMillis(timeNs),
        wallMs - delayMs,
        delayMs + ROUNDING_MS);
  }

  long readMonotonicNs() {
    return clock.getTimeNs();
  }

  long readWallMs() {
    return wallClock.getTimeMs();
  }

  /**
   * Returns the sum of all forward steps. It includes the time for which the host was suspended.
   */
  long getForwardStepsMs() {
    return forwardStepsMs;
  }

  int getStepCount() {
    return stepCount;
  }
}

package io.stategrid.internal.platform;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.jit.OutOfLine;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * {@code CLOCK_MONOTONIC_RAW}, which unlike {@link System#nanoTime} is never slewed by NTP, plus
 * the time for which the host has been suspended, during which that clock stands still.
 */
public final class RawMonotonicClock implements Clock {

  /** The clock of this machine. */
  public static final RawMonotonicClock INSTANCE =
      new RawMonotonicClock(KernelClocks::readClockNs, readNamespaceOffsetNs());

  static final int CLOCK_MONOTONIC = 1;
  static final int CLOCK_MONOTONIC_RAW = 4;
  static final int CLOCK_REALTIME_COARSE = 5;
  static final int CLOCK_BOOTTIME = 7;

  /** Exceeds the resolution of the coarse clock, at most 10 ms. Any suspension takes longer. */
  private static final long WALL_JUMP_THRESHOLD_NS = 25_000_000;

  /** A smaller increase of the suspended time is an error of its measurement. */
  private static final long MIN_SUSPENSION_NS = 1_000_000;

  /** The best of these is accurate to one clock read, so the processes of a host agree. */
  private static final int MEASUREMENT_COUNT = 32;

  private final IntToLongFunction kernelClocks;
  private final long namespaceOffsetNs;
  private final AtomicLong suspendedNs = new AtomicLong();

  /** The coarse wall clock minus the raw clock, from before {@link #suspendedNs} was measured. */
  private volatile long wallOffsetNs;

  /**
   * Creates a clock on {@code kernelClocks}, which returns the nanoseconds of a clock id.
   *
   * @param namespaceOffsetNs what the time namespace adds to the boot time minus the monotonic time
   */
  RawMonotonicClock(IntToLongFunction kernelClocks, long namespaceOffsetNs) {
    this.kernelClocks = kernelClocks;
    this.namespaceOffsetNs = namespaceOffsetNs;
    measureSuspendedTime();
  }

  /** Every call looks for a suspension, because any thread can be the first to run after one. */
  @Override
  public long getTimeNs() {
    long rawNs = kernelClocks.applyAsLong(CLOCK_MONOTONIC_RAW);
    long jumpNs = kernelClocks.applyAsLong(CLOCK_REALTIME_COARSE) - rawNs - wallOffsetNs;
    if (Math.abs(jumpNs) > WALL_JUMP_THRESHOLD_NS) {
      measureSuspendedTime();
    }
    return rawNs + suspendedNs.get();
  }

  boolean hasBeenSuspended() {
    return suspendedNs.get() != 0;
  }

  @OutOfLine
  private void measureSuspendedTime() {
    long offsetNs =
        kernelClocks.applyAsLong(CLOCK_REALTIME_COARSE)
            - kernelClocks.applyAsLong(CLOCK_MONOTONIC_RAW);
    long measuredNs = Long.MIN_VALUE;
    for (int count = 0; count < MEASUREMENT_COUNT; count++) {
      // In this order, a pause between the two readings can only lower the difference.
      long differenceNs =
          kernelClocks.applyAsLong(CLOCK_BOOTTIME) - kernelClocks.applyAsLong(CLOCK_MONOTONIC);
      measuredNs = Math.max(measuredNs, differenceNs - namespaceOffsetNs);
    }
    suspendedNs.accumulateAndGet(
        measuredNs, (oldNs, newNs) -> newNs > oldNs + MIN_SUSPENSION_NS ? newNs : oldNs);
    wallOffsetNs = offsetNs;
  }

  /** Each line of the file has a clock's name, seconds and nanoseconds. */
  private static long readNamespaceOffsetNs() {
    long offsetNs = 0;
    for (String line : SystemWallClock.readTimeOffsets().lines().toList()) {
      String[] fields = line.trim().split("\\s+", -1);
      long clockOffsetNs = Long.parseLong(fields[1]) * 1_000_000_000L + Long.parseLong(fields[2]);
      offsetNs += fields[0].equals("boottime") ? clockOffsetNs : -clockOffsetNs;
    }
    return offsetNs;
  }
}

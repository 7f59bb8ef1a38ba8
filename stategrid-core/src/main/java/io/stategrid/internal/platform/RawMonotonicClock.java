package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.libc.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** {@code CLOCK_MONOTONIC_RAW}, which unlike {@link System#nanoTime} is never slewed by NTP. */
public final class RawMonotonicClock implements Clock {
  /** The clock of this machine. */
  public static final RawMonotonicClock INSTANCE = new RawMonotonicClock();

  private static final int CLOCK_MONOTONIC_RAW = 4;

  /** A critical call has no thread state transition, and may write to the Java heap. */
  private static final MethodHandle CLOCK_GETTIME =
      Libc.findFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  /** The collector packs the arrays of different threads, which must not share a cache line. */
  private static final int PADDING = 8;

  /**
   * A {@code struct timespec}, and its segment. An application's thread outlives the grid, and a
   * value of one of the grid's classes would keep their class loader.
   */
  private static final ThreadLocal<Map.Entry<long[], MemorySegment>> TIMESPEC =
      ThreadLocal.withInitial(RawMonotonicClock::createTimespec);

  private RawMonotonicClock() {}

  @Override
  public long getTimeNs() {
    Map.Entry<long[], MemorySegment> timespec = TIMESPEC.get();
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, timespec.getValue());
    } catch (Throwable cause) {
      throw Libc.wrapFailure("clock_gettime", cause);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + result);
    }
    long[] words = timespec.getKey();
    return words[PADDING] * 1_000_000_000L + words[PADDING + 1];
  }

  private static Map.Entry<long[], MemorySegment> createTimespec() {
    long[] words = new long[PADDING + 2 + PADDING];
    return Map.entry(words, MemorySegment.ofArray(words).asSlice(PADDING * (long) Long.BYTES));
  }
}

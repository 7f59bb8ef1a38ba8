package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.lang.foreign.MemorySegment;

/** Sleeps in {@code ppoll} and a timer slack of 1 us instead of 50 us. For one thread. */
final class Sleeper {
  private static final ThreadLocal<Sleeper> SLEEPERS = ThreadLocal.withInitial(Sleeper::new);
  private static final int PR_SET_TIMERSLACK = 29;
  private static final long TIMER_SLACK_NS = 1000;

  private final Libc libc = new Libc();
  private final MemorySegment timespec =
      NativeMemory.ALLOCATOR.allocate(2 * Long.BYTES, Long.BYTES);

  private Sleeper() {
    libc.invoke(SystemCall.PRCTL, PR_SET_TIMERSLACK, TIMER_SLACK_NS, 0, 0, 0);
  }

  static Sleeper forCurrentThread() {
    return SLEEPERS.get();
  }

  void sleepNs(long timeoutNs) {
    pollDescriptors(MemorySegment.NULL, 0, timeoutNs);
  }

  /** Waits for {@code entryCount} pollfd entries, and returns how many are ready. */
  int pollDescriptors(MemorySegment entries, int entryCount, long timeoutNs) {
    long durationNs = Math.max(0, timeoutNs);
    timespec.set(JAVA_LONG, 0, durationNs / 1_000_000_000L);
    timespec.set(JAVA_LONG, Long.BYTES, durationNs % 1_000_000_000L);
    return libc.invoke(SystemCall.PPOLL, entries.address(), entryCount, timespec.address(), 0, 0);
  }
}

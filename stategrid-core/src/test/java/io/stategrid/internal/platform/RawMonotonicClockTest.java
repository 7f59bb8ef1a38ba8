package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.junit.jupiter.api.Test;

class RawMonotonicClockTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long NAMESPACE_OFFSET_NS = -70 * SECOND_NS;

  private long runningNs = 100 * SECOND_NS;
  private long suspendedNs;
  private long wallStepNs;

  private final RawMonotonicClock clock = createClock();

  @Test
  void firstReadingAfterSuspensionIncludesIt() {
    long startNs = clock.getTimeNs();
    suspendedNs += 3 * SECOND_NS;
    runningNs += 1000;

    assertEquals(startNs + 3 * SECOND_NS + 1000, clock.getTimeNs());
  }

  @Test
  void processThatStartsAfterSuspensionAgreesWithOlderOne() {
    suspendedNs += 3 * SECOND_NS;

    assertEquals(103 * SECOND_NS, createClock().getTimeNs());
    assertEquals(103 * SECOND_NS, clock.getTimeNs());
  }

  @Test
  void ignoresStepsOfWallClock() {
    for (long stepNs : new long[] {3600 * SECOND_NS, -7200 * SECOND_NS}) {
      wallStepNs += stepNs;
      assertEquals(runningNs, clock.getTimeNs());
    }
    assertFalse(clock.hasBeenSuspended());
  }

  private RawMonotonicClock createClock() {
    return new RawMonotonicClock(this::readKernelClockNs, NAMESPACE_OFFSET_NS);
  }

  private long readKernelClockNs(int clockId) {
    return switch (clockId) {
      case RawMonotonicClock.CLOCK_MONOTONIC_RAW -> runningNs;
      case RawMonotonicClock.CLOCK_MONOTONIC -> runningNs + 5000;
      case RawMonotonicClock.CLOCK_BOOTTIME -> runningNs + 5000 + suspendedNs + NAMESPACE_OFFSET_NS;
      case RawMonotonicClock.CLOCK_REALTIME_COARSE -> runningNs + suspendedNs + wallStepNs;
      default -> throw new IllegalArgumentException("clockId=" + clockId);
    };
  }
}

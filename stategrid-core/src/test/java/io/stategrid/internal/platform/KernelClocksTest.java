package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class KernelClocksTest {
  private static final int READING_COUNT = 2_000_000;
  private static final long MAX_TEST_DURATION_NS = 100_000_000_000L;

  /** The two clocks differ by decades, so a reading from a shared timespec is out of range. */
  @Test
  void threadsThatCompeteForOneEntryGetTheirOwnReadings() throws Exception {
    long entryIndex = Thread.currentThread().threadId() + 1;
    for (int round = 0; round < 2; round++) { // The second one finds an owner that has ended.
      FutureTask<Integer> raw = startReader(entryIndex, RawMonotonicClock.CLOCK_MONOTONIC_RAW);
      FutureTask<Integer> wall = startReader(entryIndex, RawMonotonicClock.CLOCK_REALTIME_COARSE);

      assertEquals(0, raw.get());
      assertEquals(0, wall.get());
    }
  }

  /** The task returns the number of readings that are out of range. */
  private static FutureTask<Integer> startReader(long entryIndex, int clockId) {
    long startNs = KernelClocks.readClockNs(clockId);
    FutureTask<Integer> task =
        new FutureTask<>(() -> {
          int errorCount = 0;
          for (int count = 0; count < READING_COUNT; count++) {
            long elapsedNs = KernelClocks.readClockNs(clockId) - startNs;
            errorCount += Math.abs(elapsedNs) > MAX_TEST_DURATION_NS ? 1 : 0;
          }
          return errorCount;
        });
    Thread thread;
    do {
      thread = new Thread(task);
    } while ((thread.threadId() - entryIndex) % KernelClocks.ENTRY_COUNT != 0);
    thread.start();
    return task;
  }
}

package io.stategrid.scenario.worker;

import io.stategrid.scenario.workload.FastRandom;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Measures the calling thread's CPU time in a random sample of a loop's iterations, because each
 * reading of that clock is a system call.
 */
final class CpuStopwatch {
  /** One in this many iterations is measured. */
  static final int SAMPLING_INTERVAL = 32;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final FastRandom random = new FastRandom(1);
  private boolean isSampled;
  private long lastReadingNs;
  private long readingCostNs;

  /** Begins an iteration, and returns whether it is measured. */
  boolean startIfSampled() {
    isSampled = random.nextInt(SAMPLING_INTERVAL) == 0;
    if (isSampled) {
      readClock(); // The first reading has cache misses that the later ones lack.
      readClock();
      readingCostNs = readClock();
    }
    return isSampled;
  }

  /** Returns the CPU time since the previous call or the start; 0 outside the sample. */
  long takeElapsedNs() {
    return isSampled ? readClock() - readingCostNs : 0;
  }

  /** Returns the time since the previous reading. */
  private long readClock() {
    long previousNs = lastReadingNs;
    lastReadingNs = threads.getCurrentThreadCpuTime();
    return lastReadingNs - previousNs;
  }
}

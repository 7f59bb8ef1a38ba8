package io.stategrid.benchmarks.peers.member;

import io.stategrid.benchmarks.peers.adapter.GridAdapter;
import io.stategrid.benchmarks.peers.adapter.Updater;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The only caller of a cluster: one spinning thread that increments uniformly distributed keys. It
 * knows every counter, and so checks each result exactly.
 *
 * <pre>
 * correlation id: | scheduled time in nanoseconds since startNs u40 | key u24 |
 * </pre>
 */
final class SingleCallerLoad implements Updater.Listener {
  private static final int KEY_BITS = 24;
  private static final int WINDOW = 16_384;
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

  /** The golden ratio in 64 bits, whose multiples are evenly spread. */
  private static final long KEY_STEP = 0x9E3779B97F4A7C15L;

  private final Updater updater;
  private final int[] counters;
  private LoadResult result = new LoadResult();
  private long keyState;
  private long startNs;

  SingleCallerLoad(GridAdapter grid, int keyCount) {
    counters = new int[keyCount];
    updater = grid.openUpdater(WINDOW, this);
  }

  /**
   * Submits at {@code updateRate} per second, or with one update in flight if that is 0, and waits
   * for the last result. A latency runs from the scheduled time.
   */
  LoadResult runPhase(int updateRate, long durationNs) {
    result = new LoadResult();
    startNs = System.nanoTime();
    long submittedCount = 0;
    long scheduledNs = 0;
    while (scheduledNs < durationNs || updater.getInFlightCount() > 0) {
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs > durationNs + DRAIN_TIMEOUT_NS) {
        throw new IllegalStateException(
            "inFlightCount=" + updater.getInFlightCount() + " at the end of the drain timeout");
      }
      if (updateRate > 0) {
        while (scheduledNs <= elapsedNs && scheduledNs < durationNs && trySubmit(scheduledNs)) {
          scheduledNs = ++submittedCount * 1_000_000_000L / updateRate;
        }
      } else if (updater.getInFlightCount() == 0) {
        scheduledNs = elapsedNs;
        trySubmit(scheduledNs);
      }
      updater.poll();
    }
    return result;
  }

  /** The results for one key arrive in the order of submission. */
  @Override
  public void onAcknowledgement(long correlationId, long counter) {
    Histogram latencies = result.getHistogram(Distribution.UPDATE_LATENCY);
    latencies.recordValue(System.nanoTime() - startNs - (correlationId >>> KEY_BITS));
    int key = (int) correlationId & ((1 << KEY_BITS) - 1);
    int expectedCounter = ++counters[key];
    if (counter != expectedCounter) {
      result.addCount(counter < expectedCounter ? Count.LOST_UPDATES : Count.DOUBLED_UPDATES, 1);
    }
  }

  @Override
  public void onFailure(long correlationId, boolean isUncertain, String cause) {
    result.addCount(Count.FAILED_UPDATES, 1);
  }

  private boolean trySubmit(long scheduledNs) {
    int key = (int) Math.unsignedMultiplyHigh(keyState, counters.length);
    boolean isSubmitted = updater.trySubmit(key, scheduledNs << KEY_BITS | key);
    if (isSubmitted) {
      keyState += KEY_STEP;
    }
    return isSubmitted;
  }
}

package io.stategrid.benchmarks.peers.member;

import io.stategrid.benchmarks.peers.adapter.GridAdapter;
import io.stategrid.benchmarks.peers.adapter.Updater;
import io.stategrid.scenario.workload.ZipfSampler;
import java.lang.System.Logger.Level;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;

/**
 * Submits one member's increments, and records their completions.
 *
 * <pre>
 * correlation id: | key u32 | scheduled time in microseconds since startNs, rounded down, u32 |
 * </pre>
 */
final class UpdateLoad implements Updater.Listener {
  private static final System.Logger LOGGER = System.getLogger(UpdateLoad.class.getName());
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(45);
  private static final int MAX_BATCH_LENGTH = 256;
  private static final int MAX_LOGGED_FAILURES = 5;

  private final LoadSpec spec;
  private final ZipfSampler sampler;
  private final AckLog ackLog;
  private final CounterAudit audit;
  private final AtomicHistogram latencies =
      new AtomicHistogram(LoadResult.MAX_DURATION_NS, LoadResult.SIGNIFICANT_DIGITS);
  private final LongAdder ackCount = new LongAdder();
  private final LongAdder duplicateCount = new LongAdder();
  private final AtomicLong failureCount = new AtomicLong();
  private long submittedCount;
  private int nextKey;

  UpdateLoad(LoadSpec spec, ZipfSampler sampler, AckLog ackLog, CounterAudit audit) {
    this.spec = spec;
    this.sampler = sampler;
    this.ackLog = ackLog;
    this.audit = audit;
    nextKey = chooseKey();
  }

  /** Submits until the end time, and then waits for the updates in flight. */
  LoadResult runLoad(GridAdapter grid) {
    LoadResult result = new LoadResult();
    try (Updater updater = grid.openUpdater(spec.window(), this)) {
      Deadlines.sleepUntil(spec.startNs());
      while (System.nanoTime() < spec.endNs()) {
        submitBatch(updater);
      }
      while (updater.getInFlightCount() > 0
          && System.nanoTime() < spec.endNs() + DRAIN_TIMEOUT_NS) {
        updater.idleUntil(System.nanoTime() + 1_000_000);
        updater.poll();
      }
      result.addCount(Count.UNANSWERED_UPDATES, updater.getInFlightCount());
    }
    result.addCount(Count.ACKNOWLEDGEMENTS, ackCount.sum());
    result.addCount(Count.DUPLICATE_COUNTERS, duplicateCount.sum());
    result.addCount(Count.FAILED_UPDATES, failureCount.get());
    result.getHistogram(Distribution.UPDATE_LATENCY).add(latencies);
    return result;
  }

  @Override
  public void onAcknowledgement(long correlationId, long counter) {
    long nowNs = recordLatency(correlationId);
    audit.recordAck(getKey(correlationId));
    if (ackLog.recordAck(getKey(correlationId), counter, nowNs)) {
      duplicateCount.increment();
    }
    if (spec.isMeasured(nowNs)) {
      ackCount.increment();
    }
  }

  @Override
  public void onFailure(long correlationId, boolean isUncertain, String cause) {
    recordLatency(correlationId);
    if (isUncertain) {
      audit.recordUncertainUpdate(getKey(correlationId));
    }
    if (failureCount.incrementAndGet() <= MAX_LOGGED_FAILURES) {
      LOGGER.log(Level.WARNING, "the update of key=" + getKey(correlationId) + " failed: " + cause);
    }
  }

  /** Submits the updates that are due, polls, and waits if neither can make progress. */
  private void submitBatch(Updater updater) {
    for (int index = 0; index < MAX_BATCH_LENGTH; index++) {
      long nowNs = System.nanoTime();
      long scheduledNs =
          spec.updateRate() == 0
              ? nowNs
              : spec.startNs() + (long) (submittedCount * 1e9 / spec.updateRate());
      if (scheduledNs > nowNs) {
        updater.poll();
        updater.idleUntil(scheduledNs);
        return;
      }
      long correlationId = (long) nextKey << Integer.SIZE | (scheduledNs - spec.startNs()) / 1000;
      if (!updater.trySubmit(nextKey, correlationId)) {
        if (updater.poll() == 0) {
          updater.awaitCapacity();
        }
        return;
      }
      submittedCount++;
      nextKey = chooseKey();
    }
    updater.poll();
  }

  private int chooseKey() {
    return spec.isHotKey() ? 0 : sampler.getRank(ThreadLocalRandom.current().nextLong());
  }

  /** Records the latency of an update that completes after the warm-up, and returns the time. */
  private long recordLatency(long correlationId) {
    long nowNs = System.nanoTime();
    if (nowNs >= spec.measureNs()) {
      latencies.recordValue(nowNs - spec.startNs() - (correlationId & 0xFFFF_FFFFL) * 1000);
    }
    return nowNs;
  }

  private static int getKey(long correlationId) {
    return (int) (correlationId >>> Integer.SIZE);
  }
}

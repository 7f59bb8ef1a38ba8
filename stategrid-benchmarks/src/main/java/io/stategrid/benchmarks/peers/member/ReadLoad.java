package io.stategrid.benchmarks.peers.member;

import io.stategrid.benchmarks.peers.adapter.Reader;
import io.stategrid.scenario.workload.ZipfSampler;
import java.lang.System.Logger.Level;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Issues one thread's reads at a fixed rate, times each call, and checks each value. */
final class ReadLoad {
  /** The reader threads of each member. */
  static final int THREAD_COUNT = 2;

  private static final System.Logger LOGGER = System.getLogger(ReadLoad.class.getName());
  private static final long MAX_STALENESS_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long BATCH_INTERVAL_NS = 500_000;
  private static final long FAILED_READ_LATENCY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final int MONOTONIC_KEY_COUNT = 4096;

  private final LoadSpec spec;
  private final ZipfSampler sampler;
  private final AckLog ackLog;
  private final Reader reader;
  private final long[] lastCounters = new long[MONOTONIC_KEY_COUNT];
  private final LoadResult localResult = new LoadResult();
  private final AtomicInteger forwardedInFlight = new AtomicInteger();

  /** The forwarded and failed reads. Guarded by itself, because the product's threads add to it. */
  private final LoadResult forwardedResult = new LoadResult();

  ReadLoad(LoadSpec spec, ZipfSampler sampler, AckLog ackLog, Reader reader) {
    this.spec = spec;
    this.sampler = sampler;
    this.ackLog = ackLog;
    this.reader = reader;
  }

  LoadResult runLoad() {
    double intervalNs = 1e9 * THREAD_COUNT / spec.readRate();
    long nowNs = System.nanoTime();
    for (long sequence = 0; nowNs < spec.endNs(); sequence++) {
      long scheduledNs = spec.startNs() + (long) (sequence * intervalNs);
      if (scheduledNs > nowNs) {
        Deadlines.sleepUntil(scheduledNs + BATCH_INTERVAL_NS);
      }
      nowNs = readKey(sampler.getRank(ThreadLocalRandom.current().nextLong()));
    }
    while (forwardedInFlight.get() > 0 && System.nanoTime() < nowNs + DRAIN_TIMEOUT_NS) {
      Deadlines.sleepUntil(System.nanoTime() + BATCH_INTERVAL_NS);
    }
    localResult.addCount(Count.INVALID_READS, forwardedInFlight.get());
    synchronized (forwardedResult) {
      localResult.addResult(forwardedResult);
    }
    return localResult;
  }

  /** Performs one read, and returns the time at which the call returned. */
  private long readKey(int key) {
    long beginNs = System.nanoTime();
    long counter;
    try {
      counter = reader.readCounter(key);
    } catch (RuntimeException exception) {
      recordSlowRead(key, beginNs, null, exception);
      return System.nanoTime();
    }
    long endNs = System.nanoTime();
    if (counter == Reader.STALE) {
      forwardRead(key, beginNs);
      return endNs;
    }
    recordValue(localResult, key, counter, beginNs, endNs - beginNs);
    localResult.addCount(Count.LOCAL_READS, spec.isMeasured(beginNs) ? 1 : 0);
    if (key < MONOTONIC_KEY_COUNT) {
      localResult.addCount(Count.BACKWARD_READS, counter < lastCounters[key] ? 1 : 0);
      lastCounters[key] = counter;
    }
    return endNs;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the failure.
  private void forwardRead(int key, long beginNs) {
    forwardedInFlight.incrementAndGet();
    reader
        .forwardRead(key)
        .whenComplete((counter, error) -> {
          recordSlowRead(key, beginNs, counter, error);
          forwardedInFlight.decrementAndGet();
        });
  }

  private void recordSlowRead(
      int key, long beginNs, @Nullable Long counter, @Nullable Throwable error) {
    long latencyNs = System.nanoTime() - beginNs;
    synchronized (forwardedResult) {
      if (counter != null && counter != Reader.STALE) {
        recordValue(forwardedResult, key, counter, beginNs, latencyNs);
        return;
      }
      if (error != null) {
        if (forwardedResult.getCount(Count.INVALID_READS) == 0) {
          LOGGER.log(Level.WARNING, "the read of key=" + key + " failed", error);
        }
        forwardedResult.addCount(Count.INVALID_READS, 1);
      }
      if (spec.isMeasured(beginNs)) {
        forwardedResult.addCount(Count.REFUSED_READS, error == null ? 1 : 0);
        forwardedResult
            .getHistogram(Distribution.READ_LATENCY)
            .recordValue(Math.max(latencyNs, FAILED_READ_LATENCY_NS));
      }
    }
  }

  /** Checks a value's staleness, also during the warm-up, and records the read's latency. */
  private void recordValue(LoadResult result, int key, long counter, long beginNs, long latencyNs) {
    long stalenessNs = ackLog.computeStalenessNs(key, counter, beginNs);
    boolean isStale = stalenessNs > MAX_STALENESS_NS;
    result.addCount(Count.STALE_READS, isStale ? 1 : 0);
    if (spec.isMeasured(beginNs)) {
      result.getHistogram(Distribution.READ_LATENCY).recordValue(latencyNs);
      if (isStale) {
        result.getHistogram(Distribution.STALENESS).recordValue(stalenessNs);
      }
    }
  }
}

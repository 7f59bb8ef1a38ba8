package io.stategrid.scenario.report;

import io.stategrid.internal.config.Capacities;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds one process's outages of one kind of call. A partition's outage starts with the first call
 * that does not succeed at once, but not before its last success, and ends at its next success.
 * Only the longest of the outages that end close together is reported.
 */
final class OutageTracker {
  private static final long NONE = Long.MAX_VALUE;
  private static final long WINDOW_NS = 50_000_000;

  private final int processIndex;
  private final boolean isUpdate;
  private final Consumer<Outage> listener;
  private final long[] failingSinceNs = new long[Capacities.MAX_PARTITION_COUNT];
  private final long[] lastSuccessNs = new long[Capacities.MAX_PARTITION_COUNT];
  private int failingCount;
  private long windowEndNs = Long.MIN_VALUE;
  private int longestPartitionId;
  private long longestStartNs;
  private long longestEndNs;

  OutageTracker(int processIndex, boolean isUpdate, Consumer<Outage> listener) {
    this.processIndex = processIndex;
    this.isUpdate = isUpdate;
    this.listener = listener;
    Arrays.fill(failingSinceNs, NONE);
    Arrays.fill(lastSuccessNs, Long.MIN_VALUE);
  }

  boolean hasFailingPartition() {
    return failingCount > 0;
  }

  boolean isFailing(int partitionId) {
    return failingSinceNs[partitionId] != NONE;
  }

  void recordFailure(int partitionId, long startNs) {
    // A call that was overtaken by a success says nothing about the time since that success.
    if (startNs >= lastSuccessNs[partitionId]) {
      failingCount += isFailing(partitionId) ? 0 : 1;
      failingSinceNs[partitionId] = Math.min(failingSinceNs[partitionId], startNs);
    }
  }

  void recordSuccess(int partitionId, long startNs, long nowNs) {
    long outageStartNs =
        Math.max(lastSuccessNs[partitionId], Math.min(failingSinceNs[partitionId], startNs));
    failingCount -= isFailing(partitionId) ? 1 : 0;
    failingSinceNs[partitionId] = NONE;
    lastSuccessNs[partitionId] = nowNs;
    advanceTime(nowNs);
    if (nowNs - outageStartNs > longestEndNs - longestStartNs) {
      longestPartitionId = partitionId;
      longestStartNs = outageStartNs;
      longestEndNs = nowNs;
    }
  }

  void advanceTime(long nowNs) {
    if (nowNs >= windowEndNs) {
      reportLongest();
      windowEndNs = nowNs + WINDOW_NS;
    }
  }

  /** Ends the outages that are still open. */
  void close(long nowNs) {
    for (int partitionId = 0; partitionId < Capacities.MAX_PARTITION_COUNT; partitionId++) {
      if (isFailing(partitionId)) {
        recordSuccess(partitionId, nowNs, nowNs);
      }
    }
    reportLongest();
  }

  private void reportLongest() {
    if (longestEndNs > longestStartNs) {
      listener.accept(
          new Outage(processIndex, longestPartitionId, isUpdate, longestStartNs, longestEndNs));
      longestStartNs = longestEndNs;
    }
  }
}

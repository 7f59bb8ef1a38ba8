package io.stategrid.benchmarks.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Times every insert while tables grow from nothing, and reports the memory per row. A JMH sample
 * would miss the longest stalls. Arguments: rowCount, partitionCount, valueLength, and inserts per
 * second (0 for no limit).
 */
public final class GrowthBenchmark {
  private static final int WARMUP_ROW_COUNT = 1_000_000;
  private static final long STALL_NS = 100_000;

  private GrowthBenchmark() {}

  public static void main(String[] arguments) {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    if (values.length != 4) {
      throw new IllegalArgumentException("expected: rowCount partitionCount valueLength rate");
    }
    long intervalNs = values[3] == 0 ? 0 : 1_000_000_000L / values[3];
    insertRows(Math.min(WARMUP_ROW_COUNT, values[0]), values[1], values[2], 0);
    System.out.println(insertRows(values[0], values[1], values[2], intervalNs));
  }

  private static String insertRows(
      int rowCount, int partitionCount, int valueLength, long intervalNs) {
    try (MemoryPool pool = new MemoryPool(Capacities.STANDARD, 1)) {
      ReplicaRows[] partitions = new ReplicaRows[partitionCount];
      Arrays.setAll(partitions, _ -> new ReplicaRows(pool));
      RowWorkload workload = new RowWorkload(0, valueLength);
      UnsafeBuffer record = new UnsafeBuffer(new byte[RowRecord.MAX_LENGTH]);
      Histogram durationsNs = new Histogram(60_000_000_000L, 2);
      long maxFootprintPerRow = 0;
      long firstNs = System.nanoTime();
      for (int keyNumber = 0; keyNumber < rowCount; keyNumber++) {
        workload.encodeRecord(keyNumber, record, 0);
        int routingKey = RowWorkload.getRoutingKey(keyNumber);
        long startNs = waitUntil(firstNs + keyNumber * intervalNs);
        partitions[routingKey % partitionCount].apply(routingKey, record, 0, keyNumber + 1);
        durationsNs.recordValue(System.nanoTime() - startNs);
        if (keyNumber > rowCount / 4) {
          maxFootprintPerRow =
              Math.max(maxFootprintPerRow, pool.getFootprintByteCount() / keyNumber);
        }
      }
      return "insert ns: mean=%.0f p99.9=%d p99.99=%d max=%d, over 100 us: %d; bytes per row: allocated=%d footprint=%d maxFootprint=%d"
          .formatted(
              durationsNs.getMean(),
              durationsNs.getValueAtPercentile(99.9),
              durationsNs.getValueAtPercentile(99.99),
              durationsNs.getMaxValue(),
              durationsNs.getCountBetweenValues(
                  STALL_NS, Math.max(STALL_NS, durationsNs.getMaxValue())),
              pool.getAllocatedByteCount() / rowCount,
              pool.getFootprintByteCount() / rowCount,
              maxFootprintPerRow);
    }
  }

  private static long waitUntil(long deadlineNs) {
    long nowNs = System.nanoTime();
    while (nowNs - deadlineNs < 0) {
      nowNs = System.nanoTime();
    }
    return nowNs;
  }
}

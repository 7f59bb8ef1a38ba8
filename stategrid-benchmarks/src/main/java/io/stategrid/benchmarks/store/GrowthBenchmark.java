package io.stategrid.benchmarks.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Times every insert while the tables of replicas, and then of a copy, grow from nothing, and
 * reports the memory per row. A JMH sample would miss the longest stalls. Arguments: rowCount,
 * partitionCount, valueLength, and inserts per second (0 for no limit).
 */
public final class GrowthBenchmark {
  private static final int WARMUP_ROW_COUNT = 1_000_000;
  private static final long STALL_NS = 100_000;

  /** Inserts a record into a partition. */
  private interface Inserter {
    void insertRow(int partitionId, long routingKey, UnsafeBuffer record, long version);
  }

  private GrowthBenchmark() {}

  public static void main(String[] arguments) {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    if (values.length != 4) {
      throw new IllegalArgumentException("expected: rowCount partitionCount valueLength rate");
    }
    long intervalNs = values[3] == 0 ? 0 : 1_000_000_000L / values[3];
    int warmupRowCount = Math.min(WARMUP_ROW_COUNT, values[0]);
    growReplicas(warmupRowCount, values[1], values[2], 0);
    System.out.println("replicas: " + growReplicas(values[0], values[1], values[2], intervalNs));
    growCopy(warmupRowCount, values[1], values[2], 0);
    System.out.println("copy: " + growCopy(values[0], values[1], values[2], intervalNs));
  }

  private static String growReplicas(
      int rowCount, int partitionCount, int valueLength, long intervalNs) {
    try (MemoryPool pool = new MemoryPool(Capacities.STANDARD, 1)) {
      ReplicaRows[] partitions = new ReplicaRows[partitionCount];
      Arrays.setAll(partitions, _ -> new ReplicaRows(pool));
      Inserter inserter =
          (id, key, record, version) -> partitions[id].apply(key, record, 0, version);
      return insertRows(
              inserter,
              pool::getFootprintByteCount,
              rowCount,
              partitionCount,
              valueLength,
              intervalNs)
          + " allocated="
          + pool.getAllocatedByteCount() / rowCount;
    }
  }

  private static String growCopy(
      int rowCount, int partitionCount, int valueLength, long intervalNs) {
    try (CopyMemory memory = CopyMemory.createPrivate(Capacities.STANDARD, 0)) {
      CopyRows[] partitions = new CopyRows[partitionCount];
      Arrays.setAll(partitions, _ -> new CopyRows(memory));
      Inserter inserter =
          (id, key, record, version) -> partitions[id].load(key, record, 0, version);
      return insertRows(
              inserter,
              memory::getFootprintByteCount,
              rowCount,
              partitionCount,
              valueLength,
              intervalNs)
          + " allocated="
          + memory.getAllocatedByteCount() / rowCount;
    }
  }

  private static String insertRows(
      Inserter inserter,
      LongSupplier footprint,
      int rowCount,
      int partitionCount,
      int valueLength,
      long intervalNs) {
    RowWorkload workload = new RowWorkload(0, valueLength);
    UnsafeBuffer record = new UnsafeBuffer(new byte[RowRecord.MAX_LENGTH]);
    Histogram durationsNs = new Histogram(60_000_000_000L, 2);
    long maxFootprintPerRow = 0;
    long firstNs = System.nanoTime();
    for (int keyNumber = 0; keyNumber < rowCount; keyNumber++) {
      workload.encodeRecord(keyNumber, record, 0);
      int routingKey = RowWorkload.getRoutingKey(keyNumber);
      long startNs = waitUntil(firstNs + keyNumber * intervalNs);
      inserter.insertRow(routingKey % partitionCount, routingKey, record, keyNumber + 1);
      durationsNs.recordValue(System.nanoTime() - startNs);
      if (keyNumber > rowCount / 4) {
        maxFootprintPerRow = Math.max(maxFootprintPerRow, footprint.getAsLong() / keyNumber);
      }
    }
    return "insert ns: mean=%.0f p99.9=%d p99.99=%d max=%d, over 100 us: %d; bytes per row: footprint=%d maxFootprint=%d"
        .formatted(
            durationsNs.getMean(),
            durationsNs.getValueAtPercentile(99.9),
            durationsNs.getValueAtPercentile(99.99),
            durationsNs.getMaxValue(),
            durationsNs.getCountBetweenValues(
                STALL_NS, Math.max(STALL_NS, durationsNs.getMaxValue())),
            footprint.getAsLong() / rowCount,
            maxFootprintPerRow);
  }

  private static long waitUntil(long deadlineNs) {
    long nowNs = System.nanoTime();
    while (nowNs - deadlineNs < 0) {
      nowNs = System.nanoTime();
    }
    return nowNs;
  }
}

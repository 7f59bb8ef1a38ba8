package io.stategrid.benchmarks.store;

import static io.stategrid.benchmarks.store.RowWorkload.getPartitionId;
import static io.stategrid.benchmarks.store.RowWorkload.getRoutingKey;

import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowImport;
import java.util.OptionalLong;

/**
 * Times how a successor builds its mapping from another, and scans of one routing key before and
 * after their index is built. Every row is checked. Arguments: rowCount, roundCount.
 */
public final class TakeoverBenchmark {
  private static final int VALUE_LENGTH = 48;
  private static final int STEP_LENGTH = 256 << 10;
  private static final int SCAN_COUNT = 2000;

  private final RowWorkload workload = new RowWorkload(0, VALUE_LENGTH);
  private final int rowCount;
  private long scannedRowCount;

  private TakeoverBenchmark(int rowCount) {
    this.rowCount = rowCount;
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("expected: rowCount roundCount");
    }
    TakeoverBenchmark benchmark = new TakeoverBenchmark(Integer.parseInt(arguments[0]));
    try (SharedCopy source = new SharedCopy(0)) {
      source.loadRows(benchmark.workload, benchmark.rowCount);
      System.out.println("bytes per row: " + source.reader.getUsedLength() / benchmark.rowCount);
      for (int round = 1; round <= Integer.parseInt(arguments[1]); round++) {
        benchmark.runRound(source, round);
      }
    }
  }

  private void runRound(SharedCopy source, int mappingId) {
    long startNs = System.nanoTime();
    try (SharedCopy target = new SharedCopy(mappingId)) {
      long createdNs = System.nanoTime();
      target.memory.reserve(source.reader.getUsedLength());
      long maxStepNs = 0;
      for (int id = 0; id < source.roots.length; id++) {
        RowImport rowImport = new RowImport(source.reader, source.roots[id], target.partitions[id]);
        for (boolean isInProgress = true; isInProgress; ) {
          long stepStartNs = System.nanoTime();
          isInProgress = rowImport.copyRows(STEP_LENGTH) == RowImport.Status.IN_PROGRESS;
          maxStepNs = Math.max(maxStepNs, System.nanoTime() - stepStartNs);
        }
      }
      long importedNs = System.nanoTime();
      checkRows(target);
      double unindexedScanUs = timeScans(target);
      long indexStartNs = System.nanoTime();
      int stepCount = 0;
      while (target.memory.doWork() > 0) {
        stepCount++;
      }
      System.out.printf(
          "create %.1f ms, import %.1f ms (max step %.2f), index %.1f ms in %d steps, scan %.1f ->"
              + " %.1f us%n",
          (createdNs - startNs) / 1e6,
          (importedNs - createdNs) / 1e6,
          maxStepNs / 1e6,
          (System.nanoTime() - indexStartNs) / 1e6,
          stepCount,
          unindexedScanUs,
          timeScans(target));
    }
  }

  private void checkRows(SharedCopy copy) {
    RowData row = new RowData();
    for (int keyNumber = 0; keyNumber < rowCount; keyNumber++) {
      workload.selectKey(keyNumber, row);
      long root = copy.roots[getPartitionId(keyNumber)];
      RowWorkload.checkRow(
          keyNumber, copy.reader.read(root, getRoutingKey(keyNumber), row, 0, 0), row);
    }
  }

  /** Returns the mean duration of a scan of one routing key, in microseconds. */
  private double timeScans(SharedCopy copy) {
    scannedRowCount = 0;
    long startNs = System.nanoTime();
    for (int scan = 0; scan < SCAN_COUNT; scan++) {
      int keyNumber =
          (int) ((long) scan * (rowCount - RowWorkload.KEYS_PER_ROUTING_KEY) / SCAN_COUNT);
      copy.reader.scan(
          copy.roots[getPartitionId(keyNumber)],
          RowWorkload.TABLE_ID,
          OptionalLong.of(getRoutingKey(keyNumber)),
          0,
          0,
          (_, _) -> scannedRowCount++);
    }
    if (scannedRowCount != (long) SCAN_COUNT * RowWorkload.KEYS_PER_ROUTING_KEY) {
      throw new IllegalStateException("the scans returned rowCount=" + scannedRowCount);
    }
    return (System.nanoTime() - startNs) / 1e3 / SCAN_COUNT;
  }
}

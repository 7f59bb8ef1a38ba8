package io.stategrid.benchmarks.store;

import static io.stategrid.benchmarks.store.RowWorkload.getPartitionId;
import static io.stategrid.benchmarks.store.RowWorkload.getRoutingKey;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Group;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** Reads and writes of a full local copy, with Zipf 0.99 keys. Every answer is checked. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init")
public class CopyRowsBenchmark {
  private static final int SAMPLE_COUNT = 1 << 22;
  private static final int BATCH_LENGTH = 64;

  @Param("2000000")
  public int keyCount;

  /** 0 selects long keys. */
  @Param("0")
  public int keyLength;

  @Param("48")
  public int valueLength;

  private final CopyRows[] partitions = new CopyRows[RowWorkload.PARTITION_COUNT];
  private CopyMemory memory;

  /** One thread's access sequence and buffers. */
  @State(Scope.Thread)
  public static class Caller {
    final RowData row = new RowData();
    final UnsafeBuffer batch = new UnsafeBuffer(new byte[BATCH_LENGTH * RowRecord.MAX_LENGTH]);
    RowWorkload workload;
    int[] keyNumbers;
    int sampleIndex;
    long version = 1;

    @Setup
    public void sampleKeys(CopyRowsBenchmark benchmark) {
      workload = new RowWorkload(benchmark.keyLength, benchmark.valueLength);
      keyNumbers = RowWorkload.sampleKeyNumbers(benchmark.keyCount, SAMPLE_COUNT);
    }

    int takeSamples(int count) {
      sampleIndex = (sampleIndex + count) & (SAMPLE_COUNT - 1);
      return sampleIndex;
    }
  }

  @Setup
  public void loadCopy() {
    memory = CopyMemory.createPrivate(Capacities.STANDARD, 0);
    memory.promoteReleased(Long.MAX_VALUE); // PacedCopyBenchmark measures the overlay.
    Arrays.setAll(partitions, _ -> new CopyRows(memory));
    RowWorkload workload = new RowWorkload(keyLength, valueLength);
    UnsafeBuffer record = new UnsafeBuffer(new byte[RowRecord.MAX_LENGTH]);
    for (int keyNumber = 0; keyNumber < keyCount; keyNumber++) {
      workload.encodeRecord(keyNumber, record, 0);
      partitions[getPartitionId(keyNumber)].load(getRoutingKey(keyNumber), record, 0, 1);
    }
  }

  @TearDown
  public void closeMemory() {
    memory.close();
  }

  /** Independent reads, whose cache misses the CPU may overlap. With {@code -bm sample}: tails. */
  @Benchmark
  public int read(Caller caller) {
    return readKey(caller, caller.keyNumbers[caller.takeSamples(1)]);
  }

  /** Each key depends on the previous value, so this is the mean latency of a read. */
  @Benchmark
  public void readDependent(Caller caller) {
    int keyNumber = caller.keyNumbers[caller.takeSamples(1)];
    readKey(caller, keyNumber);
    caller.sampleIndex += caller.row.getValue().getInt(0) >>> 31;
  }

  /** Includes the encoding of the records; see {@link #encode}. */
  @Benchmark
  @OperationsPerInvocation(BATCH_LENGTH)
  public void apply(Caller caller) {
    applyBatch(caller, encodeBatch(caller));
  }

  @Benchmark
  @OperationsPerInvocation(BATCH_LENGTH)
  public void applyInWriteBatch(Caller caller) {
    int firstSample = encodeBatch(caller);
    memory.getWriteBatch().begin();
    applyBatch(caller, firstSample);
    memory.getWriteBatch().close();
  }

  /** The benchmark's own share of the two apply figures. */
  @Benchmark
  @OperationsPerInvocation(BATCH_LENGTH)
  public int encode(Caller caller) {
    return encodeBatch(caller);
  }

  /** A reader beside a writer that runs at its maximum rate on the same hot keys. */
  @Benchmark
  @Group("contended")
  public int readContended(Caller caller) {
    return read(caller);
  }

  /** Its time is for a whole batch. */
  @Benchmark
  @Group("contended")
  public void applyContended(Caller caller) {
    applyInWriteBatch(caller);
  }

  private int readKey(Caller caller, int keyNumber) {
    caller.workload.selectKey(keyNumber, caller.row);
    CopyRows rows = partitions[getPartitionId(keyNumber)];
    long routingKey = getRoutingKey(keyNumber);
    boolean hasAnswer =
        memory.getReader().read(rows.getRoot(), routingKey, caller.row, Long.MAX_VALUE, 0);
    if (!hasAnswer) {
      // A reader that is descheduled while the undo ring wraps gets no answer once.
      hasAnswer =
          memory.getReader().read(rows.getRoot(), routingKey, caller.row, Long.MAX_VALUE, 0);
    }
    return RowWorkload.checkRow(keyNumber, hasAnswer, caller.row);
  }

  private static int encodeBatch(Caller caller) {
    int firstSample = caller.takeSamples(BATCH_LENGTH);
    int offset = 0;
    for (int index = 0; index < BATCH_LENGTH; index++) {
      int keyNumber = caller.keyNumbers[firstSample + index];
      offset = caller.workload.encodeRecord(keyNumber, caller.batch, offset);
    }
    return firstSample;
  }

  private void applyBatch(Caller caller, int firstSample) {
    long version = ++caller.version;
    int offset = 0;
    for (int index = 0; index < BATCH_LENGTH; index++) {
      int keyNumber = caller.keyNumbers[firstSample + index];
      CopyRows rows = partitions[getPartitionId(keyNumber)];
      offset = rows.apply(getRoutingKey(keyNumber), caller.batch, offset, version, version);
    }
  }
}

package io.stategrid.benchmarks.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyReader;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Measures the row store of one copy in real time, with the rates and the mix of the medium
 * scenario: one thread applies the frames of six primaries, and another reads 833,000 times a
 * second. A read includes one clock reading, and every answer is checked.
 *
 * <p>Arguments: releaseDelayUs (25000), tickUs (480), readBatchSize (1), durationSeconds (6). The
 * property {@code promotionLeadUs} promotes writes early, or late if it is negative; from the
 * release delay on, there are only undo chains.
 */
public final class PacedCopyBenchmark {
  private static final int PARTITION_COUNT = 60;
  private static final int PRIMARY_COUNT = 6;
  private static final int KEY_COUNT = 2_000_000;
  private static final int KEYS_PER_BOOK = 1000;
  private static final int UPDATES_PER_SECOND = 400_000;
  private static final int READS_PER_CYCLE = 384;
  private static final long READ_CYCLE_NS = 461_000;
  private static final long WARMUP_NS = 3_000_000_000L;
  private static final int SAMPLE_COUNT = 1 << 23;
  private static final int POSITIONS = 0;
  private static final int EXPOSURES = 1;
  private static final int LIMITS = 2;
  private static final int[] TABLE_IDS = {0x1234_5678, 0x2345_6780, 0x3456_7892};
  private static final int[] VALUE_LENGTHS = {61, 33, 72};

  private final CopyMemory memory = CopyMemory.createPrivate(Capacities.STANDARD, 0);
  private final CopyReader reader = memory.getReader();
  private final CopyRows[] partitions = new CopyRows[PARTITION_COUNT];
  private final long[] roots = new long[PARTITION_COUNT];
  private final AtomicLongArray closedTimestampsNs = new AtomicLongArray(PARTITION_COUNT);
  private final long releaseDelayNs;
  private final long promotionLeadNs = 1000L * Integer.getInteger("promotionLeadUs", 0);
  private final long tickNs;
  private final int batchSize;
  private volatile long measurementStartNs = Long.MAX_VALUE;
  private volatile boolean isStopped;

  private PacedCopyBenchmark(int[] settings) {
    releaseDelayNs = settings[0] * 1000L;
    tickNs = settings[1] * 1000L;
    batchSize = settings[2];
    Arrays.setAll(partitions, _ -> new CopyRows(memory));
    Arrays.setAll(roots, id -> partitions[id].getRoot());
  }

  public static void main(String[] arguments) throws InterruptedException {
    int[] settings = {25_000, 480, 1, 6};
    for (int index = 0; index < arguments.length; index++) {
      settings[index] = Integer.parseInt(arguments[index]);
    }
    PacedCopyBenchmark benchmark = new PacedCopyBenchmark(settings);
    Writer writer = benchmark.new Writer();
    Reader reader = benchmark.new Reader();
    writer.loadRows();
    benchmark.measurementStartNs = System.nanoTime() + WARMUP_NS;
    Thread writerThread = Thread.ofPlatform().start(writer::applyFrames);
    Thread readerThread = Thread.ofPlatform().start(reader::readRows);
    Thread.sleep(WARMUP_NS / 1_000_000 + 1000L * settings[3]);
    benchmark.isStopped = true;
    writerThread.join();
    readerThread.join();
    System.out.printf(
        "read ns: p50=%d mean=%.0f; apply ns per row: p50=%d mean=%.0f; refused=%d; bytes per"
            + " row=%d%n",
        reader.costsNs.getValueAtPercentile(50),
        reader.costsNs.getMean(),
        writer.costsNs.getValueAtPercentile(50),
        writer.costsNs.getMean(),
        reader.refusedCount,
        benchmark.memory.getFootprintByteCount() / KEY_COUNT);
    benchmark.memory.close();
  }

  private static int getPartitionId(long book) {
    return Partitioner.getPartitionId(book, PARTITION_COUNT);
  }

  /**
   * Returns rows as {@code keyNumber << 2 | table}; the other tables have one row for each book.
   */
  private static int encodeRow(int table, int keyNumber) {
    return (table == POSITIONS ? keyNumber : keyNumber - keyNumber % KEYS_PER_BOOK) << 2 | table;
  }

  private static long getBook(int encodedRow) {
    return (encodedRow >>> 2) / KEYS_PER_BOOK;
  }

  private static void selectRow(int encodedRow, RowData row) {
    row.setTableId(TABLE_IDS[encodedRow & 3]);
    row.setKey((encodedRow >>> 2) % KEYS_PER_BOOK);
  }

  private static long waitUntil(long deadlineNs) {
    LockSupport.parkNanos(deadlineNs - System.nanoTime());
    return System.nanoTime();
  }

  private final class Writer {
    private final Histogram costsNs = new Histogram(3);
    private final SplittableRandom random = new SplittableRandom();
    private final RowData row = new RowData();
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[1 << 20]);
    private final LongHashSet[] changedRows = new LongHashSet[PARTITION_COUNT];
    private final int[] frameRows = new int[1 << 14];
    private long version = 1;

    void loadRows() {
      Arrays.setAll(changedRows, _ -> new LongHashSet());
      for (int keyNumber = 0; keyNumber < KEY_COUNT; keyNumber++) {
        int lastTable = keyNumber % KEYS_PER_BOOK == 0 ? LIMITS : POSITIONS;
        for (int table = POSITIONS; table <= lastTable; table++) {
          int encodedRow = encodeRow(table, keyNumber);
          encodeRecord(encodedRow, 0);
          long book = getBook(encodedRow);
          partitions[getPartitionId(book)].load(book, frame, 0, version);
        }
      }
    }

    void applyFrames() {
      long frameNs = System.nanoTime();
      while (!isStopped) {
        long costNs = 0;
        long rowCount = 0;
        // A sample covers a whole tick, and at least 2 ms.
        for (int count = 0; count < PRIMARY_COUNT * (1 + 2_000_000 / tickNs); count++) {
          frameNs += tickNs / PRIMARY_COUNT;
          int frameRowCount = encodeFrame(count % PRIMARY_COUNT);
          long startNs = waitUntil(frameNs);
          applyFrame(count % PRIMARY_COUNT, frameRowCount, frameNs + releaseDelayNs, startNs);
          costNs += System.nanoTime() - startNs;
          rowCount += frameRowCount;
        }
        if (frameNs > measurementStartNs) {
          costsNs.recordValue(costNs / rowCount);
        }
      }
    }

    /** Returns the number of rows in the conflated frame of {@code primary}. */
    private int encodeFrame(int primary) {
      for (long count = tickNs * UPDATES_PER_SECOND / PRIMARY_COUNT / 1_000_000_000;
          count > 0;
          count--) {
        int percentile = random.nextInt(1000);
        int keyNumber = percentile < 75 ? 0 : RowWorkload.sampleKeyNumber(KEY_COUNT, random);
        LongHashSet rows = changedRows[getPartitionId(keyNumber / KEYS_PER_BOOK)];
        if (percentile >= 75 && percentile < 175) {
          rows.add(encodeRow(LIMITS, keyNumber));
        } else {
          rows.add(encodeRow(POSITIONS, keyNumber));
          rows.add(encodeRow(EXPOSURES, keyNumber));
        }
      }
      version++;
      int rowCount = 0;
      int offset = 0;
      for (int id = primary; id < PARTITION_COUNT; id += PRIMARY_COUNT) {
        for (LongHashSet.LongIterator rows = changedRows[id].iterator(); rows.hasNext(); ) {
          frameRows[rowCount] = (int) rows.nextValue();
          offset = encodeRecord(frameRows[rowCount++], offset);
        }
        changedRows[id].clear();
      }
      return rowCount;
    }

    private int encodeRecord(int encodedRow, int offset) {
      selectRow(encodedRow, row);
      row.setPresent(true);
      row.setValueLength(VALUE_LENGTHS[encodedRow & 3]);
      row.getValue().putLong(0, encodedRow);
      row.getValue().putLong(row.getValueLength() - Long.BYTES, version);
      return RowRecord.encode(row, frame, offset);
    }

    private void applyFrame(int primary, int rowCount, long releaseTimeNs, long nowNs) {
      memory.promoteReleased(nowNs + promotionLeadNs);
      memory.getWriteBatch().begin();
      for (int index = 0, offset = 0; index < rowCount; index++) {
        long book = getBook(frameRows[index]);
        offset =
            partitions[getPartitionId(book)].apply(book, frame, offset, version, releaseTimeNs);
      }
      memory.getWriteBatch().close();
      for (int id = primary; id < PARTITION_COUNT; id += PRIMARY_COUNT) {
        closedTimestampsNs.setRelease(id, releaseTimeNs);
      }
    }
  }

  private final class Reader {
    private final Histogram costsNs = new Histogram(3);
    private final int[] samples = new int[SAMPLE_COUNT];
    private final RowData[] rows = new RowData[batchSize];
    private final long[] routingKeys = new long[batchSize];
    private long refusedCount;

    Reader() {
      SplittableRandom random = new SplittableRandom();
      Arrays.setAll(rows, _ -> new RowData());
      Arrays.setAll(
          samples,
          _ -> {
            int percentile = random.nextInt(100);
            return encodeRow(
                percentile < 75 ? POSITIONS : percentile < 95 ? LIMITS : EXPOSURES,
                percentile < 5 ? 0 : RowWorkload.sampleKeyNumber(KEY_COUNT, random));
          });
    }

    void readRows() {
      int firstSample = 0;
      for (long cycleNs = System.nanoTime(); !isStopped; cycleNs += READ_CYCLE_NS) {
        firstSample = (firstSample + READS_PER_CYCLE) % (SAMPLE_COUNT - READS_PER_CYCLE);
        long startNs = waitUntil(cycleNs);
        for (int index = 0; index < READS_PER_CYCLE; index += batchSize) {
          readBatch(firstSample + index);
        }
        if (startNs > measurementStartNs) {
          costsNs.recordValue((System.nanoTime() - startNs) / READS_PER_CYCLE);
        }
      }
    }

    private void readBatch(int firstSample) {
      for (int index = 0; index < batchSize; index++) {
        selectRow(samples[firstSample + index], rows[index]);
        routingKeys[index] = getBook(samples[firstSample + index]);
        long root = roots[getPartitionId(routingKeys[index])];
        reader.locateRow(root, routingKeys[index], rows[index]);
      }
      long nowNs = System.nanoTime();
      for (RowData row : rows) {
        reader.prefetchLocatedRow(row);
      }
      for (int index = 0; index < batchSize; index++) {
        RowData row = rows[index];
        long closedNs = closedTimestampsNs.getAcquire(getPartitionId(routingKeys[index]));
        long readTimeNs = Math.min(nowNs, closedNs);
        if (!reader.readLocatedRow(routingKeys[index], row, readTimeNs, 0)) {
          refusedCount++;
        } else if (row.getValue().getLong(0) != samples[firstSample + index]
            || row.getValue().getLong(row.getValueLength() - Long.BYTES) != row.getVersion()
            || row.getReleaseTimeNs() > readTimeNs) {
          throw new IllegalStateException("wrong answer for routingKey=" + routingKeys[index]);
        }
      }
    }
  }
}

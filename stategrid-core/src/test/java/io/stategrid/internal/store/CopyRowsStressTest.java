package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import io.stategrid.internal.store.TestRows.ValueShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Readers check every answer exactly while one writer grows, shrinks, purges and closes copies and
 * then the pool. The writes are a function of the version: version {@code v} writes key {@code v %
 * keyCount} with release time {@code v}, so a reader can compute the row for any read time.
 */
class CopyRowsStressTest {
  private static final int READER_COUNT = Integer.getInteger("store.readerCount", 3);
  private static final int COPY_COUNT = Integer.getInteger("store.copyCount", 6);
  private static final int WRITES_PER_COPY = 60_000;

  private static final class Copy {
    final CopyRows rows;
    volatile long appliedVersion;

    Copy(CopyMemory memory) {
      rows = new CopyRows(memory);
    }
  }

  private final List<Copy> copies = new ArrayList<>();
  private final LongAdder answerCount = new LongAdder();
  private volatile int copyIndex;
  private volatile boolean stopped;
  private int keyCount;
  private CopyReader copyReader;

  @ParameterizedTest
  @CsvSource({"true,2", "true,40", "true,3000", "false,3000"})
  void readersGetExactAnswersOrNone(boolean compact, int keyCount) throws Exception {
    this.keyCount = keyCount;
    List<Future<?>> readers = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(READER_COUNT)) {
      try (CopyMemory memory =
          CopyMemory.createPrivate(compact ? Capacities.SMALL : Capacities.STANDARD, 0)) {
        copyReader = memory.getReader();
        for (int index = 0; index < COPY_COUNT; index++) {
          copies.add(new Copy(memory));
        }
        for (int index = 0; index < READER_COUNT; index++) {
          SplittableRandom random = new SplittableRandom(index);
          readers.add(executor.submit(() -> readUntilStopped(random)));
        }
        writeCopies();
      } finally {
        stopped = true;
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
    assertTrue(answerCount.sum() > 0);
  }

  private void writeCopies() {
    for (int index = 0; index < COPY_COUNT; index++) {
      Copy copy = copies.get(index);
      for (long version = 1; version <= WRITES_PER_COPY; version++) {
        RowKey key = RowKey.ofAnyKind((int) (version % keyCount));
        int valueLength = getValueLength(version);
        copy.rows.apply(
            key.routingKey(), encodeRecord(key, version, valueLength), 0, version, version);
        copy.appliedVersion = version;
        copy.rows.getMemory().promoteReleased(RowHistory.getPromotionTimeNs(version));
        copy.rows.purgeTombstones(version - keyCount / 2);
        if (version == 1 && index > 0) {
          copies.get(index - 1).rows.close();
        } else if (version == 100) {
          // Until now, readers used the closed copy while this one reused its memory.
          copyIndex = index;
        }
      }
    }
  }

  /** Changes the shape of values and the share of deletes every few rounds over the keys. */
  private int getValueLength(long version) {
    long phase = version / (3L * keyCount);
    SplittableRandom random = new SplittableRandom(version);
    return random.nextInt(100) < (phase % 3 == 2 ? 90 : 3)
        ? DELETE
        : ValueShape.values()[(int) (phase % ValueShape.values().length)].getLength(random);
  }

  private void readUntilStopped(SplittableRandom random) {
    RowData row = new RowData();
    while (!stopped) {
      Copy copy = copies.get(copyIndex);
      long appliedVersion = copy.appliedVersion;
      long readTimeNs = appliedVersion - random.nextInt(1 << random.nextInt(8));
      // Half of the reads are of the keys that the writer reaches next.
      long offset = random.nextInt(random.nextBoolean() ? 4 : keyCount);
      RowKey key = RowKey.ofAnyKind((int) ((appliedVersion + offset) % keyCount));
      if (copyReader.read(
          copy.rows.getRoot(), key.routingKey(), key.selectIn(row), readTimeNs, 0)) {
        long expected = getExpectedVersion(key, readTimeNs);
        assertEquals(expected, row.isPresent() ? row.getVersion() : 0);
        assertEquals(expected == 0 ? DELETE : getValueLength(expected), checkValue(key, row));
        answerCount.increment();
      }
      if (random.nextInt(2000) == 0) {
        checkScan(copy.rows, key.tableId(), readTimeNs);
      }
    }
  }

  private void checkScan(CopyRows rows, int tableId, long readTimeNs) {
    Map<RowKey, Long> versions = new HashMap<>();
    RowVisitor visitor =
        (routingKey, row) -> {
          RowKey key = RowKey.readFrom(routingKey, row);
          checkValue(key, row);
          assertNull(versions.put(key, row.getVersion()));
        };
    if (copyReader.scan(rows.getRoot(), tableId, OptionalLong.empty(), readTimeNs, 0, visitor)
        != CopyReader.INCOMPLETE) {
      for (int number = 0; number < keyCount; number++) {
        RowKey key = RowKey.ofAnyKind(number);
        long expected = key.tableId() == tableId ? getExpectedVersion(key, readTimeNs) : 0;
        assertEquals(expected, versions.getOrDefault(key, 0L));
      }
    }
  }

  /** Returns the version of {@code key} at {@code readTimeNs}, or 0 if it is absent. */
  private long getExpectedVersion(RowKey key, long readTimeNs) {
    long version = readTimeNs - Math.floorMod(readTimeNs - key.number(), keyCount);
    return version < 1 || getValueLength(version) == DELETE ? 0 : version;
  }
}

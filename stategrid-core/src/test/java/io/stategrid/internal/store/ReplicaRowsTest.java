package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.TABLE_ID;
import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import io.stategrid.internal.store.TestRows.ValueShape;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicaRowsTest {
  private record Version(long version, int valueLength) {}

  private final MemoryPool pool = new MemoryPool(Capacities.SMALL, 0);
  private final ReplicaRows rows = new ReplicaRows(pool);
  private final Map<RowKey, Version> model = new HashMap<>();
  private final RowData row = new RowData();
  private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[RowCursor.MIN_CAPACITY]);
  private long lastVersion;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("store.seedCount", 16));
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void keyScanStopsOnRequest() {
    RowKey first = RowKey.ofAnyKind(0);
    IntStream.range(0, 1000).forEach(index -> writeRow(RowKey.ofAnyKind(index), 8));
    AtomicInteger visitCount = new AtomicInteger();

    rows.forEachKey(first.routingKey(), TABLE_ID, _ -> visitCount.incrementAndGet() < 2);

    assertEquals(2, visitCount.getAndSet(0));
    rows.forEachKey(first.routingKey(), TABLE_ID, _ -> visitCount.incrementAndGet() > 0);
    assertTrue(visitCount.get() > 2);
  }

  @Test
  void retiredRowsLoseTheirChargeAtOnceAndTheirMemoryInSmallSteps() {
    long startBytes = pool.getAllocatedByteCount();
    IntStream.range(0, 5_000).forEach(index -> writeRow(RowKey.ofAnyKind(index), 300));
    long filledBytes = pool.getAllocatedByteCount();

    rows.retire();
    assertEquals(0, pool.getRowBytes());
    long previousBytes = filledBytes;
    for (boolean hasMore = true; hasMore; previousBytes = pool.getAllocatedByteCount()) {
      hasMore = pool.freeRetiredSegment();
      assertTrue(previousBytes - pool.getAllocatedByteCount() < filledBytes / 10);
    }

    assertEquals(startBytes, pool.getAllocatedByteCount());
  }

  @Test
  void emptyTableKeepsNoSlots() {
    RowKey key = RowKey.ofAnyKind(0);
    long startBytes = pool.getAllocatedByteCount();

    writeRow(key, 200);
    writeRow(key, DELETE);

    // A root with its directory, and the header of a segment.
    assertEquals(104, pool.getAllocatedByteCount() - startBytes);
    writeRow(key, 200);
    assertMatchesModel(key);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void matchesModelThroughWritesDeletesAndExpiry(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int keyCount = 8 << random.nextInt(11);
    for (int phase = 0; phase < 6; phase++) {
      ValueShape shape = ValueShape.values()[random.nextInt(ValueShape.values().length)];
      int deletePercent = random.nextBoolean() ? 5 : 80;
      int writesPerRead = 1 << random.nextInt(8);
      pool.getWriteBatch().begin();
      for (int step = 0; step < 5000; step++) {
        RowKey key = RowKey.ofAnyKind(random.nextInt(keyCount));
        writeRow(key, random.nextInt(100) < deletePercent ? DELETE : shape.getLength(random));
        if (step % writesPerRead == 0) {
          assertMatchesModel(RowKey.ofAnyKind(random.nextInt(keyCount)));
        }
      }
      pool.getWriteBatch().close();
      expireRows(RowKey.ofAnyKind(phase).tableId(), random.nextLong(lastVersion));
      IntStream.range(0, keyCount).mapToObj(RowKey::ofAnyKind).forEach(this::assertMatchesModel);
      assertEquals(model.size(), rows.getRowCount());
      Map<RowKey, Version> scanned = new HashMap<>();
      long byteCount = 0;
      for (RowCursor cursor = rows.openCursor(_ -> true); !cursor.isDone(); ) {
        byteCount += readChunk(cursor, scanned);
      }
      assertEquals(model, scanned);
      assertEquals(byteCount, rows.getByteCount());
    }
    rows.close();
    assertEquals(0, pool.getFootprintByteCount());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void cursorReturnsEveryUnwrittenRowDuringGrowthAndDeletes(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ValueShape shape = ValueShape.values()[seed % ValueShape.values().length];
    for (int number = 0; number < 4000; number++) {
      writeRow(RowKey.ofAnyKind(number), shape.getLength(random));
    }
    Set<RowKey> unwritten = new HashSet<>(model.keySet());
    Map<RowKey, Version> scanned = new HashMap<>();
    for (RowCursor cursor = rows.openCursor(id -> id != TABLE_ID); !cursor.isDone(); ) {
      readChunk(cursor, scanned);
      for (int step = 0; step < 300; step++) {
        RowKey key = RowKey.ofAnyKind(random.nextInt(20_000));
        writeRow(key, random.nextInt(3) == 0 ? DELETE : shape.getLength(random));
        unwritten.remove(key);
      }
    }
    assertFalse(unwritten.isEmpty());
    for (RowKey key : unwritten) {
      assertEquals(key.tableId() != TABLE_ID, scanned.containsKey(key), key.toString());
    }
  }

  @Test
  void memoryStaysFlatUnderConstantInsertAndExpiry() {
    int retainedCount = 10_000;
    long steadyFootprint = 0;
    for (int number = 0; number < 20 * retainedCount; number++) {
      RowKey key = RowKey.ofLong(number);
      rows.apply(key.routingKey(), encodeRecord(key, number + 1, 8), 0, number + 1);
      if (number % 16 == 0) {
        rows.removeExpired(TABLE_ID, number - retainedCount, 256);
      }
      if (number == 3 * retainedCount) {
        steadyFootprint = pool.getFootprintByteCount();
      }
    }
    assertTrue(rows.getRowCount() < 1.2 * retainedCount, "rowCount=" + rows.getRowCount());
    assertTrue(pool.getFootprintByteCount() < 1.2 * steadyFootprint);
    rows.removeExpired(TABLE_ID, Long.MAX_VALUE, Integer.MAX_VALUE);
    assertEquals(0, rows.getRowCount());
    assertTrue(pool.getAllocatedByteCount() < steadyFootprint / 4);
  }

  @Test
  void expiresRowWhoseVersionWasLoweredByReplay() {
    RowKey key = RowKey.ofLong(1);
    rows.apply(key.routingKey(), encodeRecord(key, 100, 8), 0, 100);
    rows.apply(key.routingKey(), encodeRecord(key, 50, 8), 0, 50);
    assertEquals(0, rows.removeExpired(TABLE_ID, 49, 1000));
    assertEquals(1, rows.removeExpired(TABLE_ID, 50, 1000));
  }

  @Test
  void rejectsTruncatedRecordWithoutChangingRows() {
    RowKey key = RowKey.ofLong(1);
    writeRow(key, 8);
    DirectBuffer record = encodeRecord(key, 2, 48);
    DirectBuffer truncated = new UnsafeBuffer(record, 0, record.capacity() - 1);
    assertThrows(
        IllegalArgumentException.class, () -> rows.apply(key.routingKey(), truncated, 0, 2));
    assertMatchesModel(key);
  }

  @Test
  void throwsAfterCloseInsteadOfReportingNoRows() {
    RowKey key = RowKey.ofLong(1);
    writeRow(key, 8);
    RowCursor cursor = rows.openCursor(_ -> true);
    rows.close();
    rows.close();
    assertThrows(IllegalStateException.class, () -> cursor.writeRows(chunk, 0, chunk.capacity()));
    assertThrows(IllegalStateException.class, () -> rows.read(1, key.selectIn(row)));
    assertThrows(IllegalStateException.class, () -> writeRow(key, 8));
  }

  private void writeRow(RowKey key, int valueLength) {
    DirectBuffer record = encodeRecord(key, ++lastVersion, valueLength);
    assertEquals(record.capacity(), rows.apply(key.routingKey(), record, 0, lastVersion));
    if (valueLength == DELETE) {
      model.remove(key);
    } else {
      model.put(key, new Version(lastVersion, valueLength));
    }
  }

  private void expireRows(int tableId, long maxVersion) {
    int previousSize = model.size();
    model
        .entrySet()
        .removeIf(entry ->
            entry.getKey().tableId() == tableId && entry.getValue().version() <= maxVersion);
    int removedCount = 0;
    for (int call = 0; call < 2000; call++) {
      removedCount += rows.removeExpired(tableId, maxVersion, 20);
    }
    assertEquals(previousSize - model.size(), removedCount);
  }

  private void assertMatchesModel(RowKey key) {
    assertEquals(model.containsKey(key), rows.read(key.routingKey(), key.selectIn(row)));
    assertEquals(
        model.getOrDefault(key, new Version(0, DELETE)),
        new Version(row.getVersion(), checkValue(key, row)));
  }

  /** Adds one chunk to {@code scanned}, checks that it is current, and returns its length. */
  private int readChunk(RowCursor cursor, Map<RowKey, Version> scanned) {
    int end = cursor.writeRows(chunk, 0, chunk.capacity());
    int offset = 0;
    while (offset < end) {
      long routingKey = chunk.getLong(offset);
      row.setVersion(chunk.getLong(offset + Long.BYTES));
      offset = RowRecord.decode(chunk, offset + RowCursor.ITEM_HEADER_LENGTH, row);
      RowKey key = RowKey.readFrom(routingKey, row);
      assertNull(scanned.put(key, new Version(row.getVersion(), checkValue(key, row))));
      assertEquals(model.get(key), scanned.get(key));
    }
    return end;
  }
}

package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.TABLE_ID;
import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import io.stategrid.internal.store.TestRows.ValueShape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopyRowsTest {
  private record Version(long version, long releaseTimeNs, int valueLength) {}

  private static final Version NEVER_WRITTEN = new Version(0, Long.MIN_VALUE, DELETE);
  private static final RowKey KEY = RowKey.ofLong(1);

  private final CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, 0);
  private final MemoryPool pool = memory.getPool();
  private final CopyReader reader = memory.getReader();
  private final CopyRows rows = new CopyRows(memory);
  private final Map<RowKey, List<Version>> histories = new HashMap<>();
  private final RowData row = new RowData();
  private long lastVersion;
  private long baseVersion;
  private long maxPurgedVersion;

  @BeforeEach
  void bypassOverlay() {
    memory.promoteReleased(Long.MAX_VALUE);
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void matchesModelAtRecentReadTimesAcrossClockChanges(int seed) {
    long emptyByteCount = pool.getAllocatedByteCount();
    SplittableRandom random = new SplittableRandom(seed);
    int keyCount = 4 << random.nextInt(11);
    int readCount = 0;
    int answerCount = 0;
    for (int epoch = 0; epoch < 6; epoch++) {
      ValueShape shape = ValueShape.values()[random.nextInt(ValueShape.values().length)];
      int deletePercent = random.nextBoolean() ? 5 : 70;
      baseVersion = lastVersion;
      int promotionLagNs = random.nextInt(3) == 0 ? -1 : 1 << random.nextInt(10);
      long nowNs = 1_000_000L * (epoch % 2 == 0 ? 10 - epoch : 20 + epoch);
      for (int step = 0; step < 5000; step++) {
        nowNs += random.nextInt(8) == 0 ? 1 : 0;
        RowKey key = RowKey.ofAnyKind(random.nextInt(keyCount));
        writeRow(
            key, nowNs, random.nextInt(100) < deletePercent ? DELETE : shape.getLength(random));
        if (step % 10 == 0) {
          memory.promoteReleased(nowNs - promotionLagNs);
          purgeTombstones(lastVersion - 100);
        }
        RowKey readKey = random.nextBoolean() ? key : RowKey.ofAnyKind(random.nextInt(keyCount));
        assertTrue(checkRead(readKey, nowNs));
        readCount++;
        answerCount += checkRead(readKey, nowNs - random.nextInt(5)) ? 1 : 0;
        checkRead(readKey, nowNs - random.nextInt(1000));
      }
      assertScanMatchesModel(RowKey.ofAnyKind(epoch).tableId(), OptionalLong.empty(), nowNs - 1);
      assertScanMatchesModel(RowKey.ofAnyKind(epoch).tableId(), OptionalLong.of(3), nowNs - 1);
    }
    assertTrue(answerCount > 0.99 * readCount, "answerCount=" + answerCount);
    rows.close();
    assertEquals(emptyByteCount, pool.getAllocatedByteCount());
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void matchesModelAfterBatchesThatMoveRemoveAndRepeatRows(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int keyCount = 4 << random.nextInt(9);
    for (long nowNs = 1; nowNs <= 150; nowNs++) {
      ValueShape shape = ValueShape.values()[random.nextInt(ValueShape.values().length)];
      int deletePercent = random.nextBoolean() ? 5 : 70;
      purgeTombstones(lastVersion);
      pool.getWriteBatch().begin();
      for (int count = random.nextInt(200); count > 0; count--) {
        RowKey key = RowKey.ofAnyKind(random.nextInt(keyCount));
        nowNs += random.nextInt(50) == 0 ? 1 : 0;
        if (random.nextInt(100) == 0) {
          memory.promoteReleased(nowNs + random.nextInt(-3, 3));
        }
        writeRow(
            key, nowNs, random.nextInt(100) < deletePercent ? DELETE : shape.getLength(random));
      }
      pool.getWriteBatch().close();
      for (int number = 0; number < keyCount; number++) {
        assertTrue(checkRead(RowKey.ofAnyKind(number), nowNs));
        checkRead(RowKey.ofAnyKind(number), nowNs - 1);
      }
    }
  }

  @Test
  void closeWithinBatchLeavesNoDeferredWrite() {
    long emptyByteCount = pool.getAllocatedByteCount();
    pool.getWriteBatch().begin();
    writeRow(KEY, 10, 48);
    rows.close();
    pool.getWriteBatch().close();
    assertEquals(emptyByteCount, pool.getAllocatedByteCount());
  }

  @Test
  void hasNoAnswerWhenVersionIsOverwrittenInUndoRing() {
    writeRow(KEY, 10, 48);
    writeRow(KEY, 20, 48);
    assertTrue(checkRead(KEY, 15));
    for (int step = 0; step < 2000; step++) {
      writeRow(RowKey.ofLong(2), 30, 48);
    }
    assertFalse(checkRead(KEY, 15));
    assertTrue(checkRead(KEY, 20));
  }

  @Test
  void hasNoAnswerBeforePurgedDeleteEvenAfterReinsert() {
    writeRow(KEY, 10, 48);
    writeRow(KEY, 20, DELETE);
    assertTrue(checkRead(KEY, 15));
    purgeTombstones(lastVersion);
    assertFalse(checkRead(KEY, 15));
    assertEquals(
        CopyReader.INCOMPLETE,
        reader.scan(rows.getRoot(), TABLE_ID, OptionalLong.empty(), 15, 0, (_, _) -> {}));
    writeRow(KEY, 30, 48);
    assertFalse(checkRead(KEY, 15));
    assertTrue(checkRead(KEY, 25));
    assertEquals(0, row.getVersion());
  }

  @Test
  void readsPreviousVersionWhileWriterIsPausedInWrite() {
    writeRow(KEY, 10, 48);
    writeRow(KEY, 20, 48);
    long segment = Objects.requireNonNull(rows.findTable(TABLE_ID)).getSegment(0);
    long base = pool.getAddress(segment);
    long slot = Segment.getSlot(base, segment, Segment.findRowIndex(base, segment, 0));
    Slot.setHeaderRelease(slot, Slot.getHeader(slot) | Slot.WRITING);

    assertTrue(reader.read(rows.getRoot(), KEY.routingKey(), KEY.selectIn(row), 30, 0));
    assertEquals(1, row.getVersion());
    assertEquals(48, checkValue(KEY, row));
  }

  @Test
  void boundsTombstonesWhenPurgeCallsAreRare() {
    long emptyByteCount = pool.getAllocatedByteCount();
    for (int number = 0; number < 100_000; number++) {
      writeRow(RowKey.ofLong(number), number, 8);
      writeRow(RowKey.ofLong(number), number, DELETE);
      if (number % 1000 == 0) {
        purgeTombstones(lastVersion);
      }
    }
    long byteCount = pool.getAllocatedByteCount() - emptyByteCount;
    assertTrue(byteCount < 5000 * 64, "byteCount=" + byteCount);
  }

  @Test
  void loadedRowIsVisibleAtEveryReadTime() {
    rows.load(KEY.routingKey(), encodeRecord(KEY, 7, 48), 0, 7);
    assertTrue(reader.read(rows.getRoot(), KEY.routingKey(), KEY.selectIn(row), -1, 0));
    assertEquals(new Version(7, Long.MIN_VALUE, 48), getVersion(KEY, row));

    rows.load(KEY.routingKey(), encodeRecord(KEY, 8, DELETE), 0, 8);
    assertTrue(reader.read(rows.getRoot(), KEY.routingKey(), row, -1, 0));
    assertEquals(NEVER_WRITTEN, getVersion(KEY, row));
  }

  @Test
  void hasNoAnswerAndRejectsWritesAfterPoolIsClosed() {
    writeRow(KEY, 10, 48);
    pool.close();
    assertFalse(checkRead(KEY, 10));
    assertThrows(IllegalStateException.class, () -> writeRow(KEY, 20, 48));
    rows.close();
    assertFalse(checkRead(KEY, 10));
  }

  private void writeRow(RowKey key, long releaseTimeNs, int valueLength) {
    lastVersion++;
    rows.apply(
        key.routingKey(),
        encodeRecord(key, lastVersion, valueLength),
        0,
        lastVersion,
        releaseTimeNs);
    histories
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(new Version(lastVersion, releaseTimeNs, valueLength));
  }

  private void purgeTombstones(long maxVersion) {
    rows.purgeTombstones(maxVersion);
    maxPurgedVersion = maxVersion;
  }

  /** Returns whether the read has an answer, and checks that answer against the model. */
  private boolean checkRead(RowKey key, long readTimeNs) {
    if (!reader.read(
        rows.getRoot(), key.routingKey(), key.selectIn(row), readTimeNs, baseVersion)) {
      return false;
    }
    Version expected = getExpectedVersion(key, readTimeNs);
    Version actual = getVersion(key, row);
    boolean mayBePurged =
        expected.valueLength() == DELETE && expected.version() <= maxPurgedVersion;
    assertEquals(mayBePurged && actual.version() == 0 ? NEVER_WRITTEN : expected, actual);
    return true;
  }

  private void assertScanMatchesModel(int tableId, OptionalLong routingKey, long readTimeNs) {
    Map<RowKey, Version> expected = new HashMap<>();
    for (RowKey key : histories.keySet()) {
      Version version = getExpectedVersion(key, readTimeNs);
      if (key.tableId() == tableId
          && routingKey.orElse(key.routingKey()) == key.routingKey()
          && version.valueLength() != DELETE) {
        expected.put(key, version);
      }
    }
    Map<RowKey, Version> scanned = new HashMap<>();
    RowVisitor visitor =
        (rowRoutingKey, scannedRow) -> {
          RowKey key = RowKey.readFrom(rowRoutingKey, scannedRow);
          assertNull(scanned.put(key, getVersion(key, scannedRow)));
        };
    assertNotEquals(
        CopyReader.INCOMPLETE,
        reader.scan(rows.getRoot(), tableId, routingKey, readTimeNs, baseVersion, visitor));
    assertEquals(expected, scanned);
  }

  private Version getExpectedVersion(RowKey key, long readTimeNs) {
    for (Version version : histories.getOrDefault(key, List.of()).reversed()) {
      if (version.version() <= baseVersion) {
        return new Version(version.version(), Long.MIN_VALUE, version.valueLength());
      }
      if (version.releaseTimeNs() <= readTimeNs) {
        return version;
      }
    }
    return NEVER_WRITTEN;
  }

  private static Version getVersion(RowKey key, RowData row) {
    return new Version(row.getVersion(), row.getReleaseTimeNs(), checkValue(key, row));
  }
}

package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestMappings.CONTROL_LENGTH;
import static io.stategrid.internal.store.TestMappings.HOST_INSTANCE_ID;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.store.TestRows.RowKey;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reader with its own read-only mapping of a writer's file, as in another process. */
class CopyReaderTest {
  @AutoClose private final TestMappings writerProcess;
  @AutoClose private final TestMappings readerProcess;
  private final CopyMemory memory;
  private final CopyRows rows;
  private final CopyReader reader;
  private final long root;
  private final RowHistory history = new RowHistory(600);
  private long appliedVersion;
  private int checkCount;

  CopyReaderTest(@TempDir Path directory) {
    writerProcess = new TestMappings(directory, Capacities.SMALL);
    readerProcess = new TestMappings(directory, Capacities.SMALL);
    memory = writerProcess.createWriter(1);
    rows = new CopyRows(memory);
    root = rows.getRoot();
    reader = readerProcess.openReader(1);
  }

  @Test
  void readsPreviousStateAtEveryPointWithinWrite() {
    writerProcess.setPreemptionHandler(() -> {
      RowKey key = history.getKey(appliedVersion + 1);
      assertTrue(history.checkRead(reader, root, key, appliedVersion));
      if (checkCount++ % 16 == 0) {
        assertTrue(history.checkScan(reader, root, key, checkCount % 3 > 0, appliedVersion));
      }
    });
    applyEntries(8000);
    assertTrue(checkCount > 8000, "checkCount=" + checkCount);
  }

  /** The segment moves to an extent that the reader has not mapped, whose zeros mean "absent". */
  @Test
  void findsRowsThatMoveToNewExtentDuringRead() {
    RowHistory growth = new RowHistory(1_000_000);
    appliedVersion = 30;
    growth.applyEntries(rows, 1, appliedVersion);
    for (int round = 0; round < 40; round++) {
      long usedLength = reader.getUsedLength();
      long lastVersion = appliedVersion;
      readerProcess.setPreemptionHandler(() -> {
        while (appliedVersion < lastVersion + 300 || reader.getUsedLength() == usedLength) {
          growth.applyEntry(rows, ++appliedVersion);
        }
      });
      assertTrue(growth.checkRead(reader, root, growth.getKey(round), lastVersion));
      assertTrue(reader.getUsedLength() > usedLength);
    }
  }

  @Test
  void findsRowsThatHaveMovedToNewExtentBeforeRead() {
    RowHistory growth = new RowHistory(1_000_000);
    for (int round = 1; round <= 40; round++) {
      growth.applyEntries(rows, appliedVersion + 1, appliedVersion += 300);
      rows.promoteAll();
      assertTrue(growth.checkRead(reader, root, growth.getKey(round), appliedVersion));
    }
  }

  @Test
  void discardsValueThatIsOverwrittenWhileItIsCopied() {
    RowKey key = RowKey.ofLong(1);
    memory.promoteReleased(Long.MAX_VALUE);
    rows.apply(key.routingKey(), encodeRecord(key, ++appliedVersion, 48), 0, appliedVersion, 1);
    RowData row = new RowData();
    assertTrue(reader.read(root, key.routingKey(), key.selectIn(row), 1, 0)); // Maps the extents.
    readerProcess.setPreemptionHandler(() ->
        rows.apply(
            key.routingKey(), encodeRecord(key, ++appliedVersion, 48), 0, appliedVersion, 1));

    assertTrue(reader.read(root, key.routingKey(), key.selectIn(row), 1, 0));
    assertEquals(48, TestRows.checkValue(key, row));
  }

  @Test
  void readsRootAndTablesInExtentsThatItHasNotMapped() {
    applyEntries(3000);
    CopyRows laterRows = new CopyRows(memory);
    for (int tableId = 0; tableId < 100; tableId++) {
      RowKey key = new RowKey(tableId, 1, 2, 0);
      laterRows.apply(1, encodeRecord(key, tableId + 1, 48), 0, tableId + 1, 1);
    }
    for (int tableId = 0; tableId <= 100; tableId++) {
      long maxVersion =
          reader.scan(
              laterRows.getRoot(), tableId, OptionalLong.empty(), 1, 0, (_, _) -> checkCount++);
      assertEquals(tableId < 100 ? tableId + 1 : 0, maxVersion);
    }
    assertEquals(100, checkCount);
  }

  @Test
  void hasNoAnswerThroughClosedRootWhoseMemoryIsReused() {
    applyEntries(100);
    rows.close();
    CopyRows nextRows = new CopyRows(memory);
    history.applyEntries(nextRows, 1, 100);
    assertFalse(history.checkRead(reader, root, history.getKey(5), 100));
    assertFalse(history.checkRead(reader, 0, history.getKey(5), 100));
    assertTrue(history.checkRead(reader, nextRows.getRoot(), history.getKey(5), 100));
  }

  @Test
  void keepsRowsAndControlWordsAfterWriterHasClosed() {
    applyEntries(2000);
    memory.setControlWord(8, root);
    memory.doWork();
    assertTrue(reader.isWriterAlive());
    memory.close();

    assertFalse(reader.isWriterAlive());
    assertEquals(root, reader.getControlWord(8));
    assertEquals(memory.getRowBytes(), reader.getRowBytes());
    assertTrue(history.checkScan(reader, root, history.getKey(5), false, appliedVersion));
    assertThrows(IndexOutOfBoundsException.class, () -> reader.getControlWord(CONTROL_LENGTH));
  }

  @Test
  void hasNoAnswerWhenClosedDuringRead() {
    applyEntries(100);
    memory.setControlWord(0, 1);
    readerProcess.setPreemptionHandler(reader::close);
    assertFalse(history.checkRead(reader, root, history.getKey(5), 100));
    assertEquals(0, reader.getControlWord(0));
  }

  @Test
  void refusesMappingOfOtherHostInstanceOrLayout() {
    Capacities.Memory small = Capacities.SMALL.memory();
    assertNull(CopyReader.open(readerProcess, 1, small, HOST_INSTANCE_ID + 1, CONTROL_LENGTH));
    assertNull(CopyReader.open(readerProcess, 1, small, HOST_INSTANCE_ID, CONTROL_LENGTH - 8));
    assertNull(
        CopyReader.open(
            readerProcess, 1, Capacities.STANDARD.memory(), HOST_INSTANCE_ID, CONTROL_LENGTH));
    try (Mapping unformatted = writerProcess.createMapping(2, small)) {
      assertNull(CopyReader.open(readerProcess, 2, small, HOST_INSTANCE_ID, CONTROL_LENGTH));
      unformatted.extendTo(1 << 20);
      assertNull(CopyReader.open(readerProcess, 2, small, HOST_INSTANCE_ID, CONTROL_LENGTH));
    }
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void survivesAnyBytesAndImportsOnlyWritableTables(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    applyEntries(random.nextInt(8000));
    CopyMemory targetMemory = readerProcess.createWriter(2);
    new CopyRows(targetMemory).close();
    long emptyByteCount = targetMemory.getAllocatedByteCount();
    int usedLength = (int) reader.getUsedLength();
    for (int round = 0; round < 24; round++) {
      corruptWords(random, usedLength, 1 << (round * 2 / 3));
      RowData row = new RowData();
      for (int count = 0; count < 100; count++) {
        RowKey key = history.getKey(random.nextInt(history.keyCount()));
        long readRoot = count % 10 == 0 ? random.nextLong() : root;
        reader.locateRow(readRoot, key.routingKey(), key.selectIn(row));
        reader.prefetchLocatedRow(row);
        row.consumeWord(reader.loadSlotLines(row));
        if (reader.read(readRoot, key.routingKey(), row, random.nextInt(9000), 0)) {
          assertTrue(row.getValueLength() <= RowData.MAX_VALUE_LENGTH);
        }
        if (count % 25 == 1) {
          OptionalLong filter =
              random.nextBoolean() ? OptionalLong.of(key.routingKey()) : OptionalLong.empty();
          reader.scan(root, key.tableId(), filter, Long.MAX_VALUE, 0, (_, _) -> {});
        }
      }
      CopyRows target = new CopyRows(targetMemory);
      if (new RowImport(reader, root, target).copyRows(Long.MAX_VALUE)
          == RowImport.Status.COMPLETE) {
        history.applyEntries(target, 9000, 9000 + history.keyCount());
      }
      target.close();
      assertEquals(emptyByteCount, targetMemory.getAllocatedByteCount());
    }
  }

  /** Favors the roots, and words that resemble valid ones. */
  private void corruptWords(SplittableRandom random, int usedLength, int wordCount) {
    MemoryPool pool = memory.getPool();
    for (int count = 0; count < wordCount; count++) {
      long address =
          random.nextInt(200) == 0
              ? pool.getAddress(root + 8 + random.nextInt(PartitionRoot.LENGTH - 8))
              : pool.getAddress(random.nextInt(usedLength));
      long word =
          switch (random.nextInt(4)) {
            case 0 -> random.nextLong();
            case 1 -> random.nextInt(-1, 1);
            case 2 -> UnsafeApi.getLong(pool.getAddress(random.nextInt(usedLength)));
            default -> UnsafeApi.getLong(address) ^ (1L << random.nextInt(Long.SIZE));
          };
      UnsafeApi.putLong(address, word);
    }
  }

  private void applyEntries(int count) {
    for (int index = 0; index < count; index++) {
      history.applyEntry(rows, appliedVersion + 1);
      appliedVersion++;
    }
  }
}

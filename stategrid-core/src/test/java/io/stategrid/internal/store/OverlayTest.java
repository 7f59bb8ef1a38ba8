package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.TABLE_ID;
import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A writer and a reader of unreleased and released writes, each with its own mapping. */
@Timeout(60)
final class OverlayTest {
  private static final int LAP_WRITE_COUNT = 1000;

  @AutoClose private final TestMappings writerProcess;
  @AutoClose private final TestMappings readerProcess;
  private final CopyMemory memory;
  private final CopyReader reader;
  private CopyRows rows;
  private long lastVersion;
  private long baseVersion;
  private int remainingPointCount;

  OverlayTest(@TempDir Path directory) {
    writerProcess = new TestMappings(directory, Capacities.SMALL);
    readerProcess = new TestMappings(directory, Capacities.SMALL);
    memory = writerProcess.createWriter(1);
    rows = new CopyRows(memory);
    reader = readerProcess.openReader(1);
  }

  @Test
  void slotChangesAtReleaseTimeOnLocalClock() {
    rows.setClockOffsetNs(1000);
    writeRow(1, 1010, 48);
    memory.promoteReleased(9);
    assertEquals(0, memory.getRowBytes());
    assertEquals(1, readVersion(1, 1010));
    assertEquals(0, readVersion(1, 1009));

    memory.promoteReleased(10);
    assertEquals(RowCharge.computeBytes(0, 48), memory.getRowBytes());
    assertEquals(1, readVersion(1, 1010));
    assertEquals(0, readVersion(1, 1009));
  }

  @Test
  void releasedWriteDoesNotOvertakePendingOne() {
    writeRow(1, 10, 48);
    memory.promoteReleased(5);
    rows.setClockOffsetNs(100);
    writeRow(1, 20, 48);
    assertEquals(2, readVersion(1, 20));
    memory.promoteReleased(5);
    assertEquals(2, readVersion(1, 20));
  }

  @Test
  void promotionDoesNotOvertakeDeferredWrite() {
    memory.promoteReleased(10);
    writeRow(1, 5, 48);
    memory.getWriteBatch().begin();
    writeRow(1, 10, 48);
    writeRow(1, 20, 48);
    memory.promoteReleased(20);
    memory.getWriteBatch().close();
    assertEquals(3, readVersion(1, 20));
  }

  @Test
  void loadAndLongValueDoNotOvertakePendingWrite() {
    writeRow(1, 10, 48);
    writeRow(1, 20, RowData.MAX_VALUE_LENGTH);
    assertEquals(2, readVersion(1, 20));
    assertEquals(1, readVersion(1, 19));

    writeRow(1, 30, 48);
    RowKey key = RowKey.ofLong(1);
    rows.load(key.routingKey(), encodeRecord(key, 4, 8), 0, 4);
    assertEquals(4, readVersion(1, 30));
  }

  @Test
  void inheritedWriteIsVisibleWhateverItsReleaseTime() {
    writeRow(1, 5000, 48);
    baseVersion = lastVersion;
    assertEquals(1, readVersion(1, 10));
    assertEquals(Map.of(1, 1L), scanVersions(10));

    writeRow(2, 5000, 48);
    assertEquals(0, readVersion(2, 10));
    writeRow(3, 6000, 48);
    baseVersion = lastVersion;
    writeRow(4, 20, 48);
    writeRow(4, 30, 48);
    assertEquals(4, readVersion(4, 20));
  }

  /** A replay after an import repeats writes that the overlay already holds. */
  @Test
  void writeWithEarlierReleaseTimeIsVisibleBehindLaterOne() {
    writeRow(1, 30, 48);
    writeRow(2, 20, 48);
    assertEquals(2, readVersion(2, 20));
  }

  @Test
  void fullRingPromotesWritesOfOtherPartitionsEarly() {
    writeRow(1, 10, 48);
    lapRing();
    assertEquals(1, readVersion(1, 10));
    assertEquals(Map.of(1, 1L), scanVersions(10));
  }

  @Test
  void closedRowsAreNotPromoted() {
    CopyRows closedRows = rows;
    writeRow(1, 10, 48);
    rows = new CopyRows(memory);
    writeRow(1, 10, 8);
    closedRows.close();
    closedRows.close();
    memory.promoteReleased(10);
    assertEquals(RowCharge.computeBytes(0, 8), memory.getRowBytes());
  }

  @Test
  void readIsExactAtEveryPointWithinPromotion() {
    writeInsertsUpdatesAndDelete();
    Map<Integer, Long> expected = scanVersions(20);
    writerProcess.setPreemptionHandler(() -> {
      assertEquals(expected, scanVersions(20));
      for (int number = 0; number < 20; number++) {
        assertEquals(expected.getOrDefault(number, 0L), readVersion(number, 20));
      }
      remainingPointCount++;
    });
    memory.promoteReleased(30);
    assertTrue(remainingPointCount > 20, "pointCount=" + remainingPointCount);
  }

  @Test
  void readIsExactWhenPromotionOrLapOccursAtAnyPoint() {
    for (int number : new int[] {0, 1, 2, 19}) {
      interruptAtEachPoint(
          expected -> assertEquals(expected.getOrDefault(number, 0L), readVersion(number, 30)));
    }
  }

  @Test
  void scanIsExactWhenPromotionOrLapOccursAtAnyPoint() {
    interruptAtEachPoint(expected -> assertEquals(expected, scanVersions(30)));
  }

  @Test
  void importIsExactWhenPromotionOrLapOccursAtAnyPoint() {
    CopyMemory targetMemory = writerProcess.createWriter(2);
    interruptAtEachPoint(expected -> {
      CopyRows target = new CopyRows(targetMemory);
      RowImport rowImport = new RowImport(reader, rows.getRoot(), target);
      assertEquals(RowImport.Status.COMPLETE, rowImport.copyRows(Long.MAX_VALUE));
      assertEquals(expected, scanVersions(targetMemory.getReader(), target, 30));
      target.close();
    });
  }

  @Test
  void findsTableThatPromotionCreatesDuringRead() {
    writeRow(1, 10, 48);
    readerProcess.setPreemptionHandler(() -> memory.promoteReleased(10));
    assertEquals(1, readVersion(1, 10));
  }

  /** The writer pauses after it has removed a tombstone, before it raises the structure version. */
  @Test
  void hasAnswerWhenSlotIsRemovedWhileItIsCopied() {
    writeRow(1, 10, DELETE);
    rows.promoteAll();
    long segment = rows.getTables().getFirst().getSegment(0);
    long base = memory.getPool().getAddress(segment);
    long slot = Segment.getSlot(base, segment, Segment.findRowIndex(base, segment, 0));
    remainingPointCount = 2; // The third point is within the copying of the slot.
    readerProcess.setPreemptionHandler(() -> {
      if (remainingPointCount-- == 0) {
        Segment.releaseSlot(base, segment, slot);
      }
    });
    assertEquals(0, readVersion(1, 10));
    assertEquals(0, Segment.getRowCount(base));
  }

  /** Repeats {@code check} with a promotion, or a lap, at each of the reader's points in turn. */
  private void interruptAtEachPoint(Consumer<Map<Integer, Long>> check) {
    for (Runnable interruption : new Runnable[] {() -> rows.promoteAll(), this::lapRing}) {
      for (int pointIndex = 0; ; pointIndex++) {
        rows.close();
        rows = new CopyRows(memory);
        writeInsertsUpdatesAndDelete();
        Map<Integer, Long> expected = scanVersions(30);
        assertFalse(expected.containsKey(2));
        remainingPointCount = pointIndex;
        readerProcess.setPreemptionHandler(() -> {
          if (remainingPointCount-- == 0) {
            interruption.run();
          }
        });
        check.accept(expected);
        readerProcess.setPreemptionHandler(null);
        if (remainingPointCount >= 0) {
          break;
        }
      }
    }
  }

  /** Leaves three rows in slots, and in the overlay enough inserts to replace their segment. */
  private void writeInsertsUpdatesAndDelete() {
    for (int number = 0; number < 3; number++) {
      writeRow(number, 10, 48);
    }
    rows.promoteAll();
    writeRow(1, 20, 48);
    writeRow(2, 20, DELETE);
    for (int number = 3; number < 20; number++) {
      writeRow(number, 20, 48);
    }
    writeRow(1, 30, 48);
    writeRow(19, 30, 300);
  }

  /** Overwrites the whole ring with writes of another partition. */
  private void lapRing() {
    CopyRows otherRows = new CopyRows(memory);
    for (int count = 0; count < LAP_WRITE_COUNT; count++) {
      RowKey key = RowKey.ofLong(count % 20);
      otherRows.apply(key.routingKey(), encodeRecord(key, 1, 48), 0, 1, 10);
    }
    otherRows.close();
  }

  private void writeRow(int number, long releaseTimeNs, int valueLength) {
    RowKey key = RowKey.ofLong(number);
    lastVersion++;
    rows.apply(
        key.routingKey(),
        encodeRecord(key, lastVersion, valueLength),
        0,
        lastVersion,
        releaseTimeNs);
  }

  /** Returns 0 for an absent row. */
  private long readVersion(int number, long readTimeNs) {
    RowKey key = RowKey.ofLong(number);
    RowData row = key.selectIn(new RowData());
    assertTrue(reader.read(rows.getRoot(), key.routingKey(), row, readTimeNs, baseVersion));
    return checkValue(key, row) == DELETE ? 0 : row.getVersion();
  }

  private Map<Integer, Long> scanVersions(long readTimeNs) {
    return scanVersions(reader, rows, readTimeNs);
  }

  private Map<Integer, Long> scanVersions(CopyReader scanner, CopyRows scanned, long readTimeNs) {
    Map<Integer, Long> versions = new HashMap<>();
    RowVisitor visitor =
        (routingKey, row) -> {
          RowKey key = RowKey.readFrom(routingKey, row);
          checkValue(key, row);
          assertNull(versions.put(key.number(), row.getVersion()));
        };
    long maxVersion =
        scanner.scan(
            scanned.getRoot(), TABLE_ID, OptionalLong.empty(), readTimeNs, baseVersion, visitor);
    assertTrue(maxVersion != CopyReader.INCOMPLETE);
    return versions;
  }
}

package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.SharedMemoryException;
import io.stategrid.internal.store.RowImport.Status;
import io.stategrid.internal.store.TestRows.RowKey;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RowImportTest {
  private static final class WriterKilledError extends Error {
    private static final long serialVersionUID = 1;
  }

  @AutoClose private final TestMappings oldProcess;
  @AutoClose private final TestMappings newProcess;
  private final CopyMemory sourceMemory;
  private final CopyRows source;
  private final CopyReader sourceReader;
  private final CopyMemory targetMemory;
  private RowHistory history = new RowHistory(2000);
  private long appliedVersion;
  private int remainingPointCount;

  RowImportTest(@TempDir Path directory) {
    oldProcess = new TestMappings(directory, Capacities.SMALL);
    newProcess = new TestMappings(directory, Capacities.SMALL);
    sourceMemory = oldProcess.createWriter(1);
    source = new CopyRows(sourceMemory);
    sourceReader = newProcess.openReader(1);
    targetMemory = oldProcess.createWriter(2);
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void replayOverImportFromRunningWriterGivesExactAnswers(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    history = new RowHistory(8 << random.nextInt(9));
    applyEntries(random.nextInt(12 * history.keyCount()));
    long startVersion = appliedVersion;
    newProcess.setPreemptionHandler(() -> applyEntries(random.nextInt(20) == 0 ? 1 : 0));
    CopyRows target = new CopyRows(targetMemory);
    RowImport rowImport = new RowImport(sourceReader, source.getRoot(), target);
    while (rowImport.copyRows(1) == Status.IN_PROGRESS) {
      applyEntries(random.nextInt(60));
    }
    assertEquals(Status.COMPLETE, rowImport.copyRows(1));

    for (long version = startVersion + 1; version <= appliedVersion; version++) {
      RowKey key = history.getKey(random.nextInt(history.keyCount()));
      history.checkRead(targetMemory.getReader(), target.getRoot(), key, version - 1);
      if (version % 64 == 0) {
        history.checkScan(targetMemory.getReader(), target.getRoot(), key, true, version - 1);
        targetMemory.doWork();
      }
      history.applyEntry(target, version);
    }
    assertHoldsAppliedEntries(target);
    source.promoteAll();
    target.promoteAll();
    assertEquals(sourceMemory.getRowBytes(), targetMemory.getRowBytes());
  }

  /** A slot that was empty when it was copied can fill up, and displace a row to a later one. */
  @Test
  void findsRowsThatAreInsertedWhileTheirSegmentIsCopied() {
    sourceMemory.promoteReleased(Long.MAX_VALUE);
    for (int round = 0; round < 200; round++) {
      CopyRows rows = new CopyRows(sourceMemory);
      int firstNumber = 100 * round;
      appliedVersion = 0;
      Runnable insert =
          () -> {
            RowKey key = RowKey.ofLong(firstNumber + (int) ++appliedVersion);
            rows.apply(key.routingKey(), encodeRecord(key, 1, 8), 0, 1, 1);
          };
      insert.run();
      newProcess.setPreemptionHandler(() -> {
        while (appliedVersion < 6) {
          insert.run();
        }
      });
      CopyRows target = importRows(targetMemory, rows.getRoot());
      RowTable table = target.getTables().getFirst();
      long base = targetMemory.getPool().getAddress(table.getSegment(0));
      int readableCount = 0;
      for (int number = firstNumber + 1; number <= firstNumber + 6; number++) {
        RowKey key = RowKey.ofLong(number);
        RowData row = key.selectIn(new RowData());
        assertTrue(targetMemory.getReader().read(target.getRoot(), key.routingKey(), row, 1, 0));
        readableCount += row.isPresent() ? 1 : 0;
      }
      assertEquals(Segment.getRowCount(base), readableCount);
    }
  }

  /** An insert into such a segment would search for a free slot forever. */
  @Test
  void failsWhenSegmentHasNoEmptySlot() {
    applyEntries(1);
    source.promoteAll();
    long segment = source.getTables().getFirst().getSegment(0);
    long base = sourceMemory.getPool().getAddress(segment);
    long rowSlot = Segment.getSlot(base, segment, Segment.findRowIndex(base, segment, 0));
    for (int index = 0; index < Segment.getCapacity(segment); index++) {
      Words.copy(rowSlot, Segment.getSlot(base, segment, index), Segment.getStride(segment));
    }
    RowImport rowImport = new RowImport(sourceReader, source.getRoot(), new CopyRows(targetMemory));
    assertEquals(Status.FAILED, rowImport.copyRows(Long.MAX_VALUE));
  }

  @Test
  void importsFromWriterThatIsPausedAtAnyPoint() {
    history = new RowHistory(200);
    CopyMemory otherMemory = newProcess.createWriter(3);
    new CopyRows(otherMemory).close();
    long emptyByteCount = otherMemory.getAllocatedByteCount();
    oldProcess.setPreemptionHandler(() -> {
      CopyRows target = importRows(otherMemory, source.getRoot());
      history.applyEntry(target, appliedVersion + 1);
      RowKey key = history.getKey(appliedVersion + 1);
      CopyReader reader = otherMemory.getReader();
      assertTrue(history.checkScan(reader, target.getRoot(), key, false, appliedVersion + 1));
      target.close();
    });
    applyEntries(2500);
    assertEquals(emptyByteCount, otherMemory.getAllocatedByteCount());
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void importsFromWriterThatDiedInWrite(int seed) {
    remainingPointCount = new SplittableRandom(seed).nextInt(1, 30_000);
    oldProcess.setPreemptionHandler(() -> {
      if (--remainingPointCount == 0) {
        throw new WriterKilledError();
      }
    });
    assertThrows(WriterKilledError.class, () -> applyEntries(30_000));
    assertThrows(IllegalStateException.class, () -> applyEntries(1));
    sourceMemory.close();

    CopyRows target = importRows(targetMemory, source.getRoot());
    history.applyEntry(target, ++appliedVersion);
    assertHoldsAppliedEntries(target);
  }

  @Test
  void importsFromMappingThatCouldNotGrow() {
    Mapping mapping = oldProcess.createMapping(3, Capacities.SMALL.memory());
    CopyMemory fullMemory = oldProcess.formatMapping(new LimitedMapping(mapping, 310_000));
    CopyRows fullRows = new CopyRows(fullMemory);
    assertThrows(SharedMemoryException.class, () -> applyEntries(fullRows, 30_000));
    assertThrows(SharedMemoryException.class, () -> applyEntries(fullRows, 1));

    CopyRows target = new CopyRows(targetMemory);
    RowImport rowImport = new RowImport(fullMemory.getReader(), fullRows.getRoot(), target);
    assertEquals(Status.COMPLETE, rowImport.copyRows(Long.MAX_VALUE));
    fullRows.close();
    history.applyEntry(target, ++appliedVersion);
    assertHoldsAppliedEntries(target);
  }

  @Test
  void hasNoAnswerBeforeReleaseOfImportedVersion() {
    applyEntries(3000);
    source.promoteAll();
    CopyRows target = importRows(targetMemory, source.getRoot());
    RowKey key = history.getKey(3000);
    assertTrue(history.checkRead(sourceReader, source.getRoot(), key, 2999));
    assertFalse(history.checkRead(targetMemory.getReader(), target.getRoot(), key, 2999));
  }

  @Test
  void failsWhenSourceIsClosedAndLeavesNoMemory() {
    applyEntries(3000);
    CopyRows target = new CopyRows(targetMemory);
    long emptyByteCount = targetMemory.getAllocatedByteCount();
    RowImport rowImport = new RowImport(sourceReader, source.getRoot(), target);
    assertEquals(Status.IN_PROGRESS, rowImport.copyRows(20_000));
    source.close();
    assertEquals(Status.FAILED, rowImport.copyRows(Long.MAX_VALUE));
    target.close();
    assertEquals(emptyByteCount, targetMemory.getAllocatedByteCount());
  }

  @Test
  void failsWhenWriterDiedInLoad() {
    applyEntries(10);
    source.promoteAll();
    oldProcess.setPreemptionHandler(() -> {
      throw new WriterKilledError();
    });
    RowKey key = history.getKey(3);
    assertThrows(
        WriterKilledError.class,
        () -> source.load(key.routingKey(), encodeRecord(key, 11, 0), 0, 11));
    oldProcess.setPreemptionHandler(null);
    RowImport rowImport = new RowImport(sourceReader, source.getRoot(), new CopyRows(targetMemory));
    assertEquals(Status.FAILED, rowImport.copyRows(Long.MAX_VALUE));
  }

  private CopyRows importRows(CopyMemory memory, long root) {
    CopyRows target = new CopyRows(memory);
    assertEquals(
        Status.COMPLETE, new RowImport(sourceReader, root, target).copyRows(Long.MAX_VALUE));
    return target;
  }

  private void assertHoldsAppliedEntries(CopyRows rows) {
    CopyReader reader = targetMemory.getReader();
    for (int number = 0; number < 6; number++) {
      RowKey key = history.getKey(number);
      assertTrue(history.checkScan(reader, rows.getRoot(), key, number < 3, appliedVersion));
    }
    for (int number = 0; number < history.keyCount(); number++) {
      assertTrue(history.checkRead(reader, rows.getRoot(), history.getKey(number), appliedVersion));
    }
  }

  private void applyEntries(int count) {
    applyEntries(source, count);
  }

  private void applyEntries(CopyRows rows, int count) {
    for (int index = 0; index < count; index++) {
      history.applyEntry(rows, appliedVersion + 1);
      appliedVersion++;
    }
  }

  private record LimitedMapping(Mapping mapping, long maxLength) implements Mapping {
    @Override
    public long getAddress() {
      return mapping.getAddress();
    }

    @Override
    public long extendTo(long length) {
      if (length > maxLength) {
        throw new SharedMemoryException("length=" + length + " exceeds maxLength=" + maxLength);
      }
      return mapping.extendTo(length);
    }

    @Override
    public void populateHugePage(long offset) {
      extendTo(offset + HUGE_PAGE_LENGTH);
    }

    @Override
    public void close() {
      mapping.close();
    }
  }
}

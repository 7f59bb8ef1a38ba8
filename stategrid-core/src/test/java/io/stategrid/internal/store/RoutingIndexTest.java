package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.TABLE_ID;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RoutingIndexTest {
  @AutoClose private final TestMappings writerProcess;
  @AutoClose private final TestMappings readerProcess;
  private final CopyMemory memory;
  private final CopyReader reader;
  private CopyRows rows;
  private int nextNumber;

  RoutingIndexTest(@TempDir Path directory) {
    writerProcess = new TestMappings(directory, Capacities.SMALL);
    readerProcess = new TestMappings(directory, Capacities.SMALL);
    memory = writerProcess.createWriter(1);
    reader = readerProcess.openReader(1);
    rows = new CopyRows(memory);
  }

  @Test
  void visitsOnlyRowsOfRoutingKeyAlsoAfterImport() {
    for (int number = 0; number < 50_000; number++) {
      writeRow(number / 10, number, 8);
    }
    assertTrue(countVisitedBytes(77) < 1000);

    CopyRows source = rows;
    rows = new CopyRows(memory);
    new RowImport(reader, source.getRoot(), rows).copyRows(Long.MAX_VALUE);
    assertTrue(countVisitedBytes(77) > 1_000_000);
    int stepCount = 0;
    while (memory.doWork() > 0) {
      stepCount++;
    }
    assertTrue(stepCount > 100, "stepCount=" + stepCount);
    assertTrue(countVisitedBytes(77) < 1000);
    assertEquals(IntStream.range(770, 780).boxed().toList(), scanNumbers(77));
  }

  @ParameterizedTest
  @MethodSource("io.stategrid.internal.store.ReplicaRowsTest#getSeeds")
  void matchesModelWhileRoutingKeysFillAndEmpty(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long emptyByteCount = memory.getAllocatedByteCount();
    List<TreeSet<Integer>> model =
        IntStream.range(0, 8).mapToObj(_ -> new TreeSet<Integer>()).toList();
    for (int round = 0; round < 60; round++) {
      int routingKey = random.nextInt(model.size());
      TreeSet<Integer> numbers = model.get(routingKey);
      int deletePercent = List.of(0, 50, 100).get(random.nextInt(3));
      for (int number : List.copyOf(numbers)) {
        if (random.nextInt(100) < deletePercent) {
          writeRow(routingKey, number, DELETE);
          numbers.remove(number);
        }
      }
      for (int count = random.nextInt(-200, 400); count > 0; count--) {
        int number = random.nextInt(1000);
        writeRow(routingKey, number, 8);
        numbers.add(number);
      }
      for (int other = 0; other < model.size(); other++) {
        assertEquals(List.copyOf(model.get(other)), scanNumbers(other));
      }
    }
    rows.close();
    assertEquals(emptyByteCount, memory.getAllocatedByteCount());
  }

  @Test
  void freesNodesOfRemovedRoutingKeys() {
    for (int number = 0; number < 100_000; number++) {
      writeRow(number / 100, number, 8);
      if (number >= 300) {
        writeRow((number - 300) / 100, number - 300, DELETE);
      }
    }
    long byteCount = memory.getAllocatedByteCount() - Capacities.SMALL.memory().undoRingLength();
    assertTrue(byteCount < 100_000, "byteCount=" + byteCount);
  }

  @Test
  void listsEachOfTwoRowsWithEqualFingerprintsOnce() {
    Long2LongHashMap numbersByFingerprint = new Long2LongHashMap(-1);
    SplittableRandom random = new SplittableRandom(1);
    int second;
    long first;
    do {
      second = random.nextInt(Integer.MAX_VALUE);
      long fingerprint = KeyHash.getFingerprint(3, second, memory.getPool().getHashSeed());
      first = numbersByFingerprint.put(fingerprint, second);
    } while (first < 0 || first == second);
    writeRow(3, (int) first, 8);
    writeRow(3, second, 8);
    assertEquals(IntStream.of((int) first, second).sorted().boxed().toList(), scanNumbers(3));
    writeRow(3, second, DELETE);
    assertEquals(List.of((int) first), scanNumbers(3));
  }

  @Test
  void listsUnchangedRowsOnceWhileWriterReplacesNodesDuringScan() {
    for (nextNumber = 0; nextNumber < 500; nextNumber++) {
      writeRow(1, nextNumber, 8);
    }
    SplittableRandom random = new SplittableRandom(1);
    readerProcess.setPreemptionHandler(() -> {
      for (int count = random.nextInt(-20, 20); count > 0; count--) {
        writeRow(1, ++nextNumber, 8);
        writeRow(1, Math.max(500, nextNumber - 200), DELETE);
      }
    });
    for (int round = 0; round < 10; round++) {
      assertEquals(IntStream.range(0, 500).boxed().toList(), scanNumbers(1).subList(0, 500));
    }
  }

  @Test
  void listsAllRowsWhenOtherTableReusesLeafDuringScan() {
    for (int rowCount = 1; rowCount < 200; rowCount++) {
      rows = new CopyRows(memory);
      for (nextNumber = 0; nextNumber < rowCount; nextNumber++) {
        writeRow(1, nextNumber, 8);
      }
      readerProcess.setPreemptionHandler(() -> {
        readerProcess.setPreemptionHandler(null);
        writeRow(1, nextNumber, 8);
        new CopyRows(memory).load(2, encodeRecord(RowKey.ofLong(7), 1, 8), 0, 1);
      });
      assertEquals(
          IntStream.range(0, rowCount).boxed().toList(), scanNumbers(1).subList(0, rowCount));
    }
  }

  @Test
  void addsOneEntryForRowThatIsInsertedWhileIndexIsBuilt() {
    for (nextNumber = 0; nextNumber < 1000; nextNumber++) {
      writeRow(1, nextNumber, 8);
    }
    CopyRows source = rows;
    rows = new CopyRows(memory);
    new RowImport(reader, source.getRoot(), rows).copyRows(Long.MAX_VALUE);
    while (memory.doWork() > 0) {
      writeRow(1, nextNumber++, 8);
    }
    assertEquals(IntStream.range(0, nextNumber).boxed().toList(), scanNumbers(1));
    IntStream.range(0, nextNumber).forEach(number -> writeRow(1, number, DELETE));
    long table = Objects.requireNonNull(rows.findTable(TABLE_ID)).getRootAddress();
    long index = memory.getPool().getAddress(TableRoot.getIndexOffset(table));
    assertEquals(0, RoutingIndex.getRoot(index));
  }

  private void writeRow(long routingKey, int number, int valueLength) {
    RowKey key = new RowKey(TABLE_ID, routingKey, number, 0);
    rows.load(routingKey, encodeRecord(key, 1, valueLength), 0, 1);
  }

  private List<Integer> scanNumbers(long routingKey) {
    List<Integer> numbers = new ArrayList<>();
    RowVisitor visitor = (_, row) -> numbers.add((int) row.getLongKey());
    assertEquals(
        1, reader.scan(rows.getRoot(), TABLE_ID, OptionalLong.of(routingKey), 0, 1, visitor));
    return numbers.stream().sorted().toList();
  }

  private long countVisitedBytes(long routingKey) {
    long table = Objects.requireNonNull(rows.findTable(TABLE_ID)).getRootAddress();
    KeyScanner scanner =
        KeyScanner.open(memory.getPool(), table, TABLE_ID, OptionalLong.of(routingKey));
    while (scanner.hasMoreSteps()) {
      assertTrue(scanner.copyKeys());
      scanner.acceptKeys();
    }
    return scanner.getVisitedLength();
  }
}

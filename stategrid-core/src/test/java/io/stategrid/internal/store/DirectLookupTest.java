package io.stategrid.internal.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads through rows that keep their key, and so remember their slot. */
class DirectLookupTest {
  private static final RowKey KEY = RowKey.ofLong(1);
  private static final int VALUE_LENGTH = 48;

  private final CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, 0);
  private final CopyMemory otherMemory = CopyMemory.createPrivate(Capacities.SMALL, 0);
  private final CopyRows rows = new CopyRows(memory);
  private final RowData row = KEY.selectIn(new RowData());

  @AfterEach
  void closeMemory() {
    memory.close();
    otherMemory.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 150, 401})
  void followsRowsThroughGrowthDeletesPurgesAndInserts(int readInterval) {
    RowHistory history = new RowHistory(200);
    RowData[] keptRows =
        IntStream.range(0, history.keyCount())
            .mapToObj(number -> history.getKey(number).selectIn(new RowData()))
            .toArray(RowData[]::new);
    for (long version = 1; version <= 10_000; version++) {
      history.applyEntry(rows, version);
      for (int number = 0; version % readInterval == 0 && number < keptRows.length; number++) {
        RowKey key = history.getKey(number);
        assertTrue(
            history.checkRead(memory.getReader(), rows.getRoot(), key, keptRows[number], version));
      }
    }
  }

  @Test
  void forgetsSlotInOtherCopyWithEqualRoot() {
    CopyRows otherRows = new CopyRows(otherMemory);
    assertEquals(rows.getRoot(), otherRows.getRoot());
    loadRow(rows, KEY, 5);
    // The remembered offset holds the same key of another table.
    loadRow(otherRows, new RowKey(KEY.tableId() + 2, KEY.routingKey(), KEY.number(), 0), 7);
    loadRow(otherRows, KEY, 9);

    assertEquals(5, readVersion(rows, KEY.routingKey()));
    assertEquals(9, readVersion(otherRows, KEY.routingKey()));
  }

  @Test
  void forgetsSlotOfOtherRoutingKeyOrRoot() {
    CopyRows reloadedRows = new CopyRows(memory);
    loadRow(rows, KEY, 5);
    loadRow(reloadedRows, KEY, 6);
    long otherRoutingKey = KEY.routingKey() + 1;
    rows.apply(otherRoutingKey, TestRows.encodeRecord(KEY, 9, VALUE_LENGTH), 0, 9, 1);

    assertEquals(5, readVersion(rows, KEY.routingKey()));
    assertEquals(6, readVersion(reloadedRows, KEY.routingKey()));
    assertEquals(5, readVersion(rows, KEY.routingKey()));
    assertEquals(9, readVersion(rows, otherRoutingKey));
  }

  @Test
  void hasNoAnswerThroughClosedRootWhoseMemoryHoldsTheSameKey() {
    loadRow(rows, KEY, 5);
    assertEquals(5, readVersion(rows, KEY.routingKey()));
    rows.close();
    loadRow(new CopyRows(memory), KEY, 6);

    assertFalse(memory.getReader().read(rows.getRoot(), KEY.routingKey(), row, 1, 0));
  }

  private static void loadRow(CopyRows target, RowKey key, long version) {
    target.load(key.routingKey(), TestRows.encodeRecord(key, version, VALUE_LENGTH), 0, version);
  }

  private long readVersion(CopyRows source, long routingKey) {
    assertTrue(source.getMemory().getReader().read(source.getRoot(), routingKey, row, 1, 0));
    return row.getVersion();
  }
}

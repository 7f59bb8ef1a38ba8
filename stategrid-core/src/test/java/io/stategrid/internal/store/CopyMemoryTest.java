package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.store.TestRows.RowKey;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyMemoryTest {
  @AutoClose private final CopyMemory memory = CopyMemory.createPrivate(Capacities.STANDARD, 0);
  private final CopyRows rows = new CopyRows(memory);

  @ParameterizedTest
  @CsvSource({"0,8,200000", "0,48,200000", "12,48,100000", "0,200,50000", "20,1025,20000"})
  void takesAtMostTwiceKeysAndValuesPlus32BytesPerKey(
      int keyLength, int valueLength, int rowCount) {
    long emptyByteCount = memory.getFootprintByteCount();
    long limitPerKey =
        2L * (Long.BYTES + (keyLength == 0 ? Long.BYTES : keyLength) + valueLength) + 32;
    for (int number = 1; number <= rowCount; number++) {
      RowKey key = new RowKey(TestRows.TABLE_ID, number / 100, number, keyLength);
      rows.load(key.routingKey(), encodeRecord(key, 1, valueLength), 0, 1);
      if (number > rowCount / 2) {
        long bytesPerKey = (memory.getAllocatedByteCount() - emptyByteCount) / number;
        assertTrue(bytesPerKey <= limitPerKey, () -> "bytesPerKey=" + bytesPerKey);
      }
    }
    long footprintPerKey = (memory.getFootprintByteCount() - emptyByteCount) / rowCount;
    assertTrue(footprintPerKey <= 1.25 * limitPerKey, "footprintPerKey=" + footprintPerKey);
  }

  @Test
  void keepsVersionFor200000LaterWrites() {
    RowKey key = RowKey.ofLong(0);
    rows.apply(key.routingKey(), encodeRecord(key, 1, 48), 0, 1, 10);
    DirectBuffer record = encodeRecord(key, 2, 48);
    for (int version = 2; version <= 200_001; version++) {
      rows.apply(key.routingKey(), record, 0, version, 20 + version / 1000);
    }
    RowData row = key.selectIn(new RowData());
    assertTrue(memory.getReader().read(rows.getRoot(), key.routingKey(), row, 10, 0));
    assertEquals(1, row.getVersion());
    assertEquals(48, checkValue(key, row));
  }
}

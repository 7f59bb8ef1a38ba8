package io.stategrid.internal.store;

import static io.stategrid.internal.store.TestRows.DELETE;
import static io.stategrid.internal.store.TestRows.checkValue;
import static io.stategrid.internal.store.TestRows.encodeRecord;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.internal.store.TestRows.RowKey;
import io.stategrid.internal.store.TestRows.ValueShape;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * A log whose entries are a function of their version, so that any thread can check any read.
 * Version {@code v} writes key {@code v % keyCount} with release time {@code v}.
 */
record RowHistory(int keyCount) {
  RowKey getKey(long version) {
    return RowKey.ofAnyKind((int) (version % keyCount));
  }

  /** Applies one entry, promotes some or all earlier ones, and purges the older tombstones. */
  void applyEntry(CopyRows rows, long version) {
    RowKey key = getKey(version);
    rows.apply(
        key.routingKey(), encodeRecord(key, version, getValueLength(version)), 0, version, version);
    rows.getMemory().promoteReleased(getPromotionTimeNs(version));
    rows.purgeTombstones(version - keyCount / 2);
  }

  /** Alternates between a bypassed overlay, and one of up to 8 or 32 writes. */
  static long getPromotionTimeNs(long version) {
    return switch ((int) (version / 100 % 3)) {
      case 0 -> version - 1 - version % 8;
      case 1 -> version + 1;
      default -> version - 16 - version % 16;
    };
  }

  void applyEntries(CopyRows rows, long firstVersion, long lastVersion) {
    for (long version = firstVersion; version <= lastVersion; version++) {
      applyEntry(rows, version);
    }
  }

  /** Returns whether the read has an answer, and checks that answer. */
  boolean checkRead(CopyReader reader, long root, RowKey key, long readTimeNs) {
    return checkRead(reader, root, key, key.selectIn(new RowData()), readTimeNs);
  }

  /** Does the same with a {@code row} in which {@code key} is selected. */
  boolean checkRead(CopyReader reader, long root, RowKey key, RowData row, long readTimeNs) {
    if (!reader.read(root, key.routingKey(), row, readTimeNs, 0)) {
      return false;
    }
    long expected = getExpectedVersion(key, readTimeNs);
    assertEquals(expected, row.isPresent() ? row.getVersion() : 0, key::toString);
    assertEquals(expected == 0 ? DELETE : getValueLength(expected), checkValue(key, row));
    return true;
  }

  /** Returns whether a scan of the table or routing key of {@code key} completes, and checks it. */
  boolean checkScan(
      CopyReader reader, long root, RowKey key, boolean hasRoutingKey, long readTimeNs) {
    Map<RowKey, Long> versions = new HashMap<>();
    RowVisitor visitor =
        (routingKey, row) -> {
          RowKey scannedKey = RowKey.readFrom(routingKey, row);
          checkValue(scannedKey, row);
          assertNull(versions.put(scannedKey, row.getVersion()));
        };
    OptionalLong filter = hasRoutingKey ? OptionalLong.of(key.routingKey()) : OptionalLong.empty();
    if (reader.scan(root, key.tableId(), filter, readTimeNs, 0, visitor) == CopyReader.INCOMPLETE) {
      return false;
    }
    for (int number = 0; number < keyCount; number++) {
      RowKey other = RowKey.ofAnyKind(number);
      boolean isSelected =
          other.tableId() == key.tableId()
              && filter.orElse(other.routingKey()) == other.routingKey();
      long expected = isSelected ? getExpectedVersion(other, readTimeNs) : 0;
      assertEquals(expected, versions.getOrDefault(other, 0L), other::toString);
    }
    return true;
  }

  /** Changes the shape of values and the share of deletes every few rounds over the keys. */
  private int getValueLength(long version) {
    long phase = version / (3L * keyCount);
    SplittableRandom random = new SplittableRandom(version);
    return random.nextInt(100) < (phase % 3 == 2 ? 90 : 3)
        ? DELETE
        : ValueShape.values()[(int) (phase % ValueShape.values().length)].getLength(random);
  }

  /** Returns the version of {@code key} at {@code readTimeNs}, or 0 if it is absent. */
  private long getExpectedVersion(RowKey key, long readTimeNs) {
    long version = readTimeNs - Math.floorMod(readTimeNs - key.number(), keyCount);
    return version < 1 || getValueLength(version) == DELETE ? 0 : version;
  }
}

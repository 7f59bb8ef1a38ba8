package io.stategrid.internal.store;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the tables of all partitions of a pool. A frame writes a few rows of many partitions, so
 * a map in each would cost a chain of cache misses. A deferred write holds a table's number,
 * because the store of a reference runs the collector's barrier, which in G1 has a memory fence.
 */
final class TableRegistry {
  static final int NO_NUMBER = -1;

  /** A collision costs each lookup of that table a mispredicted branch. */
  private static final float LOAD_FACTOR = 0.15f;

  private final Long2LongHashMap numbersByKey = new Long2LongHashMap(8, LOAD_FACTOR, NO_NUMBER);
  private final IntArrayList freeNumbers = new IntArrayList();
  private @Nullable RowTable[] tables = new RowTable[64];
  private int ownerCount;

  /** Returns an id for the tables of one {@link PartitionRows}. */
  int createOwnerId() {
    return ownerCount++;
  }

  int findNumber(int ownerId, int tableId) {
    return (int) numbersByKey.get(getKey(ownerId, tableId));
  }

  RowTable getTable(int number) {
    return Objects.requireNonNull(tables[number]);
  }

  /** Returns the number of {@code table}. */
  int addTable(int ownerId, RowTable table) {
    int number =
        freeNumbers.isEmpty() ? numbersByKey.size() : freeNumbers.removeAt(freeNumbers.size() - 1);
    if (number == tables.length) {
      tables = Arrays.copyOf(tables, 2 * number);
    }
    tables[number] = table;
    numbersByKey.put(getKey(ownerId, table.getTableId()), number);
    return number;
  }

  void removeTable(int ownerId, RowTable table) {
    int number = (int) numbersByKey.remove(getKey(ownerId, table.getTableId()));
    tables[number] = null;
    freeNumbers.addInt(number);
  }

  private static long getKey(int ownerId, int tableId) {
    return (long) ownerId << Integer.SIZE | Integer.toUnsignedLong(tableId);
  }
}

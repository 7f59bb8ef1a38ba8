package io.stategrid.internal.store;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the tables of all partitions of a pool. A deferred write holds a table's number, because
 * the store of a reference runs the collector's barrier, which in G1 has a memory fence.
 */
final class TableRegistry {
  private final IntArrayList freeNumbers = new IntArrayList();
  private @Nullable RowTable[] tables = new RowTable[64];
  private int nextNumber;

  RowTable getTable(int number) {
    return Objects.requireNonNull(tables[number]);
  }

  /** Returns the number of {@code table}. */
  int addTable(RowTable table) {
    int number =
        freeNumbers.isEmpty() ? nextNumber++ : freeNumbers.removeAt(freeNumbers.size() - 1);
    if (number == tables.length) {
      tables = Arrays.copyOf(tables, 2 * number);
    }
    tables[number] = table;
    return number;
  }

  void removeTable(RowTable table) {
    tables[table.getNumber()] = null;
    freeNumbers.addInt(table.getNumber());
  }
}

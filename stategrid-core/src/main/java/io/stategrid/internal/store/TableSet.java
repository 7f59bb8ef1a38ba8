package io.stategrid.internal.store;

import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** The tables of one partition, by id. Any thread may look one up; the rest is for the writer. */
final class TableSet {
  private final MemoryPool pool;
  private final List<RowTable> tables = new ArrayList<>();

  /** Copy-on-write, with linear probing. At least one element is null. */
  private volatile @Nullable RowTable[] tablesById = new RowTable[1];

  private volatile boolean closed;

  TableSet(MemoryPool pool) {
    this.pool = pool;
  }

  @Nullable RowTable findTable(int tableId) {
    @Nullable RowTable[] current = tablesById;
    return current[findIndex(current, tableId)];
  }

  RowTable getOrCreateTable(int tableId) {
    RowTable table = findTable(tableId);
    return table != null ? table : createTable(tableId);
  }

  /** Returns the live list of tables, in order of creation. */
  List<RowTable> getTables() {
    return tables;
  }

  boolean isClosed() {
    return closed || pool.isClosed();
  }

  void requireOpen() {
    if (isClosed()) {
      throw new IllegalStateException("the partition's rows are closed");
    }
  }

  void close() {
    closed = true;
    tablesById = new RowTable[1];
    if (!pool.isClosed()) {
      tables.forEach(RowTable::free);
    }
    tables.clear();
  }

  private RowTable createTable(int tableId) {
    requireOpen();
    RowTable created = new RowTable(pool, tableId);
    tables.add(created);
    @Nullable RowTable[] next = new RowTable[BitUtil.findNextPositivePowerOfTwo(4 * tables.size())];
    for (RowTable table : tables) {
      next[findIndex(next, table.getTableId())] = table;
    }
    tablesById = next;
    return created;
  }

  private static int findIndex(@Nullable RowTable[] elements, int tableId) {
    int mask = elements.length - 1;
    for (int index = Hashing.hash(tableId, mask); ; index = (index + 1) & mask) {
      RowTable table = elements[index];
      if (table == null || table.getTableId() == tableId) {
        return index;
      }
    }
  }
}

package io.stategrid.internal.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** The tables of one partition, by id. Any thread may look one up; the rest is for the writer. */
final class TableSet {
  private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(RowTable[].class);
  private static final int MIN_ELEMENTS_PER_TABLE = 4;

  private final MemoryPool pool;
  private final List<RowTable> tables = new ArrayList<>();

  /** Uses linear probing, and is replaced only to grow. At least one element is null. */
  private volatile @Nullable RowTable[] tablesById = new RowTable[1];

  private volatile boolean closed;
  private long rowBytes;

  TableSet(MemoryPool pool) {
    this.pool = pool;
  }

  @Nullable RowTable findTable(int tableId) {
    @Nullable RowTable[] current = tablesById;
    int mask = current.length - 1;
    for (int index = Hashing.hash(tableId, mask); ; index = (index + 1) & mask) {
      RowTable table = (RowTable) ELEMENT.getAcquire(current, index);
      if (table == null || table.getTableId() == tableId) {
        return table;
      }
    }
  }

  RowTable getOrCreateTable(int tableId) {
    RowTable table = findTable(tableId);
    return table != null ? table : createTable(tableId);
  }

  /** Returns the live list of tables, in order of creation. */
  List<RowTable> getTables() {
    return tables;
  }

  /** Returns the sum of the {@link RowCharge}s of all tables. */
  long getRowBytes() {
    return rowBytes;
  }

  void addRowBytes(long byteCount) {
    rowBytes += byteCount;
    pool.addRowBytes(byteCount);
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
      addRowBytes(-rowBytes);
    }
    tables.clear();
  }

  private RowTable createTable(int tableId) {
    requireOpen();
    RowTable created = new RowTable(pool, this, tableId);
    tables.add(created);
    int minLength = MIN_ELEMENTS_PER_TABLE * tables.size();
    if (minLength <= tablesById.length) {
      insertTable(tablesById, created);
    } else {
      @Nullable RowTable[] next = new RowTable[BitUtil.findNextPositivePowerOfTwo(minLength)];
      for (RowTable table : tables) {
        insertTable(next, table);
      }
      tablesById = next;
    }
    return created;
  }

  private static void insertTable(@Nullable RowTable[] elements, RowTable table) {
    int mask = elements.length - 1;
    int index = Hashing.hash(table.getTableId(), mask);
    while (elements[index] != null) {
      index = (index + 1) & mask;
    }
    ELEMENT.setRelease(elements, index, table);
  }
}

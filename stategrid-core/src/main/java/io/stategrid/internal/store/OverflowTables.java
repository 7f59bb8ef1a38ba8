package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLongRelease;

import org.agrona.UnsafeApi;
import org.agrona.collections.Hashing;
import org.agrona.collections.LongArrayList;

/**
 * The tables of a {@link PartitionRoot} whose buckets hold other tables: an array of the offsets of
 * their {@link TableRoot}s, with linear probing. An array that has been replaced by a longer one is
 * freed only with the root, so a search needs no validation of its own. The static methods are safe
 * on any thread and any bytes.
 *
 * <pre>
 * descriptor, from bit 0: | offset (36) | log2(capacity) (5) |, or 0 without an array
 * </pre>
 */
final class OverflowTables {
  private static final int MIN_CAPACITY_BITS = 3;
  private static final int MAX_CAPACITY_BITS = 20;

  private final MemoryPool pool;
  private final long descriptorField;
  private final LongArrayList descriptors = new LongArrayList();
  private int tableCount;

  /** Creates the write side of the descriptor at {@code descriptorField}, which is 0. */
  OverflowTables(MemoryPool pool, long descriptorField) {
    this.pool = pool;
    this.descriptorField = descriptorField;
  }

  /** Returns the table, or {@link TableRoot#NO_TABLE}. */
  static long findTable(PoolMemory memory, long descriptor, int tableId) {
    int capacity = getCapacity(descriptor);
    for (int probe = 0; probe < capacity; probe++) {
      long offset = getLongAcquire(null, getEntry(memory, descriptor, tableId, probe));
      if (offset == 0) {
        break;
      }
      if (TableRoot.hasTableId(memory.getAddress(offset), tableId)) {
        return memory.getAddress(offset);
      }
    }
    return TableRoot.NO_TABLE;
  }

  /** Adds all tables of the array to {@code tables}. */
  static void listTables(PoolMemory memory, long descriptor, LongArrayList tables) {
    for (int probe = 0; probe < getCapacity(descriptor); probe++) {
      long offset = getLongAcquire(null, getEntry(memory, descriptor, 0, probe));
      if (offset != 0) {
        tables.addLong(memory.getAddress(offset));
      }
    }
  }

  /** Makes an initialized table visible to searches. */
  void addTable(long table) {
    long descriptor = UnsafeApi.getLong(descriptorField);
    if (2 * ++tableCount > getCapacity(descriptor)) {
      descriptor = growArray(descriptor);
    }
    insertTable(descriptor, table);
  }

  /** Frees the arrays, after the root has been closed. */
  void free() {
    if (pool.isWritable()) {
      descriptors.forEachOrderedLong(pool::free);
    }
    descriptors.clear();
  }

  private long growArray(long previous) {
    int capacityBits = MIN_CAPACITY_BITS + descriptors.size();
    if (capacityBits > MAX_CAPACITY_BITS) {
      throw new IllegalStateException("a partition cannot hold tableCount=" + tableCount);
    }
    long length = (long) Long.BYTES << capacityBits;
    long descriptor = pool.allocate(length) | (long) capacityBits << PoolMemory.OFFSET_BITS;
    descriptors.addLong(descriptor);
    UnsafeApi.setMemory(pool.getAddress(descriptor), length, (byte) 0);
    LongArrayList tables = new LongArrayList();
    listTables(pool, previous, tables);
    tables.forEachOrderedLong(table -> insertTable(descriptor, table));
    putLongRelease(null, descriptorField, descriptor);
    return descriptor;
  }

  private void insertTable(long descriptor, long table) {
    int tableId = TableRoot.getTableId(table);
    int probe = 0;
    while (UnsafeApi.getLong(getEntry(pool, descriptor, tableId, probe)) != 0) {
      probe++;
    }
    putLongRelease(null, getEntry(pool, descriptor, tableId, probe), table - pool.getAddress(0));
  }

  private static int getCapacity(long descriptor) {
    long capacityBits = Math.min(descriptor >>> PoolMemory.OFFSET_BITS, MAX_CAPACITY_BITS);
    return descriptor == 0 ? 0 : 1 << capacityBits;
  }

  private static long getEntry(PoolMemory memory, long descriptor, int tableId, int probe) {
    int index = (Hashing.hash(tableId) + probe) & (getCapacity(descriptor) - 1);
    return memory.getAddress(descriptor) + (long) index * Long.BYTES;
  }
}

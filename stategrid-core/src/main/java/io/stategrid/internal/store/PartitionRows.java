package io.stategrid.internal.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/** The tables of one partition. All writes to them pass through the pool's {@link WriteBatch}. */
public abstract sealed class PartitionRows permits CopyRows, ReplicaRows {
  /** A collision costs each lookup of that table a mispredicted branch. */
  private static final int BUCKETS_PER_TABLE = 4;

  final MemoryPool pool;
  final RowWriter writer;
  private final List<RowTable> tables = new ArrayList<>();

  /** The same tables, by the hash of their id, with linear probing. */
  private @Nullable RowTable[] buckets = new RowTable[4 * BUCKETS_PER_TABLE];

  private long rowBytes;
  private boolean closed;

  PartitionRows(MemoryPool pool) {
    this.pool = pool;
    writer = pool.getWriter();
  }

  /** Returns the memory to the pool. Later writes throw, and a copy's reads have no answer. */
  public void close() {
    flushWrites();
    closed = true;
    Arrays.fill(buckets, null);
    while (!tables.isEmpty()) {
      RowTable table = tables.removeLast();
      pool.getTableRegistry().removeTable(table);
      if (pool.isWritable()) {
        freeTable(table);
      }
    }
    addRowBytes(-rowBytes);
    pool.endReplacement(this);
  }

  /** Returns the sum of the {@link RowCharge}s of these rows. */
  final long getChargedBytes() {
    return rowBytes;
  }

  final void addRowBytes(long byteCount) {
    rowBytes += byteCount;
    pool.addRowBytes(byteCount);
  }

  /** Returns the live list of tables, in order of creation. */
  final List<RowTable> getTables() {
    return tables;
  }

  final @Nullable RowTable findTable(int tableId) {
    return buckets[findBucket(tableId)];
  }

  final RowTable getOrAddTable(int tableId) {
    RowTable table = findTable(tableId);
    return table != null ? table : addTable(tableId);
  }

  /** Creates a table that does not exist. */
  final RowTable addTable(int tableId) {
    requireOpen();
    RowTable table = createTable(tableId);
    tables.add(table);
    if (tables.size() * BUCKETS_PER_TABLE > buckets.length) {
      buckets = new RowTable[2 * buckets.length];
      tables.forEach(each -> buckets[findBucket(each.getTableId())] = each);
    }
    buckets[findBucket(tableId)] = table;
    return table;
  }

  /** Returns the bucket of {@code tableId}, or else an empty one. */
  private int findBucket(int tableId) {
    int mask = buckets.length - 1;
    for (int bucket = Hashing.hash(tableId, mask); ; bucket = (bucket + 1) & mask) {
      RowTable table = buckets[bucket];
      if (table == null || table.getTableId() == tableId) {
        return bucket;
      }
    }
  }

  final boolean isClosed() {
    return closed;
  }

  final void requireOpen() {
    if (closed || pool.isClosed()) {
      throw new IllegalStateException("the partition's rows are closed");
    }
  }

  /** Returns the length at which a {@link Segment} is split. */
  int getSegmentSplitLength() {
    return pool.getCapacities().segmentSplitLength();
  }

  void freeTable(RowTable table) {
    table.free();
  }

  RowTable createTable(int tableId) {
    return new RowTable(this, tableId);
  }

  /** Performs {@code write}, whose slot {@link RowWriter#seekRow} has found. */
  abstract void performWrite(RowWrite write);

  final int addWrite(
      long routingKey, DirectBuffer buffer, int recordOffset, long version, long releaseTimeNs) {
    return pool.getWriteBatch()
        .addWrite(this, routingKey, buffer, recordOffset, version, releaseTimeNs);
  }

  final void flushWrites() {
    pool.getWriteBatch().flush();
  }
}

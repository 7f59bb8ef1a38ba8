package io.stategrid.internal.store;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The tables of one partition. All writes to them pass through the pool's {@link WriteBatch}. */
public abstract sealed class PartitionRows permits CopyRows, ReplicaRows {
  final MemoryPool pool;
  final RowWriter writer;
  private final TableRegistry registry;
  private final int ownerId;
  private final List<RowTable> tables = new ArrayList<>();
  private long rowBytes;
  private boolean closed;

  PartitionRows(MemoryPool pool) {
    this.pool = pool;
    writer = pool.getWriter();
    registry = pool.getTableRegistry();
    ownerId = registry.createOwnerId();
  }

  /** Returns the memory to the pool. Later writes throw, and a copy's reads have no answer. */
  public void close() {
    flushWrites();
    closed = true;
    while (!tables.isEmpty()) {
      RowTable table = tables.removeLast();
      registry.removeTable(ownerId, table);
      if (pool.isWritable()) {
        table.free();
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
    int number = findTableNumber(tableId);
    return number == TableRegistry.NO_NUMBER ? null : registry.getTable(number);
  }

  /** Returns the table's number in the {@link TableRegistry}, if it exists. */
  final int findTableNumber(int tableId) {
    return registry.findNumber(ownerId, tableId);
  }

  /** Creates a table that does not exist, and returns its number. */
  final int addTable(int tableId) {
    requireOpen();
    tables.add(createTable(tableId));
    return registry.addTable(ownerId, tables.getLast());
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

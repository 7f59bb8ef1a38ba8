package io.stategrid.internal.store;

import org.agrona.DirectBuffer;

/** The tables of one partition. All writes to them pass through the pool's {@link WriteBatch}. */
public abstract sealed class PartitionRows permits CopyRows, ReplicaRows {
  final MemoryPool pool;
  final RowWriter writer;
  final TableSet tables;

  PartitionRows(MemoryPool pool) {
    this.pool = pool;
    writer = pool.getWriter();
    tables = new TableSet(pool);
  }

  /** Returns the memory to the pool. Later writes throw, and a copy's reads have no answer. */
  public void close() {
    flushWrites();
    tables.close();
    pool.endReplacement(this);
  }

  /** Returns the sum of the {@link RowCharge}s of these rows. */
  long getChargedBytes() {
    return tables.getRowBytes();
  }

  TableSet getTables() {
    return tables;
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

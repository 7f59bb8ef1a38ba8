package io.stategrid.benchmarks.storage;

import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.storage.StoredReplica;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowCursor;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A replica on the real row store. An entry is a routing key i64 and a row record, padded to {@link
 * #ENTRY_LENGTH}. A chunk is the snapshot's start index i64, then the cursor's items.
 */
final class RowReplica implements StoredReplica {
  static final int ENTRY_LENGTH = 150;

  private final int partitionId;
  private final ReplicaRows rows;
  private long lastIndex;

  RowReplica(int partitionId, MemoryPool memory) {
    this.partitionId = partitionId;
    this.rows = new ReplicaRows(memory);
  }

  long getRowCount() {
    return rows.getRowCount();
  }

  @Override
  public int getPartitionId() {
    return partitionId;
  }

  @Override
  public void applyPendingEntries() {}

  @Override
  public long getLastIndex() {
    return lastIndex;
  }

  @Override
  public SnapshotCursor openSnapshot() {
    long startIndex = lastIndex;
    RowCursor cursor = rows.openCursor(_ -> true);
    return new SnapshotCursor() {
      @Override
      public int writeChunk(MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, startIndex);
        return cursor.writeRows(buffer, offset + Long.BYTES, offset + MAX_CHUNK_LENGTH) - offset;
      }

      @Override
      public boolean isDone() {
        return cursor.isDone();
      }
    };
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    lastIndex = buffer.getLong(offset);
    int item = offset + Long.BYTES;
    while (item < offset + length) {
      long version = buffer.getLong(item + Long.BYTES);
      item = rows.apply(buffer.getLong(item), buffer, item + 2 * Long.BYTES, version);
    }
  }

  @Override
  public void applyEntries(DirectBuffer buffer, int offset, int length) {
    for (int entry = offset; entry < offset + length; entry += ENTRY_LENGTH) {
      rows.apply(buffer.getLong(entry), buffer, entry + Long.BYTES, ++lastIndex);
    }
  }

  @Override
  public int countEntries(DirectBuffer buffer, int offset, int length) {
    return length / ENTRY_LENGTH;
  }

  @Override
  public boolean isConsistent() {
    return true;
  }

  @Override
  public long getByteCount() {
    return rows.getByteCount();
  }

  @Override
  public void close() {
    rows.close();
  }
}

package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Hashing;

/**
 * A replica whose correct rows are a function of its lineage and last index, so that any recovered
 * state can be checked. Entry {@code i} overwrites one row.
 */
final class ModelReplica implements StoredReplica {
  private static final int ENTRY_HEADER_LENGTH = 2 * Long.BYTES;
  private static final int CHUNK_HEADER_LENGTH = 5 * Long.BYTES;

  private final int partitionId;
  private final MutableDirectBuffer entry = new ExpandableArrayBuffer();
  private long lineage;
  private long[] rows = new long[0];
  private long lastIndex;
  private int loadedRowCount;
  private long snapshotEndIndex;

  /** Creates an empty replica for recovery. */
  ModelReplica(int partitionId) {
    this.partitionId = partitionId;
    this.snapshotEndIndex = Long.MAX_VALUE;
  }

  ModelReplica(int partitionId, long lineage, int rowCount, long lastIndex) {
    this.partitionId = partitionId;
    this.lineage = lineage;
    this.rows = new long[rowCount];
    this.loadedRowCount = rowCount;
    while (this.lastIndex < lastIndex) {
      applyNextEntry();
    }
  }

  long getLineage() {
    return lineage;
  }

  /** Applies one entry and appends it, padded to {@code length} bytes. */
  void appendEntry(ReplicaStorage storage, int length) {
    applyNextEntry();
    entry.checkLimit(length);
    entry.putLong(0, lineage);
    entry.putLong(Long.BYTES, lastIndex);
    storage.append(partitionId, lastIndex, entry, 0, Math.max(length, ENTRY_HEADER_LENGTH));
  }

  void assertCorrectRows() {
    assertTrue(isConsistent(), "isConsistent");
    assertArrayEquals(new ModelReplica(partitionId, lineage, rows.length, lastIndex).rows, rows);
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
    return new Cursor();
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    lineage = buffer.getLong(offset);
    lastIndex = buffer.getLong(offset + 8);
    snapshotEndIndex = buffer.getLong(offset + 16);
    assertEquals(loadedRowCount, buffer.getLong(offset + 24), "first row of the chunk");
    if (loadedRowCount == 0) {
      rows = new long[(int) buffer.getLong(offset + 32)];
    }
    for (int rowOffset = CHUNK_HEADER_LENGTH; rowOffset < length; rowOffset += Long.BYTES) {
      rows[loadedRowCount++] = buffer.getLong(offset + rowOffset);
    }
  }

  @Override
  public void applyEntries(DirectBuffer buffer, int offset, int length) {
    assertEquals(rows.length, loadedRowCount, "rows loaded before the first entry");
    assertEquals(lineage, buffer.getLong(offset), "lineage");
    assertEquals(lastIndex + 1, buffer.getLong(offset + Long.BYTES), "entry index");
    applyNextEntry();
  }

  @Override
  public int countEntries(DirectBuffer buffer, int offset, int length) {
    return 1;
  }

  @Override
  public boolean isConsistent() {
    return loadedRowCount == rows.length && lastIndex >= snapshotEndIndex;
  }

  @Override
  public long getByteCount() {
    return (long) rows.length * Long.BYTES;
  }

  @Override
  public void close() {
    snapshotEndIndex = Long.MAX_VALUE;
  }

  private void applyNextEntry() {
    lastIndex++;
    long value = (lineage << 32) + lastIndex;
    rows[Math.floorMod(Hashing.hash(value), rows.length)] = value;
  }

  private final class Cursor implements SnapshotCursor {
    private final long startIndex = lastIndex;
    private int nextRow;

    @Override
    public int writeChunk(MutableDirectBuffer buffer, int offset) {
      buffer.putLong(offset, lineage);
      buffer.putLong(offset + 8, startIndex);
      buffer.putLong(offset + 16, lastIndex);
      buffer.putLong(offset + 24, nextRow);
      buffer.putLong(offset + 32, rows.length);
      int limit = lineage % 2 == 0 ? MAX_CHUNK_LENGTH : 400;
      int length = CHUNK_HEADER_LENGTH;
      for (; nextRow < rows.length && length < limit; length += Long.BYTES) {
        buffer.putLong(offset + length, rows[nextRow++]);
      }
      return length;
    }

    @Override
    public boolean isDone() {
      return nextRow == rows.length;
    }
  }
}

package io.stategrid.internal.replication;

import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The deletes that a loading replica has applied ahead of its snapshot's chunks. An older chunk
 * replaces no newer row, but can insert a deleted one again. Each delete is therefore repeated once
 * no older chunk is left.
 */
final class ReplayedDeletes {
  private record Delete(long index, long routingKey, DirectBuffer record) {}

  private final ArrayDeque<Delete> deletes = new ArrayDeque<>();
  private final RowData row = new RowData();

  void addEntries(LogRange entries) {
    DirectBuffer buffer = entries.getBuffer();
    int entry = entries.getOffset();
    for (long index = entries.getPreviousIndex() + 1; index <= entries.getLastIndex(); index++) {
      int end = entry + LogEntry.getLength(buffer, entry);
      for (int record = LogEntry.getWritesOffset(buffer, entry);
          record < end;
          record = RowRecord.skip(buffer, record)) {
        int valueOffset = RowRecord.getValueOffset(buffer, record);
        if (RowRecord.getValueLength(buffer, valueOffset) == RowRecord.ABSENT) {
          byte[] bytes = new byte[valueOffset - record];
          buffer.getBytes(record, bytes);
          deletes.add(
              new Delete(index, LogEntry.getRoutingKey(buffer, entry), new UnsafeBuffer(bytes)));
        }
      }

      entry = end;
    }
  }

  /** Removes the rows that the deletes up to {@code maxIndex} supersede, and forgets those. */
  void repeatDeletes(ReplicaRows rows, long maxIndex) {
    while (!deletes.isEmpty() && deletes.getFirst().index() <= maxIndex) {
      Delete delete = deletes.removeFirst();
      RowRecord.decodeKey(delete.record(), 0, row);
      if (rows.read(delete.routingKey(), row) && row.getVersion() < delete.index()) {
        rows.apply(delete.routingKey(), delete.record(), 0, delete.index());
      }
    }
  }

  void clear() {
    deletes.clear();
  }
}

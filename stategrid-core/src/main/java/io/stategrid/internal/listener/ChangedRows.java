package io.stategrid.internal.listener;

import io.stategrid.internal.store.RowRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The newest write or delete of each row that has changed while a snapshot was being taken. */
final class ChangedRows {
  /** A RowRecord, which equals any other of the same row. */
  static final class Change {
    final UnsafeBuffer record = new UnsafeBuffer(0, 0);
    long routingKey;
    long version;

    @Override
    public boolean equals(Object other) {
      return other instanceof Change change
          && routingKey == change.routingKey
          && RowRecord.haveSameKey(record, 0, change.record, 0);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(RowRecord.hashKey(routingKey, record, 0));
    }
  }

  private final Map<Change, Change> changes = new LinkedHashMap<>();

  boolean isEmpty() {
    return changes.isEmpty();
  }

  Iterable<Change> getChanges() {
    return changes.values();
  }

  /** Keeps a copy of the RowRecord at {@code offset}, and returns its end offset. */
  int addChange(long routingKey, long version, DirectBuffer buffer, int offset) {
    byte[] bytes = new byte[RowRecord.skip(buffer, offset) - offset];
    buffer.getBytes(offset, bytes);
    Change change = new Change();
    change.routingKey = routingKey;
    change.record.wrap(bytes);
    Change kept = changes.computeIfAbsent(change, _ -> change);
    kept.record.wrap(bytes);
    kept.version = version;
    return offset + bytes.length;
  }

  boolean containsRow(Change row) {
    return changes.containsKey(row);
  }
}

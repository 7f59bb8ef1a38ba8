package io.stategrid.internal.replication;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.KeyList;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A patch drops a replica's conflicting entries. It is a snapshot that starts at the last common
 * position of two logs, and has only the rows that those entries wrote. With the source's log
 * replayed over it, it has every row in which the two replicas differ.
 */
final class ReplicaPatch {
  /**
   * A patch keeps the replayed deletes on the heap, at ten times this length, and applies them in
   * one duty cycle. With more, a whole snapshot replaces it.
   */
  static final int MAX_DELETED_KEYS_LENGTH = 1 << 20;

  private ReplicaPatch() {}

  /**
   * Returns the entries of {@code log} after the last position that it shares with a log that
   * contains ({@code sourceEpoch}, {@code sourceIndex}), or null if no patch can drop them.
   */
  static @Nullable ConflictingTail findConflictingTail(
      LogTail log, int sourceEpoch, long sourceIndex) {
    long commonIndex = log.findLastIndex(sourceEpoch, sourceIndex);
    if (!log.containsPosition(sourceEpoch, commonIndex)) {
      return null;
    }
    KeyList keys = new KeyList();
    LogRange range = new LogRange();
    for (long index = commonIndex; index < log.getLastIndex(); index = range.getLastIndex()) {
      collectKeys(log.read(index, log.getLastIndex(), range), false, keys);
      if (keys.getLength() > KeyList.MAX_ENCODED_LENGTH) {
        return null;
      }
    }
    return new ConflictingTail(sourceEpoch, commonIndex, keys);
  }

  /**
   * Returns whether {@code patch} has expired every common row that {@code rows} may have removed
   * under an expiry mark of {@code tail}. No patch restores those rows.
   */
  static boolean coversExpiredRows(
      ConflictingTail tail, ReplicaRows rows, ReplicaRows patch, ExpiryReader expiry) {
    RowData key = new RowData();
    for (int offset = 0; offset < tail.keys().getLength(); ) {
      offset = tail.keys().decodeKey(offset, key);
      if (expiry.readExpiredVersion(patch, key)
          < Math.min(expiry.readExpiredVersion(rows, key), tail.commonIndex())) {
        return false;
      }
    }
    return true;
  }

  /** Adds the keys that {@code entries} write or delete, or only the latter, to {@code keys}. */
  static void collectKeys(LogRange entries, boolean isDeletesOnly, KeyList keys) {
    DirectBuffer buffer = entries.getBuffer();
    RowData key = new RowData();
    for (int entry = entries.getOffset(); entry < entries.getOffset() + entries.getLength(); ) {
      int end = entry + LogEntry.getLength(buffer, entry);
      for (int record = LogEntry.getWritesOffset(buffer, entry);
          record < end;
          record = RowRecord.skip(buffer, record)) {
        int valueOffset = RowRecord.decodeKey(buffer, record, key);
        if (!isDeletesOnly || RowRecord.getValueLength(buffer, valueOffset) == RowRecord.ABSENT) {
          keys.addKey(LogEntry.getRoutingKey(buffer, entry), key);
        }
      }
      entry = end;
    }
  }

  /** Returns a cursor over those of {@code keys} that are present in {@code rows}. */
  static RowCursor openCursor(ReplicaRows rows, KeyList keys) {
    return new RowCursor() {
      private final RowData row = new RowData();
      private int keyOffset;

      @Override
      public int writeRows(MutableDirectBuffer buffer, int offset, int limit) {
        int end = offset;
        while (!isDone() && limit - end >= MIN_CAPACITY) {
          long routingKey = keys.getRoutingKey(keyOffset);
          keyOffset = keys.decodeKey(keyOffset, row);
          if (rows.read(routingKey, row)) {
            end = RowCursor.writeItem(routingKey, row, buffer, end);
          }
        }
        return end;
      }

      @Override
      public boolean isDone() {
        return keyOffset == keys.getLength();
      }
    };
  }
}

package io.stategrid.internal.store;

import org.agrona.MutableDirectBuffer;

/**
 * Fuzzy scan of a partition's rows. Writes, deletes and growth may happen between calls. A row that
 * is not written during the scan is returned at least once, with its current value.
 */
public interface RowCursor {
  /** The least {@code limit - offset} that {@link #writeRows} accepts. */
  int MIN_CAPACITY = 20_000;

  /** The length of the routing key and the version that precede each {@link RowRecord}. */
  int ITEM_HEADER_LENGTH = 2 * Long.BYTES;

  /** Writes the item of a present row, and returns its end offset. */
  static int writeItem(long routingKey, RowData row, MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, routingKey);
    buffer.putLong(offset + Long.BYTES, row.getVersion());
    return RowRecord.encode(row, buffer, offset + ITEM_HEADER_LENGTH);
  }

  /**
   * Writes zero or more items (routingKey i64, version i64, {@link RowRecord}) with bounded work,
   * and returns their end offset. An empty result does not mean that the scan is done.
   */
  int writeRows(MutableDirectBuffer buffer, int offset, int limit);

  boolean isDone();
}

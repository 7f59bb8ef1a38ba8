package io.stategrid.internal.store;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Scans {@link ReplicaRows} by listing keys, and reading each row when it is written out. */
final class ReplicaCursor implements RowCursor {
  /** Bounds the work of one call when most segments are empty. */
  private static final int MAX_SEGMENTS_PER_CALL = 64;

  private final ReplicaRows rows;
  private final MemoryPool pool;
  private final ExpandableArrayBuffer keys;
  private final ArrayDeque<KeyScanner> scanners = new ArrayDeque<>();
  private final RowData row = new RowData();

  ReplicaCursor(ReplicaRows rows, MemoryPool pool, IntPredicate tableFilter) {
    rows.requireOpen();
    this.rows = rows;
    this.pool = pool;
    keys = pool.takeKeyBuffer();
    for (RowTable table : rows.getTables()) {
      if (tableFilter.test(table.getTableId())) {
        scanners.add(
            new KeyScanner(
                pool, table.getRootAddress(), table.getTableId(), OptionalLong.empty(), keys));
      }
    }
  }

  @Override
  public int writeRows(MutableDirectBuffer buffer, int offset, int limit) {
    rows.requireOpen();
    if (limit - offset < MIN_CAPACITY) {
      throw new IllegalArgumentException(
          "limit=" + limit + " must be at least " + MIN_CAPACITY + " above offset=" + offset);
    }
    int end = offset;
    int segmentCount = 0;
    while (!isDone() && segmentCount < MAX_SEGMENTS_PER_CALL) {
      KeyScanner scanner = scanners.getFirst();
      if (scanner.isDone()) {
        scanners.removeFirst();
        if (scanners.isEmpty()) {
          pool.returnKeyBuffer(keys);
        }
      } else if (!scanner.hasKey()) {
        scanner.loadSegment();
        segmentCount++;
      } else {
        long routingKey = scanner.getKey(row);
        if (rows.read(routingKey, row)) {
          if (ITEM_HEADER_LENGTH + RowRecord.getEncodedLength(row) > limit - end) {
            break;
          }
          end = RowCursor.writeItem(routingKey, row, buffer, end);
        }
        scanner.skipKey();
      }
    }
    return end;
  }

  @Override
  public boolean isDone() {
    return scanners.isEmpty();
  }
}

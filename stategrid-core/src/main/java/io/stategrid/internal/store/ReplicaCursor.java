package io.stategrid.internal.store;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Scans {@link ReplicaRows} by listing keys, and reading each row when it is written out. The
 * system table comes first and the {@link PackedRows} next, so that a replica that loads the items
 * packs those rows again, in the order in which they expire.
 */
final class ReplicaCursor implements RowCursor {
  /** Bounds the work of one call when most segments are empty. */
  private static final int MAX_SEGMENTS_PER_CALL = 64;

  private final ReplicaRows rows;
  private final MemoryPool pool;
  private final ExpandableArrayBuffer keys;
  private final ArrayDeque<KeyScanner> scanners = new ArrayDeque<>();
  private final ArrayDeque<RowCursor> packedCursors = new ArrayDeque<>();
  private final RowData row = new RowData();
  private boolean isInSystemTable;

  ReplicaCursor(ReplicaRows rows, MemoryPool pool, IntPredicate tableFilter) {
    rows.requireOpen();
    this.rows = rows;
    this.pool = pool;
    keys = pool.takeKeyBuffer();
    for (RowTable table : rows.getTables()) {
      if (tableFilter.test(table.getTableId())) {
        addTable(table);
      }
    }
  }

  /** Writes one item, and returns its end offset. */
  static int writeItem(long routingKey, RowData row, MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, routingKey);
    buffer.putLong(offset + Long.BYTES, row.getVersion());
    return RowRecord.encode(row, buffer, offset + ITEM_HEADER_LENGTH);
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
      if (!isInSystemTable && !packedCursors.isEmpty()) {
        end = packedCursors.getFirst().writeRows(buffer, end, limit);
        if (!packedCursors.getFirst().isDone()) {
          break;
        }
        packedCursors.removeFirst();
        continue;
      }
      KeyScanner scanner = scanners.getFirst();
      if (scanner.isDone()) {
        scanners.removeFirst();
        isInSystemTable = false;
        if (scanners.isEmpty()) {
          pool.returnKeyBuffer(keys);
        }
      } else if (!scanner.hasKey()) {
        scanner.copyKeys(); // Nothing interferes on the writer thread.
        scanner.acceptKeys();
        segmentCount++;
      } else {
        long routingKey = scanner.getKey(row);
        if (rows.read(routingKey, row)) {
          if (ITEM_HEADER_LENGTH + RowRecord.getEncodedLength(row) > limit - end) {
            break;
          }
          end = writeItem(routingKey, row, buffer, end);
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

  private void addTable(RowTable table) {
    KeyScanner scanner =
        new SegmentScanner(
            pool, table.getRootAddress(), table.getTableId(), OptionalLong.empty(), keys);
    if (table.getTableId() == ReplicaRows.SYSTEM_TABLE_ID) {
      scanners.addFirst(scanner);
      isInSystemTable = true;
    } else {
      scanners.addLast(scanner);
    }
    PackedRows packedRows = table.getPackedRows();
    if (packedRows != null) {
      packedCursors.add(packedRows.openCursor());
    }
  }
}

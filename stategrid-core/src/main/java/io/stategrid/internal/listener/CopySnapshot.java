package io.stategrid.internal.listener;

import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.internal.schema.Fingerprints;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.store.RowVisitor;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/**
 * Rows of a local copy, on the heap, in the item format of {@link RowCursor}, and the later changes
 * that replace some of them.
 */
final class CopySnapshot implements ScanResult {
  /** One array would limit a snapshot to 2 GiB, and would need twice its size while it grows. */
  private static final int CHUNK_CAPACITY = 256 << 10;

  private static final class Chunk {
    final ExpandableArrayBuffer items;
    int length;

    Chunk(int capacity) {
      items = new ExpandableArrayBuffer(capacity);
    }
  }

  private final List<Table<?>> tables;
  private final List<Chunk> chunks = new ArrayList<>();
  private ChangedRows changedRows = new ChangedRows();
  private long length;
  private long version;

  CopySnapshot(List<Table<?>> tables) {
    this.tables = tables;
    chunks.add(new Chunk(ExpandableArrayBuffer.INITIAL_CAPACITY));
  }

  /** Returns a version that no included write or delete exceeds. */
  long getVersion() {
    return version;
  }

  void raiseVersion(long minVersion) {
    version = Math.max(version, minVersion);
  }

  /** Replaces each changed row. {@code changes} holds every change up to {@code newVersion}. */
  void applyChanges(ChangedRows changes, long newVersion) {
    changedRows = changes;
    version = newVersion;
  }

  @Override
  public <T> void forEachRow(Table<T> table, RowHandler<T> handler) {
    // The scanned objects have passed the catalog; another one might misread their rows.
    long fingerprint = Fingerprints.computeForTable(table);
    if (tables.stream().noneMatch(each -> Fingerprints.computeForTable(each) == fingerprint)) {
      throw new IllegalArgumentException(
          "table=%s with this record is not among the scanned %s".formatted(table, tables));
    }
    RowBuffer<T> row = new RowBuffer<>(table);
    visitRows(
        table.getId(),
        row.getData(),
        (routingKey, _) -> {
          RowBuffer<T> handle = row.lendOnce();
          try {
            handler.onRow(routingKey, handle);
          } finally {
            handle.revoke();
          }
        });
  }

  /** Returns the number of bytes that the rows take. */
  long getLength() {
    return length;
  }

  /** Decodes each row of a table into {@code data}, and passes it to {@code visitor}. */
  private void visitRows(int tableId, RowData data, RowVisitor visitor) {
    ChangedRows.Change probe = new ChangedRows.Change();
    for (Chunk chunk : chunks) {
      ExpandableArrayBuffer items = chunk.items;
      for (int item = 0, end; item < chunk.length; item = end) {
        int record = item + RowCursor.ITEM_HEADER_LENGTH;
        end = RowRecord.skip(items, record);
        if (RowRecord.getTableId(items, record) != tableId) {
          continue;
        }
        if (!changedRows.isEmpty()) {
          probe.routingKey = items.getLong(item);
          probe.record.wrap(items.byteArray(), record, end - record);
          if (changedRows.containsRow(probe)) {
            continue;
          }
        }
        RowRecord.decode(items, record, data);
        data.setVersion(items.getLong(item + Long.BYTES));
        visitor.onRow(items.getLong(item), data);
      }
    }
    for (ChangedRows.Change change : changedRows.getChanges()) {
      if (RowRecord.getTableId(change.record, 0) == tableId) {
        RowRecord.decode(change.record, 0, data);
        data.setVersion(change.version);
        if (data.isPresent()) {
          visitor.onRow(change.routingKey, data);
        }
      }
    }
  }

  void addRow(long routingKey, RowData row) {
    int itemLength = RowCursor.ITEM_HEADER_LENGTH + RowRecord.getEncodedLength(row);
    if (chunks.getLast().length + itemLength > CHUNK_CAPACITY) {
      chunks.add(new Chunk(CHUNK_CAPACITY));
    }
    Chunk chunk = chunks.getLast();
    chunk.items.putLong(chunk.length, routingKey);
    chunk.items.putLong(chunk.length + Long.BYTES, row.getVersion());
    chunk.length = RowRecord.encode(row, chunk.items, chunk.length + RowCursor.ITEM_HEADER_LENGTH);
    length += itemLength;
  }
}

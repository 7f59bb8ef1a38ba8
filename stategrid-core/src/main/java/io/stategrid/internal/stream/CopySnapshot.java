package io.stategrid.internal.stream;

import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.internal.schema.Fingerprints;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.CopyRows.RowVisitor;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** Rows of a local copy at one read time, on the heap, in the item format of {@link RowCursor}. */
public final class CopySnapshot implements ScanResult {
  /** One array would limit a snapshot to 2 GiB, and would need twice its size while it grows. */
  private static final int CHUNK_CAPACITY = 256 << 10;

  /** Selects the versions that a scan sees. */
  public record ReadPoint(int epoch, long baseVersion, long readTimeNs) {
    /** Returns whether the scan saw an entry that the copy applied during {@code copyEpoch}. */
    public boolean includes(int copyEpoch, long version, long releaseTimeNs) {
      return version <= baseVersion || (copyEpoch == epoch && releaseTimeNs <= readTimeNs);
    }
  }

  private static final class Chunk {
    final ExpandableArrayBuffer items;
    int length;

    Chunk(int capacity) {
      items = new ExpandableArrayBuffer(capacity);
    }
  }

  private final List<Table<?>> tables;
  private final ReadPoint point;
  private final List<Chunk> chunks = new ArrayList<>();
  private long length;

  CopySnapshot(List<Table<?>> tables, ReadPoint point) {
    this.tables = tables;
    this.point = point;
    chunks.add(new Chunk(ExpandableArrayBuffer.INITIAL_CAPACITY));
  }

  public ReadPoint getReadPoint() {
    return point;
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
  public long getLength() {
    return length;
  }

  /** Decodes each row of a table into {@code data}, and passes it to {@code visitor}. */
  void visitRows(int tableId, RowData data, RowVisitor visitor) {
    for (Chunk chunk : chunks) {
      ExpandableArrayBuffer items = chunk.items;
      for (int item = 0; item < chunk.length; ) {
        int record = item + RowCursor.ITEM_HEADER_LENGTH;
        if (RowRecord.getTableId(items, record) == tableId) {
          RowRecord.decode(items, record, data);
          data.setVersion(items.getLong(item + Long.BYTES));
          visitor.onRow(items.getLong(item), data);
        }
        item = RowRecord.skip(items, record);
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

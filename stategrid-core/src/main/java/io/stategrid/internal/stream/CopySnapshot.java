package io.stategrid.internal.stream;

import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.internal.schema.HandleRing;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;

/** Rows of a local copy at one read time, on the heap, in the item format of {@link RowCursor}. */
public final class CopySnapshot implements ScanResult {
  private final List<Table<?>> tables;
  private final ReadPoint point;
  private final ExpandableArrayBuffer items = new ExpandableArrayBuffer();
  private int length;

  /** Selects the versions that a scan sees. */
  public record ReadPoint(int epoch, long baseVersion, long readTimeNs) {
    /** Returns whether the scan saw an entry that the copy applied during {@code copyEpoch}. */
    public boolean includes(int copyEpoch, long version, long releaseTimeNs) {
      return version <= baseVersion || (copyEpoch == epoch && releaseTimeNs <= readTimeNs);
    }
  }

  CopySnapshot(List<Table<?>> tables, ReadPoint point) {
    this.tables = tables;
    this.point = point;
  }

  public ReadPoint getReadPoint() {
    return point;
  }

  @Override
  public <T> void forEachRow(Table<T> table, RowHandler<T> handler) {
    if (tables.stream().noneMatch(scanned -> scanned.getId() == table.getId())) {
      throw new IllegalArgumentException("table=" + table + " is not among the scanned " + tables);
    }
    RowBuffer<T> row = new RowBuffer<>(table);
    HandleRing<RowBuffer<T>> handles = row.createRowHandles(false);
    RowData data = row.getData();
    for (int item = 0; item < length; ) {
      int record = item + RowCursor.ITEM_HEADER_LENGTH;
      if (RowRecord.getTableId(items, record) == table.getId()) {
        RowRecord.decode(items, record, data);
        data.setVersion(items.getLong(item + Long.BYTES));
        RowBuffer<T> handle = handles.lend();
        try {
          handler.onRow(items.getLong(item), handle);
        } finally {
          handle.revoke();
        }
      }
      item = RowRecord.skip(items, record);
    }
  }

  void addRow(long routingKey, RowData row) {
    items.putLong(length, routingKey);
    items.putLong(length + Long.BYTES, row.getVersion());
    length = RowRecord.encode(row, items, length + RowCursor.ITEM_HEADER_LENGTH);
  }
}

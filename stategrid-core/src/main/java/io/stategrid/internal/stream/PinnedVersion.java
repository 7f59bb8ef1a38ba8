package io.stategrid.internal.stream;

import io.stategrid.Table;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.DirectBuffer;

/**
 * Keeps one version of a partition's copy readable for one scan, however long that takes. Before
 * the agent first overwrites or deletes a selected row, it saves the row on the heap. The memory is
 * therefore bounded by the size of the scan's result.
 */
public final class PinnedVersion implements AutoCloseable {
  /** A row as it was at the pinned version. */
  record SavedRow(long routingKey, RowData row) {}

  final CopyView view;
  final CopyPosition position;

  /** The version includes every entry that is released by this time. */
  final long closedTimestampNs;

  /** A row may occur twice, with the same content. */
  final Queue<SavedRow> savedRows = new ConcurrentLinkedQueue<>();

  private final OptionalLong routingKeyFilter;
  private final int[] tableIds;
  private RowData nextRow = new RowData();
  private volatile boolean isClosed;

  PinnedVersion(
      CopyView view,
      CopyPosition position,
      long closedTimestampNs,
      OptionalLong routingKeyFilter,
      List<Table<?>> tables) {
    this.view = view;
    this.position = position;
    this.closedTimestampNs = closedTimestampNs;
    this.routingKeyFilter = routingKeyFilter;
    tableIds = tables.stream().mapToInt(Table::getId).toArray();
  }

  public CopyPosition getPosition() {
    return position;
  }

  /** Releases the version. Any thread may call this. */
  @Override
  public void close() {
    isClosed = true;
    savedRows.clear();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Saves the row that the RowRecord at {@code offset} is about to replace. Agent thread only. */
  void saveRow(long routingKey, DirectBuffer buffer, int offset) {
    if (routingKeyFilter.orElse(routingKey) != routingKey
        || !hasTable(RowRecord.getTableId(buffer, offset))) {
      return;
    }
    RowRecord.decodeKey(buffer, offset, nextRow);
    if (!view.rows.read(routingKey, nextRow, Long.MAX_VALUE, view.baseVersion)) {
      throw new IllegalStateException("the writer could not read the newest version of a row");
    }
    if (nextRow.isPresent() && nextRow.getVersion() <= position.version()) {
      savedRows.add(new SavedRow(routingKey, nextRow));
      nextRow = new RowData();
    }
  }

  private boolean hasTable(int tableId) {
    for (int id : tableIds) {
      if (id == tableId) {
        return true;
      }
    }
    return false;
  }
}

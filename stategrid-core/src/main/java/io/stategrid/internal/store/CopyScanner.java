package io.stategrid.internal.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.agrona.ExpandableArrayBuffer;

/**
 * One {@link CopyReader#scan}. It copies the visible writes of the overlay first, because each of
 * them may move to a slot that the scan has passed. All other rows are in their slots by then.
 */
final class CopyScanner {
  private static final int MAX_ROW_ATTEMPTS = 4;

  private final CopyReader reader;
  private final PoolMemory memory;
  private final long root;
  private final long readTimeNs;
  private final long baseVersion;
  private final RowVisitor visitor;

  /** The newest visible write of each row in the overlay. */
  private final Map<PendingRow, RowData> pendingRows = new LinkedHashMap<>();

  private long maxVersion;

  CopyScanner(CopyReader reader, long root, long readTimeNs, long baseVersion, RowVisitor visitor) {
    this.reader = reader;
    this.root = root;
    this.readTimeNs = readTimeNs;
    this.baseVersion = baseVersion;
    this.visitor = visitor;
    memory = reader.getMemory();
    maxVersion = baseVersion;
  }

  long scanTable(int tableId, OptionalLong routingKey) {
    if (!visitOverlay(tableId, routingKey) || !visitSlots(tableId, routingKey)) {
      return CopyReader.INCOMPLETE;
    }
    long base = memory.getAddress(root);
    long version = Math.max(maxVersion, PartitionRoot.getPurgedVersion(base));
    boolean isPurgeVisible = PartitionRoot.isPurgeVisible(base, readTimeNs, baseVersion);
    return reader.isOpen(root) && isPurgeVisible ? version : CopyReader.INCOMPLETE;
  }

  private boolean visitOverlay(int tableId, OptionalLong routingKey) {
    List<PendingRow> writes =
        reader.copyOverlay(
            root,
            readTimeNs,
            baseVersion,
            record ->
                PendingRing.getTableId(record) == tableId
                    && (routingKey.isEmpty()
                        || routingKey.getAsLong() == Slot.getRoutingKey(record)));
    if (writes == null) {
      return false;
    }
    writes.forEach(write -> pendingRows.put(write, write.row()));
    pendingRows.forEach((key, row) -> {
      if (row.getVersion() <= baseVersion) {
        row.setReleaseTimeNs(Slot.ALWAYS_RELEASED);
      }
      visitRow(key.routingKey(), row);
    });
    return true;
  }

  private boolean visitSlots(int tableId, OptionalLong routingKey) {
    for (int attempt = 0; attempt < RowLookup.MAX_ATTEMPTS; attempt++) {
      long lengthBefore = reader.getMappedLength();
      long table = PartitionRoot.findTable(memory, memory.getAddress(root), tableId);
      if (reader.confirmMapped(lengthBefore)) {
        return table == TableRoot.NO_TABLE
            || visitKeys(
                new KeyScanner(memory, table, tableId, routingKey, new ExpandableArrayBuffer()));
      }
    }
    return false;
  }

  private boolean visitKeys(KeyScanner scanner) {
    RowData row = new RowData();
    while (!scanner.isDone()) {
      if (!loadKeys(scanner)) {
        return false;
      }
      visitor.onSegment();
      for (; scanner.hasKey(); scanner.skipKey()) {
        long routingKey = scanner.getKey(row);
        if (!pendingRows.isEmpty() && pendingRows.containsKey(new PendingRow(routingKey, row))) {
          continue;
        }
        if (!readSlot(routingKey, row)) {
          return false;
        }
        visitRow(routingKey, row);
      }
    }
    return true;
  }

  private boolean loadKeys(KeyScanner scanner) {
    for (int attempt = 0; attempt < RowLookup.MAX_ATTEMPTS; attempt++) {
      long lengthBefore = reader.getMappedLength();
      boolean isUnchanged = scanner.copyKeys();
      if (reader.confirmMapped(lengthBefore) && isUnchanged) {
        scanner.acceptKeys();
        return reader.isOpen(root) && reader.isPlausibleScan(scanner.getVisitedLength());
      }
    }
    return false;
  }

  /** A pause within a read can lose the undo record of an overlapping write. */
  private boolean readSlot(long routingKey, RowData row) {
    for (int attempt = 0; attempt < MAX_ROW_ATTEMPTS; attempt++) {
      if (reader.read(root, routingKey, row, readTimeNs, baseVersion, false)) {
        return true;
      }
    }
    return false;
  }

  private void visitRow(long routingKey, RowData row) {
    maxVersion = Math.max(maxVersion, row.getVersion());
    if (row.isPresent()) {
      visitor.onRow(routingKey, row);
    }
  }
}

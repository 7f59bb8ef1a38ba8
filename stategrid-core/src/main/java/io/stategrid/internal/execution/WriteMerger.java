package io.stategrid.internal.execution;

import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.schema.RecordLayout;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the appended components of a row when a member that does not know them puts it, as that
 * member's processors do. It allocates only when the catalog changes.
 */
final class WriteMerger {
  private final DeclarationGate declarations;
  private final Int2ObjectHashMap<RecordLayout> layoutsByTableId = new Int2ObjectHashMap<>();
  private final RowData stored = new RowData();
  private final RowData merged = new RowData();
  private Catalog catalog = Catalog.EMPTY;

  WriteMerger(DeclarationGate declarations) {
    this.declarations = declarations;
  }

  /**
   * Writes the valid {@link RowRecord} in {@code buffer} after the header of {@code entry}, and
   * returns the end offset.
   *
   * @throws GridException if its value would exceed the length limit
   */
  int encodeWrite(
      RowSource source, DirectBuffer buffer, int offset, int length, MutableDirectBuffer entry) {
    RowData row = mergeWrite(source, LogEntry.getRoutingKey(entry, 0), buffer, offset);
    if (row != null) {
      return RowRecord.encode(row, entry, LogEntry.HEADER_LENGTH);
    }
    entry.putBytes(LogEntry.HEADER_LENGTH, buffer, offset, length);
    return LogEntry.HEADER_LENGTH + length;
  }

  /** Returns null if the stored row has no component that the record lacks. */
  private @Nullable RowData mergeWrite(
      RowSource source, long routingKey, DirectBuffer buffer, int offset) {
    RecordLayout layout = findLayout(RowRecord.getTableId(buffer, offset));
    int valueOffset = RowRecord.getValueOffset(buffer, offset);
    int length = RowRecord.getValueLength(buffer, valueOffset);
    if (layout == null || length == RowRecord.ABSENT) {
      return null;
    }
    int knownCount = layout.countComponents(buffer, valueOffset, length);
    if (knownCount == layout.components().size()) {
      return null;
    }
    RowRecord.decodeKey(buffer, offset, stored);
    source.readRow(routingKey, stored);
    int storedLength = stored.isPresent() ? stored.getValueLength() : 0;
    int tailOffset = layout.skipComponents(stored.getValue(), storedLength, knownCount);
    if (tailOffset >= storedLength) {
      return null;
    }
    int mergedLength = length + storedLength - tailOffset;
    if (mergedLength > Limits.MAX_VALUE_LENGTH) {
      throw new GridException(
          "value length=%d, with the components that another member has appended, exceeds the limit of %d bytes"
              .formatted(mergedLength, Limits.MAX_VALUE_LENGTH));
    }
    RowRecord.decode(buffer, offset, merged);
    merged.setValueLength(mergedLength);
    System.arraycopy(
        stored.getValueBytes(),
        tailOffset,
        merged.getValueBytes(),
        length,
        storedLength - tailOffset);
    return merged;
  }

  private @Nullable RecordLayout findLayout(int tableId) {
    if (!catalog.equals(declarations.getCatalog())) {
      catalog = declarations.getCatalog();
      layoutsByTableId.clear();
      catalog.getTables().forEach(table -> layoutsByTableId.put(table.computeId(), table.layout()));
    }
    return layoutsByTableId.get(tableId);
  }
}

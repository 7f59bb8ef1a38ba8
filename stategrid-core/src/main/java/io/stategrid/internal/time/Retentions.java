package io.stategrid.internal.time;

import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.protocol.TableFilter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The tables that can have {@link ExpiryMarks}, each with a stable index. While a table has no
 * retention in force, its expired rows stay absent, but no other row expires.
 */
public final class Retentions {
  /** The retention of a table for which none is in force. */
  static final long NONE = 0;

  private final IntArrayList tableIds = new IntArrayList();
  private final LongArrayList retentionsMs = new LongArrayList();
  private final Int2IntHashMap indexesByTableId = new Int2IntHashMap(-1);
  private int changeCount;
  private boolean hasCopiedTables;

  public Retentions(List<Table<?>> declaredTables) {
    declaredTables.stream()
        .filter(table -> table.getRetention() != null)
        .forEach(table -> addTable(table.getId()));
  }

  /**
   * Puts the retentions of {@code catalog} in force. A replicas-only table without one may have had
   * one before, and the deadline of its marks must then be withdrawn.
   */
  public void setCatalog(Catalog catalog) {
    catalog.getTables().stream()
        .filter(table -> !table.isCopied())
        .forEach(table -> addTable(table.computeId()));
    setRetentions(catalog.getRetentions());
  }

  /** Puts the retentions of {@code retentionsByTableId} in force, and no others. */
  void setRetentions(Map<Integer, Duration> retentionsByTableId) {
    retentionsMs.replaceAll(_ -> NONE);
    new TreeMap<>(retentionsByTableId).forEach(this::setRetention);
    changeCount++;
  }

  int getTableCount() {
    return tableIds.size();
  }

  int getTableId(int tableIndex) {
    return tableIds.getInt(tableIndex);
  }

  long getRetentionMs(int tableIndex) {
    return retentionsMs.getLong(tableIndex);
  }

  int getChangeCount() {
    return changeCount;
  }

  public boolean hasCopiedTables() {
    return hasCopiedTables;
  }

  /** Returns the index of {@code tableId}, or -1 if its rows never expire, or only by a delete. */
  int findTableIndex(int tableId) {
    return TableFilter.isCopiedAnywhere(tableId) ? -1 : indexesByTableId.get(tableId);
  }

  private void setRetention(int tableId, Duration retention) {
    addTable(tableId);
    retentionsMs.setLong(indexesByTableId.get(tableId), retention.plusNanos(999_999).toMillis());
  }

  private void addTable(int tableId) {
    if (!indexesByTableId.containsKey(tableId)) {
      hasCopiedTables |= TableFilter.isCopiedAnywhere(tableId);
      indexesByTableId.put(tableId, tableIds.size());
      tableIds.addInt(tableId);
      retentionsMs.addLong(NONE);
    }
  }
}

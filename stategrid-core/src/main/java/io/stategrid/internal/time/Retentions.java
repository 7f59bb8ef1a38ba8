package io.stategrid.internal.time;

import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The tables that can have {@link ExpiryMarks}, each with a stable index. While a table has no
 * retention in force, its expired rows stay absent, but no other row expires.
 */
public final class Retentions {
  /** The retention of a table for which none is in force. */
  static final long NONE = 0;

  private int[] tableIds;
  private long[] retentionsMs;
  private int changeCount;

  public Retentions(List<Table<?>> declaredTables) {
    tableIds =
        declaredTables.stream()
            .filter(table -> table.getRetention() != null)
            .mapToInt(Table::getId)
            .toArray();
    retentionsMs = new long[tableIds.length];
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
    Arrays.fill(retentionsMs, NONE);
    new TreeMap<>(retentionsByTableId).forEach(this::setRetention);
    changeCount++;
  }

  int getTableCount() {
    return tableIds.length;
  }

  int getTableId(int tableIndex) {
    return tableIds[tableIndex];
  }

  long getRetentionMs(int tableIndex) {
    return retentionsMs[tableIndex];
  }

  int getChangeCount() {
    return changeCount;
  }

  /** Returns the index of {@code tableId}, or -1 if its rows never expire. */
  int findTableIndex(int tableId) {
    for (int tableIndex = 0; tableIndex < tableIds.length; tableIndex++) {
      if (tableIds[tableIndex] == tableId) {
        return tableIndex;
      }
    }
    return -1;
  }

  private void setRetention(int tableId, Duration retention) {
    addTable(tableId);
    retentionsMs[findTableIndex(tableId)] = retention.plusNanos(999_999).toMillis();
  }

  private void addTable(int tableId) {
    if (findTableIndex(tableId) < 0) {
      tableIds = Arrays.copyOf(tableIds, tableIds.length + 1);
      retentionsMs = Arrays.copyOf(retentionsMs, tableIds.length);
      tableIds[tableIds.length - 1] = tableId;
    }
  }
}

package io.stategrid.internal.protocol;

import io.stategrid.GridConfig;
import io.stategrid.Table;
import io.stategrid.internal.schema.Identifiers;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a member's {@code copied_tables} setting, or a scan, selects. Immutable.
 *
 * <pre>
 * isRestricted u8, then if it is set: count u16, tableId i32 for each
 * </pre>
 */
public final class TableFilter {
  public static final TableFilter ALL = new TableFilter(null);

  /** Sorted; null selects every table. */
  private final int @Nullable [] tableIds;

  private TableFilter(int @Nullable [] tableIds) {
    this.tableIds = tableIds == null ? null : Arrays.stream(tableIds).sorted().toArray();
  }

  public static TableFilter of(GridConfig config) {
    List<String> names = config.getCopiedTables();
    return names == null
        ? ALL
        : new TableFilter(
            names.stream().mapToInt(name -> Identifiers.computeTableId(name, true)).toArray());
  }

  /** Selects one table, and the grid's own rows, which say what has expired. */
  public static TableFilter ofTable(int tableId) {
    return new TableFilter(new int[] {tableId});
  }

  public static TableFilter read(MessageReader reader) {
    if (!reader.getBoolean()) {
      return ALL;
    }
    int[] tableIds = new int[reader.getUnsignedShort()];
    Arrays.setAll(tableIds, _ -> reader.getInt());
    return new TableFilter(tableIds);
  }

  public MessageWriter writeTo(MessageWriter writer) {
    writer.putBoolean(tableIds != null);
    if (tableIds != null) {
      writer.putShort(tableIds.length);
      Arrays.stream(tableIds).forEach(writer::putInt);
    }
    return writer;
  }

  /** Returns false for a replicas-only table, which has bit 0 set. */
  public static boolean isCopiedAnywhere(int tableId) {
    return (tableId & 1) == 0;
  }

  /** Returns a hash that is equal for filters that select the same tables. */
  public long computeFingerprint() {
    return tableIds == null
        ? 0
        : Arrays.stream(tableIds)
            .distinct()
            .asLongStream()
            .reduce(1, (hash, tableId) -> hash * 0x1_0000_000fL + tableId);
  }

  public boolean isUnrestricted() {
    return tableIds == null;
  }

  /** Returns whether the member copies a table. */
  public boolean isCopied(int tableId) {
    return isCopiedAnywhere(tableId) && isSelected(tableId);
  }

  /** Returns whether a snapshot that is not for a copy has a table. */
  public boolean isSelected(int tableId) {
    return tableIds == null
        || tableId < Identifiers.FIRST_USER_ID
        || Arrays.binarySearch(tableIds, tableId) >= 0;
  }

  /** Throws an IllegalArgumentException unless the member copies {@code table}. */
  public void requireCopied(Table<?> table) {
    if (!isCopied(table.getId())) {
      String reason = table.isCopied() ? "is not in copied_tables" : "is replicas-only";
      throw new IllegalArgumentException(
          "table=" + table + " " + reason + ", so this member has no copy of it");
    }
  }
}

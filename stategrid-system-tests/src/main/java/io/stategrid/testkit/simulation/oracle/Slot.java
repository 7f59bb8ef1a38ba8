package io.stategrid.testkit.simulation.oracle;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of the rows that the model keeps under each routing key. */
public record Slot(int index, Table<Cell> table, long longKey, @Nullable String stringKey) {
  /** Every update writes this row. */
  public static final Slot HEAD = new Slot(0, Tables.HEADS, 0, null);

  /** All slots by index. The slots of copied tables come first. */
  public static final List<Slot> ALL =
      List.of(
          HEAD,
          new Slot(1, Tables.ITEMS, 0, null),
          new Slot(2, Tables.ITEMS, -1, null),
          new Slot(3, Tables.ITEMS, Long.MIN_VALUE, null),
          new Slot(4, Tables.ITEMS, 0, "a"),
          new Slot(5, Tables.ITEMS, 0, "Zürich/".repeat(20)),
          new Slot(6, Tables.LEDGER, 7, null),
          new Slot(7, Tables.RECEIPTS, 0, "receipt"));

  /** The number of leading slots that are in copied tables. */
  public static final int COPIED_COUNT = 6;

  /**
   * Returns the one of {@code slots}, which belong to one table, that has the key of {@code row}.
   */
  static Slot findSlot(List<Slot> slots, Row<Cell> row) {
    return slots.stream()
        .filter(slot ->
            row.hasStringKey()
                ? row.getStringKey().equals(slot.stringKey)
                : slot.stringKey == null && slot.longKey == row.getLongKey())
        .findFirst()
        .orElseThrow();
  }

  /** Returns a new row that has this slot's key. */
  public Row<Cell> newRow() {
    return stringKey == null ? table.newRow().setKey(longKey) : table.newRow().setKey(stringKey);
  }

  Row<Cell> getRow(ProcessorContext context) {
    return stringKey == null ? context.getRow(table, longKey) : context.getRow(table, stringKey);
  }

  boolean isIn(int slotMask) {
    return (slotMask & 1 << index) != 0;
  }
}

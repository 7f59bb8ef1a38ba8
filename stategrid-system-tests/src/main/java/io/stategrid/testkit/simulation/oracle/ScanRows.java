package io.stategrid.testkit.simulation.oracle;

import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.testkit.simulation.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The result of a scan, as the rows that one read of each routing key would have returned. */
final class ScanRows {
  private final Map<Long, List<Row<Cell>>> rowsByRoutingKey = new HashMap<>();

  /** All {@code reads} have the same slots, and together cover the scan. */
  ScanRows(Scheduler scheduler, List<Read> reads, ScanResult result) {
    List<Slot> slots = reads.getFirst().slots;
    for (Read read : reads) {
      rowsByRoutingKey.put(read.history.routingKey, slots.stream().map(Slot::newRow).toList());
    }
    for (Table<Cell> table : slots.stream().map(Slot::table).distinct().toList()) {
      List<Slot> tableSlots = slots.stream().filter(slot -> slot.table().equals(table)).toList();
      result.forEachRow(
          table,
          (routingKey, row) -> {
            List<Row<Cell>> rows = rowsByRoutingKey.get(routingKey);
            Row<Cell> target =
                rows == null ? null : rows.get(slots.indexOf(Slot.findSlot(tableSlots, row)));
            if (target == null || target.exists()) {
              throw scheduler.recordFailure(
                  "scan (repeated or unselected row): routingKey=" + routingKey, null);
            }
            target.set(row.get());
            RowData data = ((RowBuffer<?>) target).getData();
            data.setVersion(row.getVersion());
            data.setReleaseTimeNs(Long.MIN_VALUE); // Unknown.
          });
    }
  }

  List<Row<Cell>> getRows(Read read) {
    return rowsByRoutingKey.getOrDefault(read.history.routingKey, List.of());
  }
}

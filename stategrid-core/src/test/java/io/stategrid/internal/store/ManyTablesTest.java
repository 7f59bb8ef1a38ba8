package io.stategrid.internal.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.internal.config.Capacities;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ManyTablesTest {
  private static final int TABLE_COUNT = 4000;

  @AutoClose private final CopyMemory memory = CopyMemory.createPrivate(Capacities.SMALL, 0);
  private final MemoryPool pool = memory.getPool();
  private final CopyRows rows = new CopyRows(memory);

  @Test
  void tableCreationAllocatesLinearMemory() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    rows.addTable(0); // Loads the classes.
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int tableId = 1; tableId < TABLE_COUNT; tableId++) {
      rows.addTable(tableId);
    }

    long bytesPerTable = (threads.getCurrentThreadAllocatedBytes() - startBytes) / TABLE_COUNT;
    assertTrue(bytesPerTable < 1000, "bytesPerTable=" + bytesPerTable);
    for (int tableId = 0; tableId < TABLE_COUNT; tableId++) {
      assertEquals(tableId, rows.findTable(tableId).getTableId());
      assertEquals(rows.findTable(tableId).getRootAddress(), findTableRoot(tableId));
    }
    assertNull(rows.findTable(TABLE_COUNT));
    assertEquals(TableRoot.NO_TABLE, findTableRoot(TABLE_COUNT));
    assertEquals(
        TABLE_COUNT, PartitionRoot.listTables(pool, pool.getAddress(rows.getRoot())).size());
  }

  private long findTableRoot(int tableId) {
    return PartitionRoot.findTable(pool, pool.getAddress(rows.getRoot()), tableId);
  }
}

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
final class TableSetTest {
  private static final int TABLE_COUNT = 4000;

  @AutoClose private final MemoryPool pool = new MemoryPool(Capacities.SMALL, 0);
  private final TableSet tables = new TableSet(pool);

  @Test
  void tableCreationAllocatesLinearMemory() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    tables.getOrCreateTable(0); // Loads the classes.
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    for (int tableId = 1; tableId < TABLE_COUNT; tableId++) {
      tables.getOrCreateTable(tableId);
    }

    long bytesPerTable = (threads.getCurrentThreadAllocatedBytes() - startBytes) / TABLE_COUNT;
    assertTrue(bytesPerTable < 1000, "bytesPerTable=" + bytesPerTable);
    for (int tableId = 0; tableId < TABLE_COUNT; tableId++) {
      assertEquals(tableId, tables.findTable(tableId).getTableId());
    }
    assertNull(tables.findTable(TABLE_COUNT));
  }
}

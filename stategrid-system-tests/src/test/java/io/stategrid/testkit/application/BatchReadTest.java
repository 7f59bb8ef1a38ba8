package io.stategrid.testkit.application;

import static io.stategrid.ReadStatus.ABSENT;
import static io.stategrid.ReadStatus.PRESENT;
import static io.stategrid.ReadStatus.STALE;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static io.stategrid.testkit.application.Counters.VALUE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Batch reads on a running member. Each even routing key has one row, whose value is that key. */
@Timeout(60)
final class BatchReadTest {
  private static final int ROW_COUNT = 150;
  private static EmbeddedGrid grid;

  private final long[] routingKeys = LongStream.range(0, ROW_COUNT).toArray();
  private final List<Row<Count>> countRows =
      Stream.generate(COUNTS::newRow).limit(ROW_COUNT).toList();
  private final Row<?>[] rows = countRows.toArray(Row<?>[]::new);
  private final ReadStatus[] statuses = new ReadStatus[ROW_COUNT];

  @BeforeAll
  static void startMember(@TempDir Path directory) {
    grid = Counters.startMember(Counters.createConfig(directory).build());
    LongStream.range(0, ROW_COUNT)
        .mapToObj(key ->
            key % 2 == 0
                ? grid.putAsync(COUNTS, key, 0, new Count(key, ""))
                : grid.deleteAsync(COUNTS, key, 0))
        .toList()
        .forEach(CompletableFuture::join);
  }

  @AfterAll
  static void stopMember() {
    grid.halt();
  }

  @Test
  void answersEachOfTheFirstRowCountRows() {
    readUntilStaleCount(ROW_COUNT - 1, 0);

    for (int index = 0; index < ROW_COUNT - 1; index++) {
      assertEquals(index % 2 == 0 ? PRESENT : ABSENT, statuses[index]);
      assertEquals(index % 2 == 0 ? index : 0, countRows.get(index).getLong(VALUE));
    }
    assertNull(statuses[ROW_COUNT - 1]);
  }

  @Test
  void refusesOnlyTheRowsOfTheUnprovenRoutingKey() {
    routingKeys[1] = 2;
    rows[2] = REMOTE_COUNTS.newRow();

    readUntilStaleCount(5, 2);

    assertEquals(
        List.of(PRESENT, STALE, STALE, ABSENT, PRESENT), Arrays.asList(statuses).subList(0, 5));
    assertThrows(IllegalStateException.class, rows[1]::exists);
  }

  @Test
  void rejectsInvalidArgumentsAndLeavesTheRowsUsable() {
    assertThrows(IllegalArgumentException.class, () -> readBatch(-1));
    assertThrows(IllegalArgumentException.class, () -> readBatch(ROW_COUNT + 1));
    rows[100] = rows[2];
    assertThrows(IllegalArgumentException.class, () -> readBatch(ROW_COUNT));
    rows[100] = Table.of("undeclared", Count.class).newRow();
    assertThrows(IllegalArgumentException.class, () -> readBatch(ROW_COUNT));

    assertEquals(0, readBatch(0));
    readUntilStaleCount(100, 0);
    assertEquals(2, countRows.get(2).getLong(VALUE));
  }

  @Test
  void allocatesNothingPerCall() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int callCount = 50_000;
    readUntilStaleCount(ROW_COUNT, 0);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int count = 0; count < callCount; count++) {
      readBatch(16);
    }
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < 8L * callCount, "allocatedBytes=" + allocatedBytes);
  }

  private int readBatch(int rowCount) {
    return grid.tryReadBatch(routingKeys, rows, statuses, rowCount);
  }

  /** A copy may be late at any time, so this retries until the test's timeout interrupts it. */
  private void readUntilStaleCount(int rowCount, int expectedStaleCount) {
    while (readBatch(rowCount) != expectedStaleCount) {
      assertTrue(!Thread.currentThread().isInterrupted(), "statuses=" + Arrays.toString(statuses));
      LockSupport.parkNanos(100_000);
    }
  }
}

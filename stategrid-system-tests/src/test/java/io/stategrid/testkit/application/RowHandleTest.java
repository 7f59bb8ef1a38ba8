package io.stategrid.testkit.application;

import static io.stategrid.ReadStatus.ABSENT;
import static io.stategrid.ReadStatus.PRESENT;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.REMOTE_COUNTS;
import static io.stategrid.testkit.application.Counters.VALUE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.ReadStatus;
import io.stategrid.RowHandle;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RowHandleTest {
  private static EmbeddedGrid grid;

  @BeforeAll
  static void startMember(@TempDir Path directory) {
    grid = Counters.startMember(Counters.createConfig(directory).build());
  }

  @AfterAll
  static void stopMember() {
    grid.halt();
  }

  @Test
  void followsInsertGrowthOfTableAndDelete() {
    RowHandle<Count> handle = grid.newRowHandle(COUNTS, 1, "cash");
    assertEquals(ABSENT, handle.read());

    grid.put(COUNTS, 1, "cash", new Count(7, ""));
    assertEquals(PRESENT, handle.read());
    assertEquals(7, handle.getLong(VALUE));

    LongStream.range(0, 5000)
        .mapToObj(key -> grid.putAsync(COUNTS, 1, key, new Count(key, "")))
        .toList()
        .forEach(CompletableFuture::join);
    grid.put(COUNTS, 1, "cash", new Count(8, "x".repeat(500)));
    assertEquals(PRESENT, handle.read());
    assertEquals(new Count(8, "x".repeat(500)), handle.get());

    grid.delete(COUNTS, 1, "cash");
    assertEquals(ABSENT, handle.read());
  }

  @Test
  void onlyBlockingReadAsksPrimaryForRowWithoutCopy() {
    grid.put(REMOTE_COUNTS, 2, 3, new Count(4, ""));
    RowHandle<Count> handle = grid.newRowHandle(REMOTE_COUNTS, 2, 3);

    assertEquals(ReadStatus.STALE, handle.tryRead());
    assertEquals(PRESENT, handle.read());
    assertEquals(4, handle.getLong(VALUE));
  }

  @Test
  void refusesAnotherKeyAndUndeclaredTable() {
    RowHandle<Count> handle = grid.newRowHandle(COUNTS, 3, 4);

    assertThrows(UnsupportedOperationException.class, () -> handle.setKey(5));
    assertThrows(UnsupportedOperationException.class, () -> handle.setKey("cash"));
    assertEquals(4, handle.getLongKey());
    Table<Count> undeclared = Table.of("undeclared", Count.class);
    assertThrows(IllegalArgumentException.class, () -> grid.newRowHandle(undeclared, 3, 4));
  }
}

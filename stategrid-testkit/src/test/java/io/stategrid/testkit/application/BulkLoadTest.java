package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.COUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An application submits long rows faster than its member applies them. */
final class BulkLoadTest {
  private static final int ROW_COUNT = 16_000;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void backPressureKeepsLongUpdatesWithinHeap(@TempDir Path directory) throws Exception {
    Counters.runJvm(BulkLoadTest.class, directory, "-Xmx192m");
  }

  static void main(String[] arguments) {
    GridConfig config =
        Counters.createConfig(Path.of(arguments[0]))
            .setUpdateTimeout(Duration.ofMinutes(4))
            .build();
    Count row = new Count(1, "x".repeat(8200));
    try (Grid grid = Counters.startMember(config)) {
      IntStream.range(0, ROW_COUNT)
          .mapToObj(index -> grid.putAsync(COUNTS, index % 100, 0, row))
          .toList()
          .forEach(future -> assertEquals(Outcome.APPLIED, future.join().outcome()));
      assertFalse(grid.getTermination().isDone());
    }
  }
}

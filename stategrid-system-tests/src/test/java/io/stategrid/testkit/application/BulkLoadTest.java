package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.COUNTS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An application submits long rows faster than its member applies them, and its callbacks wait. */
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
    Thread loader = Thread.currentThread();
    try (Grid grid = Counters.startMember(config)) {
      CompletableFuture<Boolean> loadEnd = new CompletableFuture<>();
      List<CompletableFuture<Outcome>> outcomes =
          IntStream.range(0, ROW_COUNT)
              .mapToObj(index -> grid.putAsync(COUNTS, index % 100, 0, row))
              .map(future -> future.thenApply(result -> awaitInCallback(loadEnd, loader, result)))
              .toList();
      loadEnd.complete(true);
      outcomes.forEach(outcome -> assertEquals(Outcome.APPLIED, outcome.join()));
      assertFalse(grid.getTermination().isDone());
    }
  }

  /** The callback of a future that is complete already runs on the loader, which must not wait. */
  private static Outcome awaitInCallback(
      CompletableFuture<Boolean> loadEnd, Thread loader, UpdateResult<?> result) {
    if (!Thread.currentThread().equals(loader)) {
      loadEnd.join();
    }
    return result.outcome();
  }
}

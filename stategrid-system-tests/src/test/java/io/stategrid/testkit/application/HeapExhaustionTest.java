package io.stategrid.testkit.application;

import static io.stategrid.testkit.application.Counters.ADD;
import static io.stategrid.testkit.application.Counters.COUNTS;
import static io.stategrid.testkit.application.Counters.VALUE;
import static io.stategrid.testkit.application.Counters.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.LongField;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Schema;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.testkit.application.Counters.Count;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After the application has filled the heap for a moment, its member works or has failed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HeapExhaustionTest {
  @Test
  void everyCallEndsTruthfullyAndTheApplicationCanJoinAgain(@TempDir Path directory)
      throws Exception {
    Counters.runJvm(Application.class, directory, "-Xmx128m");
  }

  /** The heap never has room for a positive one. */
  record UnallocatableResult(long value) {
    UnallocatableResult {
      if (value > 0) {
        throw new OutOfMemoryError("planned");
      }
    }
  }

  @Test
  void futureEndsAsUnknownIfHeapHasNoRoomForItsResultUntilTimeout(@TempDir Path directory) {
    LongField<UnallocatableResult> field =
        Schema.of(UnallocatableResult.class).getLongField("value");
    Processor<Count, UnallocatableResult> processor =
        Processor.of(
            "unallocatable",
            1,
            Count.class,
            UnallocatableResult.class,
            (_, _, result) -> result.setLong(field, 1));
    GridConfig config =
        Counters.createConfig(directory)
            .addProcessor(processor)
            .setUpdateTimeout(Duration.ofSeconds(5))
            .build();
    try (Grid grid = Counters.startMember(config)) {
      long startNs = System.nanoTime();
      UpdateResult<UnallocatableResult> result =
          grid.updateAsync(processor, 1, new Count(0)).join();

      assertEquals(Outcome.UNKNOWN, result.outcome());
      assertTrue(System.nanoTime() - startNs >= config.getUpdateTimeout().toNanos());
    }
  }

  /** Exits with 0 if all its assertions hold. */
  static final class Application {
    private static final int UPDATE_COUNT = 5000;
    private static final List<byte[]> RETAINED = new ArrayList<>(100_000);

    private Application() {}

    static void main(String[] arguments) {
      GridConfig config =
          Counters.createConfig(Path.of(arguments[0]))
              .setReleaseDelay(Duration.ofMillis(100))
              .setUpdateTimeout(Duration.ofSeconds(3))
              .build();
      Grid grid = Counters.startMember(config);
      CompletableFuture<TerminationCause> termination = grid.getTermination();
      assertEquals(Outcome.APPLIED, grid.update(ADD, 1, new Count(0)).outcome());
      fillHeap(1_000_000); // Links the method's calls while the heap is still free.

      List<CompletableFuture<UpdateResult<Count>>> futures = new ArrayList<>();
      List<Outcome> outcomes = new ArrayList<>();
      UpdateSession session = grid.openSession(UPDATE_COUNT);
      Value<Count> amount = ADD.getArgumentSchema().newValue();
      amount.setLong(VALUE, 1);
      for (int i = 0; i < UPDATE_COUNT; i++) {
        futures.add(grid.updateAsync(ADD, 1, new Count(1)));
        // A pause of this JVM looks like a slow processor, and causes back pressure.
        while (!session.trySubmit(ADD, 1, amount, i)) {
          session.poll(completion -> outcomes.add(completion.getOutcome()));
        }
      }
      fillHeap(1_500_000_000);

      futures.forEach(future -> outcomes.add(future.join().outcome()));
      waitUntil(() ->
          session.poll(completion -> outcomes.add(completion.getOutcome())) >= 0
              && session.getInFlightCount() == 0);
      assertEquals(2 * UPDATE_COUNT, outcomes.size());
      waitUntil(() ->
          termination.isDone() || grid.update(ADD, 1, new Count(0)).outcome() == Outcome.APPLIED);
      if (termination.isDone()) {
        assertEquals(TerminationCause.FAILED, termination.join());
      }
      grid.close();

      try (Grid nextGrid = Grid.join(config)) {
        long sum = nextGrid.get(COUNTS, 1, 0).getValueOrThrow().value();
        int appliedCount = Collections.frequency(outcomes, Outcome.APPLIED);
        int unknownCount = Collections.frequency(outcomes, Outcome.UNKNOWN);
        assertTrue(
            appliedCount <= sum && sum <= appliedCount + unknownCount,
            "sum=%d, appliedCount=%d, unknownCount=%d".formatted(sum, appliedCount, unknownCount));
      }
    }

    private static void fillHeap(long durationNs) {
      long deadlineNs = System.nanoTime() + durationNs;
      for (int length = 1 << 20; System.nanoTime() - deadlineNs < 0; ) {
        try {
          RETAINED.add(new byte[length]);
        } catch (OutOfMemoryError _) {
          length = Math.max(16, length / 16);
        }
      }
      RETAINED.clear();
      // Otherwise the next allocation can still fail, when other threads' collections have just
      // failed.
      System.gc();
    }
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.LocalCopy;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Bursts that fill a bounded buffer, and failures that must stay within one call. */
class ResourceLimitTest {
  /** Writes a row whose text is as long as the value of its argument. */
  private static final Processor<Counter, Counter> PAD =
      Processor.of(
          "pad",
          1,
          Counter.class,
          Counter.class,
          (context, arguments, _) ->
              context
                  .getRow(COUNTERS, KEY)
                  .set(new Counter(0, "x".repeat((int) arguments.get().value()))));

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new IllegalStateException("planned failure");
    }
  }

  @Test
  void primaryResumesAfterUnpublishedEntriesHaveFilledLogMemory() {
    try (CounterCluster grid = new CounterCluster(1, 3, config -> config.addProcessor(PAD))) {
      SimulatedProcess caller = grid.getPrimary();

      assertAllApplied(
          grid,
          LongStream.range(0, 250)
              .mapToObj(_ -> caller.getClient().updateAsync(PAD, KEY, new Counter(2_000, "")))
              .toList());

      grid.assertIncrementReturns(caller, 1);
    }
  }

  @Test
  void manySessionsGetBackPressureUntilTheirUpdatesHaveEnded() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setUpdateTimeout(Duration.ofSeconds(10)))) {
      SimulatedProcess caller = grid.getPrimary();
      grid.getReplicas().stream().skip(1).forEach(SimulatedProcess::kill);
      Row<Counter> row = COUNTERS.newRow();
      int submittedCount = 0;
      for (int count = -1; count != 0 && submittedCount < 400_000; submittedCount += count) {
        try (UpdateSession session = caller.getNode().openSession(256)) {
          while (session.tryPut(KEY, row, 0)) {}
          count = session.getInFlightCount();
        }
        grid.cluster.runFor(Duration.ofMillis(5));
      }
      assertEquals(1 << 18, submittedCount);

      grid.cluster.runFor(Duration.ofSeconds(10));
      assertTrue(caller.getNode().openSession(1).tryPut(KEY, row, 0));
    }
  }

  @Test
  void burstOfRequestsThatExceedsTheRingIsApplied() {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config ->
                config
                    .addProcessor(PAD)
                    .setPartitionCount(32)
                    .setUpdateTimeout(Duration.ofSeconds(1)))) {
      SimulatedProcess caller = grid.addVoterProcesses().getFirst();
      Counter arguments = new Counter(1, "x".repeat(16_000));

      assertAllApplied(
          grid,
          LongStream.range(0, 100)
              .mapToObj(routingKey -> caller.getClient().updateAsync(PAD, routingKey, arguments))
              .toList());
    }
  }

  @Test
  void pausedProcessThatItsSiblingHasLappedCatchesUp() {
    try (CounterCluster grid =
        new CounterCluster(
            1, 3, config -> config.addProcessor(PAD).setLocalCopy(LocalCopy.PRIVATE))) {
      grid.cluster.setRingCapacity(256 << 10);
      SimulatedProcess caller = grid.addVoterProcesses().getFirst();
      SimulatedProcess sibling = caller.getHost().addProcess();
      grid.cluster.startAll();
      sibling.pause(CounterCluster.TIMEOUT.toNanos());
      Counter arguments = new Counter(1, "x".repeat(16_000));
      for (int count = 0; count < 40; count++) {
        assertAllApplied(grid, List.of(caller.getClient().updateAsync(PAD, KEY + 1, arguments)));
      }
      grid.assertIncrementReturns(caller, 1);
      sibling.resume();

      grid.assertEveryCopyHolds(1);
      assertTrue(CounterCluster.getStatistic(sibling, "transport_ring_laps") > 0);
    }
  }

  @Test
  void onlyALastingBacklogRefusesLowPriorityUpdates() {
    try (CounterCluster grid = new CounterCluster(1, 4, config -> config.addProcessor(PAD))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      CounterCluster.dropFrames(caller); // It then knows no primary, so its updates wait.
      grid.cluster.runFor(Duration.ofMillis(300));
      List<CompletableFuture<UpdateResult<Counter>>> accepted = new ArrayList<>();
      for (int step = 0; step < 9; step++) {
        accepted.add(submitLowPriority(caller));
        grid.cluster.runFor(Duration.ofMillis(100));
      }
      grid.cluster.runFor(Duration.ofMillis(200));
      accepted.add(grid.submitIncrements(caller, 1).getFirst());
      assertEquals(
          Outcome.NOT_APPLIED, grid.cluster.awaitResult(submitLowPriority(caller)).outcome());

      caller.interceptMessages(caller.getNode());
      assertAllApplied(grid, accepted);
      assertAllApplied(grid, List.of(submitLowPriority(caller)));
    }
  }

  @Test
  void backlogOfNormalUpdatesCountsFromItsStart() {
    try (CounterCluster grid = new CounterCluster(1, 4, config -> config.addProcessor(PAD))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      CounterCluster.dropFrames(caller);
      grid.cluster.runFor(Duration.ofSeconds(2));
      var accepted = new ArrayList<>(grid.submitIncrements(caller, 1));
      grid.cluster.runFor(Duration.ofMillis(900));
      accepted.add(submitLowPriority(caller));
      grid.cluster.runFor(Duration.ofMillis(200));
      assertEquals(
          Outcome.NOT_APPLIED, grid.cluster.awaitResult(submitLowPriority(caller)).outcome());

      caller.interceptMessages(caller.getNode());
      assertAllApplied(grid, accepted);
    }
  }

  private static CompletableFuture<UpdateResult<Counter>> submitLowPriority(
      SimulatedProcess caller) {
    return caller.getClient().updateAsync(PAD.withLowPriority(), KEY, new Counter(1, ""));
  }

  @Test
  void exceptionWhoseMessageThrowsFailsOnlyItsCall() {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess caller = grid.getPrimary();
      grid.executionHook =
          () -> {
            throw new UnprintableException();
          };
      UpdateResult<Counter> result =
          grid.cluster.awaitResult(grid.submitIncrements(caller, 1).getFirst());
      grid.executionHook = () -> {};

      assertEquals(Outcome.REJECTED, result.outcome());
      assertTrue(Objects.requireNonNull(result.error()).contains("UnprintableException"));
      grid.assertIncrementReturns(caller, 1);
    }
  }

  private static void assertAllApplied(
      CounterCluster grid, List<CompletableFuture<UpdateResult<Counter>>> futures) {
    for (CompletableFuture<UpdateResult<Counter>> future : futures) {
      assertEquals(Outcome.APPLIED, grid.cluster.awaitResult(future).outcome());
    }
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A processor call that takes long on every primary, between increments of the same caller. */
class LongCallTest {
  public record Block(long durationMs, boolean isInterruptible) {}

  private final List<SimulatedProcess> blockedProcesses = new ArrayList<>();
  private final Processor<Block, Block> block =
      Processor.of(
          "block",
          1,
          Block.class,
          Block.class,
          (context, arguments, _) -> {
            var row = context.getRow(CounterCluster.COUNTERS, CounterCluster.KEY);
            row.set(new Counter(row.get().value() + 1000, ""));
            blockAgent(arguments.get());
          });
  private final CounterCluster grid =
      new CounterCluster(1, 5, builder -> builder.addProcessor(block).setUpdateTimeout(TIMEOUT));
  private final SimulatedCluster cluster = grid.cluster;

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1000, false, false, true",
    "3000, false, false, true",
    "1000, false, true, true",
    "3000, false, true, true",
    "60000, true, false, true",
    "60000, false, false, false"
  })
  void runsLongCallOnceAndKeepsOrderOfOtherUpdates(
      long durationMs, boolean isInterruptible, boolean isCallerPrimary, boolean expectsRecovery) {
    SimulatedProcess primary = grid.getPrimary();
    SimulatedProcess caller = isCallerPrimary ? primary : grid.getNonReplicas().getFirst();
    var earlier = grid.submitIncrements(caller, 3);
    var call = submitBlock(caller, durationMs, isInterruptible);
    var later = grid.submitIncrements(caller, 3);

    assertCancelled(cluster.awaitResult(call));
    grid.assertAppliedInOrder(earlier, 1);
    grid.assertAppliedInOrder(later, 4);
    assertEquals(List.of(primary), blockedProcesses);
    assertEquals(expectsRecovery, primary.isRunning());
    cluster.awaitHealth();
    grid.assertEveryCopyHolds(6);
  }

  @Test
  void servesCallerAndPartitionWhileCallIsStillRunning() {
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    SimulatedProcess other = grid.getNonReplicas().getLast();
    List<Boolean> observations = new ArrayList<>();
    var call = submitBlock(caller, 3000, false);
    var later = grid.submitIncrements(caller, 1).getFirst();
    cluster
        .getScheduler()
        .schedule(
            20_000_000,
            () -> {
              var increment = grid.submitIncrements(other, 1).getFirst();
              cluster
                  .getScheduler()
                  .schedule(400_000_000, () -> observations.add(increment.isDone()));
            });
    cluster
        .getScheduler()
        .schedule(700_000_000, () -> observations.add(call.isDone() && later.isDone()));
    cluster.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(true, true), observations);
  }

  @ParameterizedTest
  @CsvSource({"3000, REJECTED, 2", "60000, NOT_APPLIED, 1"})
  void refusesIdenticalCallUntilFirstOneHasReturned(
      long durationMs, Outcome expectedLateOutcome, int expectedRunCount) {
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    List<CompletableFuture<UpdateResult<Block>>> repeats = new ArrayList<>();
    cluster
        .getScheduler()
        .schedule(1_500_000_000, () -> repeats.add(submitBlock(caller, durationMs, false)));
    assertCancelled(cluster.awaitResult(submitBlock(caller, durationMs, false)));
    assertEquals(Outcome.NOT_APPLIED, cluster.awaitResult(repeats.getFirst()).outcome());
    assertEquals(1, blockedProcesses.size());

    cluster.runFor(Duration.ofSeconds(1));
    assertEquals(
        expectedLateOutcome, cluster.awaitResult(submitBlock(caller, durationMs, false)).outcome());
    assertEquals(expectedRunCount, blockedProcesses.size());
    assertEquals(Outcome.APPLIED, cluster.awaitResult(submitBlock(caller, 0, false)).outcome());
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 300})
  void endsCallThatOutlastsEveryLeaseAfterFewAttempts(long durationMs) {
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    UpdateResult<Block> result = cluster.awaitResult(submitBlock(caller, durationMs, false));
    assertTrue(blockedProcesses.size() * durationMs <= 600, blockedProcesses.toString());
    if (result.outcome() != Outcome.APPLIED) {
      assertCancelled(result);
    }
    grid.assertIncrementReturns(caller, result.outcome() == Outcome.APPLIED ? 1001 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesOrdinaryCallWhosePrimaryPausesOrDiesInsideIt(boolean isKilled) {
    SimulatedProcess primary = grid.getPrimary();
    grid.executionHook =
        () -> {
          grid.executionHook = () -> {};
          Runnable fault = isKilled ? primary::kill : () -> primary.pause(3_000_000_000L);
          cluster.getScheduler().schedule(12_000_000, fault);
          primary.blockProcessorCall(3_030_000_000L, false);
        };
    grid.assertAppliedInOrder(grid.submitIncrements(grid.getNonReplicas().getFirst(), 5), 1);
  }

  @Test
  void appliesLongCallIfItsPrimaryCannotBeReplaced() {
    try (CounterCluster single =
        new CounterCluster(1, 1, builder -> builder.setRequiredBackups(0))) {
      SimulatedProcess process = single.getPrimary();
      single.executionHook = () -> process.blockProcessorCall(2_000_000_000L, true);
      single.assertIncrementReturns(process, 1);
      assertEquals(1, single.executionCount);
    }
  }

  private static void assertCancelled(UpdateResult<Block> result) {
    assertEquals(Outcome.REJECTED, result.outcome(), result.error());
    assertEquals(
        "processor block version 1 failed: it blocked its primary for over 500 ms, so it was"
            + " cancelled and had no effect",
        result.error());
  }

  private CompletableFuture<UpdateResult<Block>> submitBlock(
      SimulatedProcess caller, long durationMs, boolean isInterruptible) {
    return caller
        .getClient()
        .updateAsync(block, CounterCluster.KEY, new Block(durationMs, isInterruptible));
  }

  private void blockAgent(Block arguments) {
    SimulatedProcess process =
        cluster.getProcesses().stream()
            .filter(SimulatedProcess::isAgentRunning)
            .findFirst()
            .orElseThrow();
    blockedProcesses.add(process);
    process.blockProcessorCall(arguments.durationMs() * 1_000_000, arguments.isInterruptible());
  }
}

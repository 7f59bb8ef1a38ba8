package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults hit a partition whose caller refuses low priorities from its backlog, which the seeded
 * simulation never reaches. Each call counts its executions in a row of its own.
 */
class OverloadFaultsTest {
  private static final long CALL_DURATION_NS = 5_000_000;
  private static final Duration SUBMIT_INTERVAL = Duration.ofMillis(3);
  private static final int CALL_COUNT = 1200;
  private static final int CALLS_PER_FAULT = 150;

  private final Processor<Counter, Counter> countCall =
      Processor.of("count_call", 1, Counter.class, Counter.class, this::countCallSlowly);
  private List<SimulatedProcess> processes = List.of();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void refusedCallHasNoEffectAndOthersApplyOnceInOrder(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Duration updateTimeout = Duration.ofMillis(random.nextInt(1200, 3000));
    try (CounterCluster grid =
        new CounterCluster(
            seed, 5, config -> config.addProcessor(countCall).setUpdateTimeout(updateTimeout))) {
      processes = grid.cluster.getProcesses();
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
      while (futures.size() < CALL_COUNT) {
        if (futures.stream().filter(future -> !future.isDone()).count()
            < SimulatedClient.MAX_IN_FLIGHT) {
          var processor = random.nextInt(3) == 0 ? countCall : countCall.withLowPriority();
          Counter arguments = new Counter(futures.size(), "x".repeat(4000));
          futures.add(caller.getClient().updateAsync(processor, KEY, arguments));
          if (futures.size() % CALLS_PER_FAULT == 0) {
            injectFault(grid, caller, random);
          }
        }

        grid.cluster.runFor(SUBMIT_INTERVAL);
      }

      futures.forEach(grid.cluster::awaitResult);
      grid.cluster.runFor(Duration.ofSeconds(1));
      grid.cluster.awaitHealth();
      assertTrue(getStatistic(caller, "low_priority_refusals") > 0, "no call was refused");
      assertOutcomesMatchRows(caller, futures);
    }
  }

  private static void injectFault(
      CounterCluster grid, SimulatedProcess caller, SplittableRandom random) {
    List<SimulatedProcess> running = grid.cluster.getRunningProcesses();
    SimulatedProcess primary = grid.cluster.findPrimary(caller.getClient().getPartitionId(KEY));
    SimulatedProcess target =
        primary != null && random.nextBoolean()
            ? primary
            : running.get(random.nextInt(running.size()));
    long durationNs = random.nextLong(20, 400) * 1_000_000;
    int kind = random.nextInt(4);
    Runnable repair;
    if (kind == 0) {
      target.pause(durationNs);
      return;
    } else if (kind == 1 && !target.equals(caller)) {
      target.kill();
      repair = target::start;
    } else {
      repair =
          grid.cluster
                  .getNetwork()
                  .dropPackets(packet ->
                      packet.isRemote()
                          && (kind == 2 ? packet.source() : packet.target()).equals(target))
              ::remove;
    }

    var _ = grid.cluster.getScheduler().schedule(durationNs, repair);
  }

  private static void assertOutcomesMatchRows(
      SimulatedProcess caller, List<CompletableFuture<UpdateResult<Counter>>> futures) {
    long lastVersion = 0;
    for (int index = 0; index < futures.size(); index++) {
      UpdateResult<Counter> result = futures.get(index).join();
      Row<Counter> row = COUNTERS.newRow().setKey(index);
      assertNotEquals(ReadStatus.UNAVAILABLE, caller.getClient().read(KEY, row));
      String description = "index=" + index + " outcome=" + result.outcome();
      if (result.outcome() != Outcome.UNKNOWN) {
        assertEquals(result.outcome() == Outcome.APPLIED, row.exists(), description);
      }

      if (row.exists()) {
        assertEquals(1, row.get().value(), description);
        assertTrue(row.getVersion() > lastVersion, description);
        lastVersion = row.getVersion();
      }
    }
  }

  private void countCallSlowly(
      ProcessorContext context, Value<Counter> arguments, Value<Counter> unusedResult) {
    Row<Counter> row = context.getRow(COUNTERS, arguments.get().value());
    row.set(new Counter(row.get().value() + 1, ""));
    processes.stream()
        .filter(SimulatedProcess::isAgentRunning)
        .findFirst()
        .orElseThrow()
        .blockProcessorCall(CALL_DURATION_NS, false);
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A primary that runs 200 calls a second is offered 333, in simulated time. */
class OverloadTest {
  private static final Duration CALL_DURATION = Duration.ofMillis(5);
  private static final Duration SUBMIT_INTERVAL = Duration.ofMillis(3);
  private static final int CALL_COUNT = 440;
  private static final int CALLS_PER_NORMAL_PRIORITY = 20;

  /** A whole send window holds about 60 of these. */
  private static final Counter LONG_ARGUMENTS = new Counter(1, "x".repeat(4000));

  private final Processor<Counter, Counter> slowIncrement =
      Processor.of("slow_increment", 1, Counter.class, Counter.class, this::incrementSlowly);
  private final CounterCluster grid =
      new CounterCluster(1, 4, config -> config.addProcessor(slowIncrement));
  private final SimulatedProcess primary = grid.getPrimary();
  private final SimulatedProcess caller = grid.getNonReplicas().getFirst();
  private final List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
  private int callCount;

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void normalUpdateWaitsNeitherBehindAcceptedLowPrioritiesNorInLongQueue() {
    for (int index = 0; index < CALL_COUNT; index++) {
      var processor =
          index % CALLS_PER_NORMAL_PRIORITY == 0 ? slowIncrement : slowIncrement.withLowPriority();
      var _ =
          grid.cluster
              .getScheduler()
              .schedule(index * SUBMIT_INTERVAL.toNanos(), () -> submitCall(processor));
    }
    grid.cluster.runUntil(() -> futures.size() == CALL_COUNT, CounterCluster.TIMEOUT);
    int overloadCallCount = callCount;

    submitCall(slowIncrement);
    grid.cluster.awaitResult(futures.getLast());

    assertTrue(callCount - overloadCallCount < 45, "waitCount=" + (callCount - overloadCallCount));
    assertTrue(overloadCallCount > 230, "overloadCallCount=" + overloadCallCount);
    assertAppliedOnceInOrderOrRefused();
  }

  private void submitCall(Processor<Counter, Counter> processor) {
    futures.add(caller.getClient().updateAsync(processor, KEY, LONG_ARGUMENTS));
  }

  private void assertAppliedOnceInOrderOrRefused() {
    long appliedCount = 0;
    for (int index = 0; index < futures.size(); index++) {
      UpdateResult<Counter> result = grid.cluster.awaitResult(futures.get(index));
      if (index % CALLS_PER_NORMAL_PRIORITY == 0 || result.outcome() != Outcome.NOT_APPLIED) {
        assertEquals(new Counter(++appliedCount, ""), result.value(), "index=" + index);
      }
    }
    assertEquals(appliedCount, callCount);
  }

  private void incrementSlowly(
      ProcessorContext context, Value<Counter> unusedArguments, Value<Counter> result) {
    Row<Counter> row = context.getRow(COUNTERS, KEY);
    row.set(new Counter(row.get().value() + 1, ""));
    result.set(row.get());
    callCount++;
    primary.blockProcessorCall(CALL_DURATION.toNanos(), false);
  }
}

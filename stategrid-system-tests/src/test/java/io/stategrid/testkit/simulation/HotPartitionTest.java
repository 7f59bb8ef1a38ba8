package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Completion;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.ResultRecord;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a backlog or a stall of one partition costs the other calls to its primary. */
class HotPartitionTest {
  private static final int SCALE_OFFSET = Byte.BYTES + Integer.BYTES + Long.BYTES + Byte.BYTES;

  /** A call of 2 ms. A whole send window holds about 60. */
  private static final Counter SLOW_ARGUMENTS = new Counter(2_000_000, "x".repeat(4000));

  /** Takes as many nanoseconds as its argument says. */
  private final Processor<Counter, Counter> block =
      Processor.of(
          "block",
          1,
          Counter.class,
          Counter.class,
          (_, arguments, _) -> blockPrimary(arguments.get().value()));

  private final CounterCluster grid =
      new CounterCluster(1, 4, config -> config.addProcessor(block).setPartitionCount(12));
  private final SimulatedProcess primary = grid.getPrimary();
  private final SimulatedProcess caller = grid.getNonReplicas().getFirst();
  private int slowCallCount;
  private int minWindowScale = ResultRecord.WHOLE_SHARE;

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void neighbourWaitsNeitherForWindowNorInQueueOfHotPartition() {
    long neighbourKey = findNeighbourKey();
    submitHotCalls(200, SLOW_ARGUMENTS);
    grid.cluster.runUntil(() -> slowCallCount >= 30, CounterCluster.TIMEOUT);
    int startCount = slowCallCount;

    submitCalls(neighbourKey, 10, 0).forEach(this::assertApplied);

    assertTrue(slowCallCount - startCount < 20, "waitCount=" + (slowCallCount - startCount));
  }

  @Test
  void neighbourWaitsForOneSlowCallWithShortArguments() {
    long neighbourKey = findNeighbourKey();
    submitCalls(KEY, 200, 0).forEach(this::assertApplied);
    submitHotCalls(300, new Counter(5_000_000, ""));
    grid.cluster.runUntil(() -> slowCallCount >= 5, CounterCluster.TIMEOUT);
    int startCount = slowCallCount;

    submitCalls(neighbourKey, 1, 0).forEach(this::assertApplied);

    assertTrue(slowCallCount - startCount < 10, "waitCount=" + (slowCallCount - startCount));
  }

  @Test
  void fullQueueOfHotPartitionLeavesRoomForNeighbour() {
    long neighbourKey = findNeighbourKey();
    Node node = primary.getNode();
    List<UnsafeBuffer> requests = new ArrayList<>();
    primary.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) == MessageType.REQUESTS) {
        requests.add(new UnsafeBuffer(new byte[length]));
        requests.getLast().putBytes(0, buffer, offset, length);
        // The neighbour's request arrives behind 16 MiB of repetitions of the hot one.
        for (int count = 0; requests.size() == 2 && count < (16 << 20) / length; count++) {
          node.onMessage(sourceId, requests.getFirst(), 0, length);
        }
      }
      node.onMessage(sourceId, buffer, offset, length);
    });
    submitCalls(KEY, 1, 0).forEach(this::assertApplied);

    submitCalls(neighbourKey, 1, 0).forEach(this::assertApplied);

    assertTrue(CounterCluster.getStatistic(primary, "requests_dropped") > 0);
    assertEquals(0, CounterCluster.getStatistic(caller, "repeated_requests"));
  }

  @Test
  void lowPrioritiesOfNeighbourYieldToLastingBacklogOfNormalPriorities() {
    long neighbourKey = findNeighbourKey();
    UpdateSession session = caller.getNode().openSession(1);
    Completion completion = session.newCompletion();
    Value<Counter> arguments = block.getArgumentSchema().newValue();
    arguments.set(new Counter(0, ""));
    submitCalls(neighbourKey, 1, 0).forEach(this::assertApplied);
    CounterCluster.dropMessages(caller, MessageType.RESULTS);
    submitHotCalls(100, SLOW_ARGUMENTS);
    grid.cluster.runFor(Duration.ofMillis(1100));

    assertTrue(session.trySubmit(block.withLowPriority(), neighbourKey, arguments, 0));
    assertTrue(session.poll(completion), "the refusal has waited for the agent");
    assertEquals(Outcome.NOT_APPLIED, completion.getOutcome());

    caller.interceptMessages(caller.getNode());
    grid.cluster.runUntil(() -> slowCallCount == 100, CounterCluster.TIMEOUT);
    assertTrue(session.trySubmit(block.withLowPriority(), neighbourKey, arguments, 0));
    grid.cluster.runFor(Duration.ofMillis(100));
    assertTrue(session.poll(completion));
    assertEquals(Outcome.APPLIED, completion.getOutcome());
    assertEquals(1, CounterCluster.getStatistic(caller, "low_priority_refusals"));
  }

  @Test
  void primaryStaysBusyWhileItsCallerRunsInBursts() {
    submitHotCalls(9000, new Counter(100_000, ""));
    caller.setCycleDelayNs(40_000_000);
    grid.cluster.runFor(Duration.ofMillis(200));
    int startCount = slowCallCount;

    grid.cluster.runFor(Duration.ofMillis(600));

    assertTrue(slowCallCount - startCount > 4500, "callCount=" + (slowCallCount - startCount));
  }

  @Test
  void stallOfPrimaryKeepsSendWindows() {
    for (int round = 0; round < 5; round++) {
      submitCalls(KEY, 100, 0).forEach(this::assertApplied);
    }
    caller.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) == MessageType.RESULTS) {
        minWindowScale =
            Math.min(minWindowScale, Byte.toUnsignedInt(buffer.getByte(offset + SCALE_OFFSET)));
      }
      caller.getNode().onMessage(sourceId, buffer, offset, length);
    });

    var stalledCalls = submitCalls(findNeighbourKey(), 1, 50_000_000);
    submitCalls(KEY, 100, 0).forEach(this::assertApplied);
    stalledCalls.forEach(this::assertApplied);
    grid.cluster.runFor(Duration.ofMillis(20));
    submitCalls(KEY, 100, 0).forEach(this::assertApplied);

    assertEquals(ResultRecord.WHOLE_SHARE, minWindowScale);
  }

  private void submitHotCalls(int callCount, Counter argumentRecord) {
    UpdateSession session = caller.getNode().openSession(callCount);
    Value<Counter> arguments = block.getArgumentSchema().newValue();
    arguments.set(argumentRecord);
    while (session.getInFlightCount() < callCount) {
      if (!session.trySubmit(block, KEY, arguments, 0)) {
        grid.cluster.runFor(Duration.ofMillis(1));
      }
    }
  }

  private List<CompletableFuture<UpdateResult<Counter>>> submitCalls(
      long routingKey, int callCount, long durationNs) {
    List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
    while (futures.size() < callCount) {
      futures.add(caller.getClient().updateAsync(block, routingKey, new Counter(durationNs, "")));
    }
    return futures;
  }

  private void assertApplied(CompletableFuture<UpdateResult<Counter>> future) {
    assertEquals(Outcome.APPLIED, grid.cluster.awaitResult(future).outcome());
  }

  /** Returns a routing key of another partition with the same primary. */
  private long findNeighbourKey() {
    SimulatedClient client = caller.getClient();
    return LongStream.range(0, 1000)
        .filter(key -> client.getPartitionId(key) != client.getPartitionId(KEY))
        .filter(key -> primary.equals(grid.cluster.findPrimary(client.getPartitionId(key))))
        .findFirst()
        .orElseThrow();
  }

  private void blockPrimary(long durationNs) {
    if (durationNs > 0) {
      slowCallCount++;
      primary.blockProcessorCall(durationNs, false);
    }
  }
}

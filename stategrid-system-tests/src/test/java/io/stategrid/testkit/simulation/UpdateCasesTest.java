package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import io.stategrid.testkit.simulation.CounterCluster.Ending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failures around updates that are known to break other data grids. */
class UpdateCasesTest {
  /** One in each millisecond, until after the end of the move. */
  private static final int MOVE_UPDATE_COUNT = 600;

  @Test
  void retriesAfterTimeoutAndAfterFailoverHaveOneEffectAndTheFirstResult() {
    try (CounterCluster grid = new CounterCluster(7)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      var replyLoss =
          grid.cluster.getNetwork().dropPackets(packet -> packet.target().equals(caller));
      var futures = grid.submitIncrements(caller, 1);
      grid.cluster.runUntil(() -> getStatistic(primary, "duplicate_requests") > 0, TIMEOUT);
      primary.kill();
      grid.assertIncrementReturns(
          grid.cluster.getRunningProcesses().stream()
              .filter(p -> !p.equals(caller))
              .findFirst()
              .orElseThrow(),
          2);
      replyLoss.remove();

      grid.assertAppliedInOrder(futures, 1);
      assertEquals(2, grid.executionCount);
      grid.assertEveryCopyHolds(2);
    }
  }

  @Test
  void timeoutStartsAtSubmissionAlthoughAgentWasPausedInItsDutyCycle() {
    long pauseNs = 100_000_000;
    try (CounterCluster grid =
        new CounterCluster(1, 4, config -> config.setUpdateTimeout(Duration.ofMillis(80)))) {
      SimulatedProcess caller = grid.addVoterProcesses().getFirst();
      SimulatedThread agent = caller.getThreads().getFirst();
      for (int callCount = 1; callCount <= 40; callCount++) {
        var futures = new ArrayList<>(grid.submitIncrements(caller, 0));
        agent.interruptAfter(
            callCount,
            () -> {
              agent.pause(pauseNs);
              grid.cluster
                  .getScheduler()
                  .schedule(pauseNs - 1_000, () -> futures.add(grid.submit(caller, Ending.RETURN)));
            });
        grid.cluster.runUntil(() -> !futures.isEmpty(), TIMEOUT);
        grid.assertAppliedInOrder(futures, callCount);
        grid.cluster.runFor(Duration.ofMillis(20));
      }
    }
  }

  @Test
  void lateDuplicateOfExpiredCallerIsNotAppliedAgain() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      List<Consumer<Node>> duplicates = new ArrayList<>();
      Node oldNode = grid.getPrimary().getNode();
      grid.getPrimary()
          .interceptMessages((sourceId, buffer, offset, length) -> {
            if (buffer.getByte(offset) == MessageType.REQUESTS) {
              UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
              copy.putBytes(0, buffer, offset, length);
              duplicates.add(node -> node.onMessage(sourceId, copy, 0, length));
            }
            oldNode.onMessage(sourceId, buffer, offset, length);
          });
      grid.assertIncrementReturns(caller, 1);
      caller.kill();
      grid.cluster.runFor(Duration.ofSeconds(10)); // Its completion records expire.

      SimulatedProcess primary = grid.getPrimary();
      assertFalse(duplicates.isEmpty());
      primary.interceptMessages((sourceId, buffer, offset, length) -> {
        primary.interceptMessages(primary.getNode());
        duplicates.forEach(duplicate -> duplicate.accept(primary.getNode()));
      });
      grid.cluster.runFor(Duration.ofMillis(100));
      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void leaveDuringProcessorCallAppliesEveryUpdateOnce() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      grid.executionHook =
          () -> {
            grid.executionHook = () -> {};
            primary.leave();
          };
      long appliedCount = 0;
      for (; primary.isRunning(); appliedCount += 10) {
        grid.assertAppliedInOrder(grid.submitIncrements(caller, 10), appliedCount + 1);
      }
      grid.assertEveryCopyHolds(appliedCount);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, 99, 100, 150})
  void queuedUpdatesKeepTheirOrderWhenPrimaryDies(int executionCountAtCrash) {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      grid.executionHook =
          () -> {
            if (grid.executionCount == executionCountAtCrash) {
              primary.getThreads().getFirst().interruptAfter(1, primary::kill);
            }
          };
      var futures = new ArrayList<>(grid.submitIncrements(caller, 100));
      grid.cluster.runFor(Duration.ofMillis(2));
      futures.addAll(grid.submitIncrements(caller, 100));

      grid.assertAppliedInOrder(futures, 1);
      assertFalse(primary.isRunning());
      grid.assertEveryCopyHolds(200);
    }
  }

  /**
   * Kills the old or the new primary after each successive millisecond of a partition move. The new
   * one is a backup, or a sibling process that must first load a snapshot. A backup is the primary
   * during that load, so that move has two handoffs.
   */
  @ParameterizedTest
  @CsvSource({
    "true,false,false", "false,false,false",
    "true,true,false", "false,true,false",
    "true,true,true", "false,true,true"
  })
  void crashAtAnyStepOfPartitionMoveLosesNothing(
      boolean isSourceKilled, boolean hasSibling, boolean isSiblingDestination) {
    long startTimeNs;
    long endTimeNs;
    int destinationIndex;
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess source = beginMove(grid, hasSibling, new ArrayList<>());
      startTimeNs = grid.cluster.getScheduler().getNowNs();
      grid.cluster.runUntil(
          () ->
              grid.getPartition().isActive()
                  && !grid.getPrimary().equals(source)
                  && (!isSiblingDestination
                      || grid.getPrimary().getHost().equals(source.getHost())),
          TIMEOUT);
      endTimeNs = grid.cluster.getScheduler().getNowNs();
      destinationIndex = grid.cluster.getProcesses().indexOf(grid.getPrimary());
      assertEquals(isSiblingDestination, grid.getPrimary().getHost().equals(source.getHost()));
    }
    // The move itself takes the last few ticks; before them, the coordinator only waits.
    for (long timeNs = Math.max(startTimeNs, endTimeNs - 40_000_000);
        timeNs <= endTimeNs;
        timeNs += 1_000_000) {
      try (CounterCluster grid = new CounterCluster(4)) {
        List<Outcome> outcomes = new ArrayList<>();
        SimulatedProcess source = beginMove(grid, hasSibling, outcomes);
        grid.cluster.runFor(Duration.ofNanos(timeNs - startTimeNs));
        assertTrue(outcomes.size() < MOVE_UPDATE_COUNT, "the load has ended before the crash");
        (isSourceKilled ? source : grid.cluster.getProcesses().get(destinationIndex)).kill();
        grid.cluster.runUntil(() -> outcomes.size() == MOVE_UPDATE_COUNT, TIMEOUT);

        assertEquals(List.of(Outcome.APPLIED), outcomes.stream().distinct().toList());
        grid.assertEveryCopyHolds(MOVE_UPDATE_COUNT);
      }
    }
  }

  /** Makes the primary leave while a process without replicas submits an update per tick. */
  private static SimulatedProcess beginMove(
      CounterCluster grid, boolean hasSibling, List<Outcome> outcomes) {
    if (hasSibling) {
      grid.getPrimary().getHost().addProcess();
    }
    SimulatedProcess caller = grid.getNonReplicas().getFirst().getHost().addProcess();
    grid.cluster.startAll();
    UpdateSession session = caller.getNode().openSession(MOVE_UPDATE_COUNT);
    caller.startThread(() -> {
      session.poll(completion -> outcomes.add(completion.getOutcome()));
      if (outcomes.size() + session.getInFlightCount() < MOVE_UPDATE_COUNT) {
        session.trySubmit(grid.increment, KEY, createArguments(grid), 0);
      }
      return 1_000_000;
    });
    SimulatedProcess source = grid.getPrimary();
    source.leave();
    return source;
  }

  @ParameterizedTest
  @EnumSource(names = {"THROW", "OVERSIZED_RESULT"})
  void failedProcessorChangesNoReplicaAndAffectsNoOtherCall(Ending ending) {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      var before = grid.submit(caller, Ending.RETURN);
      var failing = grid.submit(caller, ending);
      var after = grid.submit(caller, Ending.RETURN);

      grid.assertAppliedInOrder(List.of(before, after), 1);
      assertEquals(Outcome.REJECTED, grid.cluster.awaitResult(failing).outcome());
      grid.cluster.awaitResult(grid.submit(caller, ending));
      grid.getPrimary().kill();
      grid.assertIncrementReturns(caller, 3);
      grid.assertEveryCopyHolds(3);
    }
  }

  @Test
  void slowProcessorIsReportedByName() {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess primary = grid.getPrimary();
      SimulatedThread agent = primary.getThreads().getFirst();
      grid.executionHook = () -> agent.interruptAfter(1, () -> agent.pause(20_000_000));

      grid.assertIncrementReturns(primary, 1);
      assertEquals(1, getStatistic(primary, "slow_processor_calls.increment version 1"));
    }
  }

  @Test
  void primaryThatPausesIsReplacedAndCommitsNothingAfterwards() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      SimulatedThread agent = primary.getThreads().getFirst();
      grid.executionHook =
          () -> {
            grid.executionHook = () -> {};
            agent.interruptAfter(1, () -> primary.pause(300_000_000));
          };
      int epoch = grid.getPartition().epoch();

      grid.assertAppliedInOrder(grid.submitIncrements(caller, 20), 1);
      assertNotEquals(epoch, grid.getPartition().epoch());
      assertTrue(grid.executionCount > 20, "the paused primary's executions were discarded");
      grid.assertIncrementReturns(primary, 21);
      grid.assertEveryCopyHolds(21);
    }
  }

  @Test
  void backupsRefuseReplacedPrimaryThatNeverLearnsOfItsReplacement() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      SimulatedProcess primary = grid.getPrimary();
      Node node = primary.getNode();
      grid.assertIncrementReturns(primary, 1);
      primary.interceptMessages((sourceId, buffer, offset, length) -> {
        byte type = buffer.getByte(offset);
        if (sourceId == node.getMemberId()
            || type == MessageType.APPEND_ACK
            || type == MessageType.FETCH) {
          node.onMessage(sourceId, buffer, offset, length);
        }
      });
      var loss = grid.cluster.getNetwork().dropPackets(packet -> packet.source().equals(primary));
      var isolatedIncrement = grid.submitIncrements(primary, 1);
      grid.assertIncrementReturns(caller, 2);

      loss.remove();
      grid.cluster.runFor(Duration.ofSeconds(1));

      assertFalse(isolatedIncrement.getFirst().isDone());
      assertEquals(ReadStatus.STALE, primary.getClient().tryRead(KEY, CounterCluster.newRow()));
      primary.interceptMessages(node);
      grid.assertAppliedInOrder(isolatedIncrement, 3);
    }
  }

  @Test
  void largerSideOfSplitNeverGetsEmptyPartition() {
    try (CounterCluster grid = new CounterCluster(9)) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      grid.assertIncrementReturns(caller, 1);
      int epoch = grid.getPartition().epoch();
      var split =
          grid.cluster
              .getNetwork()
              .dropPackets(p -> replicas.contains(p.source()) != replicas.contains(p.target()));

      grid.cluster.runFor(Duration.ofSeconds(7));
      assertEquals(ReadStatus.UNAVAILABLE, caller.getClient().read(KEY, newRow()));
      var refused = grid.cluster.awaitResult(grid.submit(caller, Ending.RETURN));
      assertEquals(Outcome.NOT_APPLIED, refused.outcome());
      assertEquals(epoch, grid.getPartition().epoch());
      split.remove();
      grid.cluster.awaitHealth();
      grid.assertIncrementReturns(caller, 2);
    }
  }

  @Test
  void overloadIsRefusedAtSubmissionAndServiceReturns() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      UpdateSession session = caller.getNode().openSession(100);
      List<Outcome> outcomes = new ArrayList<>();
      int acceptedCount = 0;
      for (int millisecond = 0; millisecond < 100; millisecond++) {
        for (int i = 0; i < 1_000; i++) {
          acceptedCount += session.trySubmit(grid.increment, KEY, createArguments(grid), 0) ? 1 : 0;
        }
        assertEquals(100, session.getInFlightCount());
        grid.cluster.runFor(Duration.ofMillis(1));
        session.poll(completion -> outcomes.add(completion.getOutcome()));
      }

      assertEquals(List.of(Outcome.APPLIED), outcomes.stream().distinct().toList());
      grid.assertIncrementReturns(caller, acceptedCount + 1);
    }
  }

  private static Value<Counter> createArguments(CounterCluster grid) {
    Value<Counter> arguments = grid.increment.getArgumentSchema().newValue();
    arguments.set(new Counter(1, Ending.RETURN.name()));
    return arguments;
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.UpdateResult;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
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

  private static final long ENDLESS_MS = 60_000;

  private boolean isOwner = true;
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
      new CounterCluster(
          1,
          5,
          builder ->
              builder.addProcessor(block).setUpdateTimeout(TIMEOUT).setOwnPartitions(isOwner));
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
  @CsvSource({"3000, false, 2", "3000, true, 2", "60000, false, 1", "60000, true, 1"})
  void rejectsIdenticalCallUntilFirstOneHasReturned(
      long durationMs, boolean isOtherCaller, int expectedRunCount) {
    SimulatedProcess firstCaller = grid.getNonReplicas().getFirst();
    SimulatedProcess caller = isOtherCaller ? grid.getNonReplicas().getLast() : firstCaller;
    List<CompletableFuture<UpdateResult<Block>>> repeats = new ArrayList<>();
    for (long delayNs : new long[] {1_000_000, 100_000_000, 1_500_000_000}) {
      cluster
          .getScheduler()
          .schedule(delayNs, () -> repeats.add(submitBlock(caller, durationMs, false)));
    }
    assertRejected(cluster.awaitResult(submitBlock(firstCaller, durationMs, false)), "cancelled");
    repeats.forEach(repeat -> assertRejected(cluster.awaitResult(repeat), "cancelled"));
    assertEquals(1, blockedProcesses.size());

    cluster.runFor(Duration.ofSeconds(1));
    assertRejected(cluster.awaitResult(submitBlock(caller, durationMs, false)), "cancelled");
    assertEquals(expectedRunCount, blockedProcesses.size());
    assertEquals(Outcome.APPLIED, cluster.awaitResult(submitBlock(caller, 0, false)).outcome());
  }

  @Test
  void runsIdenticalCallOnceBlockedMemberIsReadmitted() {
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    SimulatedProcess primary = grid.getPrimary();
    long returnTimeNs = cluster.getScheduler().getNowNs() + 6_700_000_000L;
    for (SimulatedProcess process : cluster.getProcesses()) {
      Node node = process.getNode();
      process.interceptMessages((sourceId, buffer, offset, length) -> {
        if (buffer.getByte(offset) != MessageType.BLOCKING_CALLS
            || cluster.getScheduler().getNowNs() < returnTimeNs) {
          node.onMessage(sourceId, buffer, offset, length);
        }
      });
    }
    assertCancelled(cluster.awaitResult(submitBlock(caller, 6800, false)));
    cluster.runFor(Duration.ofSeconds(10));
    assertTrue(primary.isReady());

    cluster.awaitResult(submitBlock(caller, 6800, false));
    assertEquals(2, blockedProcesses.size());
  }

  @Test
  void rejectsIdenticalCallOnOwnersThatMissedAnnouncementsAtTheirJoin() {
    assertCancelled(
        cluster.awaitResult(submitBlock(grid.getNonReplicas().getFirst(), ENDLESS_MS, false)));
    cluster.startAll();
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.kill();
      process.start();
      CounterCluster.dropMessages(process, MessageType.BLOCKING_CALLS);
      cluster.startAll();
      cluster.runFor(Duration.ofSeconds(2));
      CounterCluster.dropMessages(process);
      cluster.runFor(Duration.ofSeconds(2));
      assertRejected(
          cluster.awaitResult(submitBlock(process, ENDLESS_MS, false)),
          "has not returned on another member");
    }
  }

  @Test
  void runsCallOnceIfItsCallerReceivesNoReport() {
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    Node node = caller.getNode();
    caller.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) != MessageType.CALL_RUNNING) {
        node.onMessage(sourceId, buffer, offset, length);
      }
    });
    assertRejected(cluster.awaitResult(submitBlock(caller, ENDLESS_MS, false)), "cancelled");
    assertEquals(1, blockedProcesses.size());
  }

  @Test
  void rejectsIdenticalCallAfterEveryMemberHasRestarted() {
    assertCancelled(
        cluster.awaitResult(submitBlock(grid.getNonReplicas().getFirst(), ENDLESS_MS, false)));
    cluster.startAll();
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.kill();
      cluster.startAll();
    }
    UpdateResult<Block> result =
        cluster.awaitResult(submitBlock(grid.getPrimary(), ENDLESS_MS, false));
    assertRejected(result, "has not returned on another member");
    assertEquals(1, blockedProcesses.size());
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "0, 3, 1", "20, 3, 1", "1000, 3, 1", "1000, 3, 6", "9000, 3, 1"})
  void suspendsProcessorThatHasEndedTwoMembersUntilOneIsReplaced(
      long intervalMs, int callerCount, int routingKeyCount) {
    List<SimulatedProcess> callers = addCallers();
    List<CompletableFuture<UpdateResult<Block>>> calls = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      SimulatedProcess caller = callers.get(i % callerCount);
      long routingKey = CounterCluster.KEY + i % routingKeyCount;
      Block arguments = new Block(ENDLESS_MS + i, false);
      cluster
          .getScheduler()
          .schedule(
              i * intervalMs * 1_000_000,
              () -> calls.add(caller.getClient().updateAsync(block, routingKey, arguments)));
    }
    cluster.runFor(Duration.ofMillis(6 * intervalMs + 10_000));
    assertEquals(2, blockedProcesses.size());
    assertEquals(6, calls.size());
    calls.forEach(call -> assertRejected(cluster.awaitResult(call), "processor block"));
    SimulatedProcess caller = callers.getFirst();
    assertRejected(cluster.awaitResult(submitBlock(caller, 0, false)), "it is suspended");
    assertEquals(List.of(MemberProblem.Kind.PROCESSOR_SUSPENDED), listProblems(grid.getPrimary()));
    grid.assertIncrementReturns(caller, 1);

    blockedProcesses.getFirst().start();
    cluster.runUntil(blockedProcesses.getFirst()::isReady, TIMEOUT);
    assertEquals(Outcome.APPLIED, cluster.awaitResult(submitBlock(caller, 0, false)).outcome());
    assertEquals(List.of(), listProblems(grid.getPrimary()));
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

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 8})
  void keepsPrimaryThroughBurstOfCallsThatTogetherOutlastItsLease(long durationMs) {
    SimulatedProcess primary = grid.getPrimary();
    PartitionInfo partition = grid.getPartition();
    grid.executionHook =
        () -> {
          assertTrue(primary.isAgentRunning(), "a call ran on another primary");
          primary.blockProcessorCall(durationMs * 1_000_000, false);
        };
    grid.assertAppliedInOrder(grid.submitIncrements(grid.getNonReplicas().getFirst(), 200), 1);
    assertEquals(partition, grid.getPartition());
    assertEquals(200, grid.executionCount);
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

  @ParameterizedTest
  @CsvSource({"0.05, APPLIED", "0.5, REJECTED"})
  void cancelsComputingCallUnlessItsThreadIsStarved(double coreShare, Outcome expectedOutcome) {
    SimulatedProcess primary = grid.getPrimary();
    grid.executionHook =
        () -> {
          grid.executionHook = () -> {};
          primary.computeInProcessorCall(1_500_000_000L, coreShare);
        };

    var increment = grid.submitIncrements(grid.getNonReplicas().getFirst(), 1).getFirst();

    assertEquals(expectedOutcome, cluster.awaitResult(increment).outcome());
    cluster.awaitHealth();
    grid.assertEveryCopyHolds(expectedOutcome == Outcome.APPLIED ? 1 : 0);
  }

  private static void assertCancelled(UpdateResult<Block> result) {
    assertEquals(Outcome.REJECTED, result.outcome(), result.error());
    assertEquals(
        "processor block version 1 failed: it blocked its primary for over 500 ms, so it was"
            + " cancelled and had no effect",
        result.error());
  }

  private static void assertRejected(UpdateResult<Block> result, String expectedText) {
    assertEquals(Outcome.REJECTED, result.outcome(), result.error());
    assertTrue(String.valueOf(result.error()).contains(expectedText), result.error());
  }

  private static List<MemberProblem.Kind> listProblems(SimulatedProcess process) {
    return process.getNode().getStatistics().problems().stream().map(MemberProblem::kind).toList();
  }

  /** Adds processes that own nothing, and so outlive every call. */
  private List<SimulatedProcess> addCallers() {
    isOwner = false;
    List<SimulatedProcess> callers =
        cluster.getHosts().stream().limit(3).map(SimulatedHost::addProcess).toList();
    cluster.startAll();
    isOwner = true;
    return callers;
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

package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Limits;
import io.stategrid.MemberInfo;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.internal.cluster.RecoveryReport;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A simulated cluster of one-process hosts that increments one counter, for scripted tests. */
final class CounterCluster implements AutoCloseable {
  static final long KEY = 1;
  static final Table<Counter> COUNTERS = Table.of("counters", Counter.class);
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  public record Counter(long value, String text) {}

  /** How the processor ends after it has written the row. */
  enum Ending {
    RETURN,
    THROW,
    OVERSIZED_RESULT
  }

  final Processor<Counter, Counter> increment =
      Processor.of("increment", 1, Counter.class, Counter.class, this::incrementCounter);
  final SimulatedCluster cluster;

  /** Runs inside the processor, after its write. */
  Runnable executionHook = () -> {};

  int executionCount;

  CounterCluster(long seed, int hostCount, Consumer<GridConfig.Builder> configurer) {
    cluster =
        new SimulatedCluster(
            seed,
            (_, builder) ->
                configurer.accept(
                    builder
                        .addTable(COUNTERS)
                        .addProcessor(increment)
                        .setReleaseDelay(Duration.ofMillis(3))));
    IntStream.range(0, hostCount).forEach(_ -> cluster.addHost(1));
    cluster.startAll();
  }

  CounterCluster(int hostCount) {
    this(1, hostCount, _ -> {});
  }

  PartitionInfo getPartition() {
    int partitionId = cluster.getRunningProcesses().getFirst().getClient().getPartitionId(KEY);
    return Objects.requireNonNull(cluster.findPartition(partitionId));
  }

  SimulatedProcess getPrimary() {
    return Objects.requireNonNull(cluster.findProcess(getPartition().primaryMemberId()));
  }

  /** Returns the primary of the counter's partition, followed by its backups. */
  List<SimulatedProcess> getReplicas() {
    List<SimulatedProcess> replicas = new ArrayList<>(List.of(getPrimary()));
    getPartition().backupMemberIds().forEach(id -> replicas.add(cluster.findProcess(id)));
    return replicas;
  }

  /** Returns the running processes that hold only a copy of the counter. */
  List<SimulatedProcess> getNonReplicas() {
    return cluster.getRunningProcesses().stream().filter(p -> !getReplicas().contains(p)).toList();
  }

  /** Adds a process without replicas to each host. The voter roles move to these processes. */
  List<SimulatedProcess> addVoterProcesses() {
    List<SimulatedProcess> voters =
        cluster.getHosts().stream().map(SimulatedHost::addProcess).toList();
    cluster.startAll();
    cluster.runFor(Duration.ofSeconds(1));
    return voters;
  }

  CompletableFuture<UpdateResult<Counter>> submit(SimulatedProcess caller, Ending ending) {
    return caller.getClient().updateAsync(increment, KEY, new Counter(1, ending.name()));
  }

  /** Starts a put of another row of the counter's routing key. */
  void submitWrite(SimulatedProcess caller, long rowKey, Counter value) {
    Row<Counter> row = COUNTERS.newRow().setKey(rowKey);
    row.set(value);
    var _ = caller.getClient().writeAsync(KEY, row);
  }

  /**
   * Writes so many rows that an empty replica needs a snapshot, and increments the counter to 1.
   */
  void overflowLogTail(SimulatedProcess caller) {
    Counter largeRow = new Counter(0, "x".repeat(8000));
    IntStream.range(2, 150).forEach(key -> submitWrite(caller, key, largeRow));
    assertIncrementReturns(caller, 1);
  }

  List<CompletableFuture<UpdateResult<Counter>>> submitIncrements(
      SimulatedProcess caller, int count) {
    return IntStream.range(0, count).mapToObj(_ -> submit(caller, Ending.RETURN)).toList();
  }

  /** Asserts that the increments return consecutive values from {@code firstValue} on. */
  void assertAppliedInOrder(
      List<CompletableFuture<UpdateResult<Counter>>> futures, long firstValue) {
    long expected = firstValue;
    for (CompletableFuture<UpdateResult<Counter>> future : futures) {
      UpdateResult<Counter> result = cluster.awaitResult(future);
      assertEquals(Outcome.APPLIED, result.outcome(), result.error());
      assertEquals(expected++, Objects.requireNonNull(result.value()).value());
    }
  }

  void assertIncrementReturns(SimulatedProcess caller, long expected) {
    assertAppliedInOrder(submitIncrements(caller, 1), expected);
  }

  /** Asserts that the local copy of every running process becomes fresh with this value. */
  void assertEveryCopyHolds(long expected) {
    cluster.runFor(Duration.ofMillis(1)); // A copy may lag an acknowledgement by this much.
    for (SimulatedProcess process : cluster.getRunningProcesses()) {
      Row<Counter> row = newRow();
      cluster.runUntil(() -> process.getClient().tryRead(KEY, row) != ReadStatus.STALE, TIMEOUT);
      assertEquals(expected, row.get().value(), process.toString());
    }
  }

  /** Stops every member, and waits until all have exited. */
  void stopCluster() {
    getPrimary().stopCluster();
    cluster.runUntil(() -> cluster.getRunningProcesses().isEmpty(), TIMEOUT);
  }

  List<SimulatedProcess> getVoters() {
    return getPrimary().getClusterStatus().members().stream()
        .filter(MemberInfo::isVoter)
        .map(member -> cluster.findProcess(member.memberId()))
        .toList();
  }

  /** Restarts {@code count} coordinators in turn. The election timeout would adapt to pauses. */
  void replaceCoordinators(List<SimulatedProcess> members, int count) {
    for (int index = 0; index < count; index++) {
      cluster.runUntil(
          () ->
              members.stream().map(CounterCluster::getCoordinatorId).distinct().count() == 1
                  && getCoordinatorId(members.getFirst()) != 0,
          TIMEOUT);
      long memberId = getCoordinatorId(members.getFirst());
      SimulatedProcess coordinator = Objects.requireNonNull(cluster.findProcess(memberId));
      coordinator.kill();
      cluster.runUntil(
          () ->
              members.stream()
                  .filter(SimulatedProcess::isRunning)
                  .mapToLong(CounterCluster::getCoordinatorId)
                  .anyMatch(id -> id != 0 && id != memberId),
          TIMEOUT);
      coordinator.start();
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  private static long getCoordinatorId(SimulatedProcess process) {
    return process.getClusterStatus().coordinatorMemberId();
  }

  /** Waits until {@code processes} have given up their coordinator, and confirms the loss. */
  void acceptLoss(List<SimulatedProcess> processes) {
    cluster.runFor(Duration.ofSeconds(2));
    confirmLoss(processes);
  }

  /**
   * Runs one {@code accept-loss}, which must make the cluster healthy. Like the command, it
   * replaces the voters at most once, and then repeats its request, which expires.
   */
  void confirmLoss(List<SimulatedProcess> processes) {
    for (int second = 0; second < 10 && !cluster.isHealthy(); second++) {
      assertTrue(
          second == 0
              || SimulatedOperator.collectReports(processes).stream()
                  .anyMatch(RecoveryReport::hasCoordinator),
          "no coordinator after the recovery of the voters");
      SimulatedOperator.continueLossAcceptance(processes);
      cluster.runFor(Duration.ofSeconds(1));
    }
    cluster.awaitHealth();
  }

  static Row<Counter> newRow() {
    return COUNTERS.newRow().setKey(KEY);
  }

  /** Discards the frames that the running {@code process} receives. */
  static void dropFrames(SimulatedProcess process) {
    dropMessages(process, MessageType.FRAME);
  }

  /** Discards the messages of these types that the running {@code process} receives. */
  static void dropMessages(SimulatedProcess process, Byte... types) {
    Node node = process.getNode();
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      if (!List.of(types).contains(buffer.getByte(offset))) {
        node.onMessage(sourceId, buffer, offset, length);
      }
    });
  }

  static long getStatistic(SimulatedProcess process, String name) {
    return process.getNode().getStatistics().counters().getOrDefault(name, 0L);
  }

  @Override
  public void close() {
    cluster.close();
  }

  private void incrementCounter(
      ProcessorContext context, Value<Counter> arguments, Value<Counter> result) {
    Row<Counter> row = context.getRow(COUNTERS, KEY);
    Counter incremented = new Counter(row.get().value() + arguments.get().value(), "");
    row.set(incremented);
    executionCount++;
    executionHook.run();
    result.set(
        switch (Ending.valueOf(arguments.get().text())) {
          case RETURN -> incremented;
          case THROW -> throw new IllegalStateException("planned failure");
          case OVERSIZED_RESULT -> new Counter(0, "x".repeat(Limits.MAX_RESULT_LENGTH));
        });
  }
}

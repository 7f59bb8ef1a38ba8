package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.fail;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ForwardedReadTest {
  private static final Duration RETENTION = Duration.ofMillis(20);
  private static final Table<CounterCluster.Counter> RECEIPTS =
      Table.ofReplicasOnly("receipts", CounterCluster.Counter.class, RETENTION);

  private final CounterCluster grid =
      new CounterCluster(1, 4, builder -> builder.addTable(RECEIPTS));
  private final SimulatedProcess reader = grid.getNonReplicas().getFirst();

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void readsThatAwaitOnePrimaryDelayNoRetryOfOtherPartitions() {
    long firstKey = findRoutingKey(0);
    SimulatedProcess slowPrimary = grid.cluster.findPrimary(0);
    CounterCluster.dropMessages(slowPrimary, MessageType.READ);
    for (int count = 0; count < 900; count++) {
      var _ = reader.getClient().readAsync(firstKey, RECEIPTS.newRow().setKey(1));
    }
    grid.cluster.runFor(Duration.ofMillis(50));
    SimulatedProcess lastPrimary = grid.cluster.findPrimary(3);
    assertNotEquals(slowPrimary, lastPrimary);

    CounterCluster.dropMessages(lastPrimary, MessageType.READ);
    CompletableFuture<ReadStatus> read =
        reader.getClient().readAsync(findRoutingKey(3), RECEIPTS.newRow().setKey(1));
    grid.cluster.runFor(Duration.ofMillis(10));
    lastPrimary.interceptMessages(lastPrimary.getNode());
    grid.cluster.runFor(Duration.ofMillis(100));

    assertEquals(ReadStatus.ABSENT, read.getNow(ReadStatus.UNAVAILABLE));
  }

  @Test
  void agentLeavesOversizedReadToExecutor() {
    grid.assertIncrementReturns(reader, 1);
    Row<?>[] rows =
        IntStream.range(0, 1000)
            .mapToObj(key -> CounterCluster.COUNTERS.newRow().setKey(key))
            .toArray(Row<?>[]::new);
    List<Runnable> tasks = new ArrayList<>();

    CompletableFuture<ReadStatus> read =
        reader.getNode().getReadForwarder().submit(CounterCluster.KEY, rows, tasks::add);
    grid.cluster.runFor(Duration.ofMillis(100));

    assertFalse(read.isDone());
    assertEquals(1, tasks.size());
    tasks.getFirst().run();
    assertEquals(ReadStatus.PRESENT, read.getNow(ReadStatus.UNAVAILABLE));
  }

  /** Without required backups, the lease outlasts the pause, so the first duty cycle answers. */
  @Test
  void firstReadAfterPauseFindsNoExpiredRow() {
    try (CounterCluster unreplicated =
        new CounterCluster(1, 4, builder -> builder.addTable(RECEIPTS).setRequiredBackups(0))) {
      SimulatedClient client = unreplicated.getNonReplicas().getFirst().getClient();
      Row<CounterCluster.Counter> row = RECEIPTS.newRow().setKey(1);
      row.set(new CounterCluster.Counter(1, ""));
      assertEquals(Outcome.APPLIED, client.write(CounterCluster.KEY, row).outcome());
      assertEquals(ReadStatus.PRESENT, client.read(CounterCluster.KEY, row));

      unreplicated.getPrimary().pause(RETENTION.multipliedBy(3).toNanos());
      unreplicated.cluster.runFor(RETENTION.multipliedBy(2));

      assertEquals(ReadStatus.ABSENT, client.read(CounterCluster.KEY, row));
    }
  }

  @Test
  void callingThreadReadsLateCopyOnceItAdvances() {
    grid.assertIncrementReturns(reader, 1);
    Row<?>[] rows = createAbsentRows();
    dropMessagesUntilStale(rows);
    reader.interceptMessages(reader.getNode());

    ReadForwarder forwarder = reader.getNode().getReadForwarder();
    assertEquals(
        ReadStatus.ABSENT, forwarder.awaitLocalRead(CounterCluster.KEY, rows, this::advanceTime));
  }

  @Test
  void callingThreadWaitsOnlyOnceForStoppedCopy() {
    grid.assertIncrementReturns(reader, 1);
    Row<?>[] rows = createAbsentRows();
    dropMessagesUntilStale(rows);

    ReadForwarder forwarder = reader.getNode().getReadForwarder();
    assertEquals(
        ReadStatus.STALE, forwarder.awaitLocalRead(CounterCluster.KEY, rows, this::advanceTime));
    assertEquals(
        ReadStatus.STALE,
        forwarder.awaitLocalRead(CounterCluster.KEY, rows, _ -> fail("the second read has slept")));
  }

  @Test
  void lateAgentReadsAsOfTheCall() {
    grid.assertIncrementReturns(reader, 1);
    grid.cluster.runFor(Duration.ofSeconds(2));
    Row<?>[] rows = createAbsentRows();
    grid.cluster.runUntil(() -> !isStale(rows), Duration.ofSeconds(1));
    reader.interceptMessages((_, _, _, _) -> {});

    CompletableFuture<ReadStatus> read = reader.getNode().forwardRead(CounterCluster.KEY, rows);
    reader.pause(Duration.ofMillis(20).toNanos());
    grid.cluster.runFor(Duration.ofMillis(30));

    assertEquals(ReadStatus.ABSENT, read.getNow(ReadStatus.UNAVAILABLE));
  }

  private static Row<?>[] createAbsentRows() {
    return new Row<?>[] {CounterCluster.COUNTERS.newRow().setKey(Long.MAX_VALUE)};
  }

  private void dropMessagesUntilStale(Row<?>[] rows) {
    reader.interceptMessages((_, _, _, _) -> {});
    grid.cluster.runUntil(() -> isStale(rows), Duration.ofSeconds(1));
  }

  private boolean isStale(Row<?>[] rows) {
    return reader.getNode().getLocalReader().read(CounterCluster.KEY, rows) == ReadStatus.STALE;
  }

  private boolean advanceTime(long durationNs) {
    grid.cluster.runFor(Duration.ofNanos(durationNs));
    return true;
  }

  private long findRoutingKey(int partitionId) {
    return LongStream.iterate(0, key -> key + 1)
        .filter(key -> reader.getClient().getPartitionId(key) == partitionId)
        .findFirst()
        .orElseThrow();
  }
}

package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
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

  private long findRoutingKey(int partitionId) {
    return LongStream.iterate(0, key -> key + 1)
        .filter(key -> reader.getClient().getPartitionId(key) == partitionId)
        .findFirst()
        .orElseThrow();
  }
}

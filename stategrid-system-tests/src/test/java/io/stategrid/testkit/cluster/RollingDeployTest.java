package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters whose members differ in their schemas, processors and settings. */
final class RollingDeployTest {
  record Count(long value) {}

  record LabeledCount(long value, String label) {}

  private static final int HOST_COUNT = 4;
  private static final int ROUTING_KEY_COUNT = 32;
  private static final Table<Count> OLD_COUNTS = Table.of("counts", Count.class);
  private static final Table<LabeledCount> NEW_COUNTS = Table.of("counts", LabeledCount.class);
  private static final Table<Count> OTHER_COUNTS = Table.of("other", Count.class);
  private static final Processor<Count, Count> ADD_V1 = createAddProcessor(1);
  private static final Processor<Count, Count> ADD_V2 = createAddProcessor(2);

  private TestCluster cluster;
  private long roundCount;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            HOST_COUNT,
            builder -> builder.addTable(OLD_COUNTS).addTable(OTHER_COUNTS).addProcessor(ADD_V1));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rollingRestartUnderLoadFailsNoUpdateAndThenEnablesTheNewProcessor() {
    for (int index = 0; index < HOST_COUNT; index++) {
      Grid caller = cluster.getMember((index + 1) % HOST_COUNT);
      assertFalse(caller.isCallable(ADD_V2));
      UpdateResult<Count> refusal = caller.update(ADD_V2, 0, new Count(1));
      assertEquals(Outcome.NOT_APPLIED, refusal.outcome());
      assertTrue(refusal.error().contains("add version 2 is not registered"), refusal.error());

      AtomicBoolean isRestarted = new AtomicBoolean();
      Runnable load =
          () -> {
            do {
              incrementAll(caller, ADD_V1);
            } while (!isRestarted.get());
          };
      CompletableFuture<Void> loadEnd =
          CompletableFuture.runAsync(load, Thread.ofPlatform().daemon()::start);
      restartMember(index, builder -> builder.addProcessor(ADD_V1).addProcessor(ADD_V2));
      isRestarted.set(true);
      loadEnd.join();
    }
    Grid lastMember = cluster.getMember(HOST_COUNT - 1);
    assertTrue(lastMember.isCallable(ADD_V2));
    incrementAll(lastMember, ADD_V2);
  }

  @Test
  void oldOwnersPreserveAFieldThatANewMemberWithoutPartitionsWrites() {
    Grid newMember =
        restartMember(0, builder -> builder.addTable(NEW_COUNTS).setOwnPartitions(false));
    Grid oldMember = cluster.getMember(1);
    incrementAll(newMember, ADD_V1); // A member that owns nothing needs no processors.
    assertEquals(new LabeledCount(1, ""), newMember.get(NEW_COUNTS, 5, 0).value());

    newMember.put(NEW_COUNTS, 5, 0, new LabeledCount(10, "new"));
    assertEquals(new Count(11), oldMember.update(ADD_V1, 5, new Count(1)).value());
    assertEquals(new Count(11), oldMember.get(OLD_COUNTS, 5, 0).value());
    newMember.update(ADD_V1, 5, new Count(1));
    assertEquals(new LabeledCount(12, "new"), newMember.get(NEW_COUNTS, 5, 0).value());

    long memberId = newMember.getClusterStatus().localMemberId();
    for (PartitionInfo partition : newMember.getClusterStatus().partitions()) {
      assertTrue(partition.primaryMemberId() != memberId, partition.toString());
      assertFalse(partition.backupMemberIds().contains(memberId), partition.toString());
    }
  }

  @Test
  void memberForwardsReadsOfTablesThatItDoesNotCopy() {
    incrementAll(cluster.getMember(1), ADD_V1);
    cluster.getMember(1).put(OTHER_COUNTS, 5, 0, new Count(7));
    Grid grid =
        restartMember(
            0,
            builder ->
                builder.addTable(OTHER_COUNTS).addProcessor(ADD_V1).set("copied_tables", "other"));
    Row<Count> skipped = OLD_COUNTS.newRow();
    Row<Count> copied = OTHER_COUNTS.newRow();
    assertEquals(ReadStatus.STALE, grid.tryRead(5, skipped));
    assertEquals(ReadStatus.PRESENT, grid.read(5, copied, skipped));
    assertEquals(List.of(new Count(7), new Count(1)), List.of(copied.get(), skipped.get()));
    assertEquals(ReadStatus.ABSENT, grid.get(OLD_COUNTS, 5, 1).status());
    incrementAll(grid, ADD_V1);
    assertEquals(new Count(2), grid.get(OLD_COUNTS, 5, 0).value());

    int[] rowCount = {0};
    grid.scanTable(OTHER_COUNTS, (_, _) -> rowCount[0]++);
    assertEquals(1, rowCount[0]);
    assertThrows(IllegalArgumentException.class, () -> grid.scan(5, OLD_COUNTS));
    assertThrows(IllegalArgumentException.class, () -> grid.subscribe(OLD_COUNTS, 5, 1 << 20));
    GridConfig.Builder misspelled = cluster.getConfig(0).toBuilder().set("copied_tables", "otter");
    assertThrows(IllegalArgumentException.class, misspelled::build);
  }

  private Grid restartMember(int index, Consumer<GridConfig.Builder> configurer) {
    cluster.leave(index);
    cluster.reconfigure(index, configurer);
    cluster.restartStoppedMembers();
    return cluster.getMember(index);
  }

  /** Increments the count of every routing key, and asserts that each update applied once. */
  private void incrementAll(Grid caller, Processor<Count, Count> processor) {
    Count expected = new Count(++roundCount);
    IntStream.range(0, ROUTING_KEY_COUNT)
        .mapToObj(routingKey -> caller.updateAsync(processor, routingKey, new Count(1)))
        .toList()
        .forEach(future -> assertEquals(expected, future.join().getValueOrThrow()));
  }

  private static Processor<Count, Count> createAddProcessor(int version) {
    return Processor.of(
        "add",
        version,
        Count.class,
        Count.class,
        (context, arguments, result) -> {
          Row<Count> row = context.getRow(OLD_COUNTS, 0);
          row.set(new Count(row.get().value() + arguments.get().value()));
          result.set(row.get());
        });
  }
}

package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes, leaves and restarts of real members while updates are in flight. */
class FailoverTest {
  record Count(long value) {}

  private static final int UPDATE_COUNT = 4000;
  private static final long ROUTING_KEY = 1;
  private static final Table<Count> COUNTS = Table.of("counts", Count.class);
  private static final Processor<Count, Count> INCREMENT =
      Processor.of(
          "increment",
          1,
          Count.class,
          Count.class,
          (context, arguments, result) -> {
            Row<Count> row = context.getRow(COUNTS, 0);
            row.set(new Count(row.get().value() + arguments.get().value()));
            result.set(row.get());
          });

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory, 3, builder -> builder.addTable(COUNTS).addProcessor(INCREMENT));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void updatesApplyOnceAndInOrderWhenThePrimaryCrashes() {
    assertCountsThroughStop(cluster::crash);
  }

  @Test
  void updatesApplyOnceAndInOrderWhenThePrimaryLeaves() {
    assertCountsThroughStop(cluster::leave);
  }

  @Test
  void stoppingEveryMemberLosesNothing() {
    cluster.getMember(0).update(INCREMENT, ROUTING_KEY, new Count(7));
    for (int index = 0; index < 3; index++) {
      cluster.crash(index);
    }
    cluster.restartStoppedMembers();
    assertEquals(new Count(7), cluster.getMember(2).get(COUNTS, ROUTING_KEY, 0).value());
  }

  @Test
  void closedMemberRefusesWithoutBlocking() {
    Grid grid = cluster.getMember(2);
    cluster.leave(2);
    assertEquals(Outcome.NOT_APPLIED, grid.update(INCREMENT, ROUTING_KEY, new Count(1)).outcome());
    assertEquals(ReadStatus.UNAVAILABLE, grid.get(COUNTS, ROUTING_KEY, 0).status());
  }

  private void assertCountsThroughStop(IntConsumer stop) {
    int primaryIndex = cluster.findPrimaryIndex(ROUTING_KEY);
    Grid caller = cluster.getMember((primaryIndex + 1) % 3);
    List<CompletableFuture<UpdateResult<Count>>> results = new ArrayList<>();
    for (int i = 0; i < UPDATE_COUNT; i++) {
      results.add(caller.updateAsync(INCREMENT, ROUTING_KEY, new Count(1)));
      if (i == UPDATE_COUNT / 2) {
        results.getFirst().join();
        stop.accept(primaryIndex);
      }
    }
    for (int i = 0; i < UPDATE_COUNT; i++) {
      assertEquals(i + 1, results.get(i).join().getValueOrThrow().value());
    }
    cluster.restartStoppedMembers();
    assertEquals(
        new Count(UPDATE_COUNT),
        cluster.getMember(primaryIndex).get(COUNTS, ROUTING_KEY, 0).value());
  }
}

package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import org.opentest4j.AssertionFailedError;

class SecondCrashTest {
  @Test
  @ExpectedToFail(
      value = "Bug 97: the last replica cannot commit until a new backup has loaded its snapshot",
      withExceptions = AssertionFailedError.class)
  void updatesResumeSoonAfterSecondCrashWhileNewBackupLoads() {
    try (CounterCluster grid = new CounterCluster(1, 7, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess caller = prepareLongSnapshots(grid);
      for (int count = 0; count < 2; count++) {
        grid.cluster.runFor(Duration.ofMillis(1500));
        grid.getPrimary().kill();
      }

      assertUpdatesResume(grid, caller);
    }
  }

  @CartesianTest
  void updatesResumeSoonAfterPauseOfLastBackupWhileNewBackupLoads(
      @Values(ints = {500, 2000}) int pauseMs) {
    try (CounterCluster grid = new CounterCluster(1, 7, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess caller = prepareLongSnapshots(grid);
      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofMillis(1500));
      Duration pause = Duration.ofMillis(pauseMs);
      grid.getReplicas().getLast().pause(pause.toNanos());
      grid.cluster.runFor(pause);

      assertUpdatesResume(grid, caller);
      grid.assertIncrementReturns(caller, 3);
    }
  }

  /**
   * Returns a caller without a replica. Dropping the chunks stands for a snapshot that takes
   * seconds, as that of a million rows does.
   */
  private static SimulatedProcess prepareLongSnapshots(CounterCluster grid) {
    List<SimulatedProcess> others = grid.getNonReplicas();
    SimulatedProcess caller = others.getFirst();
    grid.overflowLogTail(caller);
    others.forEach(process -> CounterCluster.dropMessages(process, MessageType.FETCH_CHUNK));
    return caller;
  }

  private static void assertUpdatesResume(CounterCluster grid, SimulatedProcess caller) {
    CompletableFuture<?> update = grid.submit(caller, CounterCluster.Ending.RETURN);
    grid.cluster.runFor(Duration.ofSeconds(2));

    assertTrue(update.isDone(), "the partition is still unavailable");
  }
}

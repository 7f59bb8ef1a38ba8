package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which process of a host becomes its next owner. */
class OwnerChoiceTest {
  @Test
  void replicasOfAKilledOwnerGoToTheSiblingThatWritesNoCopy() {
    try (CounterCluster grid = new CounterCluster(1, 3, config -> config.setPartitionCount(6))) {
      SimulatedProcess owner = grid.getPrimary();
      for (int count = 0; count < 3; count++) {
        owner.getHost().addProcess();
        grid.cluster.startAll();
        grid.cluster.runFor(Duration.ofSeconds(1));
      }
      owner.kill();
      List<SimulatedProcess> readers =
          owner.getHost().getProcesses().stream()
              .filter(
                  process -> process.isRunning() && getStatistic(process, "copies_written") == 0)
              .toList();
      assertEquals(1, readers.size());

      grid.cluster.runUntil(
          () -> readers.getFirst().getNode().getStatistics().primaryPartitionCount() > 0, TIMEOUT);

      assertEquals(0, getStatistic(readers.getFirst(), "copy_imports"));
    }
  }
}

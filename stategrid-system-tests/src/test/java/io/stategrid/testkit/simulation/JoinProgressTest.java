package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.node.JoinProgress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What restarts {@code join_timeout}. */
class JoinProgressTest {
  @Test
  void newMemberIsProgressButItsRestartIsNot() {
    try (SimulatedCluster cluster =
        new SimulatedCluster(1, (_, builder) -> builder.setInitialHostCount(5))) {
      for (int index = 0; index < 3; index++) {
        cluster.addHost(1);
      }
      cluster.getProcesses().forEach(SimulatedProcess::start);
      SimulatedProcess waiting = cluster.getProcesses().getFirst();
      JoinProgress progress = new JoinProgress(waiting.getNode());
      cluster.runFor(Duration.ofSeconds(2));
      assertTrue(progress.pollProgress());
      cluster.runFor(Duration.ofSeconds(1));
      assertFalse(progress.pollProgress());

      SimulatedProcess added = cluster.addHost(1).getProcesses().getFirst();
      added.start();
      cluster.runFor(Duration.ofSeconds(1));
      assertTrue(progress.pollProgress());

      added.kill();
      added.start();
      cluster.runFor(Duration.ofSeconds(1));
      assertFalse(progress.pollProgress());
      assertFalse(waiting.isReady());
    }
  }
}

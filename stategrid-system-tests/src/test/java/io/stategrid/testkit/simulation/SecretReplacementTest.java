package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The procedure in docs/operations.md. */
class SecretReplacementTest {
  private static final String OLD_SECRET = "the old cluster secret";
  private static final String NEW_SECRET = "the new cluster secret";

  private Consumer<GridConfig.Builder> secrets = builder -> builder.setClusterSecret(OLD_SECRET);

  @Test
  void threeRollingRestartsReplaceTheSecretWhileUpdatesContinue() {
    List<Consumer<GridConfig.Builder>> rounds =
        List.of(
            builder -> builder.setClusterSecret(OLD_SECRET).setAcceptedClusterSecret(NEW_SECRET),
            builder -> builder.setClusterSecret(NEW_SECRET).setAcceptedClusterSecret(OLD_SECRET),
            builder -> builder.setClusterSecret(NEW_SECRET));
    try (CounterCluster grid =
        new CounterCluster(1, 3, builder -> secrets.accept(builder.setPartitionCount(3)))) {
      List<SimulatedProcess> processes = grid.cluster.getProcesses();
      long count = 0;
      for (Consumer<GridConfig.Builder> round : rounds) {
        secrets = round;
        for (int index = 0; index < processes.size(); index++) {
          SimulatedProcess caller = processes.get((index + 1) % processes.size());
          var increments = grid.submitIncrements(caller, 20);
          processes.get(index).kill();
          processes.get(index).start();
          grid.assertAppliedInOrder(increments, count + 1);
          grid.cluster.awaitHealth();
          count += increments.size();
          grid.assertEveryCopyHolds(count);
        }
      }
      processes.forEach(SimulatedProcess::kill);
      assertEquals(0, grid.cluster.getCounters().get("transport_foreign_packets"));
    }
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Outcome;
import io.stategrid.Row;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

class ClusterCreationTest {
  @RepeatedTest(20)
  void survivesCrashOfCoordinatorRightAfterFirstUpdate(RepetitionInfo repetition) {
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            repetition.getCurrentRepetition(),
            (_, config) -> config.addTable(COUNTERS).setInitialHostCount(3))) {
      IntStream.range(0, 3).forEach(_ -> cluster.addHost(1));
      List<SimulatedProcess> processes = cluster.getProcesses();
      processes.forEach(SimulatedProcess::start);
      cluster.runUntil(() -> processes.stream().anyMatch(SimulatedProcess::isReady), TIMEOUT);
      SimulatedProcess writer =
          processes.stream().filter(SimulatedProcess::isReady).findFirst().orElseThrow();
      Row<Counter> row = newRow();
      row.set(new Counter(1, ""));
      assertEquals(Outcome.APPLIED, writer.getClient().write(KEY, row).outcome());

      cluster.findProcess(writer.getClusterStatus().coordinatorMemberId()).kill();
      cluster.awaitHealth();

      Row<Counter> stored = newRow();
      cluster.getRunningProcesses().getFirst().getClient().read(KEY, stored);
      assertEquals(row.get(), stored.get());
    }
  }
}

package io.stategrid.scenario.order;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.TestScenarios;
import io.stategrid.scenario.history.MemoryHistory;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.testkit.cluster.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OrderLoadTest {
  /** An unreconciled gateway's reservations would be reported as {@code capacity_leaked}. */
  @Test
  void auditReconcilesOwnGatewayIfItHasNotClosed(@TempDir Path directory) {
    Scenario scenario = TestScenarios.createWithPhases("{duration: 1s, orders: {per_second: 10}}");
    DataSet dataSet = new DataSet(scenario);
    RiskModel model = new RiskModel();
    try (TestCluster cluster =
            TestCluster.start(directory.resolve("data"), 3, model::registerWith);
        OrderLoad orders =
            new OrderLoad(
                new OrderLoad.Setup(scenario, dataSet, 0, 0, directory),
                cluster.getMember(0),
                model,
                new MemoryHistory(dataSet).openRecorder(0, System::nanoTime),
                () -> false)) {
      VenueJournal journal = VenueJournal.openAll(directory).getFirst();
      int orderIndex = journal.addOrder(0, 1, 100);

      orders.auditBooks(false);

      assertEquals(1, journal.getField(orderIndex, VenueJournal.Field.IS_SETTLED));
      assertTrue(journal.isClosed());
    }
  }
}

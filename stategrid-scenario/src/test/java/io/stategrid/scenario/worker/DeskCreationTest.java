package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.definition.TestScenarios;
import io.stategrid.scenario.history.MemoryHistory;
import io.stategrid.scenario.order.OrderLoad;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.testkit.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DeskCreationTest {
  @Test
  void loadsEveryPositionAtCounterZeroWhenLoadersAreLate(@TempDir Path directory)
      throws InterruptedException {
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
      Grid grid = cluster.getMember(0);
      Thread deskCreator = Thread.ofPlatform().daemon().start(orders::createDesks);
      deskCreator.join(Duration.ofSeconds(1));

      for (int index = 0; index < scenario.topology().getProcessCount(); index++) {
        new DataLoader(grid, scenario, dataSet, index).loadShare();
      }
      deskCreator.join();

      Map<Long, Integer> countsBySequence = new HashMap<>();
      grid.scanTable(
          Position.TABLE,
          (_, row) -> countsBySequence.merge(row.getLong(Position.SEQUENCE), 1, Integer::sum));
      assertEquals(Map.of(0L, dataSet.getPositionCount()), countsBySequence);
      assertTrue(new OrderChecker(grid).isListed(0));
    }
  }
}

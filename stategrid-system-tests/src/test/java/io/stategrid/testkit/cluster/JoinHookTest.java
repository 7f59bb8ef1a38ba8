package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.risk.RiskModel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class JoinHookTest {
  @TempDir Path directory;

  @Test
  void joinReturnsAfterUpgradeOfRiskModel() {
    try (TestCluster cluster = TestCluster.start(directory, 3, new RiskModel()::registerWith);
        Grid grid = Grid.join(createClient(cluster).build())) {
      assertTrue(grid.getClusterValue("risk.old_orders_expiry_ms") > 0);
    }
  }

  @Test
  void failedHookStopsMember() {
    try (TestCluster cluster = TestCluster.start(directory, 3, _ -> {})) {
      AtomicReference<Grid> member = new AtomicReference<>();
      GridException failure = new GridException("injected by the test");
      GridConfig config =
          createClient(cluster)
              .addJoinHook(grid -> {
                member.set(grid);
                throw failure;
              })
              .build();
      assertSame(failure, assertThrows(GridException.class, () -> Grid.join(config)));
      member.get().getTermination().join();
    }
  }

  private GridConfig.Builder createClient(TestCluster cluster) {
    return cluster.getMember(0).getConfig().toBuilder()
        .setOwnPartitions(false)
        .setHostName("client")
        .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
        .setDataDirectory(directory.resolve("client"));
  }
}

package io.stategrid.testkit.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Table;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import io.stategrid.testkit.upgrade.UpgradeTest.Desk;
import io.stategrid.testkit.upgrade.UpgradeTest.Region;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Released directories hold no declarations, so their owners must agree on the first (I17). */
class FirstCatalogTest {
  record InsertedDesk(String name, int floor, Region region, int traderCount) {}

  private static final Table<Desk> DESKS = Table.of("desks", Desk.class);
  private static final Desk STORED_DESK = new Desk("Zürich", Region.EUROPE, 12, 0.25, true);

  private final RiskModel model = new RiskModel();

  @TempDir Path directory;

  @Test
  void oneOwnerNeitherDecidesALayoutNorExpiresARow() throws Exception {
    try (ReleasedDirectories cluster =
        new ReleasedDirectories("f4c13b4/process_crash-kill.zip", directory)) {
      UnaryOperator<GridConfig.Builder> right =
          builder -> model.registerWith(builder).addTable(DESKS);
      UnaryOperator<GridConfig.Builder> wrong =
          builder ->
              new RiskModel(Duration.ofMillis(1))
                  .registerWith(builder)
                  .addTable(Table.of("desks", InsertedDesk.class));
      for (EmbeddedGrid member : cluster.startMembers(List.of(wrong, right, right))) {
        String message = assertThrows(GridException.class, member::awaitReady).getMessage();
        for (String part :
            List.of(
                "host-0", "name, int floor", "name, enum", "retention=1ms", "retention=604800s")) {
          assertTrue(message.contains(part), message);
        }
      }

      Grid grid = cluster.restartMembers(right).getFirst();
      assertEquals(STORED_DESK, grid.get(DESKS, 7, "desk-0").value());
      TradeArguments resent = new TradeArguments(1, 40, 10_0000, "execution-1", "order-1");
      assertEquals(
          RiskStatus.DUPLICATE, grid.update(model.getTradeProcessor(), 1, resent).value().status());
    }
  }

  @Test
  void storedTableNeedsADeclarationOrAnOperator() throws Exception {
    try (ReleasedDirectories cluster =
        new ReleasedDirectories("f4c13b4/fsync-stop.zip", directory)) {
      UnaryOperator<GridConfig.Builder> withoutDesks = model::registerWith;
      List<EmbeddedGrid> members =
          cluster.startMembers(
              List.of(
                  withoutDesks,
                  withoutDesks,
                  builder -> withoutDesks.apply(builder).setJoinTimeout(Duration.ofSeconds(2))));
      // Each call waits for the short timeout, until the coordinator has heard all three.
      String expected = "ids [" + DESKS.getId() + "]";
      String message = "";
      for (int attempt = 0; attempt < 30 && !message.contains(expected); attempt++) {
        message = assertThrows(GridException.class, members.getLast()::awaitReady).getMessage();
      }
      assertTrue(message.contains(expected), message);
      assertEquals(List.of(), GridAdmin.getCatalog(cluster.createCommandConfig()).tables());

      GridAdmin.ignoreTable(cluster.createCommandConfig(), DESKS.getId());
      members.getFirst().awaitReady();

      Grid grid =
          cluster.restartMembers(builder -> model.registerWith(builder).addTable(DESKS)).getFirst();
      assertEquals(STORED_DESK, grid.get(DESKS, 7, "desk-0").value());
    }
  }
}

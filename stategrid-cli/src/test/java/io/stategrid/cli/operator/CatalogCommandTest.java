package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands against a cluster whose retention and shared settings are not the defaults. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CatalogCommandTest {
  @TempDir Path directory;
  private final int memberPort = TestProcesses.findFreeAddresses(1).getFirst().getPort();
  private OperatedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    RiskModel model = new RiskModel(Duration.ofHours(3));
    cluster =
        new OperatedCluster(
            directory,
            3,
            builder -> model.registerWith(builder).setDurability(Durability.PROCESS_CRASH));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commandsThatJoinFitTheClusterAndLeaveItsCatalogUnchanged() throws IOException {
    Result catalog = cluster.runCommand("catalog", "list");
    catalog.assertMatches(
        0, "durability=process_crash", "@DecimalPlaces(4) long markPrice", "retention=10800s");
    Path file =
        Files.writeString(
            directory.resolve("positions.csv"),
            "book,instrument,quantity,mark_price,limit\n7,1,30,2.5,1000\n");
    Path exported = directory.resolve("exported.csv");

    cluster.runCommand("import", file).assertMatches(0);
    cluster.runCommand("get", 7, 1).assertMatches(0, "quantity=30");
    cluster.runCommand("export", exported).assertMatches(0);
    cluster.runCommand("status").assertMatches(0);

    assertTrue(Files.readString(exported).contains("7,1,30,2.5"), Files.readString(exported));
    assertEquals(catalog, cluster.runCommand("catalog", "list"));
  }

  @Test
  void memberJoinsOnlyWithTheRetentionInForce() throws InterruptedException {
    runMember().assertMatches(2, "retention=604800s", "retention=10800s");
    cluster
        .runCommand("catalog", "set-retention", "2d", "risk.trades", "risk.execution")
        .assertMatches(2, "table=risk.execution is not among");
    cluster
        .runCommand("catalog", "set-retention", "2d", "risk.closed_orders")
        .assertMatches(2, "no member could declare");
    assertEquals(-1, cluster.runCommand("catalog", "list").text().indexOf("retention=172800s"));
    cluster
        .runCommand(
            "catalog",
            "set-retention",
            "2d",
            "risk.executions",
            "risk.trades",
            "risk.reports",
            "risk.execution_log")
        .assertMatches(0, "Table risk.reports has retention=2d");
    runMember("--execution-retention=3h").assertMatches(2, "retention=10800s", "retention=172800s");

    CompletableFuture<Result> member =
        CompletableFuture.supplyAsync(
            () -> runMember("--execution-retention=2d"), Thread.ofPlatform()::start);
    cluster.waitForOutput("is safe", "safe-to-stop", "host-3");
    cluster.runCommand("stop").assertMatches(0, "4 members");
    member.join().assertMatches(0, "CLUSTER_STOPPED");
  }

  @Test
  void statusNamesARetiredProcessorThatIsStillCalled() throws InterruptedException {
    Grid grid = cluster.members.getMember(0);
    String name = RiskModel.SET_HALTED.getName();
    cluster
        .runCommand("catalog", "retire", name, "--version=99")
        .assertMatches(2, "not in the catalog");
    cluster.runCommand("catalog", "retire", name).assertMatches(0, "is retired");
    while (grid.isCallable(RiskModel.SET_HALTED)) {
      Thread.sleep(5);
    }

    assertEquals(
        Outcome.NOT_APPLIED,
        grid.update(RiskModel.SET_HALTED, 7, new HaltArguments(true)).outcome());
    cluster.runCommand("status").assertMatches(1, name, "is retired");
    cluster.runCommand("catalog", "list").assertMatches(0, "retired processor " + name);

    cluster.runCommand("catalog", "reinstate", name).assertMatches(0, "is not retired");
    while (!grid.isCallable(RiskModel.SET_HALTED)) {
      Thread.sleep(5);
    }
    cluster.runCommand("status").assertMatches(0);
  }

  private Result runMember(String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "member",
                "--set=host_name=host-3",
                "--set=partition_count=8",
                "--set=durability=process_crash",
                "--set=bind_address=127.0.0.1:" + memberPort,
                "--set=data_directory=" + directory.resolve("data-3"),
                "--set=shared_memory_directory=" + directory));
    arguments.addAll(List.of(options));
    return cluster.runCommand(arguments.toArray());
  }
}

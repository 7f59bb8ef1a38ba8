package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.HaltArguments;
import io.stategrid.risk.LoadResult;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class ClusterCommandsTest {
  private static final long BOOK = 42;

  @TempDir Path directory;
  private OperatedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new OperatedCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void showsLoadedClusterAndStopsItWithoutLoss() throws InterruptedException {
    cluster.startTrading(BOOK);
    cluster
        .waitForOutput("routing key 42", "status")
        .assertMatches(
            0,
            "3 members",
            "Unavailable: none",
            "Without a backup: none",
            "Hosts not safe to stop: none",
            "coordinator",
            "  writer\n");
    JsonNode json = new JsonMapper().readTree(cluster.runCommand("status", "--json").text());
    assertEquals(
        8, json.findValues("primary_partition_count").stream().mapToInt(JsonNode::asInt).sum());
    assertEquals(3, json.findValues("copy_lag_ns").size());
    cluster.runCommand("safe-to-stop", "host-1", "--wait").assertMatches(0, "is safe");
    cluster.runCommand("safe-to-stop", "typo").assertMatches(1, "no member has hostName=typo");
    cluster.runCommand("accept-loss").assertMatches(0, "No partition waits");
    long tradeCount = cluster.stopTrading();

    cluster.runCommand("stop").assertMatches(0, "the cluster has stopped");
    for (int index = 0; index < 3; index++) {
      Grid grid = cluster.members.getMember(index);
      assertEquals(TerminationCause.CLUSTER_STOPPED, grid.getTermination().join());
      assertEquals(ReadStatus.UNAVAILABLE, grid.get(Position.TABLE, BOOK, 0).status());
      cluster.members.leave(index);
    }
    cluster.runCommand("status", "--timeout=200ms").assertMatches(2, "no member at");
    cluster.members.restartStoppedMembers();
    cluster.runCommand("get", BOOK, 99).assertMatches(0, "quantity=" + tradeCount / 100 + " ");
    cluster.runCommand("get", BOOK, 100).assertMatches(1, "instrument 100: absent");
  }

  @Test
  void refusesWrongSecretAndSecretOnCommandLine() throws IOException {
    cluster
        .runCommand("stop", "--set", "cluster_secret=0123456789abcdef")
        .assertMatches(2, "--secret-file");
    Files.writeString(cluster.secretFile, "another secret for tests");
    cluster.runCommand("stop").assertMatches(2, "authentication failed");
    assertEquals(Outcome.APPLIED, createBook().outcome());
  }

  @Test
  void explainsOutageAndAcceptsLossOnlyWithConfirmation() throws InterruptedException {
    assertEquals(Outcome.APPLIED, createBook().outcome());
    cluster.members.crash(2);
    cluster.waitForOutput("no majority", "safe-to-stop", "host-1").assertMatches(1, "NOT safe");
    cluster.waitForOutput("Hosts not safe to stop: host-0, host-1\n", "status");
    cluster.members.crash(1);
    cluster
        .waitForOutput("NO COORDINATOR", "status")
        .assertMatches(1, "  down  ", "Unavailable: partitions 0-7", "Without a backup: partition");
    cluster.members.restartStoppedMembers();

    for (int index = 1; index < 3; index++) {
      cluster.members.crash(index);
      FileTrees.deleteTree(cluster.members.getConfig(index).getDataDirectory());
    }
    CompletableFuture<Void> restart =
        CompletableFuture.runAsync(
            cluster.members::restartStoppedMembers, Thread.ofPlatform()::start);
    cluster.waitForOutput("NO COORDINATOR", "status").assertMatches(1);
    Result preview = cluster.runCommand("accept-loss", "--confirm=yes");
    preview.assertMatches(1, "may be missing", "Nothing has changed");
    assertFalse(restart.isDone());

    String code = preview.text().substring(preview.text().lastIndexOf(' ')).strip();
    cluster.runCommand("accept-loss", "--confirm", code).assertMatches(0, "available again");
    restart.join();
    Result status = cluster.runCommand("status");
    status.assertMatches(0, "Unavailable: none");
    assertFalse(status.text().contains("has not been admitted"), status.text());
    assertEquals(Outcome.APPLIED, createBook().outcome());
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:", ""})
  void runsMemberUntilClusterStops(String metricsHost) throws InterruptedException, IOException {
    int port = TestProcesses.findFreeAddresses(1).getFirst().getPort();
    int metricsPort = TestProcesses.findFreeAddresses(1).getFirst().getPort();
    CompletableFuture<Result> member =
        CompletableFuture.supplyAsync(
            () ->
                cluster.runCommand(
                    "member",
                    "--metrics-address=" + metricsHost + metricsPort,
                    "--set=host_name=host-3",
                    "--set=partition_count=8",
                    "--set=bind_address=127.0.0.1:" + port,
                    "--set=data_directory=" + directory.resolve("data-3"),
                    "--set=shared_memory_directory=" + directory),
            Thread.ofPlatform()::start);
    cluster.waitForOutput("is safe", "safe-to-stop", "host-3");
    URI metricsUri = URI.create("http://127.0.0.1:" + metricsPort + "/metrics");
    while (!fetchText(metricsUri).contains("stategrid_members_up 4.0")) {
      Thread.sleep(100);
    }
    cluster.runCommand("stop").assertMatches(0, "4 members");
    member.join().assertMatches(0, "CLUSTER_STOPPED");
  }

  @Test
  void getShowsHeadroomAboveLargestAmount() {
    Grid grid = cluster.members.getMember(0);
    grid.update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(Long.MAX_VALUE));
    grid.update(
        OperatedCluster.MODEL.getTradeProcessor(),
        BOOK,
        new TradeArguments(7, 200, 1_0000, "e", ""));

    cluster
        .runCommand("get", BOOK)
        .assertMatches(0, "buy_headroom=922337203685277.5807 sell_headroom=922337203685677.5807");
  }

  @Test
  void getExplainsWhyBookCannotTrade() {
    Grid grid = cluster.members.getMember(0);
    cluster.runCommand("get", BOOK).assertMatches(1, "rejected, because the book has no limit");
    grid.update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(100_0000));
    grid.update(
        OperatedCluster.MODEL.getTradeProcessor(),
        BOOK,
        new TradeArguments(7, 30, 1_0000, "e", ""));
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(7, 1_0000, 1));
    grid.update(RiskModel.RESERVE_ORDER, BOOK, new OrderArguments(7, 20, 1_0000, "buy"));
    grid.update(RiskModel.RESERVE_ORDER, BOOK, new OrderArguments(7, -5, 1_0000, "sell"));
    grid.update(RiskModel.RESERVE, BOOK, new AmountArguments(1_0000));
    cluster.runCommand("get", BOOK).assertMatches(0, "buy_headroom=49.0000 sell_headroom=124.0000");
    grid.update(RiskModel.MARK, BOOK, new MarkArguments(8, 0, 1));
    cluster
        .runCommand("get", BOOK, 7, 8)
        .assertMatches(0, "mark_price=1.0000 version", "mark_price=0.0000 (no valid mark");
    grid.update(RiskModel.SET_HALTED, BOOK, new HaltArguments(true));
    cluster.runCommand("get", BOOK).assertMatches(0, "rejected, because the book is halted");
  }

  @Test
  void getShowsMarkWhoseAgeIsUnknownToItsPartition() {
    Grid grid = cluster.members.getMember(0);
    createBook();
    int futureSeconds = (int) Instant.now().plusSeconds(3600).getEpochSecond();
    grid.put(
        Position.TABLE,
        BOOK,
        7,
        new Position(0, 1_0000, 0, 0, 0, new byte[0], futureSeconds, true, true));

    assertEquals(
        RiskStatus.NO_VALID_MARK,
        grid.update(RiskModel.RESERVE_ORDER, BOOK, new OrderArguments(7, -1, 1_0000, "sell"))
            .value()
            .status());
    cluster.runCommand("get", BOOK, 7).assertMatches(0, "mark_price=1.0000 (no valid mark");
  }

  /** Returns an empty text while nothing listens at {@code uri}. */
  private static String fetchText(URI uri) throws IOException {
    try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    } catch (ConnectException refused) {
      return "";
    }
  }

  private UpdateResult<LoadResult> createBook() {
    return cluster.members.getMember(0).update(RiskModel.CREATE_BOOK, BOOK, new AmountArguments(1));
  }
}

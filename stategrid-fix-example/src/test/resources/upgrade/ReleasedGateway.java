package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.Order;
import io.stategrid.risk.RiskStatus;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/**
 * Runs three members and GatewayMain of a release as processes, trades as ReleaseUpgradeTest
 * expects, and ends them. Arguments: RELEASE_CHECKOUT DIRECTORY COMP_ID stop|kill.
 */
public class ReleasedGateway {
  static final String SEEDS = "127.83.71.1:27400,127.83.71.2:27400,127.83.71.3:27400";
  static final long PRICE = 10_0000;

  static Path checkout;
  static Path directory;
  static Venue venue;
  static GatewayProcess gateway;

  public static void main(String[] arguments) throws Exception {
    checkout = Path.of(arguments[0]);
    directory = Path.of(arguments[1]);
    venue = new Venue(arguments[2], new Ledger());
    try {
      runRelease(arguments[3].equals("kill"));
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }
    new VenueArchive(
            venue.clock.getTimeMs(),
            venue.session.getSequenceNumbers(),
            venue.ledger,
            venue.reports)
        .writeFile(directory);
  }

  static void runRelease(boolean isKilled) throws Exception {
    boolean hasInit =
        Files.exists(
            checkout.resolve(
                "stategrid-cli/target/classes/io/stategrid/cli/operator/InitCommand.class"));
    List<Process> members = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String file =
          writeSettings("host-" + index, SEEDS.split(",")[index], "data-" + index, directory);
      ProcessBuilder command = createCommand("member", "--settings", file);
      if (!hasInit) {
        command.command().add("--set=create_cluster=true");
      }
      members.add(command.start());
    }
    Thread.sleep(8000);
    if (hasInit) {
      runCommand("init");
    }
    importPositions();

    String file =
        writeSettings(
            "gateway",
            "127.83.71.4:27400",
            "gateway",
            Files.createDirectory(directory.resolve("memory")));
    Path sessionFile =
        GatewayDriver.writeSessionFile(directory, venue.session, List.of(42L, 43L, 44L));
    gateway =
        new GatewayProcess(
            createJvm(
                "stategrid-fix-example",
                "io.stategrid.fix.GatewayMain",
                file,
                sessionFile.toString()));
    gateway.startGateway();
    answerStatementRequests();
    tradeBooks();

    // The order is reserved and stored, but the venue never processes it. From d56f4e6f on, the
    // gateway refuses orders while it is logged out.
    boolean hasStatements = venue.statementRequestCount > 0;
    if (hasStatements) {
      submitUnsentOrder();
      venue.session.exchangeHeartbeat();
      assertEquals("D", venue.session.pollRequest().getType());
    }
    if (isKilled) {
      venue.session.breakConnection();
    } else {
      venue.session.logOut();
    }
    Thread.sleep(1500);
    if (!hasStatements) {
      submitUnsentOrder();
    }
    if (isKilled) {
      gateway.killGateway(0, () -> {});
      members.forEach(Process::destroyForcibly);
    } else {
      gateway.stopGateway();
      runCommand("stop");
    }
    for (Process member : members) {
      member.waitFor();
    }
  }

  static void answerStatementRequests() throws Exception {
    for (int roundIndex = 0; roundIndex < 30; roundIndex++) {
      venue.exchangeMessages();
      venue.sendPendingReplies(venue.pendingReplies.size());
      Thread.sleep(100);
    }
  }

  static void submitUnsentOrder() throws Exception {
    assertEquals(RiskStatus.APPLIED, gateway.submitOrder(new Order("unsent", 42, 7, 11, PRICE)));
  }

  /** The position of book 44 includes a trade from before the gateway's first session. */
  static void importPositions() throws Exception {
    venue.clock.shiftTime(Duration.ofHours(-2));
    venue.fillOrder(venue.ledger.addOrder("imported", 44, 7, 200, PRICE), 200, PRICE);
    venue.clock.shiftTime(Duration.ofHours(2));
    venue.session.setSequenceNumbers(new FixAcceptor.SequenceNumbers(1, 1));
    venue.reports.clear();
    List<String> rows = new ArrayList<>(List.of("book,instrument,quantity,mark_price,limit"));
    for (long book = 42; book <= 44; book++) {
      for (long instrument = 7; instrument <= 9; instrument++) {
        long quantity = venue.ledger.sumQuantity(book, instrument, Long.MAX_VALUE);
        rows.add("%d,%d,%d,10,10000".formatted(book, instrument, quantity));
      }
    }
    Files.write(directory.resolve("positions.csv"), rows);
    runCommand("import", "positions.csv");
  }

  static void tradeBooks() throws Exception {
    LedgerOrder canceled = submitOrder("canceled", 42, 7, 100);
    venue.correctTrade(venue.fillOrder(canceled, 40, PRICE), 30, PRICE);
    venue.endOrder(canceled, "4");
    venue.fillOrder(submitOrder("partial", 42, 7, -50), 10, 10_5000);
    submitOrder("working", 42, 8, 70);
    LedgerOrder busted = submitOrder("busted", 42, 8, -60);
    venue.bustTrade(venue.fillOrder(busted, 25, PRICE));

    LedgerOrder replaced = submitOrder("original", 43, 7, 80);
    LedgerOrder filled = submitOrder("first", 43, 8, 20);
    venue.fillOrder(replaced, 5, PRICE);
    venue.replaceOrder(replaced, "replaced", 115, 10_2500);
    venue.fillOrder(replaced, 15, 9_5000);
    venue.replaceOrder(filled, "filled", 35, PRICE);
    venue.fillOrder(filled, 35, PRICE);
    LedgerOrder foreign = venue.ledger.addOrder("foreign", 43, 8, -90, PRICE);
    foreign.isGoodTillCancel = true;
    venue.reportOrder(foreign, "0");
    venue.fillOrder(foreign, 12, PRICE);
    LedgerOrder manual = venue.ledger.addOrder(null, 43, 7, 45, PRICE);
    venue.reportOrder(manual, "0");
    venue.fillOrder(manual, 3, PRICE);

    venue.fillOrder(submitOrder("later", 44, 7, 10), 4, PRICE);
    venue.exchangeMessages();
  }

  static LedgerOrder submitOrder(String id, long book, long instrument, long quantity)
      throws Exception {
    venue.exchangeMessages();
    assertEquals(
        RiskStatus.APPLIED, gateway.submitOrder(new Order(id, book, instrument, quantity, PRICE)));
    venue.exchangeMessages();
    return venue.ledger.findOrder(id);
  }

  /** The file is valid both as YAML and as properties. */
  static String writeSettings(
      String host, String address, String dataDirectory, Path memoryDirectory) throws Exception {
    List<String> lines =
        List.of(
            "cluster_name: upgrade",
            "partition_count: 2",
            "initial_host_count: 3",
            "seeds: " + SEEDS,
            "host_name: " + host,
            "bind_address: " + address,
            "data_directory: " + directory.resolve(dataDirectory),
            "shared_memory_directory: " + memoryDirectory);
    return Files.write(directory.resolve(host + ".yaml"), lines).toString();
  }

  static void runCommand(String... arguments) throws Exception {
    ProcessBuilder command = createCommand(arguments);
    command.command().addAll(List.of("--settings", "host-0.yaml"));
    assertEquals(0, command.start().waitFor(), arguments[0]);
  }

  static ProcessBuilder createCommand(String... arguments) {
    return createJvm("stategrid-cli", "io.stategrid.cli.Main", arguments)
        .redirectOutput(ProcessBuilder.Redirect.INHERIT);
  }

  static ProcessBuilder createJvm(String module, String mainClass, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED");
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-XX:-UsePerfData");
    command.add(
        "--class-path=%1$s/*:%1$s/lib/*".formatted(checkout.resolve(module).resolve("target")));
    command.add(mainClass);
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }
}

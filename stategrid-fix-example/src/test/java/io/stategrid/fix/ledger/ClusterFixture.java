package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.cli.Main;
import io.stategrid.fix.GatewayMain;
import io.stategrid.risk.SourceProbe;
import io.stategrid.testkit.cluster.TestCluster;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three members for each test class. Each test has its own venue, gateway and books. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ClusterFixture {
  private static final AtomicLong LAST_BOOK = new AtomicLong();
  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = TestCluster.start(clusterDirectory, 3, SourceProbe::registerWithModel);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The books do not exist in the grid yet, and the gateway is not started. */
  TradingSystem createSystem(int bookCount) throws IOException {
    List<Long> books = Stream.generate(LAST_BOOK::incrementAndGet).limit(bookCount).toList();
    Venue venue = new Venue("LEDGER" + books.getFirst(), new Ledger());
    return new TradingSystem(cluster.getMember(0), venue, books, directory);
  }

  GatewayDriver createGatewayProcess(TradingSystem system) throws IOException {
    List<String> settings = new ArrayList<>(getClusterSettings());
    settings.add(
        "bind_address=127.0.0.1:" + TestProcesses.findFreeAddresses(1).getFirst().getPort());
    settings.add("host_name=" + system.venue.session.getCompId());
    settings.add("data_directory=" + directory.resolve("gateway"));
    settings.add("shared_memory_directory=" + directory);
    Path gridFile = Files.write(directory.resolve("grid.properties"), settings);
    ProcessBuilder command =
        TestProcesses.createJvm(GatewayMain.class, gridFile, system.sessionFile);
    // The JVM would write its warnings between the gateway's replies.
    command.command().add(1, "-Xlog:disable");
    return new GatewayProcess(command);
  }

  /** Replaces the books' quantities with their true ones at {@code cutoffMs}. */
  void overwritePositions(List<LedgerBook> books, long cutoffMs) throws IOException {
    importPositions(
        books,
        cutoffMs,
        "--overwrite",
        "--as-of=" + Instant.ofEpochMilli(cutoffMs),
        "--omitted-books=keep");
  }

  /** Runs {@code stategrid import} on a file with each execution before {@code cutoffMs}. */
  void importPositions(List<LedgerBook> books, long cutoffMs, String... options)
      throws IOException {
    List<String> rows = new ArrayList<>(List.of("book,instrument,quantity,mark_price,limit"));
    for (LedgerBook book : books) {
      for (long instrument : LedgerBook.INSTRUMENTS) {
        rows.add(
            "%d,%d,%d,%s,%s"
                .formatted(
                    book.id,
                    instrument,
                    book.getQuantityBefore(instrument, cutoffMs),
                    VenueMessages.formatPrice(book.getMark(instrument)),
                    VenueMessages.formatPrice(book.limit)));
      }
    }
    Path file = Files.write(Files.createTempFile(directory, "positions", ".csv"), rows);
    List<String> arguments = new ArrayList<>(List.of("import", file.toString()));
    arguments.addAll(List.of(options));
    runCommand(arguments.toArray(String[]::new));
  }

  static void runCommand(String... command) {
    List<String> arguments = new ArrayList<>(List.of(command));
    getClusterSettings().forEach(setting -> arguments.add("--set=" + setting));
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    assertEquals(0, exitCode, output::toString);
  }

  private static List<String> getClusterSettings() {
    GridConfig seed = cluster.getConfig(0);
    return List.of(
        "cluster_name=" + seed.getClusterName(),
        "partition_count=" + seed.getPartitionCount(),
        "seeds=127.0.0.1:" + seed.getBindAddress().getPort(),
        "join_timeout=60s",
        "update_timeout=60s",
        "read_timeout=60s");
  }
}

package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.cli.Main;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.DecisionLog;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The book EQ-1 of the desk Equities has a mark of 2 in instrument 7. */
@Timeout(180)
class AuditCommandTest {
  private static final long PRICE = 20_000;

  private OperatedCluster cluster;
  private Grid grid;
  private long book;
  private int primaryIndex;
  private Path archive;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new OperatedCluster(directory);
    archive = directory.resolve("archive");
    book = new Registry(cluster.members.getMember(0)).registerBook("EQ-1");
    primaryIndex = cluster.members.findPrimaryIndex(book);
    grid = cluster.members.getMember((primaryIndex + 1) % 3);
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(1_000_000 * PRICE))
        .getValueOrThrow();
    grid.update(RiskModel.MARK, book, new MarkArguments(7, PRICE, 0)).getValueOrThrow();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void signalReportsNoUnavailablePartition() throws Exception {
    Process audit =
        TestProcesses.createJvm(
                Main.class,
                "audit",
                archive,
                "--settings=" + archive.resolveSibling("settings.yaml"),
                "--secret-file=" + cluster.secretFile)
            .start();
    try {
      assertEquals("Archiving to " + archive, audit.inputReader().readLine());
      audit.toHandle().destroy();
      assertEquals("", audit.inputReader().readAllAsString());
    } finally {
      audit.destroyForcibly().waitFor();
    }
  }

  @Test
  void createsPrivateDirectoryAndRefusesFile() throws IOException {
    cluster.runCommand("audit", archive, "--once").assertMatches(0);
    assertEquals(
        "rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(archive)));
    cluster.runCommand("audit", archive.resolve("lock")).assertMatches(2, "is not a directory");
  }

  @Test
  void explainsOrdersBeforeAndAfterArchiving() throws Exception {
    RiskControls controls = new RiskControls(grid);
    RiskScope desk = RiskScope.ofDesk(new Registry(grid).registerDesk("Equities"));
    controls.changeLimits(desk, new LimitChange().addBooks(List.of(book)).setNetLimit(500 * PRICE));
    OrderChecker checker = new OrderChecker(grid);
    checker.reserveOrder(book, new OrderArguments(7, 501, PRICE, "large \"é\""));
    checker.openAllowance(book, "gateway-1", 10 * PRICE);
    while (checker.tryReserve(book, 7, -3, 15_000, "FIX.4.4:A->B/small") != RiskStatus.APPLIED) {
      Thread.sleep(1);
    }
    checker.closeAllowance(book);
    controls.haltScope(desk, "margin", true);
    LimitChange manyLimits = new LimitChange();
    LongStream.range(0, 1000).forEach(instrument -> manyLimits.setPositionLimit(instrument, 9));
    IntStream.range(0, 5).forEach(_ -> controls.changeLimits(RiskScope.ofBook(book), manyLimits));

    cluster
        .runCommand("explain", "EQ-1", "small")
        .assertMatches(
            0,
            "accepted from an allowance",
            "quantity=-3 price=1.5 caller=gateway-1",
            "mark=2 exposure=0 worst_net=20 net_limit=2000000");
    cluster.runCommand("audit", archive, "--once").assertMatches(0, "Archived 12 records.");
    cluster.runCommand("explain", "EQ-1", "small").assertMatches(1, "search them with --archive");
    cluster
        .runCommand("explain", "EQ-1", "large \"é\"", "--archive", archive)
        .assertMatches(
            0,
            "Z reserved",
            "refused as LIMIT_EXCEEDED by desk=Equities: worstNet=1002 exceeds netLimit=1000");
    assertEquals(
        List.of("limit_change net=1000", "books_added EQ-1", "reduce_only_halt margin"),
        readRecords("").stream()
            .map(record ->
                record.get("kind").asString()
                    + " "
                    + record.path("detail").asString("")
                    + record.path("reason").asString(""))
            .toList());
    assertTrue(readRecords("EQ-1").getLast().get("detail").asString().endsWith("position=999=9"));
  }

  @Test
  void archivesEachRecordOnceThroughItsOwnCrashesAndFailover() throws Exception {
    reserveOrders(0, 300);
    cluster.runCommand("audit", archive, "--once").assertMatches(0, "Archived 301 records.");
    Properties checkpoint = new Properties();
    checkpoint.load(new StringReader(Files.readString(archive.resolve("checkpoint.properties"))));
    long clusterId = Long.parseUnsignedLong(checkpoint.getProperty("cluster"), 16);
    assertThrows(
        IllegalArgumentException.class, () -> new DecisionArchive(archive, clusterId + 1, 0));

    // A crash after the sync and before the deletion, and then one in the middle of an append.
    reserveOrders(300, 400);
    try (DecisionArchive crashed = new DecisionArchive(archive, clusterId, 0)) {
      DecisionLog.Batch batch = new DecisionLog(grid).readBatch(book, crashed.getCursor(book), 50);
      crashed.appendLines(
          new DecisionFormat(new Registry(grid)).formatBatch(book, batch),
          Map.of(book, batch.end()));
    }
    Path file = DecisionArchive.listFiles(archive).getLast();
    Files.writeString(
        file, "{\"book\":\"EQ-1\",\"number\":401}\n{\"book", StandardOpenOption.APPEND);

    Thread archiver = Thread.ofPlatform().start(() -> cluster.runCommand("audit", archive));
    reserveOrders(400, 3000);
    while (new DecisionLog(grid).readBatch(book, DecisionLog.Cursor.START, 1).archivedCount()
        < 500) {
      Thread.sleep(10);
    }
    cluster.runCommand("audit", archive, "--once").assertMatches(2, "another 'stategrid audit'");
    cluster.members.crash(primaryIndex);
    reserveOrders(3000, 3500);
    while (new DecisionLog(grid).readBatch(book, DecisionLog.Cursor.START, 1).archivedCount()
        < 3501) {
      Thread.sleep(10);
    }
    archiver.interrupt();
    archiver.join();

    List<JsonNode> records = readRecords("EQ-1");
    assertEquals(
        LongStream.range(0, 3501).boxed().toList(),
        records.stream().map(record -> record.get("number").asLong()).toList());
    assertEquals(
        IntStream.range(0, 3500).mapToObj(index -> "o" + index).toList(),
        records.stream().skip(1).map(record -> record.get("order").asString()).toList());
  }

  @Test
  void explainReadsCompressedFilesAndNamesWhatItHasNotSearched() throws IOException {
    reserveOrders(0, 3);
    cluster.runCommand("audit", archive, "--once").assertMatches(0);
    Path file = DecisionArchive.listFiles(archive).getFirst();
    Path compressed = archive.resolve("decisions-2020-01-01.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      Files.copy(file, output);
    }
    Files.delete(file);

    Result found = cluster.runCommand("explain", "EQ-1", "o1", "--archive", archive);
    found.assertMatches(0, "Z reserved");
    assertFalse(found.text().contains("not searched"), found.text());
    Files.move(compressed, archive.resolve("decisions-2020-01-01.jsonl.zst"));
    cluster
        .runCommand("explain", "EQ-1", "o1", "--archive", archive)
        .assertMatches(1, "Skipped ", ".zst", "numbers=[0-3] were not searched");
  }

  @Test
  void refusesSecondDirectoryUnlessItReplacesTheFirst() {
    Path second = archive.resolveSibling("second");
    cluster.runCommand("audit", archive, "--once").assertMatches(0);
    reserveOrders(0, 3);

    cluster.runCommand("audit", second, "--once").assertMatches(2, "--replace-archive");
    cluster
        .runCommand("audit", second, "--once", "--replace-archive")
        .assertMatches(0, "Archived 3 records.");
    cluster.runCommand("audit", archive, "--once").assertMatches(2, "another directory");
  }

  @Test
  void stopsOnceAnotherProcessArchivesToCopyOfItsDirectory() throws IOException {
    Path copy = Files.createDirectory(archive.resolveSibling("copy"));
    cluster.runCommand("audit", archive, "--once").assertMatches(0);
    Files.copy(archive.resolve("checkpoint.properties"), copy.resolve("checkpoint.properties"));

    cluster
        .runCommandWithAction(
            "Archiving to",
            () -> {
              cluster.runCommand("audit", copy, "--once").assertMatches(0);
              reserveOrders(0, 3);
            },
            "audit",
            archive,
            "--once")
        .assertMatches(2, "has started on a copy of");

    cluster.runCommand("audit", copy, "--once").assertMatches(0, "Archived 3 records.");
  }

  private void reserveOrders(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .mapToObj(index ->
            grid.updateAsync(
                RiskModel.RESERVE_ORDER, book, new OrderArguments(7, 1, PRICE, "o" + index)))
        .toList()
        .forEach(result -> assertEquals(Outcome.APPLIED, result.join().outcome()));
  }

  private List<JsonNode> readRecords(String bookName) throws IOException {
    List<JsonNode> records = new ArrayList<>();
    for (Path file : DecisionArchive.listFiles(archive)) {
      Files.readAllLines(file).forEach(line -> records.add(JsonMapper.shared().readTree(line)));
    }
    return records.stream()
        .filter(record -> record.get("book").asString().equals(bookName))
        .toList();
  }
}

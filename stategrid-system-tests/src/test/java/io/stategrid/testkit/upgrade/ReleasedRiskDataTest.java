package io.stategrid.testkit.upgrade;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.cli.Main;
import io.stategrid.cli.query.RowWriter.Format;
import io.stategrid.cli.query.TableQuery;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.AllowanceControls;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.Halt;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.OrderDecision;
import io.stategrid.risk.OrderReport;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskControls;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import io.stategrid.risk.RiskStatus;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens the data directories, the backup, the export and the audit archive that {@code
 * ReleasedRiskCluster.java} in the test resources stored with release 0.4. The archive's directory
 * {@code rows} has that release's scan of each table. Never regenerate it with a later commit.
 */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit injects the directory, and extractArchive sets the rest.
class ReleasedRiskDataTest {
  private interface TableScanner {
    String scanAsJson(String tableName) throws IOException;
  }

  private final RiskModel model = new RiskModel();
  private final List<InetSocketAddress> newAddresses = TestProcesses.findFreeAddresses(2);
  private final List<EmbeddedGrid> newMembers = new ArrayList<>();
  private ReleasedDirectories released;

  @TempDir Path directory;

  @BeforeEach
  void extractArchive() throws IOException {
    released = new ReleasedDirectories("d56f4e6f/risk.zip", directory);
  }

  @AfterEach
  void haltMembers() {
    released.close();
    newMembers.forEach(EmbeddedGrid::halt);
  }

  @Test
  void directoriesHaveEveryRowAndEnforceTheirLimits() throws IOException {
    Grid grid =
        released
            .restartMembers(builder -> model.registerWith(builder).setPartitionCount(2))
            .getFirst();
    EmbeddedGrid reader = released.startReader();
    Catalog catalog =
        reader.callAgent(reader.getNode().getHostCopy().getPrimaries()::getClusterState).catalog();
    assertReleasedRows(tableName -> {
      StringWriter json = new StringWriter();
      new TableQuery(
              TableQuery.findTable(catalog, tableName), OptionalLong.empty(), Format.JSON, json)
          .scanReplicas(reader, _ -> {});
      return json.toString();
    });
    assertReleasedControls(grid);

    Registry registry = new Registry(grid);
    long book = registry.getBookId("EQ-LDN");
    Instrument future = registry.getInstrument("FDAX");
    Reconciler venue = new Reconciler(grid, model, "venue");
    OrderReport resentTrade =
        OrderReport.builderForEncodedNumbers(ReportType.TRADE, future.id(), true)
            .setOrder("venue/a")
            .setVenueOrderId("Va")
            .setTotals(4_0000, 6_0000)
            .setExecution("20270108", "e1", 4_0000, future.encodePrice(new BigDecimal(100)))
            .setTimeMs(1_799_571_316_402L)
            .setResent(true)
            .build();
    assertEquals(RiskStatus.DUPLICATE, venue.applyReport(book, resentTrade).status());
    assertEquals(15_0000, grid.get(OpenOrder.TABLE, book, "venue/b").getValueOrThrow().quantity());

    // The desk's long worst case is 75,250 of EQ-LDN, and less than 2,500 of LOCAL.
    long localBook = registry.getBookId("LOCAL");
    Instrument share = registry.getInstrument("ACME");
    grid.update(RiskModel.MARK, localBook, new MarkArguments(share, BigDecimal.TEN, 0));
    OrderChecker checker = new OrderChecker(grid);
    assertEquals(1, new AllowanceControls(grid).listAllowances(localBook).size());
    OrderDecision refusal = checker.reserveOrder(localBook, createOrder(share, 7500, "large"));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, refusal.status(), refusal::toString);
    assertEquals(RiskScope.ofDesk(registry.getDeskId("Equities")), refusal.scope());
    assertEquals(
        RiskStatus.APPLIED,
        checker.reserveOrder(localBook, createOrder(share, 100, "within-limit")).status());
    assertEquals(
        RiskStatus.HALTED,
        checker.reserveOrder(registry.getBookId("HALTED"), createOrder(share, 1, "h")).status());
  }

  @Test
  void backupRestoresEveryRowAndTheAuditArchiveExplainsItsOrders() throws IOException {
    startNewMembers();
    runCommand("init", "--from-backup", directory.resolve("backup"));

    assertReleasedRows(tableName -> runCommand("scan", tableName, "--json"));
    String archived =
        runCommand("explain", "EQ-LDN", "venue/refused", "--archive", directory.resolve("audit"));
    assertTrue(archived.contains("refused as POSITION_LIMIT_EXCEEDED by book=EQ-LDN"), archived);
    String stored = runCommand("explain", "LOCAL", "local-1");
    assertTrue(stored.contains("accepted from an allowance"), stored);
  }

  @Test
  void exportImportsWithItsLimitsFile() {
    startNewMembers();
    runCommand("init");
    runCommand("import", directory.resolve("export.csv"), "--drop-orders-and-executions");

    newMembers.getFirst().awaitReady();
    assertReleasedControls(newMembers.getFirst());
  }

  private static void assertReleasedControls(Grid grid) {
    Registry registry = new Registry(grid);
    RiskControls controls = new RiskControls(grid);
    long book = registry.getBookId("EQ-LDN");
    // 100 ACME at 10, and 5 FDAX at 100 EUR with a multiplier of 25 and an FX rate of 1.1.
    assertEquals(
        14_750_0000L,
        grid.get(BookExposure.TABLE, book, BookExposure.KEY).getValueOrThrow().exposure());
    assertEquals(
        Map.of(registry.getInstrument("FDAX").id(), 40_0000L), controls.listPositionLimits(book));
    assertEquals(RiskScope.ofDesk(registry.getDeskId("Equities")), controls.findParent(book));
    assertEquals(
        List.of("feed is stale"),
        listHaltReasons(controls, RiskScope.ofDesk(registry.getDeskId("Macro"))));
    assertEquals(
        List.of("review"),
        listHaltReasons(controls, RiskScope.ofBook(registry.getBookId("HALTED"))));
  }

  private static List<String> listHaltReasons(RiskControls controls, RiskScope scope) {
    return controls.listHalts(scope).stream().map(Halt::reason).toList();
  }

  /** A row may have further components than the release's. */
  private void assertReleasedRows(TableScanner scanner) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.list(directory.resolve("rows"))) {
      files = paths.toList();
    }
    assertFalse(files.isEmpty());
    for (Path file : files) {
      Map<String, JsonNode> expectedRows = parseRows(Files.readString(file));
      if (expectedRows.isEmpty()) {
        continue;
      }
      String tableName = file.getFileName().toString().replace(".json", "");
      Map<String, JsonNode> actualRows = parseRows(scanner.scanAsJson(tableName));
      expectedRows.forEach((key, expectedRow) -> {
        JsonNode actualRow = actualRows.get(key);
        String context = "table=%s key=%s".formatted(tableName, key);
        assertNotNull(actualRow, context);
        for (String name : expectedRow.propertyNames()) {
          if (!name.equals("row_version")) {
            assertEquals(expectedRow.get(name), actualRow.get(name), context + " column=" + name);
          }
        }
      });
    }
  }

  private static Map<String, JsonNode> parseRows(String json) {
    Map<String, JsonNode> rows = new HashMap<>();
    for (JsonNode row : JsonMapper.shared().readTree(json)) {
      rows.put(row.get("routing_key") + "/" + row.get("row_key"), row);
    }
    return rows;
  }

  private static OrderArguments createOrder(Instrument instrument, long quantity, String id) {
    return new OrderArguments(instrument, new BigDecimal(quantity), BigDecimal.TEN, id);
  }

  private void startNewMembers() {
    for (InetSocketAddress address : newAddresses) {
      GridConfig config =
          model
              .registerWith(GridConfig.builder())
              .setClusterName("new")
              .setHostName("new-" + newMembers.size())
              .setBindAddress(address)
              .setSeeds(newAddresses)
              .setInitialHostCount(2)
              .setPartitionCount(3)
              .setReadTimeout(Duration.ofSeconds(60))
              .setDataDirectory(directory.resolve("new-" + newMembers.size()))
              .setSharedMemoryDirectory(directory)
              .build();
      newMembers.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
    }
  }

  /** Runs a command on the new cluster, asserts its exit code of 0, and returns its output. */
  private String runCommand(Object... arguments) {
    String seeds =
        String.join(",", newAddresses.stream().map(SettingParser::formatAddress).toList());
    String[] line =
        Stream.concat(
                Stream.of(arguments).map(Object::toString),
                Stream.of("--set=cluster_name=new", "--set=seeds=" + seeds))
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errors, true))
            .execute(line);
    assertEquals(0, exitCode, () -> output.toString() + errors);
    return output.toString();
  }
}

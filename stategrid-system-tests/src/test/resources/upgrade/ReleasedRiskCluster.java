import io.stategrid.*;
import io.stategrid.cli.Main;
import io.stategrid.risk.*;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/**
 * Runs three hosts of commit d56f4e6f, and stores what ReleasedRiskDataTest expects: each kind of
 * risk row, a scan of each table, an export, a backup and an audit archive. Argument: DIRECTORY.
 */
public class ReleasedRiskCluster {
  static final RiskModel MODEL = new RiskModel();
  static final String SEEDS = "127.83.71.1:27400,127.83.71.2:27400,127.83.71.3:27400";
  static final String TRADE_DATE = "20270108";

  static Path directory;
  static Grid grid;
  static Registry registry;
  static Instrument future;

  public static void main(String[] arguments) throws Exception {
    directory = Path.of(arguments[0]);
    List<CompletableFuture<Grid>> joins =
        IntStream.range(0, 3)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> Grid.join(createConfig(index)), Thread.ofPlatform()::start))
            .toList();
    GridAdmin.createCluster(createConfig(0));
    joins.forEach(CompletableFuture::join);
    grid = joins.getFirst().join();
    registry = new Registry(grid);

    importPositions();
    setLimits();
    OrderChecker checker = new OrderChecker(grid);
    reportTrades(checker);
    runCommand("audit", directory.resolve("audit"), "--once");
    reportSpread();
    reserveFromAllowance(checker);
    runCommand("halt", "--desk=Macro", "--reason=feed is stale", "--reduce-only");
    runCommand("halt", "--book=HALTED", "--reason=review");
    runCommand("export", directory.resolve("export.csv"));
    runCommand("backup", directory.resolve("backup"));
    Path rowDirectory = Files.createDirectory(directory.resolve("rows"));
    for (Table<?> table : grid.getConfig().getTables()) {
      try (PrintWriter output =
          new PrintWriter(rowDirectory.resolve(table.getName() + ".json").toFile())) {
        runCommandWithOutput(output, "scan", table.getName(), "--json");
      }
    }
    runCommand("stop");
    System.exit(0);
  }

  static GridConfig createConfig(int index) {
    return MODEL
        .registerWith(GridConfig.builder())
        .setClusterName("upgrade")
        .setHostName("host-" + index)
        .setBindAddress(SEEDS.split(",")[index])
        .set("seeds", SEEDS)
        .setPartitionCount(2)
        .setInitialHostCount(3)
        .setDataDirectory(directory.resolve("data-" + index))
        .setSharedMemoryDirectory(directory)
        .build();
  }

  static void importPositions() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("positions.csv"),
            """
            book,instrument,quantity,mark_price,limit,currency,multiplier,fx_rate
            EQ-LDN,FDAX,2,100.5,1000000,EUR,25,1.08
            EQ-LDN,ACME,100,10,,USD,1,
            SPREADS,ACME,0,10,50000,USD,1,
            SPREADS,BETA,0,20,,USD,1,
            LOCAL,ACME,10,10,100000,USD,1,
            HALTED,ACME,5,10,1000,USD,1,
            """);
    runCommand(
        "import",
        file,
        "--base-currency=USD",
        "--name=morning",
        "--overwrite",
        "--as-of=" + Instant.now().minusSeconds(3600));
    future = registry.getInstrument("FDAX");
    try (PricePublisher publisher = new PricePublisher(grid)) {
      Thread.sleep(500);
      publisher.publishFxRate("EUR", new BigDecimal("1.10"));
      publisher.publishPrice(future, new BigDecimal("100"));
      publisher.awaitDelivery(Duration.ofSeconds(10));
    }
  }

  static void setLimits() {
    runCommand(
        "set-limit",
        "--book=EQ-LDN",
        "--gross=900000",
        "--max-order=200000",
        "--collar=5%",
        "--position=FDAX=40");
    runCommand("set-limit", "--desk=Equities", "--add-books=EQ-LDN,LOCAL", "--net=150000");
    runCommand("set-limit", "--desk=Macro", "--add-books=SPREADS", "--gross=70000");
    runCommand("set-limit", "--firm", "--add-books=HALTED", "--gross=5000000");
  }

  /** Order a is filled by 3 after a correction and a bust. Order b has a pending replacement. */
  static void reportTrades(OrderChecker checker) {
    long book = registry.getBookId("EQ-LDN");
    Reconciler venue = resumeSource(book);
    for (String id : List.of("a", "b", "c")) {
      requireAccepted(checker.reserveOrder(book, createOrder(future, 10, "venue/" + id)));
      applyReport(venue, book, createReport(ReportType.DELAYED_STATUS, future, id, 0, 10));
    }
    applyReport(venue, book, createExecution(ReportType.TRADE, "e1", 4, 4));
    applyReport(venue, book, createExecution(ReportType.TRADE, "e2", 2, 6));
    applyReport(
        venue, book, createExecution(ReportType.CORRECTION, "e3", 3, 5).setReferenceId("e1"));
    applyReport(venue, book, createExecution(ReportType.BUST, "e4", 2, 3).setReferenceId("e2"));
    applyReport(venue, book, createReport(ReportType.STATUS, future, "c", 0, 0));
    requireAccepted(checker.reserveReplacement(book, createOrder(future, 15, "venue/b"), "b2"));
    checker.reserveOrder(book, createOrder(future, 30, "venue/refused"));
  }

  /** The summary and the first of two legs are booked. */
  static void reportSpread() {
    long book = registry.getBookId("SPREADS");
    Reconciler venue = resumeSource(book);
    Instrument spread = registry.getInstrument("BETA");
    Instrument leg = registry.getInstrument("ACME");
    applyReport(
        venue, book, createReport(ReportType.STATUS, spread, "s", 0, 10).setSummary(2, 10_0000));
    applyReport(
        venue,
        book,
        createReport(ReportType.TRADE, spread, "s", 4, 6)
            .setSummary(2, 10_0000)
            .setExecution(TRADE_DATE, "s1", 4_0000, spread.encodePrice(BigDecimal.TEN)));
    applyReport(
        venue,
        book,
        createReport(ReportType.TRADE, leg, "s", 4, 6)
            .setLeg(10_0000)
            .setExecution(TRADE_DATE, "s2", 4_0000, leg.encodePrice(BigDecimal.TEN)));
  }

  /** The allowance stays open, as a killed holder's does. */
  static void reserveFromAllowance(OrderChecker checker) throws InterruptedException {
    long book = registry.getBookId("LOCAL");
    checker.openAllowance(book, "trader", 5000_0000L);
    OrderArguments order =
        new OrderArguments(
            registry.getInstrument("ACME"), BigDecimal.TEN, BigDecimal.TEN, "local-1");
    while (checker.tryReserve(book, order) != RiskStatus.APPLIED) {
      Thread.sleep(10);
    }
    checker.awaitRecords(book);
  }

  static Reconciler resumeSource(long book) {
    Reconciler venue = new Reconciler(grid, MODEL, "venue");
    Statement statement = new Statement(System.currentTimeMillis(), List.of(), List.of());
    requireApplied(venue.applyStatement(book, venue.beginStatement(book), statement).status());
    return venue;
  }

  static OrderArguments createOrder(Instrument instrument, long quantity, String id) {
    return new OrderArguments(instrument, new BigDecimal(quantity), new BigDecimal(100), id);
  }

  static OrderReport.Builder createReport(
      ReportType type, Instrument instrument, String id, long filledQuantity, long leavesQuantity) {
    return OrderReport.builderForEncodedNumbers(type, instrument.id(), true)
        .setOrder("venue/" + id)
        .setClientOrderId(id)
        .setVenueOrderId("V" + id)
        .setTotals(filledQuantity * 1_0000, leavesQuantity * 1_0000)
        .setOrderPrice(instrument.encodePrice(new BigDecimal(100)))
        .setTimeMs(System.currentTimeMillis());
  }

  static OrderReport.Builder createExecution(
      ReportType type, String executionId, long quantity, long filledQuantity) {
    return createReport(type, future, "a", filledQuantity, 10 - filledQuantity)
        .setExecution(
            TRADE_DATE, executionId, quantity * 1_0000, future.encodePrice(new BigDecimal(100)));
  }

  static void applyReport(Reconciler venue, long book, OrderReport.Builder report) {
    requireApplied(venue.applyReport(book, report.build()).status());
  }

  static void requireAccepted(OrderDecision decision) {
    requireApplied(decision.status());
  }

  static void requireApplied(RiskStatus status) {
    if (status != RiskStatus.APPLIED) {
      throw new IllegalStateException("status=" + status);
    }
  }

  static void runCommand(Object... arguments) {
    runCommandWithOutput(new PrintWriter(System.out, true), arguments);
  }

  static void runCommandWithOutput(PrintWriter output, Object... arguments) {
    String[] line =
        Stream.concat(
                Stream.of(arguments).map(Object::toString),
                Stream.of("--set=cluster_name=upgrade", "--set=seeds=" + SEEDS))
            .toArray(String[]::new);
    if (Main.createCommandLine().setOut(output).execute(line) != 0) {
      System.exit(1);
    }
  }
}

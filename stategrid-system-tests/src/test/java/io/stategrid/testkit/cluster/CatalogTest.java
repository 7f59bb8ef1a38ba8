package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ClusterCatalog;
import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Members and calls that disagree with the catalog, through the public API (I17). */
final class CatalogTest {
  record Limit(long maximum, long used) {}

  record InsertedLimit(long maximum, long warningLevel, long used) {}

  record AppendedLimit(long maximum, long used, long warningLevel) {}

  record Amount(long amount, long price) {}

  record ReorderedAmount(long price, long amount) {}

  private static final long BOOK = 42;
  private static final Table<Limit> LIMITS = Table.of("limits", Limit.class);
  private static final Table<Amount> IDS =
      Table.ofReplicasOnly("ids", Amount.class, Duration.ofHours(24));
  private static final Processor<Amount, Amount> RESERVE =
      Processor.of(
          "reserve",
          1,
          Amount.class,
          Amount.class,
          (context, arguments, _) -> {
            Row<Limit> row = context.getRow(LIMITS, 0);
            row.set(new Limit(row.get().maximum(), row.get().used() + arguments.get().amount()));
            if (row.get().used() > row.get().maximum()) {
              context.reject();
            }
          });

  /** None of them may access the rows of {@link #LIMITS}, or rows of its own. */
  private static final List<Table<?>> UNDECLARED_TABLES =
      List.of(
          Table.of("limit", Limit.class),
          Table.ofReplicasOnly("limits", Limit.class),
          Table.of("limits", InsertedLimit.class),
          Table.of("limits", AppendedLimit.class));

  /** Deletes a row of the undeclared table whose index is the amount. */
  private static final Processor<Amount, Amount> DELETE_UNDECLARED =
      Processor.of(
          "delete",
          1,
          Amount.class,
          Amount.class,
          (context, arguments, _) ->
              context.getRow(UNDECLARED_TABLES.get((int) arguments.get().amount()), 0).delete());

  private TestCluster cluster;
  private Grid grid;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = TestCluster.start(directory, 3, CatalogTest::registerOriginal);
    grid = cluster.getMember(0);
    grid.put(LIMITS, BOOK, 0, new Limit(100, 90));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesEachConflictingBuildOfAnOwnerAndKeepsTheLimit() {
    cluster.leave(2);
    assertRefused(
        builder -> builder.addTable(Table.of("limits", InsertedLimit.class)),
        "limits(long maximum, long warningLevel, long used)",
        "limits(long maximum, long used)");
    assertRefused(
        builder ->
            builder.addProcessor(
                Processor.of("reserve", 1, ReorderedAmount.class, Amount.class, (_, _, _) -> {})),
        "arguments (long price, long amount)",
        "arguments (long amount, long price)");
    assertRefused(
        builder -> builder.addTable(Table.ofReplicasOnly("ids", Amount.class, Duration.ofHours(1))),
        "retention=3600s",
        "retention=86400s");
    assertRefused(
        builder -> builder.set("max_staleness", "500ms"),
        "max_staleness=500ms",
        "max_staleness=1ms");

    cluster.reconfigure(2, CatalogTest::registerOriginal);
    cluster.restartStoppedMembers();
    assertEquals(Outcome.REJECTED, reserveAmount(cluster.getMember(2), 60).outcome());
    assertEquals(new Limit(100, 90), cluster.getMember(2).get(LIMITS, BOOK, 0).value());
  }

  @Test
  void refusesUndeclaredTableAndProcessorInEveryEntryPoint() {
    for (int index = 0; index < UNDECLARED_TABLES.size(); index++) {
      assertEveryEntryPointThrows(UNDECLARED_TABLES.get(index));
      UpdateResult<Amount> result = grid.update(DELETE_UNDECLARED, BOOK, new Amount(index, 0));
      assertEquals(Outcome.REJECTED, result.outcome());
      assertTrue(result.error().contains("addTable"), result.error());
    }
    Processor<ReorderedAmount, Amount> reordered =
        Processor.of("reserve", 1, ReorderedAmount.class, Amount.class, (_, _, _) -> {});
    UpdateResult<Amount> result = grid.update(reordered, BOOK, new ReorderedAmount(5, 1));

    assertFalse(grid.isCallable(reordered));
    assertEquals(Outcome.NOT_APPLIED, result.outcome());
    assertTrue(result.error().contains("(long price, long amount)"), result.error());
    assertEquals(new Limit(100, 90), grid.get(LIMITS, BOOK, 0).value());
  }

  @Test
  void memberWithoutProcessorsStopsNoCallAndOwnsPartitionsOnceTheyAreRetired() {
    cluster.leave(2);
    cluster.reconfigure(2, _ -> {});
    cluster.restartStoppedMembers();
    Grid reader = cluster.getMember(2);

    assertEquals(Outcome.APPLIED, reserveAmount(grid, 1).outcome());
    assertEquals(Outcome.APPLIED, reserveAmount(reader, 2).outcome());
    assertEquals(new Limit(100, 93), reader.get(LIMITS, BOOK, 0).value());
    assertEquals(0, reader.getStatistics().primaryPartitionCount());
    assertProblem(reader, MemberProblem.Kind.NOT_AN_OWNER, "[delete version 1, reserve version 1]");

    GridAdmin.retireProcessor(cluster.getConfig(0), "delete");
    GridAdmin.retireProcessor(cluster.getConfig(0), "reserve", 1);
    TestCluster.waitUntil("a primary", () -> reader.getStatistics().primaryPartitionCount() > 0);
    assertEquals(Outcome.NOT_APPLIED, reserveAmount(reader, 1).outcome());
    assertProblem(reader, MemberProblem.Kind.PROCESSOR_MISSING, "reserve version 1 is retired");
  }

  @Test
  void listsAndChangesTheCatalog() {
    GridConfig config = cluster.getConfig(1);
    GridAdmin.setRetention(config, "ids", Duration.ofDays(5));
    GridAdmin.retireProcessor(config, "delete");
    GridAdmin.retireProcessor(config, "reserve");
    GridAdmin.reinstateProcessor(config, "reserve", 1);

    String amountLayout = "(long amount, long price)";
    assertEquals(
        new ClusterCatalog(
            Map.of(
                "durability", "fsync",
                "max_read_lead", "0s",
                "max_staleness", "1ms",
                "owners_per_host", "1"),
            List.of(
                new ClusterCatalog.TableEntry("ids", false, Duration.ofDays(5), amountLayout),
                new ClusterCatalog.TableEntry("limits", true, null, "(long maximum, long used)")),
            List.of(
                new ClusterCatalog.ProcessorEntry("delete", 1, true, amountLayout, amountLayout),
                new ClusterCatalog.ProcessorEntry(
                    "reserve", 1, false, amountLayout, amountLayout))),
        GridAdmin.getCatalog(config));
    assertThrows(IllegalArgumentException.class, () -> GridAdmin.retireProcessor(config, "reserv"));
    assertThrows(
        IllegalArgumentException.class, () -> GridAdmin.retireProcessor(config, "reserve", 0));
    assertThrows(
        IllegalArgumentException.class,
        () -> GridAdmin.setRetention(config, "limits", Duration.ofDays(1)));
    assertThrows(
        IllegalArgumentException.class, () -> GridAdmin.setRetention(config, "ids", Duration.ZERO));
  }

  @Test
  void changedRetentionAppliesToStoredRowsAndToLaterOnes() throws InterruptedException {
    Amount amount = new Amount(1, 2);
    grid.put(IDS, BOOK, "stored", amount);
    GridAdmin.setRetention(cluster.getConfig(0), "ids", Duration.ofMillis(50));
    TestCluster.waitUntil(
        "the expiry", () -> grid.get(IDS, BOOK, "stored").status() == ReadStatus.ABSENT);

    GridAdmin.setRetention(cluster.getConfig(0), "ids", Duration.ofHours(24));
    // The restart ends only once every member has a later state than the change.
    cluster.leave(2);
    cluster.restartStoppedMembers();
    grid.put(IDS, BOOK, "later", amount);
    Thread.sleep(300);
    assertEquals(amount, grid.get(IDS, BOOK, "later").value());
    assertEquals(ReadStatus.ABSENT, grid.get(IDS, BOOK, "stored").status());
  }

  private <T> void assertEveryEntryPointThrows(Table<T> table) {
    Row<T> row = table.newRow();
    Row<?>[] rows = {LIMITS.newRow(), row};
    T value = table.getSchema().newValue().get();
    try (UpdateSession session = grid.openSession(1)) {
      List<Executable> calls =
          List.of(
              () -> grid.get(table, BOOK, 0),
              () -> grid.get(table, BOOK, "key"),
              () -> grid.tryRead(BOOK, row),
              () -> grid.tryRead(BOOK, rows),
              () -> grid.read(BOOK, rows),
              () -> grid.readAsync(BOOK, rows),
              () -> grid.put(table, BOOK, 0, value),
              () -> grid.putAsync(table, BOOK, "key", value),
              () -> grid.delete(table, BOOK, 0),
              () -> grid.deleteAsync(table, BOOK, "key"),
              () -> session.tryPut(BOOK, row, 1),
              () -> grid.scan(BOOK, table),
              () -> grid.scanPartition(0, table),
              () -> grid.scanTable(table, (_, _) -> {}),
              () -> grid.subscribe(table, BOOK, 1 << 20),
              () -> grid.subscribeToTable(table, 1 << 20));
      for (Executable call : calls) {
        String message = assertThrows(IllegalArgumentException.class, call).getMessage();
        assertTrue(message.contains("addTable") && message.contains(table.getName()), message);
      }
    }
    ScanResult scan = grid.scan(BOOK, LIMITS);
    assertThrows(IllegalArgumentException.class, () -> scan.forEachRow(table, (_, _) -> {}));
  }

  private void assertRefused(
      Consumer<GridConfig.Builder> configurer, String declared, String recorded) {
    cluster.reconfigure(2, configurer);
    String message = assertThrows(GridException.class, cluster::restartStoppedMembers).getMessage();
    assertTrue(message.contains(declared) && message.contains(recorded), message);
  }

  private static void assertProblem(Grid member, MemberProblem.Kind kind, String expectedPart) {
    List<MemberProblem> problems = member.getStatistics().problems();
    assertTrue(
        problems.stream()
            .anyMatch(
                problem -> problem.kind() == kind && problem.message().contains(expectedPart)),
        problems.toString());
  }

  private static UpdateResult<Amount> reserveAmount(Grid caller, long amount) {
    return caller.update(RESERVE, BOOK, new Amount(amount, 0));
  }

  private static void registerOriginal(GridConfig.Builder builder) {
    builder.addTable(LIMITS).addTable(IDS).addProcessor(RESERVE).addProcessor(DELETE_UNDECLARED);
  }
}

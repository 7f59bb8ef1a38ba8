package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Limits;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.internal.backup.AgentCaller;
import io.stategrid.internal.backup.BackupReader;
import io.stategrid.internal.backup.BackupWriter;
import io.stategrid.internal.backup.PartitionReader;
import io.stategrid.internal.backup.Restorer;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.CreationStatus;
import io.stategrid.internal.node.JoinProgress;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The production backup and restore, with faults at the points where they wait. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit injects the directory, and each test starts a cluster.
class OnlineBackupTest {
  public record Cell(long value, String text) {}

  public record Clocks(long partitionTimeMs, long lastRebootTimeMs, long lossEpoch) {}

  private static final int ACCOUNT_COUNT = 8;
  private static final int CELL_COUNT = 48;
  private static final String PADDING = "x".repeat(6000);
  private static final Table<Cell> TOTALS = Table.of("totals", Cell.class);
  private static final Table<Cell> CELLS = Table.ofReplicasOnly("cells", Cell.class);
  private static final Table<Cell> IDS =
      Table.ofReplicasOnly("ids", Cell.class, Duration.ofHours(24));

  /** Adds 1 to an account's total and to one of its cells, which span several chunks. */
  private static final Processor<Cell, Cell> DEPOSIT =
      Processor.of("deposit", 1, Cell.class, Cell.class, OnlineBackupTest::applyDeposit);

  private static final Processor<Cell, Clocks> READ_CLOCKS =
      Processor.of(
          "read_clocks",
          1,
          Cell.class,
          Clocks.class,
          (context, _, result) ->
              result.set(
                  new Clocks(
                      context.getPartitionTimeMs(),
                      context.getLastRebootTimeMs(),
                      context.getLossEpoch())));

  @TempDir Path directory;
  private final long[] acknowledgedTotals = new long[ACCOUNT_COUNT];
  private SimulatedCluster cluster;
  private SimulatedProcess operator;
  private Runnable waitHook = () -> {};
  private Runnable callHook = () -> {};
  private int depositCount;
  private int inFlightCount;

  private final AgentCaller caller =
      new AgentCaller() {
        @Override
        public <T extends @Nullable Object> T callAgent(Supplier<T> task) {
          callHook.run();
          return task.get();
        }

        @Override
        public void awaitProgress() {
          waitHook.run();
          cluster.runFor(Duration.ofMillis(1));
        }
      };

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void restoresEachPartitionAtOneVersionThroughPacketLossAndFailovers(int seed) throws IOException {
    startSourceCluster(seed);
    fillCells();
    long[] minTotals = acknowledgedTotals.clone();
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(30_000, 200_000, 0.03, 0.02, 0.05, 2_000_000));
    Runnable crashHook = createCrashHook(seed);
    waitHook =
        () -> {
          crashHook.run();
          if (inFlightCount < 16) {
            submitDeposit();
            submitDeposit();
          }
        };
    saveBackup();
    assertEquals(3, cluster.getRunningProcesses().size(), "the crash must precede the end");

    createTargetCluster(seed, seed % 2 == 0 ? 7 : 1);
    waitHook = createCrashHook(seed);
    restoreBackup(1);
    assertEquals(3, cluster.getRunningProcesses().size(), "the crash must precede the end");
    openCluster();

    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      long total = readCell(TOTALS, account, 0).value();
      assertTrue(total >= minTotals[account], "account=" + account + " has total=" + total);
      assertEquals(total, sumCells(account), "account=" + account);
    }
  }

  @Test
  void restoredRowsAreProgressOfWaitingJoin() throws IOException {
    startSourceCluster(1);
    fillCells();
    saveBackup();
    createTargetCluster(1, 7);
    CatalogChanges.applyChange(cluster, CatalogChange.setRetention("ids", Duration.ofSeconds(8)));
    cluster.runFor(Duration.ofSeconds(2));
    JoinProgress progress = new JoinProgress(cluster.getProcesses().getFirst().getNode());
    progress.pollProgress();
    cluster.runFor(Duration.ofSeconds(5));
    assertFalse(progress.pollProgress(), "expiry marks are no progress");

    restoreBackup(1);

    assertTrue(progress.pollProgress());
  }

  /** The entries that were requested with the last chunk arrive while the rows are being read. */
  @Test
  void appliesNoEntryOnceTheSnapshotIsComplete() throws IOException {
    startSourceCluster(1);
    fillCells();
    MutableBoolean isReading = new MutableBoolean();
    Node node = operator.getNode();
    operator.interceptMessages((sourceId, buffer, offset, length) -> {
      // Loses the responses without rows or entries.
      byte type = buffer.getByte(offset);
      if (type == MessageType.FETCH_ENTRIES
          ? length > 1000
          : type != MessageType.FETCH_CHUNK || length > 40) {
        node.onMessage(sourceId, buffer, offset, length);
      }
    });
    RowData row = new RowData();
    PartitionReader.Handler handler =
        (_, _, buffer, offset, _) -> {
          RowRecord.decode(buffer, offset, row);
          assertEquals(
              row.getTableId() == TOTALS.getId() ? CELL_COUNT : 1, row.getValue().getLong(0));
          if (!isReading.get()) {
            isReading.set(true);
            callHook =
                () -> {
                  IntStream.range(0, 4 * CELL_COUNT).forEach(_ -> submitDeposit());
                  cluster.runFor(Duration.ofMillis(200));
                };
          }
        };

    createReader().readPartitions(List.of(0), handler);
    assertTrue(isReading.get());
  }

  @Test
  void savesAPartitionWhoseSnapshotTakesLongerThanTheLogTailCovers() throws IOException {
    startSourceCluster(1);
    for (int key = 0; key < 5000; key++) {
      Row<Cell> row = CELLS.newRow().setKey(key);
      row.set(new Cell(1, PADDING));
      var update = operator.getClient().writeAsync(0, row);
      if (key % 40 == 39) {
        cluster.awaitResult(update);
      }
    }
    cluster.getNetwork().setConditions(new NetworkConditions(1_000_000, 0, 0, 0, 0, 0));
    operator.startThread(() -> {
      var _ = operator.getClient().updateAsync(DEPOSIT, 0, new Cell(0, ""));
      return 300_000;
    });
    cluster.runFor(Duration.ofMillis(100));
    long endNs = cluster.getScheduler().getNowNs() + Duration.ofSeconds(2).toNanos();
    waitHook =
        () ->
            assertTrue(cluster.getScheduler().getNowNs() < endNs, "the snapshot keeps restarting");

    saveBackup();
    assertEquals(5001, new BackupReader(directory.resolve("backup")).getManifest().countRows());
  }

  @Test
  void omitsAnUpdateThatNeverCommits() throws IOException {
    startSourceCluster(1);
    operator.getClient().update(DEPOSIT, 0, new Cell(0, ""));
    SimulatedProcess primary =
        Objects.requireNonNull(cluster.findPrimary(operator.getClient().getPartitionId(0)));
    cluster.getProcesses().stream()
        .filter(process -> !process.equals(primary))
        .forEach(process -> CounterCluster.dropMessages(process, MessageType.APPEND));
    var _ = primary.getClient().updateAsync(DEPOSIT, 0, new Cell(0, ""));
    // By then the snapshot with the second deposit has arrived.
    MutableInteger waitCount = new MutableInteger();
    waitHook =
        () -> {
          if (waitCount.incrementAndGet() == 15) {
            primary.kill();
            cluster.getRunningProcesses().forEach(CounterCluster::dropMessages);
          }
        };
    cluster.runFor(Duration.ofMillis(1));
    saveBackup(1);
    waitHook = () -> {};

    createTargetCluster(1, 4);
    restoreBackup(1);
    assertEquals(1, readCell(TOTALS, 0, 0).value());
  }

  @Test
  void savesEarlyRowsInPlaceOfLaterOnes() throws IOException {
    startSourceCluster(1);
    writeCell(TOTALS, 0, 1, "early");
    try (BackupWriter writer = new BackupWriter(directory.resolve("backup"))) {
      writer.readEarlyRows(createReader(), 0, TOTALS.getId());
      writeCell(TOTALS, 0, 1, "late");
      writeCell(TOTALS, 0, 2, "late");
      writeCell(CELLS, 0, 1, "late");
      writeCell(TOTALS, 1, 1, "late");
      writer.savePartitions(createReader(), 0, _ -> {});
      writer.saveManifest(1, "simulation", 0, Catalog.of(cluster.createConfig(operator)));
    }

    createTargetCluster(1, 4);
    restoreBackup(1);
    assertEquals(
        List.of("early", "", "late", "late"),
        Stream.of(
                readCell(TOTALS, 0, 1),
                readCell(TOTALS, 0, 2),
                readCell(CELLS, 0, 1),
                readCell(TOTALS, 1, 1))
            .map(Cell::text)
            .toList());
  }

  @Test
  void savesNothingWhileAPartitionIsUnavailable() {
    startSourceCluster(1);
    cluster.getProcesses().subList(0, 2).forEach(SimulatedProcess::kill);

    assertThrows(PartitionReader.StallException.class, this::saveBackup);
    assertFalse(Files.exists(directory.resolve("backup")));
  }

  @Test
  void keepsRemainingRetentionAndContinuesPartitionTime() throws IOException {
    startSourceCluster(1);
    cluster.getHosts().forEach(host -> host.stepWallClock(Duration.ofDays(30).toMillis()));
    for (int hour = 0; hour < 30; hour += 10) {
      for (int account = 0; account < ACCOUNT_COUNT; account++) {
        writeCell(IDS, account, hour, "");
      }
      cluster.runFor(Duration.ofMillis(1100));
      restartAfter(Duration.ofHours(10));
    }
    Clocks saved = readClocks();
    saveBackup();

    createTargetCluster(2, 3);
    restoreBackup(1);
    openCluster();
    Clocks restored = readClocks();
    assertTrue(restored.lastRebootTimeMs() > saved.partitionTimeMs(), restored + " after " + saved);
    assertTrue(restored.partitionTimeMs() >= restored.lastRebootTimeMs(), restored.toString());
    assertNotEquals(0, restored.lossEpoch());
    assertEquals(List.of(10L, 20L), listPresentIds());
    restartAfter(Duration.ofMinutes(230));
    assertEquals(List.of(10L, 20L), listPresentIds());
    restartAfter(Duration.ofHours(3));
    assertEquals(List.of(20L), listPresentIds());
    restartAfter(Duration.ofHours(7));
    assertEquals(List.of(20L), listPresentIds());
    restartAfter(Duration.ofHours(3));
    assertEquals(List.of(), listPresentIds());
  }

  @Test
  void continuesAnInterruptedRestoreAndIgnoresALateOne() throws IOException {
    startSourceCluster(1);
    String longestText = "x".repeat(Limits.MAX_VALUE_LENGTH - Long.BYTES - Short.BYTES);
    writeCell(CELLS, 1, 1, longestText);
    writeCell(TOTALS, 1, 0, "saved");
    saveBackup();
    createTargetCluster(1, 2);

    // A second attempt begins, and ends, while the first one waits for the outcome of its BEGIN.
    waitHook =
        () -> {
          waitHook =
              () -> {
                throw new IllegalStateException("interrupted");
              };
          assertThrows(IllegalStateException.class, () -> restoreBackup(2));
          waitHook = () -> {};
        };
    GridException error = assertThrows(GridException.class, () -> restoreBackup(1));
    assertTrue(error.toString().contains("another restore has taken over"), error.toString());
    restartAfter(Duration.ZERO);
    assertTrue(operator.getNode().isRestoring());

    restoreBackup(3);
    openCluster();
    assertEquals(longestText, readCell(CELLS, 1, 1).text());
    assertEquals("saved", readCell(TOTALS, 1, 0).text());
    writeCell(TOTALS, 1, 0, "traded");
    restoreBackup(4);
    assertEquals("traded", readCell(TOTALS, 1, 0).text());
  }

  private static void applyDeposit(
      ProcessorContext context, Value<Cell> arguments, Value<Cell> result) {
    Row<Cell> cell = context.getRow(CELLS, arguments.get().value());
    cell.set(new Cell(cell.get().value() + 1, PADDING));
    Row<Cell> total = context.getRow(TOTALS, 0);
    total.set(new Cell(total.get().value() + 1, ""));
    result.set(total.get());
  }

  /** Creates three owners, and a process that owns nothing, as a command's does. */
  private void createProcesses(long seed, int partitionCount) {
    cluster =
        new SimulatedCluster(
            seed,
            (process, builder) ->
                configureMember(process, builder.setPartitionCount(partitionCount)));
    IntStream.range(0, 4).forEach(_ -> cluster.addHost(1));
    operator = cluster.getProcesses().getLast();
  }

  private void configureMember(SimulatedProcess process, GridConfig.Builder builder) {
    builder
        .setSeeds(
            cluster.getProcesses().stream().limit(3).map(SimulatedProcess::getAddress).toList())
        .setInitialHostCount(3)
        .addTable(TOTALS)
        .addTable(CELLS)
        .addTable(IDS)
        .addProcessor(DEPOSIT)
        .addProcessor(READ_CLOCKS);
    if (process.equals(operator)) {
      builder.setOwnPartitions(false).setCopiedTables(List.of());
    }
  }

  private void startSourceCluster(long seed) {
    createProcesses(seed, 4);
    cluster.startAll();
  }

  private void createTargetCluster(long seed, int partitionCount) throws IOException {
    waitHook = () -> {};
    callHook = () -> {};
    cluster.close();
    createProcesses(seed, partitionCount);
    cluster.disableAutomaticCreation();
    cluster.getProcesses().forEach(SimulatedProcess::start);
    Catalog catalog = new BackupReader(directory.resolve("backup")).getManifest().catalog();
    try (SimulatedInit init = new SimulatedInit(cluster, catalog.createForRestore(1))) {
      cluster.runUntil(() -> init.pollStatus().isFinal(), TIMEOUT);
      assertEquals(CreationStatus.Kind.CREATED, init.pollStatus().kind());
    }
    cluster.awaitHealth();
  }

  private Runnable createCrashHook(int waitCount) {
    MutableInteger remainingCount = new MutableInteger(waitCount);
    return () -> {
      if (remainingCount.decrementAndGet() == 0) {
        Objects.requireNonNull(cluster.findPrimary(0)).kill();
      }
    };
  }

  private PartitionReader createReader() {
    return new PartitionReader(
        caller, operator.getNode().getExportAgent(), TableFilter.ALL, Duration.ofSeconds(3));
  }

  private void saveBackup() throws IOException {
    saveBackup(0);
  }

  private void saveBackup(long lastRoutingKey) throws IOException {
    try (BackupWriter writer = new BackupWriter(directory.resolve("backup"))) {
      writer.savePartitions(createReader(), lastRoutingKey, _ -> {});
      writer.saveManifest(1, "simulation", 0, Catalog.of(cluster.createConfig(operator)));
    }
  }

  private void restoreBackup(long attemptId) throws IOException {
    int partitionCount = operator.getClusterStatus().partitions().size();
    new Restorer(caller, operator.getNode().getUpdateAgent(), partitionCount, attemptId, _ -> {})
        .loadBackup(new BackupReader(directory.resolve("backup")));
  }

  private void openCluster() {
    assertTrue(operator.getNode().isRestoring());
    CatalogChanges.applyChange(cluster, CatalogChange.endRestore(1));
    cluster.runUntil(() -> !operator.getNode().isRestoring(), TIMEOUT);
  }

  private void restartAfter(Duration downtime) {
    cluster.getProcesses().getFirst().stopCluster();
    cluster.runUntil(() -> cluster.getRunningProcesses().isEmpty(), TIMEOUT);
    cluster.runFor(downtime);
    cluster.startAll();
  }

  private void fillCells() {
    while (depositCount < ACCOUNT_COUNT * CELL_COUNT) {
      IntStream.range(0, CELL_COUNT).forEach(_ -> submitDeposit());
      cluster.runUntil(() -> inFlightCount == 0, TIMEOUT);
    }
  }

  private void submitDeposit() {
    int account = depositCount % ACCOUNT_COUNT;
    Cell arguments = new Cell(depositCount++ / ACCOUNT_COUNT % CELL_COUNT, "");
    inFlightCount++;
    var _ =
        operator
            .getClient()
            .updateAsync(DEPOSIT, account, arguments)
            .thenAccept(result -> {
              inFlightCount--;
              if (result.value() != null) {
                acknowledgedTotals[account] = result.value().value();
              }
            });
  }

  private Clocks readClocks() {
    return Objects.requireNonNull(
        operator.getClient().update(READ_CLOCKS, 1, new Cell(0, "")).value());
  }

  private void writeCell(Table<Cell> table, long account, long key, String text) {
    Row<Cell> row = table.newRow().setKey(key);
    row.set(new Cell(1, text));
    assertEquals(Outcome.APPLIED, operator.getClient().write(account, row).outcome());
  }

  private Cell readCell(Table<Cell> table, long account, long key) {
    Row<Cell> row = table.newRow().setKey(key);
    assertNotEquals(ReadStatus.UNAVAILABLE, operator.getClient().read(account, row));
    return row.get();
  }

  private long sumCells(long account) {
    return LongStream.range(0, CELL_COUNT).map(key -> readCell(CELLS, account, key).value()).sum();
  }

  /** Returns the keys of {@link #IDS}, which must be the same in every account. */
  private List<Long> listPresentIds() {
    List<List<Long>> keysByAccount = new ArrayList<>();
    for (long account = 0; account < ACCOUNT_COUNT; account++) {
      long routingKey = account;
      keysByAccount.add(
          LongStream.of(0, 10, 20)
              .filter(key -> readCell(IDS, routingKey, key).value() != 0)
              .boxed()
              .toList());
    }
    assertEquals(1, keysByAccount.stream().distinct().count(), keysByAccount.toString());
    return keysByAccount.getFirst();
  }
}

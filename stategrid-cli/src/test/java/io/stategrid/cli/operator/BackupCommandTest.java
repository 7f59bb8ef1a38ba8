package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.cli.operator.OperatedCluster.Result;
import io.stategrid.internal.backup.BackupManifest;
import io.stategrid.internal.backup.BackupReader;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.Position;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
class BackupCommandTest {
  /** Written by the first version of the command, during the trading of this class's first test. */
  private static final Path FORMAT_1_BACKUP = Path.of("src/test/resources/backup-format-1");

  @TempDir Path directory;
  private final List<InetSocketAddress> addresses = TestProcesses.findFreeAddresses(3);
  private final List<EmbeddedGrid> members = new ArrayList<>();

  @AfterEach
  void haltMembers() {
    members.forEach(EmbeddedGrid::halt);
  }

  @Test
  void restoresABackupOfATradingClusterElsewhere() throws IOException {
    Path backup = directory.resolve("backup");
    try (OperatedCluster source =
        new OperatedCluster(Files.createDirectory(directory.resolve("source")))) {
      source
          .members
          .getMember(0)
          .update(RiskModel.CREATE_BOOK, 1, new AmountArguments(Long.MAX_VALUE / 2));
      source.startTrading(1);
      source.runCommand("backup", backup).assertMatches(0, "Saved ", "of cluster test-cluster");
      source.stopTrading();
      source.runCommand("backup", backup).assertMatches(2, "is not an empty directory");
      source.runCommand("init", "--from-backup", backup).assertMatches(1, "open already");
    }

    startMembers();
    runCommand("init", "--from-backup", backup)
        .assertMatches(0, "Created", "Restored", "unreconciled");
    assertRestoredBook();
    runCommand("init", "--from-backup", backup).assertMatches(1, "open already");
  }

  @Test
  void staysClosedUntilAnInterruptedRestoreOfFormat1IsRepeated() throws IOException {
    startMembers();
    BackupManifest manifest = new BackupReader(FORMAT_1_BACKUP).getManifest();
    try (ClusterConnection connection =
        new ClusterConnection(
            GridConfig.builder().setClusterName("restored").setSeeds(addresses.subList(0, 2)),
            null,
            Duration.ofSeconds(60))) {
      connection.createCluster(manifest.catalog().createForRestore(manifest.backupId()), _ -> {});
    }
    while (!members.getFirst().callAgent(members.getFirst().getNode()::isReady)) {
      members.getFirst().awaitProgress();
    }

    runCommand("status").assertMatches(1, "closed until 'stategrid init --from-backup'");
    runCommand("get", 1).assertMatches(2, "closed until 'stategrid init --from-backup'");
    GridConfig application =
        createBuilder(2).setOwnPartitions(false).setJoinTimeout(Duration.ofSeconds(3)).build();
    GridException error = assertThrows(GridException.class, () -> Grid.join(application).close());
    assertTrue(error.toString().contains("join_timeout"), error.toString());

    runCommand("init", "--from-backup", FORMAT_1_BACKUP).assertMatches(0, "Restored");
    assertRestoredBook();
  }

  @Test
  void importAfterRestoreNeedsCutoffUntilLossIsConfirmed() throws IOException {
    startMembers();
    runCommand("init", "--from-backup", FORMAT_1_BACKUP).assertMatches(0);
    String header = "book,instrument,quantity,mark_price,limit\n";
    Path file = Files.writeString(directory.resolve("lost.csv"), header + "2,7,100,10,10000\n");
    Instant cutoff = Instant.now().minusSeconds(3600);
    Files.setLastModifiedTime(file, FileTime.from(cutoff));
    runCommand("import", file).assertMatches(1, "[2] await the confirmation of a loss");
    runCommand("import", file, "--as-of=now").assertMatches(1, "as --as-of");
    runCommand("import", file, "--as-of=" + cutoff).assertMatches(0);

    runCommand("reconcile", "--confirm-loss").assertMatches(0);
    runCommand("import", Files.writeString(file, header + "3,7,100,10,10000\n")).assertMatches(0);
  }

  @Test
  void restoreNamesApplicationOfOldCluster() throws IOException {
    startMembers();
    runCommand("init").assertMatches(0);
    GridConfig config = createBuilder(2).setOwnPartitions(false).build();
    EmbeddedGrid application = EmbeddedGrid.join(config, Platforms.openNative(config));
    members.forEach(EmbeddedGrid::halt);
    members.add(application);
    for (int index = 0; index < 2; index++) {
      GridConfig empty =
          createBuilder(index).setDataDirectory(directory.resolve("empty-" + index)).build();
      members.add(EmbeddedGrid.start(empty, Platforms.openNative(empty)));
    }
    runCommand("init", "--from-backup", FORMAT_1_BACKUP, "--timeout", "8s")
        .assertMatches(2, SettingParser.formatAddress(addresses.get(2)), "empty data directories");
  }

  @Test
  void refusesEveryDamagedFileBeforeItContactsACluster() throws IOException {
    Path backup = directory.resolve("backup");
    FileTrees.replaceTree(FORMAT_1_BACKUP, backup);
    runCommand("backup", "--verify", backup).assertMatches(0, "Verified");
    runCommand("backup", "--verify", directory.resolve("absent"))
        .assertMatches(2, "is not the directory of a backup");
    List<Path> files;
    try (Stream<Path> paths = Files.list(backup)) {
      files = paths.filter(path -> path.toFile().length() > 0).toList();
    }
    assertTrue(files.size() > 1, files.toString());

    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      byte[] flipped = bytes.clone();
      flipped[bytes.length / 2] ^= 1;
      for (byte[] damaged :
          List.of(
              flipped,
              Arrays.copyOf(bytes, bytes.length - 1),
              Arrays.copyOf(bytes, bytes.length + 1))) {
        Files.write(file, damaged);
        runCommand("init", "--from-backup", backup).assertMatches(2, file + " is damaged");
      }
      Files.delete(file);
      runCommand("init", "--from-backup", backup)
          .assertMatches(2, file.endsWith("manifest") ? "was interrupted" : file + " is missing");
      Files.write(file, bytes);
    }
  }

  /** The trades buy the instruments in order, so a consistent state has falling quantities. */
  private void assertRestoredBook() {
    members.forEach(EmbeddedGrid::awaitReady);
    Grid grid = members.getFirst();
    long[] quantities =
        LongStream.range(0, 100)
            .map(instrument ->
                Objects.requireNonNull(grid.get(Position.TABLE, 1, instrument).value()).quantity())
            .toArray();
    long tradeCount = Arrays.stream(quantities).sum();
    for (int instrument = 0; instrument < 100; instrument++) {
      assertEquals((tradeCount + 99 - instrument) / 100, quantities[instrument]);
    }
    assertEquals(RiskStatus.DUPLICATE, bookTrade(grid, tradeCount - 1));
    assertEquals(RiskStatus.APPLIED, bookTrade(grid, tradeCount));
    assertEquals(RiskStatus.UNRECONCILED, reserveAmount(grid));
    runCommand("reconcile", "--confirm-loss").assertMatches(0);
    assertEquals(RiskStatus.APPLIED, reserveAmount(grid));
  }

  private static RiskStatus bookTrade(Grid grid, long tradeIndex) {
    TradeArguments trade = new TradeArguments(tradeIndex % 100, 1, 10_000, "e" + tradeIndex, "");
    return Objects.requireNonNull(
            grid.update(OperatedCluster.MODEL.getTradeProcessor(), 1, trade).value())
        .status();
  }

  private static RiskStatus reserveAmount(Grid grid) {
    return Objects.requireNonNull(
            grid.update(RiskModel.RESERVE_FROM_COUNTER, 1, new AmountArguments(1)).value())
        .status();
  }

  /** Starts two owners, which wait for their cluster. */
  private void startMembers() {
    for (int index = 0; index < 2; index++) {
      GridConfig config = createBuilder(index).build();
      members.add(EmbeddedGrid.start(config, Platforms.openNative(config)));
    }
  }

  private GridConfig.Builder createBuilder(int index) {
    return OperatedCluster.MODEL.registerWith(
        GridConfig.builder()
            .setClusterName("restored")
            .setHostName("new-" + index)
            .setBindAddress(addresses.get(index))
            .setSeeds(addresses.subList(0, 2))
            .setInitialHostCount(2)
            .setPartitionCount(3)
            .setJoinTimeout(Duration.ofSeconds(60))
            .setReadTimeout(Duration.ofSeconds(60))
            .setDataDirectory(directory.resolve("data-" + index))
            .setSharedMemoryDirectory(directory));
  }

  private Result runCommand(Object... arguments) {
    String seeds =
        addresses.stream()
            .limit(2)
            .map(SettingParser::formatAddress)
            .collect(Collectors.joining(","));
    return OperatedCluster.executeCommand(
        Stream.concat(
            Stream.of(arguments),
            Stream.of("--set=cluster_name=restored", "--set=seeds=" + seeds)));
  }
}

package io.stategrid.cli.operator;

import io.stategrid.internal.backup.BackupManifest;
import io.stategrid.internal.backup.BackupReader;
import io.stategrid.internal.backup.BackupWriter;
import io.stategrid.internal.backup.PartitionReader;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.risk.Firm;
import io.stategrid.risk.ImportState;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid backup}. */
@Command(
    name = "backup",
    description =
        "Saves every table of a running cluster, each partition at one version. 'init"
            + " --from-backup' restores it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BackupCommand extends ClusterCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
  Path directory;

  @Option(
      names = "--verify",
      description = "Only checks the backup in DIRECTORY against its checksums. Needs no cluster.")
  boolean isVerification;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    if (isVerification) {
      output.println("Verified " + describeBackup(verifyBackup(directory, output).getManifest()));
      return 0;
    }
    long startTimeMs = System.currentTimeMillis();
    try (ClusterConnection connection = openConnection();
        BackupWriter writer = new BackupWriter(directory)) {
      savePartitions(connection, writer, output);
      BackupManifest manifest =
          writer.saveManifest(
              new SecureRandom().nextLong(1, Long.MAX_VALUE),
              connection.getConfig().getClusterName(),
              startTimeMs,
              connection.requestCatalog(null));
      output.println("Saved " + describeBackup(manifest));
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException("no backup was saved in " + directory, e);
    }
  }

  /** Returns the backup in {@code directory}, once every byte of it has been checked. */
  static BackupReader verifyBackup(Path directory, PrintWriter output) throws IOException {
    BackupReader backup = new BackupReader(directory);
    backup.verifyRows(
        new ProgressPrinter(output, "Verified", backup.getManifest().countRows(), "rows"));
    return backup;
  }

  static String describeBackup(BackupManifest manifest) {
    return String.format(
        Locale.ROOT,
        "%,d rows (%,.1f MiB) of cluster %s as of %s.",
        manifest.countRows(),
        manifest.countBytes() / (double) (1 << 20),
        manifest.clusterName(),
        Instant.ofEpochMilli(manifest.startTimeMs()).truncatedTo(ChronoUnit.SECONDS));
  }

  private PartitionReader createReader(EmbeddedGrid grid, TableFilter tables) {
    return new PartitionReader(grid, grid.getNode().getExportAgent(), tables, getTimeout());
  }

  private void savePartitions(ClusterConnection connection, BackupWriter writer, PrintWriter output)
      throws IOException, InterruptedException {
    EmbeddedGrid grid = connection.awaitReady(connection.startEmptyMember());
    PartitionReader reader = createReader(grid, TableFilter.ALL);
    try {
      // An import completes after its books have their rows, so the completions are read first.
      int importTableId = ImportState.TABLE.getId();
      writer.readEarlyRows(
          createReader(grid, TableFilter.ofTable(importTableId)),
          ImportState.ROUTING_KEY,
          importTableId);
      // An id gets its name before any book stores it, so the names are saved last.
      writer.savePartitions(
          reader,
          Firm.KEY,
          new ProgressPrinter(output, "Saved", reader.getPartitionCount(), "partitions"));
    } catch (PartitionReader.StallException e) {
      throw connection.diagnoseTimeout(
          "no backup was saved: " + e.getMessage(), id -> id == e.getPartitionId());
    }
  }
}

package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.internal.backup.BackupManifest;
import io.stategrid.internal.backup.BackupReader;
import io.stategrid.internal.backup.Restorer;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.risk.Position;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;

/** Loads a backup into the cluster that {@code init --from-backup} has created, and opens that. */
final class RestoreRun {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterConnection connection;
  private final BackupReader backup;
  private final BackupManifest manifest;
  private final PrintWriter output;

  RestoreRun(ClusterConnection connection, BackupReader backup, PrintWriter output) {
    this.connection = connection;
    this.backup = backup;
    this.output = output;
    manifest = backup.getManifest();
  }

  /** Returns whether the cluster waits for this backup, and throws if it waits for another. */
  boolean isPending() {
    long restoreId = fetchCatalog().getRestoreId();
    if (restoreId != 0 && restoreId != manifest.backupId()) {
      throw new GridException(
          "the cluster was created from another backup. Repeat the command with that one, or stop"
              + " the members, empty their data directories, and begin again");
    }
    return restoreId != 0;
  }

  void restoreBackup() throws IOException, InterruptedException {
    try {
      loadRows(joinCluster());
      // An application's first read must not be able to precede the last row.
      Thread.sleep(connection.getMaxReadSkew().multipliedBy(2));
      connection.requestCatalog(CatalogChange.endRestore(manifest.backupId()));
    } catch (GridException e) {
      throw new GridException(
          "the restore has not finished; repeat this command to continue. Cause: " + e.getMessage(),
          e);
    }
    output.println("Restored " + BackupCommand.describeBackup(manifest));
    if (manifest.catalog().hasTable(Position.TABLE.getId())) {
      output.println(
          "Every book is unreconciled. Repeat what happened after the backup, then run 'stategrid"
              + " reconcile --confirm-loss'.");
    }
  }

  private EmbeddedGrid joinCluster() throws InterruptedException {
    long deadlineNs = System.nanoTime() + connection.getConfig().getJoinTimeout().toNanos();
    awaitFirstMembers(deadlineNs);
    EmbeddedGrid grid = connection.startRestoringMember();
    while (!grid.callAgent(grid.getNode()::isReady)) {
      if (System.nanoTime() > deadlineNs) {
        throw connection.diagnoseTimeout("could not join the cluster", _ -> true);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return grid;
  }

  private void awaitFirstMembers(long deadlineNs) throws InterruptedException {
    while (!fetchCatalog().isEstablished() && System.nanoTime() < deadlineNs) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Catalog fetchCatalog() {
    try {
      return connection.requestCatalog(null);
    } catch (GridException e) {
      throw new GridException(
          e.getMessage()
              + ". Members exit if their tables conflict with the backup's; see their logs",
          e);
    }
  }

  private void loadRows(EmbeddedGrid grid) throws IOException {
    new Restorer(
            grid,
            grid.getNode().getUpdateAgent(),
            grid.getConfig().getPartitionCount(),
            new SecureRandom().nextLong(),
            new ProgressPrinter(output, "Restored", manifest.countRows(), "rows"))
        .loadBackup(backup);
  }
}

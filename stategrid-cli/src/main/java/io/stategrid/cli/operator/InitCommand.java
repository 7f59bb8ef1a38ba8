package io.stategrid.cli.operator;

import io.stategrid.GridException;
import io.stategrid.internal.backup.BackupManifest;
import io.stategrid.internal.backup.BackupReader;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.CreationStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid init}. */
@Command(
    name = "init",
    description = {
      "Creates a new cluster, empty or from a backup, once a member runs at every seed.",
      "Run it once in a cluster's life, and never from a start-up script."
    })
public final class InitCommand extends ClusterCommand {
  private static final String RESTORE_REMEDY =
      "stop every process of the old cluster, also its applications. Then stop the new members,"
          + " which may have stored its state, and start them with empty data directories and no"
          + " cluster_id.";

  @Option(
      names = "--from-backup",
      paramLabel = "DIRECTORY",
      description =
          "Loads this backup before the cluster opens, with any addresses and partition_count."
              + " Repeat the command if it is interrupted.")
  @Nullable Path backupDirectory;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      return backupDirectory == null
          ? reportStatus(connection, createCluster(connection, Catalog.EMPTY, output), output)
          : restoreBackup(connection, BackupCommand.verifyBackup(backupDirectory, output), output);
    }
  }

  private static int restoreBackup(
      ClusterConnection connection, BackupReader backup, PrintWriter output)
      throws IOException, InterruptedException {
    BackupManifest manifest = backup.getManifest();
    CreationStatus status =
        createCluster(connection, manifest.catalog().createForRestore(manifest.backupId()), output);
    RestoreRun run = new RestoreRun(connection, backup, output);
    if (status.kind() == CreationStatus.Kind.CREATED) {
      reportStatus(connection, status, output);
    }
    boolean isPending;
    try {
      isPending = run.isPending();
    } catch (GridException exception) {
      throw status.kind() == CreationStatus.Kind.CREATED
          ? exception
          : new GridException(
              "did not restore the backup, because %s. Unless that is this restore's cluster: %s Cause: %s"
                  .formatted(status.description(), RESTORE_REMEDY, exception.getMessage()),
              exception);
    }
    if (!isPending) {
      output.printf(
          "Did not restore the backup: the cluster is open already (%s). For a restore: %s%n",
          status.description(), RESTORE_REMEDY);
      return EXIT_NEGATIVE;
    }
    run.restoreBackup();
    return 0;
  }

  /** Returns a status of the kind CREATED or EXISTS. */
  private static CreationStatus createCluster(
      ClusterConnection connection, Catalog catalog, PrintWriter output) {
    Set<String> printedCauses = new HashSet<>();
    CreationStatus status =
        connection.createCluster(
            catalog,
            cause -> {
              if (printedCauses.add(cause)) {
                output.println("Not yet: " + cause + ".");
              }
            });
    return switch (status.kind()) {
      case CREATED, EXISTS -> status;
      case REFUSED, WAITING -> throw new GridException(status.description());
    };
  }

  private static int reportStatus(
      ClusterConnection connection, CreationStatus status, PrintWriter output) {
    String clusterName = connection.getConfig().getClusterName();
    if (status.kind() == CreationStatus.Kind.EXISTS) {
      output.printf("Did not create cluster %s: %s.%n", clusterName, status.description());
      return EXIT_NEGATIVE;
    }
    output.printf("Created cluster %s with %s.%n", clusterName, status.description());
    output.println(
        "Add that id as cluster_id to the settings, so that no later init can create a second"
            + " cluster.");
    return 0;
  }
}

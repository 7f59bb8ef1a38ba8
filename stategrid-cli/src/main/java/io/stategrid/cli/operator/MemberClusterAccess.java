package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import io.stategrid.cli.http.ClusterAccess;
import io.stategrid.cli.query.TableQuery;
import io.stategrid.internal.node.EmbeddedGrid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Contacts the cluster through the member of this process. Each scan of replicas joins as a further
 * member, so that its snapshots take no time of an agent that may serve updates.
 */
final class MemberClusterAccess implements ClusterAccess, AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(30);

  private final GridConfig memberConfig;
  private @Nullable ClusterConnection statusConnection;

  MemberClusterAccess(GridConfig memberConfig) {
    this.memberConfig = memberConfig;
  }

  @Override
  public synchronized Object fetchStatus() throws InterruptedException {
    if (statusConnection == null) {
      statusConnection = openConnection(STATUS_TIMEOUT);
    }
    return StatusReport.createReport(
        statusConnection.getConfig().getClusterName(), statusConnection.surveyCluster());
  }

  @Override
  public void scanReplicas(TableQuery query) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection(SCAN_TIMEOUT)) {
      EmbeddedGrid reader = connection.startEmptyMember();
      connection.awaitAdmission(reader);
      query.scanReplicas(reader, _ -> {});
    }
  }

  @Override
  public synchronized void close() {
    if (statusConnection != null) {
      statusConnection.close();
    }
  }

  private ClusterConnection openConnection(Duration timeout) {
    try {
      // A retention that the member has declared may have changed since.
      return new ClusterConnection(
          memberConfig.toBuilderWithoutDeclarations().setSeeds(List.of()), null, timeout);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import io.stategrid.cli.http.ClusterAccess;
import io.stategrid.cli.query.TableQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Contacts the cluster through the member of this process. A scan of replicas joins as a further
 * member, so that its snapshots take no time of an agent that may serve updates.
 */
final class MemberClusterAccess implements ClusterAccess, AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(30);

  private final GridConfig memberConfig;
  private final Object scanLock = new Object();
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
  public void scanReplicas(TableQuery query) throws IOException {
    synchronized (scanLock) {
      try (ClusterConnection connection = openConnection(SCAN_TIMEOUT)) {
        query.scanReplicas(connection.startEmptyMember(), _ -> {});
      }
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
      return new ClusterConnection(memberConfig.toBuilder().setSeeds(List.of()), null, timeout);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.internal.backup.AgentCaller;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.catalog.ClusterValue;
import io.stategrid.internal.cluster.ClusterAgent;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Implements {@link io.stategrid.Grid#compareAndSetClusterValue}. */
final class ClusterValueWriter {
  private static final long RETRY_INTERVAL_NS = 50_000_000;

  private ClusterValueWriter() {}

  static boolean compareAndSet(
      AgentCaller agent,
      ClusterAgent cluster,
      CatalogChange change,
      long expectedValue,
      Duration timeout) {
    Catalog catalog = cluster.getCatalog();
    long startNs = System.nanoTime();
    for (long nextSendNs = startNs;
        catalog.getClusterValue(change.name()).value() == expectedValue; ) {
      long nowNs = System.nanoTime();
      if (nowNs - startNs > timeout.toNanos()) {
        throw new GridException(
            "no coordinator has confirmed the cluster value name=%s, which may still change"
                .formatted(change.name()));
      }
      if (nowNs - nextSendNs >= 0) {
        nextSendNs = nowNs + RETRY_INTERVAL_NS;
        var _ = change.applyTo(catalog); // Throws if the coordinator would ignore the change.
        // The coordinator applies it only to this revision, which has the expected value.
        int revision = catalog.getRevision();
        agent.callAgent(() -> {
          cluster.requestCatalogChange(revision, change);
          return true;
        });
      }
      agent.awaitProgress();
      Catalog previous = catalog;
      catalog = cluster.getCatalog();
      ClusterValue value = catalog.getClusterValue(change.name());
      if (value.writeId() == change.writeId()) {
        return true;
      }
      if (catalog.getRevision() > previous.getRevision() + 1
          && !value.equals(previous.getClusterValue(change.name()))) {
        throw new GridException(
            "another call has set the cluster value name=%s, possibly after this one"
                .formatted(change.name()));
      }
    }
    return false;
  }

  static long createWriteId() {
    return ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  }
}

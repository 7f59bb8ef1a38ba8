package io.stategrid.internal.node;

import io.stategrid.GridException;
import io.stategrid.internal.backup.AgentCaller;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.ClusterAgent;
import java.time.Duration;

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
    long startNs = System.nanoTime();
    for (long nextSendNs = startNs; ; agent.awaitProgress()) {
      Catalog catalog = cluster.getCatalog();
      long value = catalog.getClusterValue(change.name());
      if (value != expectedValue || value == change.value()) {
        return value == change.value();
      }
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
        agent.callAgent(() -> {
          cluster.requestCatalogChange(catalog.getRevision(), change);
          return true;
        });
      }
    }
  }
}

package io.stategrid.micrometer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.MemberInfo;
import io.stategrid.MemberStatistics;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GridMetricsTest {
  record Count(long count) {}

  private static final Table<Count> COUNTS = Table.of("counts", Count.class);
  private static final Processor<Count, Count> SLEEP =
      Processor.of(
          "sleep", 1, Count.class, Count.class, (_, _, _) -> Platforms.sleepNs(15_000_000));

  /** Keeps the primary that a test has looked up through the pauses of a busy machine. */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(1);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  @Test
  void publishesFiguresOfLoadedMemberUntilItStops(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            3,
            builder ->
                builder.addTable(COUNTS).addProcessor(SLEEP).setLeaseDuration(LEASE_DURATION))) {
      int index = cluster.findPrimaryIndex(42);
      Grid grid = cluster.getMember(index);
      try (GridMetrics _ = GridMetrics.register(grid, registry)) {
        grid.update(SLEEP, 42, new Count(0));
        // One refresh adds these two meters one after the other.
        while (!Stream.of(
                "stategrid_hot_key_updates_per_second{routing_key=\"42\"}",
                "stategrid_processor_slow_calls_total")
            .allMatch(registry.scrape()::contains)) {
          IntStream.range(0, 200)
              .mapToObj(i -> grid.putAsync(COUNTS, 42, 1, new Count(i)))
              .toList()
              .forEach(CompletableFuture::join);
          Thread.sleep(20); // A saturated member would hand over its primaries.
        }
        assertScrapeContains(
            "# HELP stategrid_members_up Members whose heartbeats",
            "# TYPE stategrid_update_latency_seconds histogram",
            "stategrid_member_running 1.0",
            "stategrid_members_up 3.0",
            "stategrid_partitions_unavailable 0.0",
            "stategrid_partitions_without_backup 0.0",
            "stategrid_partitions_fewest_backups 2.0",
            "stategrid_copy_lag_seconds ",
            "stategrid_release_delay_seconds ",
            "stategrid_reads_forwarded_total 0.0",
            "stategrid_reads_refused_total 0.0",
            "stategrid_reads_stale_total 0.0",
            "stategrid_problems{severity=\"updates_fail\"} 0.0",
            "stategrid_row_memory_bytes ",
            "stategrid_row_memory_limit_bytes ",
            "stategrid_processor_slow_calls_total{processor=\"sleep version 1\"} 1.0",
            "stategrid_statistic{name=\"updates_executed\"} ");
        // The call of SLEEP took 15 ms.
        while (registry.get("stategrid.update.latency").timer().max(TimeUnit.MILLISECONDS) < 12) {
          Thread.sleep(20);
        }
        cluster.crash(index);
        while (!registry.scrape().contains("stategrid_member_running 0.0")) {
          Thread.sleep(20);
        }
        assertEquals(1, registry.getMeters().size());
      }
      assertEquals(List.of(), registry.getMeters());
    }
  }

  @Test
  void showsBlockedAgentAndItsStaleReads(@TempDir Path directory) {
    Semaphore entered = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    Processor<Count, Count> block =
        Processor.of(
            "block",
            1,
            Count.class,
            Count.class,
            (_, _, _) -> {
              entered.release();
              released.acquireUninterruptibly();
            });
    try (TestCluster cluster =
        TestCluster.start(directory, 2, builder -> builder.addTable(COUNTS).addProcessor(block))) {
      Grid grid = cluster.getMember(cluster.findPrimaryIndex(1));
      GridMetrics metrics = new GridMetrics(grid::getClusterStatus, grid::getStatistics, registry);
      metrics.refreshMeters();
      assertScrapeContains("stategrid_member_running 1.0");
      var _ = grid.updateAsync(block, 1, new Count(0));
      entered.acquireUninterruptibly();
      while (grid.tryRead(1, COUNTS.newRow()) != ReadStatus.STALE) {
        Thread.onSpinWait();
      }
      metrics.refreshMeters();
      released.release();
      assertScrapeContains(
          "stategrid_member_running 0.0",
          "stategrid_partitions_readable 0.0",
          "stategrid_reads_stale_total 1.0",
          "stategrid_problems{severity=\"updates_fail\"} 1.0",
          "stategrid_problem{kind=\"agent_blocked\",severity=\"updates_fail\"} 1.0");
      assertFalse(registry.scrape().contains("stategrid_partitions_unavailable"));
    }
  }

  @Test
  void keepsUserTextInsideLabels() {
    String text = "a\"} 1\nfake_metric{b=\"\\";
    ClusterStatus status =
        new ClusterStatus(
            1,
            1,
            List.of(
                new MemberInfo(
                    2,
                    text,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 1),
                    false,
                    false,
                    false)),
            List.of(new PartitionInfo(0, 1, 2, List.of(), false, false, text)));
    MemberStatistics statistics = new MemberStatistics(-1, 0, 0, 0, List.of(), Map.of(), List.of());
    try (GridMetrics metrics = new GridMetrics(() -> status, () -> statistics, registry)) {
      metrics.refreshMeters();
      String label = "\"a\\\"} 1\\nfake_metric{b=\\\"\\\\\"";
      assertScrapeContains(
          "stategrid_members_down{host_name=" + label + "} 1.0",
          "stategrid_partition_unavailable_reason{partition=\"0\",reason=" + label + "} 1.0",
          "stategrid_partitions_without_backup 1.0");
      assertFalse(registry.scrape().contains("\nfake_metric"));
    }
  }

  private void assertScrapeContains(String... linePrefixes) {
    String scrape = registry.scrape();
    for (String prefix : linePrefixes) {
      assertTrue(scrape.contains("\n" + prefix), prefix + " is not in:\n" + scrape);
    }
  }
}

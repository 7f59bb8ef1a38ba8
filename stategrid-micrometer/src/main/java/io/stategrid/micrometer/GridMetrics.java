package io.stategrid.micrometer;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.HotKey;
import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.MemberStatistics;
import io.stategrid.PartitionInfo;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Publishes the figures of {@code stategrid status} for one member. A daemon thread refreshes them
 * every second, so a scrape never waits for the grid.
 *
 * <pre>{@code
 * try (GridMetrics metrics = GridMetrics.register(grid, registry)) { ... }
 * }</pre>
 */
public final class GridMetrics implements AutoCloseable {
  private static final Logger LOGGER = System.getLogger(GridMetrics.class.getName());
  private static final double NANOSECONDS_PER_SECOND = 1e9;

  /** A meter's name without the prefix, and its tags as alternating keys and values. */
  private record Series(String name, boolean isCounter, List<String> tags) {}

  private final Supplier<ClusterStatus> statusSource;
  private final Supplier<MemberStatistics> statisticsSource;
  private final MeterRegistry registry;
  private final Map<Series, Meter> meters = new HashMap<>();
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("stategrid-metrics").daemon().factory());
  private final LatencyTimer updateTimer;
  private final LatencyTimer slowReadTimer;
  private volatile Map<Series, Double> values = Map.of();

  GridMetrics(
      Supplier<ClusterStatus> statusSource,
      Supplier<MemberStatistics> statisticsSource,
      MeterRegistry registry) {
    this.statusSource = statusSource;
    this.statisticsSource = statisticsSource;
    this.registry = registry;
    updateTimer = new LatencyTimer(registry, "update.latency");
    slowReadTimer = new LatencyTimer(registry, "slow.read.latency");
  }

  /** Adds the meters of {@code grid} to {@code registry}, which must not have another member's. */
  public static GridMetrics register(Grid grid, MeterRegistry registry) {
    GridMetrics metrics = new GridMetrics(grid::getClusterStatus, grid::getStatistics, registry);
    metrics.refreshMeters();
    var _ =
        metrics.scheduler.scheduleWithFixedDelay(metrics::tryRefreshMeters, 1, 1, TimeUnit.SECONDS);
    return metrics;
  }

  /** Stops the thread and removes the meters. */
  @Override
  public void close() {
    scheduler.shutdownNow();
    scheduler.close();
    publishValues(Map.of());
    removeTimers();
  }

  /**
   * No figure is left stale. While the agent is blocked, the member knows nothing of the cluster,
   * and once it has stopped, only {@code member.running} remains.
   */
  void refreshMeters() {
    Map<Series, Double> samples = new HashMap<>();
    try {
      MemberStatistics statistics = statisticsSource.get();
      boolean isBlocked =
          statistics.problems().stream()
              .anyMatch(problem -> problem.kind() == MemberProblem.Kind.AGENT_BLOCKED);
      sampleStatistics(statistics, samples);
      sampleProblems(statistics.problems(), samples);
      updateTimer.recordNewCounts(statistics.getUpdateLatencies());
      slowReadTimer.recordNewCounts(statistics.getSlowReadLatencies());
      if (!isBlocked) {
        sampleStatus(statusSource.get(), samples);
      }
      samples.put(defineGauge("member.running"), isBlocked ? 0.0 : 1.0);
    } catch (GridException stopped) {
      removeTimers();
      samples.put(defineGauge("member.running"), 0.0);
    }
    try {
      publishValues(samples);
    } catch (RuntimeException e) {
      LOGGER.log(Level.WARNING, "cannot register a meter", e);
    }
  }

  private void removeTimers() {
    updateTimer.removeMeter();
    slowReadTimer.removeMeter();
  }

  /** An error would silently cancel the schedule, and leave the last figures in place for good. */
  private void tryRefreshMeters() {
    try {
      refreshMeters();
    } catch (OutOfMemoryError _) {
      // The next refresh repeats everything.
    }
  }

  private static void sampleStatistics(MemberStatistics statistics, Map<Series, Double> samples) {
    BiConsumer<Series, Number> add = (series, value) -> samples.put(series, value.doubleValue());
    add.accept(defineGauge("partitions.primary"), statistics.primaryPartitionCount());
    add.accept(defineGauge("partitions.readable"), statistics.readablePartitionCount());
    add.accept(defineGauge("copy.lag.seconds"), statistics.copyLagNs() / NANOSECONDS_PER_SECOND);
    if (statistics.releaseDelayNs() >= 0) {
      add.accept(
          defineGauge("release.delay.seconds"),
          statistics.releaseDelayNs() / NANOSECONDS_PER_SECOND);
    }
    add.accept(defineCounter("reads.attempted"), statistics.getAttemptedReadCount());
    add.accept(defineCounter("reads.forwarded"), statistics.getForwardedReadCount());
    add.accept(defineCounter("reads.refused"), statistics.getRefusedReadCount());
    add.accept(defineCounter("reads.stale"), statistics.getStaleReadCount());
    for (String name : List.of("row.memory.bytes", "row.memory.limit.bytes")) {
      Long byteCount = statistics.counters().get(name.replace('.', '_'));
      if (byteCount != null) {
        add.accept(defineGauge(name), byteCount);
      }
    }
    for (HotKey key : statistics.hotKeys()) {
      add.accept(
          defineGauge("hot.key.updates.per.second", "routing.key", Long.toString(key.routingKey())),
          key.updatesPerSecond());
    }
    statistics
        .getSlowCallCounts()
        .forEach((name, count) ->
            add.accept(defineCounter("processor.slow.calls", "processor", name), count));
    statistics
        .counters()
        .forEach((name, value) -> {
          if (!name.contains("_latency_us.")) {
            add.accept(defineGauge("statistic", "name", name), value);
          }
        });
  }

  /** Each severity has a series even without a problem, so that an alert can compare it with 0. */
  private static void sampleProblems(List<MemberProblem> problems, Map<Series, Double> samples) {
    for (MemberProblem.Severity severity : MemberProblem.Severity.values()) {
      double count = problems.stream().filter(problem -> problem.severity() == severity).count();
      samples.put(defineGauge("problems", "severity", formatTag(severity)), count);
    }
    for (MemberProblem problem : problems) {
      samples.put(
          defineGauge(
              "problem",
              "kind",
              formatTag(problem.kind()),
              "severity",
              formatTag(problem.severity())),
          1.0);
    }
  }

  private static String formatTag(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static void sampleStatus(ClusterStatus status, Map<Series, Double> samples) {
    BiConsumer<Series, Number> add =
        (series, value) -> samples.merge(series, value.doubleValue(), Double::sum);
    add.accept(defineGauge("coordinator.known"), status.coordinatorMemberId() == 0 ? 0 : 1);
    add.accept(
        defineGauge("members.up"), status.members().stream().filter(MemberInfo::isUp).count());
    add.accept(defineGauge("partitions.unavailable"), status.getUnavailablePartitions().size());
    add.accept(
        defineGauge("partitions.without.backup"), status.getPartitionsWithoutBackup().size());
    add.accept(
        defineGauge("partitions.missing.backups"),
        status.partitions().stream().filter(partition -> !partition.hasAllBackups()).count());
    add.accept(
        defineGauge("partitions.fewest.backups"),
        status.partitions().stream()
            .mapToInt(partition -> partition.backupMemberIds().size())
            .min()
            .orElse(0));
    for (MemberInfo member : status.members()) {
      if (!member.isUp()) {
        add.accept(defineGauge("members.down", "host.name", member.hostName()), 1);
      }
    }
    for (PartitionInfo partition : status.getUnavailablePartitions()) {
      add.accept(
          defineGauge(
              "partition.unavailable.reason",
              "partition",
              Integer.toString(partition.partitionId()),
              "reason",
              String.valueOf(partition.unavailableReason())),
          1);
    }
  }

  private void publishValues(Map<Series, Double> samples) {
    for (Series series : List.copyOf(meters.keySet())) {
      if (!samples.containsKey(series)) {
        registry.remove(Objects.requireNonNull(meters.remove(series)));
      }
    }
    values = samples;
    samples.keySet().forEach(series -> meters.computeIfAbsent(series, this::registerMeter));
  }

  private Meter registerMeter(Series series) {
    String name = "stategrid." + series.name();
    String description = MeterDescriptions.getDescription(series.name());
    Tags tags = Tags.of(series.tags().toArray(String[]::new));
    ToDoubleFunction<GridMetrics> reader = metrics -> metrics.values.getOrDefault(series, 0.0);
    return series.isCounter()
        ? FunctionCounter.builder(name, this, reader)
            .description(description)
            .tags(tags)
            .register(registry)
        : Gauge.builder(name, this, reader)
            .description(description)
            .tags(tags)
            .strongReference(true)
            .register(registry);
  }

  private static Series defineGauge(String name, String... tags) {
    return new Series(name, false, List.of(tags));
  }

  private static Series defineCounter(String name, String... tags) {
    return new Series(name, true, List.of(tags));
  }
}

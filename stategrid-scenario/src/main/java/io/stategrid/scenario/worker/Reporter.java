package io.stategrid.scenario.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.Table;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.ClusterView;
import io.stategrid.scenario.report.MetricsRecorder;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's background duties: progress, counters, the view of the cluster and the markers. */
@SuppressWarnings("FutureReturnValueIgnored") // logFailures reports what a task throws.
final class Reporter {
  /** Values that the launchers of several machines exchange through the grid, by name. */
  static final Table<Marker> MARKERS = Table.of("runner.marker", Marker.class);

  private static final System.Logger LOGGER = System.getLogger(Reporter.class.getName());
  private static final long MARKER_ROUTING_KEY = -1;
  private static final long VIEW_POLL_INTERVAL_MS = 5;
  private static final long PROGRESS_INTERVAL_NS = 1_000_000_000L;

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("reporter").daemon().factory());
  private final WorkerSpec spec;
  private final Grid grid;
  private final ControlChannel channel;
  private final int hotBook;
  private @Nullable Future<?> viewPolling;
  private @Nullable ClusterStatus reportedStatus;

  /** A row of {@link #MARKERS}. */
  public record Marker(long value) {}

  Reporter(WorkerSpec spec, Grid grid, ControlChannel channel, int hotBook) {
    this.spec = spec;
    this.grid = grid;
    this.channel = channel;
    this.hotBook = hotBook;
  }

  /** Sends the progress at each second of the load, and logs the counters after each phase. */
  void scheduleLoadReports(long startNs, CallCounts counts) {
    long elapsedNs =
        System.nanoTime() - startNs - MetricsRecorder.getReportDelayNs(spec.processIndex());
    executor.scheduleAtFixedRate(
        logFailures(() -> channel.send(counts.takeProgress())),
        Math.floorMod(-elapsedNs, PROGRESS_INTERVAL_NS),
        PROGRESS_INTERVAL_NS,
        NANOSECONDS);
    Scenario scenario = spec.scenario();
    for (int number = 1; number <= scenario.phases().size(); number++) {
      long delayNs = scenario.getPhaseStartNs(number) - elapsedNs;
      String eventName = "the end of phase " + number;
      if (delayNs > 0) {
        executor.schedule(logFailures(() -> logStatistics(eventName)), delayNs, NANOSECONDS);
      }
    }
  }

  void logStatistics(String eventName) {
    LOGGER.log(Level.INFO, "Statistics at " + eventName + ": " + grid.getStatistics());
  }

  void setObserver(boolean isObserver) {
    executor.execute(() -> {
      if (viewPolling != null) {
        viewPolling.cancel(false);
      }
      reportedStatus = null;
      if (isObserver) {
        viewPolling =
            executor.scheduleWithFixedDelay(
                logFailures(this::reportChangedView), 0, VIEW_POLL_INTERVAL_MS, MILLISECONDS);
      }
    });
  }

  void exchangeMarkers(Command.ExchangeMarkers command) {
    executor.execute(() -> {
      Map<String, Long> values = new HashMap<>();
      for (String name : command.namesToRead()) {
        Marker marker = grid.get(MARKERS, MARKER_ROUTING_KEY, name).value();
        if (marker != null) {
          values.put(name, marker.value());
        }
      }
      command
          .valuesToWrite()
          .forEach((name, value) -> {
            if (!values.containsKey(name)) {
              grid.put(MARKERS, MARKER_ROUTING_KEY, name, new Marker(value));
            }
          });
      channel.send(new Event.Markers(values));
    });
  }

  private void reportChangedView() {
    ClusterStatus status = grid.getClusterStatus();
    if (!status.partitions().isEmpty() && !status.equals(reportedStatus)) {
      reportedStatus = status;
      channel.send(new Event.ViewChanged(createView(status)));
    }
  }

  private ClusterView createView(ClusterStatus status) {
    Map<Long, Integer> processesByMemberId = new HashMap<>();
    for (MemberInfo member : status.members()) {
      processesByMemberId.put(member.memberId(), spec.addresses().indexOf(member.address()));
    }
    LongToIntFunction toProcess = memberId -> processesByMemberId.getOrDefault(memberId, -1);
    PartitionInfo hotPartition = status.partitions().get(grid.getPartitionId(hotBook));
    return new ClusterView(
        toProcess.applyAsInt(status.coordinatorMemberId()),
        toProcess.applyAsInt(hotPartition.primaryMemberId()),
        hotPartition.backupMemberIds().stream().map(toProcess::applyAsInt).toList(),
        status.members().stream()
            .filter(MemberInfo::isUp)
            .map(member -> toProcess.applyAsInt(member.memberId()))
            .collect(toSet()),
        status.partitions().stream()
            .flatMap(partition ->
                Stream.concat(
                    Stream.of(partition.primaryMemberId()), partition.backupMemberIds().stream()))
            .map(toProcess::applyAsInt)
            .collect(toSet()),
        status.partitions().stream().allMatch(PartitionInfo::hasAllBackups),
        status.partitions().stream().mapToLong(PartitionInfo::epoch).sum());
  }

  private static Runnable logFailures(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOGGER.log(Level.ERROR, "a background report failed", e);
      }
    };
  }
}

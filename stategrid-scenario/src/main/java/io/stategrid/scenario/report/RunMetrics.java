package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The metrics of all processes of a run. */
public final class RunMetrics {
  private record ProcessPhase(int processIndex, int phaseIndex) {}

  private record ReadCounts(long localCount, long totalCount) {
    ReadCounts add(ReadCounts other) {
      return new ReadCounts(localCount + other.localCount, totalCount + other.totalCount);
    }
  }

  private final Map<Integer, Measurements> intervals = new TreeMap<>();
  private final Map<ProcessPhase, ReadCounts> readCounts = new LinkedHashMap<>();
  private final List<FirstLocalRead> firstLocalReads = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private final Map<String, Long> counters = new TreeMap<>();

  private final UnaffectedMeasurements unaffected = new UnaffectedMeasurements();

  RunMetrics() {}

  /** Reads what the {@linkplain MetricsRecorder recorders} wrote, including killed ones. */
  public static RunMetrics load(Path metricsDirectory, RunDescription run) {
    RunMetrics metrics = new RunMetrics();
    if (!Files.exists(metricsDirectory)) {
      return metrics;
    }
    try (Stream<Path> files = Files.list(metricsDirectory)) {
      for (Path file : files.filter(f -> f.toString().endsWith(MetricsFile.SUFFIX)).toList()) {
        MetricsFile.read(file, run, metrics);
      }
      return metrics;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read metricsDirectory=" + metricsDirectory, e);
    }
  }

  /** Returns the sum over all processes in one of {@link Timeline#computeIntervals}. */
  Measurements getInterval(int intervalIndex) {
    return intervals.computeIfAbsent(intervalIndex, _ -> new Measurements());
  }

  /** Returns the sum over all processes and intervals. */
  long sumCount(Count count) {
    return intervals.values().stream().mapToLong(interval -> interval.getCount(count)).sum();
  }

  UnaffectedMeasurements getUnaffected() {
    return unaffected;
  }

  List<FirstLocalRead> getFirstLocalReads() {
    return firstLocalReads;
  }

  List<Outage> getOutages() {
    return outages;
  }

  /**
   * Returns the sum of each grid counter over all processes; for a {@code _us} gauge, the maximum.
   */
  Map<String, Long> getCounters() {
    return counters;
  }

  double getWorstProcessLocalReadShare(int phaseIndex) {
    return readCounts.entrySet().stream()
        .filter(entry -> entry.getKey().phaseIndex() == phaseIndex)
        .mapToDouble(
            entry -> (double) entry.getValue().localCount() / entry.getValue().totalCount())
        .min()
        .orElse(0);
  }

  void addMeasurements(
      int processIndex, int intervalIndex, int phaseIndex, Measurements measurements) {
    getInterval(intervalIndex).add(measurements);
    if (measurements.getReadCount() > 0) {
      readCounts.merge(
          new ProcessPhase(processIndex, phaseIndex),
          new ReadCounts(measurements.getCount(Count.LOCAL_READS), measurements.getReadCount()),
          ReadCounts::add);
    }
  }

  void addOutage(Outage outage) {
    outages.add(outage);
  }

  void addCounters(Map<String, Long> added) {
    added.forEach(
        (name, value) -> counters.merge(name, value, name.endsWith("_us") ? Long::max : Long::sum));
  }

  /**
   * Encodes a summary. Counts, and the histograms of each phase and minute, stay exact.
   *
   * @param histogramStride how many intervals of a phase and minute share the first one's
   *     histograms
   * @param maxOutageCount how many of the longest outages to keep
   */
  void writeTo(DataOutput output, Timeline timeline, int histogramStride, int maxOutageCount)
      throws IOException {
    List<Timeline.Interval> schedule = timeline.computeIntervals();
    output.writeInt(schedule.size());
    int groupStart = 0;
    while (groupStart < schedule.size()) {
      Timeline.Interval first = schedule.get(groupStart);
      List<Measurements> group = new ArrayList<>();
      for (int i = groupStart; i < schedule.size() && group.size() < histogramStride; i++) {
        if (schedule.get(i).phaseIndex() == first.phaseIndex()
            && timeline.getMinuteIndex(schedule.get(i)) == timeline.getMinuteIndex(first)) {
          group.add(new Measurements());
          group.getLast().add(getInterval(i));
        }
      }
      group.stream().skip(1).forEach(later -> later.moveHistogramsTo(group.getFirst()));
      for (Measurements measurements : group) {
        measurements.writeTo(output);
      }
      groupStart += group.size();
    }
    output.writeInt(readCounts.size());
    for (Map.Entry<ProcessPhase, ReadCounts> entry : readCounts.entrySet()) {
      output.writeInt(entry.getKey().processIndex());
      output.writeInt(entry.getKey().phaseIndex());
      output.writeLong(entry.getValue().localCount());
      output.writeLong(entry.getValue().totalCount());
    }
    List<Outage> longest =
        outages.stream()
            .sorted(Comparator.comparingLong(Outage::getDurationNs).reversed())
            .limit(maxOutageCount)
            .toList();
    output.writeInt(longest.size());
    for (Outage outage : longest) {
      outage.writeTo(output);
    }
    MetricsFile.encodeCounters(output, counters);
    unaffected.writeTo(output);
    output.writeInt(firstLocalReads.size());
    for (FirstLocalRead read : firstLocalReads) {
      read.writeTo(output);
    }
  }

  /** Adds another machine's summary, whose clock is {@code clockOffsetNs} behind this one's. */
  void addFrom(DataInput input, long clockOffsetNs) throws IOException {
    int intervalCount = input.readInt();
    for (int i = 0; i < intervalCount; i++) {
      getInterval(i).addFrom(input);
    }
    for (int i = input.readInt(); i > 0; i--) {
      readCounts.merge(
          new ProcessPhase(input.readInt(), input.readInt()),
          new ReadCounts(input.readLong(), input.readLong()),
          ReadCounts::add);
    }
    for (int i = input.readInt(); i > 0; i--) {
      outages.add(Outage.readFrom(input).shiftTimes(clockOffsetNs));
    }
    addCounters(MetricsFile.decodeCounters(input));
    unaffected.addFrom(input);
    for (int i = input.readInt(); i > 0; i--) {
      firstLocalReads.add(FirstLocalRead.readFrom(input, clockOffsetNs));
    }
  }
}

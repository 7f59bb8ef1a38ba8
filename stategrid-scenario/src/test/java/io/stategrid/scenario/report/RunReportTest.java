package io.stategrid.scenario.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberStatistics;
import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.Coverage;
import io.stategrid.scenario.history.UpdateKind;
import io.stategrid.scenario.history.UpdateStatus;
import io.stategrid.scenario.history.Violations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Feeds recorders with scripted times that lie in the past, and reads the reports. */
class RunReportTest {
  private static final long MS = 1_000_000;

  private final Path directory;
  private final long startNs = System.nanoTime() - 60_000 * MS;
  private final Timeline timeline =
      new Timeline(
          startNs,
          List.of(new Timeline.Phase(1500 * MS, true), new Timeline.Phase(2000 * MS, false)));
  private final List<FaultOccurrence> faults = new ArrayList<>();

  RunReportTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Test
  void othersFiguresLeaveOutTheHitProcessAndTheFirstTwoSeconds() throws IOException {
    faults.add(
        new FaultOccurrence(
            "cpu_load", "random", "process", getTimeNs(500), getTimeNs(3500), List.of(1), 0));
    faults.add(
        new FaultOccurrence(
            "pause", "random", "process", getTimeNs(600), getTimeNs(900), List.of(1), 0));
    try (MetricsRecorder other = openRecorder(0);
        MetricsRecorder hit = openRecorder(1)) {
      recordUpdate(other, 1600, 2400, true);
      recordUpdate(other, 3000, 3004, true);
      recordLocalReads(other, 3);
      other.recordRefusedRead(getTimeNs(3004));
      recordUpdate(hit, 2600, 3400, true);
      recordLocalReads(hit, 100);
    }
    JsonNode figures = writeReport().get("faults");
    assertEquals(0.75, figures.get(0).get("others_local_read_share").doubleValue());
    assertEquals(4000, figures.get(0).get("others_update_p99_us").doubleValue(), 40);
    assertTrue(figures.get(1).get("others_update_p99_us").isNull());
  }

  @Test
  void rejoinEndsWhenEveryRestartedProcessReadsLocally() throws IOException {
    faults.add(
        new FaultOccurrence(
            "kill", "random", "host", getTimeNs(500), getTimeNs(1000), List.of(0, 1), 0));
    faults.add(
        new FaultOccurrence(
            "leave", "random", "process", getTimeNs(2000), getTimeNs(2500), List.of(1), 0));
    addFault(3000, 3100, 0, 0);
    for (int processIndex = 0; processIndex < 2; processIndex++) {
      try (MetricsRecorder recorder = openRecorder(processIndex)) {
        recordLocalReads(recorder, 1);
        recorder.advanceTime(getTimeNs(1200 + 100L * processIndex));
      }
    }
    JsonNode report = writeReport();
    assertEquals(300, report.at("/faults/0/rejoin_ms").doubleValue());
    assertTrue(report.at("/faults/1/rejoin_ms").isNull());
    assertEquals(0, report.at("/faults/2/rejoin_ms").doubleValue());
  }

  @Test
  void summaryOfManyFaultsIsShortAndKeepsTheLongestOutage() {
    for (long startMs = 0; startMs < 3000; startMs += 60) {
      addFault(startMs, startMs + 1, 1, 0);
    }
    try (MetricsRecorder recorder = openRecorder(0)) {
      recordUpdate(recorder, 2950, 3250, true);
    }
    String summary = writeSummary();
    assertTrue(summary.length() < 1500, summary);
    assertTrue(summary.contains("unwritable 300 ms"), summary);
    assertTrue(summary.endsWith("no violation"), summary);
  }

  @Test
  void verdictNamesLongOutageAndCountsRejectionsByStatus() {
    try (MetricsRecorder recorder = openRecorder(3)) {
      recordUpdate(recorder, 1000, 1010, false);
      recorder.recordRejection(UpdateStatus.DUPLICATE);
      recorder.recordRejection(UpdateStatus.FAILED);
      recordUpdate(recorder, 3390, 3400, true);
      recorder.recordRejection(UpdateStatus.FAILED);
    }
    String summary = writeSummary();
    assertTrue(summary.contains("1 duplicates, 0 over a limit, 2 for other reasons"), summary);
    assertTrue(
        summary.endsWith("partition 0 acknowledged no update of process 3 for 2.4 s, from 1.0 s"),
        summary);
  }

  @Test
  void measuresOutageOfDelayThatHitsEveryProcess() throws IOException {
    faults.add(
        new FaultOccurrence(
            "delay", "all", "host", getTimeNs(2000), getTimeNs(3000), List.of(0, 1), 0));
    for (int processIndex = 0; processIndex < 2; processIndex++) {
      try (MetricsRecorder recorder = openRecorder(processIndex)) {
        recordUpdate(recorder, 2000, 3100, true);
      }
    }
    JsonNode report = writeReport();
    assertEquals(1100, report.at("/faults/0/unwritable_ms").doubleValue());
    assertEquals(1100, report.get("longest_unwritable_ms").doubleValue());
  }

  @Test
  void countsUpdateWhenItEndsAndItsLatencyInThePhaseOfItsSchedule() throws IOException {
    try (MetricsRecorder recorder = openRecorder(0)) {
      recordUpdate(recorder, 1400, 1600, true);
      recorder.recordOffered(10, 0);
      recordUpdate(recorder, 2000, 2002, true);
      recordUpdate(recorder, 2100, 2102, true);
      recordUpdate(recorder, 2200, 2202, true);
      recordUpdate(recorder, 3400, 9000, false);
    }
    JsonNode phases = writeReport().get("phases");
    assertTrue(phases.get(0).get("warmup").booleanValue());
    assertEquals(200_000, phases.get(0).get("update_p50_us").doubleValue(), 2000);
    assertEquals(0, phases.get(0).get("updates_acknowledged_per_second").longValue());
    assertEquals(5, phases.get(1).get("updates_offered_per_second").longValue());
    assertEquals(2, phases.get(1).get("updates_acknowledged_per_second").longValue());
    assertEquals(2000, phases.get(1).get("update_p50_us").doubleValue(), 20);
    assertTrue(phases.get(1).get("update_p99_us").isNull());
    assertEquals(0.75, phases.get(1).get("fill_acknowledged_share").doubleValue());
    assertEquals(2000, phases.get(1).get("fill_acknowledged_p99_us").doubleValue(), 20);
    assertEquals(0, phases.get(1).get("mark_acknowledged_p99_us").doubleValue());
  }

  @Test
  void weighsSampledLocalReadsAgainstEveryRefusedRead() throws IOException {
    try (MetricsRecorder busy = openRecorder(0);
        MetricsRecorder idle = openRecorder(1)) {
      busy.advanceTime(getTimeNs(1000));
      recordLocalReads(busy, 200_000);
      busy.advanceTime(getTimeNs(1500));
      recordLocalReads(busy, 199_000);
      idle.advanceTime(getTimeNs(2600));
      recordLocalReads(idle, 250);
      for (int i = 0; i < 750; i++) {
        idle.recordRefusedRead(idle.recordReadMiss(idle.beginRead(), 1));
      }
    }
    JsonNode phase = writeReport().get("phases").get(1);
    assertEquals(0.99625, phase.get("local_read_share").doubleValue(), 1e-9);
    assertEquals(0.00375, phase.get("refused_read_share").doubleValue(), 1e-9);
    assertEquals(0.25, phase.get("worst_second_local_read_share").doubleValue());
    assertEquals(0.25, phase.get("worst_process_local_read_share").doubleValue());
    assertTrue(phase.get("read_p99_us").isNumber());
    assertTrue(phase.get("read_p999_us").isNull());
  }

  @Test
  void measuresEachFaultsOutageFromTheProcessesThatItDidNotHit() throws IOException {
    addFault(2000, 2300, 1, getTimeNs(2450));
    addFault(3000, 3000, 2, FaultOccurrence.NEVER);
    try (MetricsRecorder otherRecorder = openRecorder(0);
        MetricsRecorder killed = openRecorder(1)) {
      recordUpdate(killed, 1999, 2900, true);
      recordUpdate(otherRecorder, 2010, 2020, false);
      otherRecorder.recordRefusedRead(otherRecorder.recordReadMiss(getTimeNs(2005), 0));
      otherRecorder.recordForwardedRead(
          otherRecorder.recordReadMiss(getTimeNs(2080), 0), 0, getTimeNs(2085));
      recordUpdate(otherRecorder, 2120, 2130, true);
      recordUpdate(otherRecorder, 2998, 3250, true);
    }
    JsonNode report = writeReport();
    JsonNode first = report.get("faults").get(0);
    assertEquals(120, first.get("unwritable_ms").doubleValue());
    assertEquals(80, first.get("unreadable_ms").doubleValue());
    assertEquals(450, first.get("backups_restored_ms").doubleValue());
    JsonNode second = report.get("faults").get(1);
    assertEquals(250, second.get("unwritable_ms").doubleValue());
    assertEquals(0, second.get("unreadable_ms").doubleValue());
    assertTrue(second.get("backups_restored_ms").isNull());
    assertEquals(252, report.get("longest_unwritable_ms").doubleValue());
  }

  @Test
  void readsMetricsThatAreCutAtAnyByte() throws IOException {
    try (MetricsRecorder recorder = openRecorder(0)) {
      recordUpdate(recorder, 10, 20, true);
    }
    Path file = directory.resolve("process-0-0.metrics");
    byte[] bytes = Files.readAllBytes(file);
    long previousCount = 0;
    for (int length = 0; length <= bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      long count =
          RunMetrics.load(directory, describeRun())
              .getInterval(0)
              .getCount(Count.ACKNOWLEDGED_UPDATES);
      assertTrue(count >= previousCount, "length=" + length);
      previousCount = count;
    }
    assertEquals(1, previousCount);
  }

  @Test
  void writesEveryViolationKindAndKeepsScenarioTextAsText() throws IOException {
    addFault(2000, 2300, 1, getTimeNs(2450));
    assertEquals(
        "lost duplicated order stale non_monotonic read_your_writes torn split_brain limit_exceeded"
            + " unavailable capacity_leaked",
        String.join(" ", writeReport().get("violations").propertyNames()));
    String html = Files.readString(directory.resolve("report.html"));
    assertFalse(html.contains("<script"));
    assertFalse(html.contains("NaN"));
    assertTrue(html.contains("&lt;script&gt;text"));
    assertTrue(html.contains("<rect class=\"fault\""));
  }

  private long getTimeNs(long elapsedMs) {
    return startNs + elapsedMs * MS;
  }

  private void addFault(long startMs, long endMs, int processIndex, long restoredNs) {
    faults.add(
        new FaultOccurrence(
            "pause",
            "<script>",
            "process",
            getTimeNs(startMs),
            getTimeNs(endMs),
            List.of(processIndex),
            restoredNs));
  }

  private MetricsRecorder openRecorder(int processIndex) {
    return MetricsRecorder.open(
        directory,
        processIndex,
        0,
        timeline,
        new ProcessSampler(
            () -> new MemberStatistics(-1, 0, 0, 0, List.of(), Map.of(), List.of()), directory));
  }

  private void recordUpdate(
      MetricsRecorder recorder, long scheduledMs, long endMs, boolean isAcknowledged) {
    recorder.advanceTime(getTimeNs(endMs));
    recorder.recordUpdate(
        UpdateKind.FILL, getTimeNs(scheduledMs), getTimeNs(endMs), 0, isAcknowledged, false);
  }

  private static void recordLocalReads(MetricsRecorder recorder, int readCount) {
    for (int i = 0; i < readCount; i++) {
      recorder.recordLocalRead(recorder.beginRead(), 0);
    }
  }

  private RunDescription describeRun() {
    WorkerSetup setup = new WorkerSetup(true, List.of("<script>=1"), List.of("-Xmx1g"));
    return new RunDescription("<script>name", "<script>text", setup, timeline, faults);
  }

  private String writeSummary() {
    return RunReport.write(
        directory,
        describeRun(),
        RunMetrics.load(directory, describeRun()),
        new CheckResult(new Violations(), new Coverage(0, 0, 0, 0, 0, 0), 0, List.of()));
  }

  private JsonNode writeReport() throws IOException {
    writeSummary();
    return JsonMapper.shared().readTree(Files.readString(directory.resolve("report.json")));
  }
}

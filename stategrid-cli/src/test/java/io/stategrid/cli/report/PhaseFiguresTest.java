package io.stategrid.cli.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseFiguresTest {
  @Test
  void machineSummaryKeepsLatenciesOfEachMinute() throws IOException {
    Timeline timeline =
        new Timeline(0, List.of(new Timeline.Phase(120 * Timeline.SECOND_NS, false)));
    RunMetrics metrics = new RunMetrics();
    metrics.getInterval(59).recordLatency(Latency.OTHER_UPDATE, 100, 600);
    metrics.getInterval(60).recordLatency(Latency.OTHER_UPDATE, 200, 600);
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    metrics.writeTo(new DataOutputStream(summary), timeline, 128, 0);

    RunMetrics merged = new RunMetrics();
    merged.addFrom(new DataInputStream(new ByteArrayInputStream(summary.toByteArray())), 0);

    assertEquals(
        List.of(0.1, 0.2),
        PhaseFigures.computeMinutes(timeline, merged).stream()
            .map(minute -> minute.get("update_p99_us"))
            .toList());
  }
}

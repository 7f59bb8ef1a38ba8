package io.stategrid.scenario.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhaseFiguresTest {
  @Test
  void machineSummaryKeepsLatenciesOfEachMinute() throws IOException {
    Timeline timeline =
        new Timeline(0, List.of(new Timeline.Phase(120 * Timeline.SECOND_NS, false)));
    RunMetrics metrics = new RunMetrics();
    metrics.getInterval(59).recordLatency(Latency.OTHER_UPDATE, 100, 600);
    metrics.getInterval(60).recordLatency(Latency.OTHER_UPDATE, 200, 600);
    metrics.getInterval(59).addCount(Count.ACKNOWLEDGED_UPDATES, 600);
    metrics.getInterval(60).addCount(Count.ACKNOWLEDGED_UPDATES, 1_200);
    ByteArrayOutputStream summary = new ByteArrayOutputStream();
    metrics.writeTo(new DataOutputStream(summary), timeline, 128, 0);

    RunMetrics merged = new RunMetrics();
    merged.addFrom(new DataInputStream(new ByteArrayInputStream(summary.toByteArray())), 0);

    List<Map<String, Object>> minutes = PhaseFigures.computeMinutes(timeline, merged);
    assertEquals(List.of(0.1, 0.2), getColumn(minutes, "update_p99_us"));
    assertEquals(List.of(10L, 20L), getColumn(minutes, "updates_acknowledged_per_second"));
  }

  private static List<Object> getColumn(List<Map<String, Object>> minutes, String name) {
    return minutes.stream().map(minute -> minute.get(name)).toList();
  }
}

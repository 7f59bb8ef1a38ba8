package io.stategrid.cli.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PhaseFiguresTest {
  @Test
  void omitsLatenciesOfMinutesWhoseHistogramsWereCombined() {
    Timeline timeline =
        new Timeline(0, List.of(new Timeline.Phase(120 * Timeline.SECOND_NS, false)));
    RunMetrics metrics = new RunMetrics();
    for (int intervalIndex : new int[] {0, 60}) {
      metrics.getInterval(intervalIndex).addCount(Count.ACKNOWLEDGED_UPDATES, 600);
      metrics.getInterval(intervalIndex).recordLatency(Latency.OTHER_UPDATE, 100, 600);
    }
    assertEquals(
        0.1, PhaseFigures.computeMinutes(timeline, metrics).getLast().get("update_p99_us"));

    metrics.getInterval(60).moveHistogramsTo(metrics.getInterval(0));
    List<Map<String, Object>> minutes = PhaseFigures.computeMinutes(timeline, metrics);
    assertEquals(2, minutes.size());
    for (Map<String, Object> minute : minutes) {
      assertEquals(10L, minute.get("updates_acknowledged_per_second"));
      assertFalse(minute.containsKey("update_p99_us"));
    }
  }
}

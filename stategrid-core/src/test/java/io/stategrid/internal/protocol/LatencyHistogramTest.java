package io.stategrid.internal.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  @Test
  void countsEachLatencyBelowItsBound() {
    LatencyHistogram histogram = new LatencyHistogram("");
    for (long latencyNs :
        new long[] {-1, 95_999, 96_000, 127_999, 128_000, 3_000_000, Long.MAX_VALUE}) {
      histogram.recordLatency(latencyNs);
    }
    Map<String, Long> counters = new HashMap<>();
    histogram.collectCounters(counters::put);
    assertEquals(Map.of("96", 2L, "128", 2L, "192", 1L, "3072", 1L, "16777216", 1L), counters);
  }
}

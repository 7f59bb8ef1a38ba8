package io.stategrid.scenario.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadSamplerTest {
  private static final long INTERVAL_NS = 1_000_000;

  private final ReadSampler sampler = new ReadSampler(INTERVAL_NS);

  @Test
  void samplesHotAndColdKeysAtTheSameRateAndFasterInAFault() {
    sampler.setHotPositions(7);
    sampler.addFaultWindow(100 * INTERVAL_NS, 101 * INTERVAL_NS);
    sampler.advanceTime(0);
    sampler.advanceTime(10 * INTERVAL_NS);
    assertEquals(10, countSamples(1));
    assertEquals(10, countSamples(7));
    sampler.advanceTime(60 * INTERVAL_NS);
    assertEquals(200, countSamples(7));
  }

  @Test
  void samplesTheReadAfterAMiss() {
    sampler.advanceTime(0);
    sampler.advanceTime(INTERVAL_NS);
    assertEquals(1, countSamples(1));
    assertTrue(sampler.sampleForwardedRead());
    assertEquals(1, countSamples(1));
  }

  private long countSamples(int position) {
    return IntStream.range(0, 1000)
        .filter(_ -> sampler.sampleRead(ReadKind.POSITION, position))
        .count();
  }
}

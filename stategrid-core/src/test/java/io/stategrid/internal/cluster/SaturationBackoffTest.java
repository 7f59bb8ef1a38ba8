package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SaturationBackoffTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final SaturationBackoff backoff = new SaturationBackoff();
  private long nowNs;

  @Test
  void doublesDurationOnlyWhileSaturationRepeats() {
    assertEquals(
        List.of(8L, 16L, 32L, 64L, 128L, 256L, 256L),
        Stream.generate(this::measureBackoffSeconds).limit(7).toList());
    nowNs += 20 * SECOND_NS;
    assertEquals(8, measureBackoffSeconds());
  }

  @Test
  void lastingSaturationExtendsBackoffWithoutDoublingIt() {
    for (int i = 0; i < 30; i++, nowNs += SECOND_NS) {
      backoff.recordSaturation(nowNs);
    }
    assertEquals(8, measureBackoffSeconds());
  }

  private long measureBackoffSeconds() {
    long startNs = nowNs;
    backoff.recordSaturation(nowNs);
    while (backoff.isActive(nowNs)) {
      nowNs += SECOND_NS;
    }
    return (nowNs - startNs) / SECOND_NS;
  }
}

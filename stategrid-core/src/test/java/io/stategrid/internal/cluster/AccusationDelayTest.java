package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AccusationDelayTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "4, 0", "5, 100", "14, 1000", "1000, 2000"})
  void growsWithFalseSuspicionsUpToItsLimit(int suspicionCount, long expectedDelayMs) {
    AccusationDelay delay = new AccusationDelay(0);
    for (int count = 0; count < suspicionCount; count++) {
      delay.recordFalseSuspicion();
    }
    assertEquals(expectedDelayMs * 1_000_000, delay.getDelayNs());
  }

  @Test
  void inheritedDelayEndsOnceFalseSuspicionsCease() {
    AccusationDelay delay = new AccusationDelay(24);
    assertEquals(2_000_000_000, delay.getDelayNs());
    for (int step = 0; step < 80; step++) {
      delay.update(100_000_000, List.of());
    }
    assertEquals(0, delay.getDelayNs());
  }
}

package io.stategrid.internal.transfer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.TestContexts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSliceTest {
  private static final long STEP_NS = 100_000;
  private static final long MILLISECOND_NS = 1_000_000;

  private long nowNs = 1_000 * MILLISECOND_NS;
  private final TimeSlice slice =
      new TimeSlice(TestContexts.createContext(GridConfig.builder(), () -> nowNs));

  @ParameterizedTest
  @CsvSource({
    "1, false, 0.25",
    "6, false, 0.25",
    "30, false, 0.25",
    "1, true, 0.75",
    "30, true, 0.5"
  })
  void transferKeepsItsShareOfASaturatedAgent(
      long cycleMs, boolean isUrgent, double expectedShare) {
    long startNs = nowNs;
    long transferNs = 0;
    for (int cycleCount = 0; cycleCount < 200; cycleCount++) {
      transferNs += measureSliceNs(cycleMs, true, isUrgent);
    }

    assertEquals(expectedShare, (double) transferNs / (nowNs - startNs), 0.02);
  }

  @Test
  void sleepOrPauseLengthensNoSlice() {
    assertTrue(measureSliceNs(100, true, false) < MILLISECOND_NS);
    assertTrue(measureSliceNs(30, false, false) < MILLISECOND_NS);
  }

  /** Returns the duration of the slice that follows {@code gapMs} of other work. */
  private long measureSliceNs(long gapMs, boolean hasBacklog, boolean isUrgent) {
    nowNs += gapMs * MILLISECOND_NS;
    long startNs = nowNs;
    slice.runSteps(
        () -> {
          nowNs += STEP_NS;
          return true;
        },
        hasBacklog,
        isUrgent);
    return nowNs - startNs;
  }
}

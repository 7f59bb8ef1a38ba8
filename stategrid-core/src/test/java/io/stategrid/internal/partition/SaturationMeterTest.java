package io.stategrid.internal.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import org.junit.jupiter.api.Test;

/** The tick is 1 ms, the longest release delay 20 ms, and a window 250 ms. */
final class SaturationMeterTest {
  private static final long TICK_NS = 1_000_000;

  private long nowNs;
  private final MemberContext context =
      TestContexts.createContext(GridConfig.builder(), () -> nowNs);
  private final SaturationMeter meter = new SaturationMeter(context, () -> 20 * TICK_NS);

  @Test
  void backlogSaturatesInThirdWindowAndLeavesAgentBusyAfterItEnds() {
    runCycles(500, TICK_NS, true);
    assertTrue(meter.isBusy());
    assertFalse(meter.isSaturated());

    runCycles(250, TICK_NS, true);
    assertTrue(meter.isSaturated());

    runCycles(5_000, TICK_NS, true);
    runCycles(250, TICK_NS, false);
    assertFalse(meter.isSaturated());
    assertTrue(meter.isBusy());

    runCycles(5_000, TICK_NS, false);
    assertFalse(meter.isBusy());
  }

  @Test
  void lateTicksCountOnlyBeyondHalfOfTheReleaseDelay() {
    runCycles(2_000, 10 * TICK_NS, false);
    assertFalse(meter.isBusy());
    assertEquals(0, meter.getStallPercent());

    runCycles(2_000, 25 * TICK_NS, false);
    assertTrue(meter.isSaturated());
    assertFalse(meter.hasLastingBacklog());
    assertEquals(60, meter.getStallPercent());
  }

  @Test
  void longCallsAreABacklogAndNoStall() {
    for (int index = 0; index < 100; index++) {
      meter.recordService(3, 24 * TICK_NS);
      runCycles(1, 25 * TICK_NS, false);
    }
    assertTrue(meter.hasLastingBacklog());
    assertEquals(0, meter.getStallPercent());
  }

  @Test
  void singlePauseIsNoLoad() {
    runCycles(210, TICK_NS, false);
    runCycles(1, 10_000 * TICK_NS, true);
    assertFalse(meter.isBusy());
  }

  @Test
  void serviceShareCoversOnlyItsPartitionAndTheLastWindow() {
    meter.recordService(3, 25 * TICK_NS);
    runCycles(250, TICK_NS, false);
    assertEquals(100, meter.getServicePermille(3));
    assertEquals(0, meter.getServicePermille(4));

    runCycles(250, TICK_NS, false);
    assertEquals(0, meter.getServicePermille(3));
  }

  private void runCycles(int count, long intervalNs, boolean hasBacklog) {
    for (int index = 0; index < count; index++) {
      nowNs += intervalNs;
      context.advanceTime(TICK_NS);
      meter.recordCycle(hasBacklog);
    }
  }
}

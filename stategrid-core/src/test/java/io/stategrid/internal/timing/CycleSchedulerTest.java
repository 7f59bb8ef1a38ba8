package io.stategrid.internal.timing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CycleSchedulerTest {
  private static final long START_NS = 1_000_000_000;
  private static final long TICK_NS = 1_000_000;

  private final CycleScheduler scheduler = new CycleScheduler();

  @ParameterizedTest
  @ValueSource(longs = {250_000, 2_000_000, 5_000_000, 20_000_000})
  void constantEventsKeepTheTickRateAndThePacketBudget(long tickNs) {
    int tickCount = 0;
    int packetCount = 0;
    for (long nowNs = START_NS; nowNs < START_NS + 1000 * tickNs; ) {
      boolean isTick = scheduler.beginCycle(nowNs, tickNs);
      tickCount += isTick ? 1 : 0;
      packetCount += isTick ? 0 : 4;
      scheduler.endCycle(nowNs, 4, scheduler.getNextTickNs(), false);
      nowNs = scheduler.isBatching() ? scheduler.getDueTimeNs() : nowNs + tickNs / 100;
    }
    assertEquals(1000, tickCount, 2);
    assertEquals(16_000, packetCount, 100);
  }

  @Test
  void lateTimersEndTheEventDrivenCycles() {
    long nowNs = START_NS;
    for (int count = 0; count < 100; count++) {
      scheduler.beginCycle(nowNs, TICK_NS);
      scheduler.endCycle(nowNs, 0, scheduler.getNextTickNs(), false);
      nowNs = scheduler.getDueTimeNs() + TICK_NS / 10;
    }
    assertFalse(scheduler.isBatching());

    scheduler.beginCycle(nowNs + 10 * TICK_NS, TICK_NS);
    scheduler.endCycle(nowNs + 10 * TICK_NS, 0, scheduler.getNextTickNs(), false);
    assertTrue(scheduler.isBatching());
  }

  @Test
  void onlyRepeatedDelaysBuildALatenessDebt() {
    long nowNs = runTicks(START_NS, 1, 300 * TICK_NS);
    nowNs = runTicks(nowNs, 1, 0);
    assertTrue(scheduler.getLatenessDebtNs() <= 5 * TICK_NS);
    nowNs = runTicks(nowNs, 100, TICK_NS / 10);
    assertEquals(0, scheduler.getLatenessDebtNs());

    nowNs = runTicks(nowNs, 100, 2 * TICK_NS);
    assertTrue(scheduler.getLatenessDebtNs() > 40 * TICK_NS);
    runTicks(nowNs, 250, 0);
    assertEquals(0, scheduler.getLatenessDebtNs());
  }

  @Test
  void ordinaryWakeUpDelayIsNoSaturationAtTheShortestTick() {
    long nowNs = START_NS;
    for (int count = 0; count < 1000; count++) {
      scheduler.beginCycle(nowNs, 250_000);
      scheduler.endCycle(nowNs, 0, scheduler.getNextTickNs(), false);
      nowNs = scheduler.getDueTimeNs() + 150_000;
    }
    assertEquals(0, scheduler.getLatenessDebtNs());
  }

  @Test
  void backlogNeverWaitsForTheBudget() {
    scheduler.beginCycle(START_NS, TICK_NS);
    scheduler.endCycle(START_NS, 0, START_NS, false);
    scheduler.beginCycle(START_NS, TICK_NS);
    scheduler.endCycle(START_NS, 1000, START_NS, true);

    assertFalse(scheduler.isBatching());
    assertEquals(START_NS, scheduler.getDueTimeNs());
  }

  @Test
  void sleepBeyondTheTickIsIdleTime() {
    scheduler.beginCycle(START_NS, TICK_NS);
    scheduler.endCycle(START_NS, 0, scheduler.getNextTickNs(), false);
    assertEquals(0, scheduler.getIdleNs());

    scheduler.endCycle(START_NS, 0, scheduler.getNextTickNs() + 39 * TICK_NS, false);
    assertEquals(39 * TICK_NS, scheduler.getIdleNs());
  }

  /** Runs ticks whose timers each fire {@code latenessNs} late, and returns the next one's time. */
  private long runTicks(long startNs, int tickCount, long latenessNs) {
    long nowNs = startNs;
    for (int count = 0; count < tickCount; count++) {
      scheduler.beginCycle(nowNs, TICK_NS);
      scheduler.endCycle(nowNs, 0, scheduler.getNextTickNs(), false);
      nowNs = scheduler.getDueTimeNs() + latenessNs;
    }
    return nowNs;
  }
}

package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.node.CycleScheduler.CycleType;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CycleSchedulerTest {
  private static final long TICK_NS = 1_000_000;
  private static final int TICK_COUNT = 1000;
  private static final long EVENT_INTERVAL_NS = 20_000;

  private final CycleScheduler scheduler = new CycleScheduler();
  private final Map<CycleType, Integer> cycleCounts = new EnumMap<>(CycleType.class);

  @Test
  void eventsStartCyclesAtOnceWithinTheBudget() {
    runCycles(0, 0, false);
    assertEquals(TICK_COUNT, getCount(CycleType.TICK), 2);
    assertEquals(49 * TICK_COUNT, getCount(CycleType.EVENT), 50);
  }

  @ParameterizedTest
  @CsvSource({"false, 10", "true, 96"})
  void budgetLimitsTheOperationsBetweenTicks(boolean hasClosedLoopCaller, int expectedPerTick) {
    runCycles(0, 8, hasClosedLoopCaller);
    assertEquals(TICK_COUNT, getCount(CycleType.TICK), 2);
    assertTrue(8 * getCount(CycleType.EVENT) <= expectedPerTick * (TICK_COUNT + 8));
    assertTrue(8 * getCount(CycleType.EVENT) >= expectedPerTick * TICK_COUNT / 2);
  }

  @Test
  void loadBeyondTheBudgetLeavesOnlyTicks() {
    runCycles(200, 0, false);
    assertEquals(0, getCount(CycleType.EVENT));
    assertTrue(scheduler.isLoaded());
  }

  @Test
  void shortTickAdmitsAtMostFiveWakeUpsPerMillisecond() {
    long tickNs = 250_000;
    int eventCount = 0;
    for (long nowNs = 0; nowNs < 100_000_000; ) {
      int wakeUpCount = scheduler.beginCycle(nowNs, tickNs) == CycleType.EVENT ? 1 : 0;
      eventCount += wakeUpCount;
      scheduler.chargeCycle(wakeUpCount, 0, 0, false);
      scheduler.scheduleNextCycle(nowNs, nowNs + EVENT_INTERVAL_NS, tickNs, false);
      assertFalse(scheduler.isLoaded());
      nowNs = scheduler.getDueTimeNs();
    }
    assertEquals(500, eventCount, 100.0);
  }

  @Test
  void lateTimersConsumeTheBudget() {
    scheduler.beginCycle(0, TICK_NS);
    scheduler.scheduleNextCycle(0, Long.MAX_VALUE, TICK_NS, false);
    assertFalse(scheduler.isBatching());

    long nowNs = 10 * TICK_NS;
    scheduler.beginCycle(nowNs, TICK_NS);
    scheduler.scheduleNextCycle(nowNs, Long.MAX_VALUE, TICK_NS, false);
    assertTrue(scheduler.isBatching());
  }

  @ParameterizedTest
  @CsvSource({"2, false", "5, true"})
  void memberWithLongTickIsIdleFromOneSecondAfterItsLastActivity(long tickMs, boolean expected) {
    long tickNs = tickMs * 1_000_000;
    for (long nowNs = 0; nowNs < 1_500_000_000; nowNs += tickNs) {
      scheduler.beginCycle(nowNs, tickNs);
      scheduler.observeActivity(7);
      assertEquals(expected && nowNs > 1_000_000_000, scheduler.isIdle());
    }
    scheduler.observeActivity(8);
    assertFalse(scheduler.isIdle());
  }

  /** Offers an event every {@link #EVENT_INTERVAL_NS}. */
  private void runCycles(
      int operationsPerTick, int operationsPerEvent, boolean hasClosedLoopCaller) {
    for (long nowNs = 0; nowNs < TICK_COUNT * TICK_NS; ) {
      CycleType type = scheduler.beginCycle(nowNs, TICK_NS);
      cycleCounts.merge(type, 1, Integer::sum);
      scheduler.chargeCycle(
          0,
          0,
          type == CycleType.TICK ? operationsPerTick : operationsPerEvent,
          hasClosedLoopCaller);
      scheduler.scheduleNextCycle(nowNs, Long.MAX_VALUE, TICK_NS, false);
      long dueTimeNs = scheduler.getDueTimeNs();
      nowNs = scheduler.isBatching() ? dueTimeNs : Math.min(dueTimeNs, nowNs + EVENT_INTERVAL_NS);
    }
  }

  private double getCount(CycleType type) {
    return cycleCounts.getOrDefault(type, 0);
  }
}

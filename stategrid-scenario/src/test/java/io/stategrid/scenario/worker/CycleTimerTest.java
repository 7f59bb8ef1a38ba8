package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CycleTimerTest {
  @Test
  void pacedCyclesStartAtTheSameInstantsInEveryProcess() {
    CycleTimer timer = new CycleTimer(1003, 40, true);
    assertEquals(1043, timer.getNextCycleNs(1003));
    assertEquals(1043, timer.getNextCycleNs(1042));
    assertEquals(1003, timer.getNextCycleNs(1000));
    assertEquals(40, timer.getDueTimeNs(79));
  }

  @Test
  void unpacedCallsAreDueAtOnce() {
    CycleTimer timer = new CycleTimer(1003, 40, false);
    assertEquals(1082, timer.getNextCycleNs(1042));
    assertEquals(79, timer.getDueTimeNs(79));
  }
}

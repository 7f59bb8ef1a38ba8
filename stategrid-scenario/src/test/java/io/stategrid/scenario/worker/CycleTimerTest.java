package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CycleTimerTest {
  @Test
  void pacedCyclesFallOnTheSameInstantsWheneverTheLastOneRan() {
    CycleTimer timer = CycleTimer.create(700, 4000, 240, 32);
    assertEquals(700, timer.getNextCycleNs(-100, 0));
    assertEquals(4700, timer.getNextCycleNs(700, 701));
    assertEquals(4700, timer.getNextCycleNs(4699, 9000));
  }

  @Test
  void unpacedCycleIsAtTheNextCallWithinItsBounds() {
    CycleTimer timer = CycleTimer.create(0, 0, 3, 32);
    assertEquals(450_000, timer.getNextCycleNs(0, 450_000));
    assertEquals(100_000, timer.getNextCycleNs(0, 15_000));
    assertEquals(1_000_000, timer.getNextCycleNs(0, Long.MAX_VALUE));
  }
}

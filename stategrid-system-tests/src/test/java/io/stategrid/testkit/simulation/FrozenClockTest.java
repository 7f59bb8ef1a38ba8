package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.ReadStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The first read of a virtual machine that has missed an update while it was paused. */
class FrozenClockTest {
  private static final int STOPPED_CLOCK_DRIFT_PPM = -1_000_000;
  private static final Duration PAUSE = Duration.ofSeconds(3);

  @Test
  void refusesReadIfClockRanDuringPause() {
    assertEquals(ReadStatus.STALE, readAfterPause(0));
  }

  @Test
  void cannotDetectPauseDuringWhichEveryClockStopped() {
    assertEquals(ReadStatus.PRESENT, readAfterPause(STOPPED_CLOCK_DRIFT_PPM));
  }

  private static ReadStatus readAfterPause(int clockDriftPpm) {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      SimulatedProcess writer = grid.getPrimary();
      grid.assertIncrementReturns(writer, 1);
      grid.assertEveryCopyHolds(1);

      reader.pause(PAUSE.multipliedBy(2).toNanos());
      reader.getHost().setClockDriftPpm(clockDriftPpm);
      grid.assertIncrementReturns(writer, 2);
      grid.cluster.runFor(PAUSE);
      reader.getHost().setClockDriftPpm(0);
      reader.resume();
      return reader.getClient().tryRead(CounterCluster.KEY, CounterCluster.newRow());
    }
  }
}

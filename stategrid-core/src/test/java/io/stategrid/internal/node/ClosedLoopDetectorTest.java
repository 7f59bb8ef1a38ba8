package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClosedLoopDetectorTest {
  private long nowNs = 1_000_000_000;
  private int broadcastCount;
  private final MemberContext context =
      TestContexts.createContext(
          GridConfig.builder(),
          () -> nowNs,
          Map.of("getRoundTripNs", _ -> 0L, "broadcast", _ -> broadcastCount++));
  private final ClosedLoopDetector detector = new ClosedLoopDetector(context);

  @Test
  void announcesPromptResubmissionsOncePerIntervalUntilTheyEnd() {
    runUpdates(2000, 50_000);
    assertTrue(detector.isActive());
    assertEquals(7, broadcastCount);

    advanceTime(3 * ClosedLoopDetector.ANNOUNCEMENT_INTERVAL_NS);
    assertFalse(detector.isActive());
  }

  @Test
  void ignoresCallerThatPausesBetweenUpdates() {
    runUpdates(2000, 2 * ClosedLoopDetector.MAX_THINK_TIME_NS);
    assertFalse(detector.isActive());
    assertEquals(0, broadcastCount);
  }

  @Test
  void announcementOfAnotherMemberActivatesAndSuppressesItsOwn() {
    detector.onAnnouncement();
    assertTrue(detector.isActive());
    runUpdates(100, 50_000);
    assertEquals(0, broadcastCount);
  }

  @Test
  void ignoresIndependentArrivalsWithFewUpdatesInFlight() {
    SplittableRandom random = new SplittableRandom(1);
    ArrayDeque<Long> resultTimesNs = new ArrayDeque<>();
    for (int step = 0; step < 100_000; step++) {
      advanceTime(10_000);
      resultTimesNs.removeIf(timeNs -> timeNs <= nowNs);
      if (random.nextInt(10) == 0) {
        resultTimesNs.add(nowNs + 300_000);
      }
      detector.observeCaller(resultTimesNs.size(), 0);
    }
    assertEquals(0, broadcastCount);
  }

  private void runUpdates(int updateCount, long thinkTimeNs) {
    for (int count = 0; count < updateCount; count++) {
      detector.observeCaller(1, 0);
      advanceTime(300_000);
      detector.observeCaller(0, 0);
      advanceTime(thinkTimeNs);
    }
  }

  private void advanceTime(long durationNs) {
    nowNs += durationNs;
    context.advanceTime(1_000_000);
  }
}

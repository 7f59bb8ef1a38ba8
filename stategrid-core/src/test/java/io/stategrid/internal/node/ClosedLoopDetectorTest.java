package io.stategrid.internal.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import java.util.Map;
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

  private void runUpdates(int updateCount, long thinkTimeNs) {
    for (int count = 0; count < updateCount; count++) {
      detector.observeCaller(false);
      advanceTime(300_000);
      detector.observeCaller(true);
      advanceTime(thinkTimeNs);
    }
  }

  private void advanceTime(long durationNs) {
    nowNs += durationNs;
    context.advanceTime(1_000_000);
  }
}

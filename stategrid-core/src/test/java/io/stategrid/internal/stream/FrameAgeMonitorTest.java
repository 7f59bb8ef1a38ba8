package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.TestContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A primary sends a heartbeat every 2 ms, and {@code max_staleness} is 1 ms. */
final class FrameAgeMonitorTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final List<Long> reportedDelaysMs = new ArrayList<>();
  private long nowNs;
  private long sendTimeNs;
  private ClockBounds bounds = ClockBounds.createExact();
  private final FrameAgeMonitor monitor =
      new FrameAgeMonitor(
          TestContexts.createContext(
              GridConfig.builder(), () -> nowNs, Map.of("send", this::recordReport)),
          2,
          MILLISECOND_NS);

  @Test
  void reportsIntervalPlusTransitTimeMinusStalenessFiveTimesPerSecond() {
    receiveHeartbeats(510, 3);
    assertEquals(List.of(4L, 4L, 4L, 4L, 4L), reportedDelaysMs);
  }

  @Test
  void singlePauseChangesNoReport() {
    receiveHeartbeats(500, 3);
    reportedDelaysMs.clear();
    sendTimeNs += 300 * MILLISECOND_NS;
    receiveHeartbeats(1000, 3);
    assertEquals(Set.of(4L), Set.copyOf(reportedDelaysMs));
  }

  @Test
  void repeatedStallsRaiseTheDelayUntilTheyEnd() {
    for (int count = 0; count < 10; count++) {
      sendTimeNs += 10 * MILLISECOND_NS;
      receiveHeartbeats(95, 3);
    }
    assertEquals(15, reportedDelaysMs.getLast()); // The age of 15 ms has a margin of an eighth.

    receiveHeartbeats(200, 3);
    assertEquals(4, reportedDelaysMs.getLast());
  }

  @Test
  void backlogOfOnePauseChangesNoReportEvenIfItSpansWindows() {
    receiveHeartbeats(500, 3);
    reportedDelaysMs.clear();
    for (long transitTimeMs = 200; transitTimeMs > 3; transitTimeMs--) {
      receiveHeartbeats(1, transitTimeMs);
    }
    receiveHeartbeats(500, 3);
    assertEquals(Set.of(4L), Set.copyOf(reportedDelaysMs));
  }

  @Test
  void lastingLatenessIsReportedWithin100Milliseconds() {
    receiveHeartbeats(500, 3);
    receiveHeartbeats(45, 14);
    assertEquals(17, reportedDelaysMs.getLast());
  }

  @Test
  void reportsNothingWithoutClockBounds() {
    bounds = new ClockBounds();
    receiveHeartbeats(500, 3);
    assertEquals(List.of(), reportedDelaysMs);
  }

  private boolean recordReport(Object[] arguments) {
    return reportedDelaysMs.add(((DirectBuffer) arguments[1]).getLong(Byte.BYTES) / MILLISECOND_NS);
  }

  private void receiveHeartbeats(int count, long transitTimeMs) {
    for (int index = 0; index < count; index++) {
      sendTimeNs += 2 * MILLISECOND_NS;
      nowNs = sendTimeNs + transitTimeMs * MILLISECOND_NS;
      monitor.onHeartbeat(sendTimeNs, bounds);
    }
  }
}

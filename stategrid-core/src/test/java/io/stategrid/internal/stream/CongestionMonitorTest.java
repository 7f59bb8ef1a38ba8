package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestionMonitorTest {
  private static final long SECOND_NS = 1_000_000_000;

  private long nowNs = SECOND_NS;
  private final MemberContext context =
      TestContexts.createContext(GridConfig.builder(), () -> nowNs);
  private final CongestionMonitor monitor = new CongestionMonitor(context);

  /** 2.5 and 4.8 ms are the automatic ticks of 125 and 240 members. */
  @ParameterizedTest
  @ValueSource(longs = {250_000, 2_000_000, 2_500_000, 4_800_000, 12_000_000, 20_000_000})
  void reportsLongGapsAtEveryTickUntilTheyEnd(long tickNs) {
    recordHeartbeats(tickNs, tickNs, SECOND_NS);
    assertFalse(monitor.isCongested());

    recordHeartbeats(tickNs, 6 * tickNs, 2 * SECOND_NS);
    assertTrue(monitor.isCongested());
    assertTrue(monitor.isOverloaded());

    recordHeartbeats(tickNs, tickNs, SECOND_NS);
    assertFalse(monitor.isCongested());
  }

  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 4_800_000, 20_000_000})
  void onePauseIsNoCongestion(long tickNs) {
    recordHeartbeats(tickNs, tickNs, SECOND_NS);
    recordHeartbeats(tickNs, SECOND_NS, SECOND_NS);
    assertFalse(monitor.isCongested());
  }

  private void recordHeartbeats(long tickNs, long gapNs, long durationNs) {
    for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += gapNs) {
      nowNs += gapNs;
      context.advanceTime(tickNs);
      monitor.recordHeartbeat();
    }
  }
}

package io.stategrid.internal.stream;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import org.junit.jupiter.api.Test;

class ReorderMeterTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private long nowNs = 1000 * MILLISECOND_NS;
  private final MemberContext context =
      TestContexts.createContext(GridConfig.builder(), () -> nowNs);
  private final ReorderMeter meter = new ReorderMeter(context);

  @Test
  void framesOfDifferentClocksNeedNoHold() {
    receiveFrames(10);
    meter.onFrame(2, nowNs / 2);
    meter.onFrame(1, nowNs);
    assertEquals(0, meter.getHoldTimeNs());
  }

  @Test
  void holdCoversRecentLatenessUpToHalfARetryTimeout() {
    receiveFrames(10);
    meter.onFrame(1, nowNs - 2 * MILLISECOND_NS);
    receiveFrames(1000);
    assertEquals(2 * MILLISECOND_NS, meter.getHoldTimeNs());

    meter.onFrame(1, nowNs - 500 * MILLISECOND_NS);
    assertEquals(context.getRetryTimeoutNs() / 2, meter.getHoldTimeNs());

    receiveFrames(2100);
    assertEquals(0, meter.getHoldTimeNs());
  }

  private void receiveFrames(int durationMs) {
    for (int count = 0; count < durationMs; count++) {
      nowNs += MILLISECOND_NS;
      context.advanceTime(MILLISECOND_NS);
      meter.onFrame(1, nowNs);
    }
  }
}

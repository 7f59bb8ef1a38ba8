package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class StallMeterTest {
  private final StallMeter meter = new StallMeter();
  private long nowNs;

  @Test
  void regularHeartbeatsAreNeverOverdue() {
    receiveHeartbeats(1000, 10);
    assertEquals(0, meter.getOverdueShare());
  }

  @Test
  void singlePauseCountsAsOneShortStall() {
    receiveHeartbeats(1, 1500);
    assertEquals(0.01, meter.getOverdueShare(), 1e-6);
  }

  @Test
  void repeatedStallsConvergeToTheirShareAndDecay() {
    receiveHeartbeats(1000, 36);
    assertEquals(0.5, meter.getOverdueShare(), 0.01);

    receiveHeartbeats(1000, 10);
    assertTrue(meter.getOverdueShare() < 0.01);
  }

  private void receiveHeartbeats(int count, long intervalMs) {
    for (int index = 0; index < count; index++) {
      nowNs += intervalMs * 1_000_000;
      meter.observeHeartbeat(nowNs, nowNs, intervalMs * 1_000_000);
    }
  }
}

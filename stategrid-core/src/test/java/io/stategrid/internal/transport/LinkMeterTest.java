package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class LinkMeterTest {
  private static final int SHORT_LENGTH = 200;
  private static final int LONG_LENGTH = 9_000;
  private static final long MILLISECOND_NS = 1_000_000;

  private final LinkMeter sender = new LinkMeter();
  private final LinkMeter receiver = new LinkMeter();
  private long nowNs = 1_000 * MILLISECOND_NS;

  @Test
  void bothEndsLearnTheLossOfOneDirection() {
    for (int index = 0; index < 200; index++) {
      sendPacket(SHORT_LENGTH, index % 4 != 0);
    }
    sender.observePacket(createHead(receiver, SHORT_LENGTH), SHORT_LENGTH, nowNs);

    assertEquals(25, receiver.getLossPercent());
    assertEquals(25, sender.getLossPercent());
    assertEquals(0, sender.getInboundLossPercent());
  }

  @Test
  void outageCountsAsOneLoss() {
    for (int index = 0; index < 500; index++) {
      sendPacket(index % 10 == 0 ? LONG_LENGTH : SHORT_LENGTH, false);
    }
    sendPacket(SHORT_LENGTH, true);

    assertEquals(1, receiver.getLossPercent());
  }

  @Test
  void reorderingIsNoLoss() {
    for (int index = 0; index < 100; index++) {
      UnsafeBuffer late = createHead(sender, SHORT_LENGTH);
      sendPacket(SHORT_LENGTH, true);
      receiver.observePacket(late, SHORT_LENGTH, nowNs);
    }

    assertEquals(0, receiver.getLossPercent());
  }

  @Test
  void lossOfLongPacketsIsForgottenOnceNoneIsSent() {
    for (int index = 0; index < 5; index++) {
      sendPacket(LONG_LENGTH, false);
      sendPacket(SHORT_LENGTH, true);
    }
    assertTrue(receiver.isFaulty());

    nowNs += 3_001 * MILLISECOND_NS;
    sendPacket(SHORT_LENGTH, true);
    assertFalse(receiver.isFaulty());
    assertEquals(0, receiver.getLossPercent());
  }

  @Test
  void delayRisesOnlyIfEveryPacketOfAWindowIsLate() {
    for (int index = 0; index < 100; index++) {
      receiver.observeDelay(index % 20 == 0 ? 0 : 90 * MILLISECOND_NS, nowNs += MILLISECOND_NS);
      assertEquals(0, receiver.getDelayMs());
    }
    for (int index = 0; index < 60; index++) {
      receiver.observeDelay(50 * MILLISECOND_NS, nowNs += MILLISECOND_NS);
    }
    assertEquals(50, receiver.getDelayMs());
    assertTrue(receiver.isActive(nowNs));
    assertFalse(receiver.isActive(nowNs + 200 * MILLISECOND_NS));
  }

  private void sendPacket(int length, boolean isDelivered) {
    UnsafeBuffer head = createHead(sender, length);
    if (isDelivered) {
      receiver.observePacket(head, length, nowNs);
    }
  }

  private static UnsafeBuffer createHead(LinkMeter source, int length) {
    UnsafeBuffer head = new UnsafeBuffer(new byte[PacketFormat.REPORTS_OFFSET]);
    source.writeHead(head, length);
    return head;
  }
}

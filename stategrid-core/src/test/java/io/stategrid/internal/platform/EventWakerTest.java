package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A lost wake-up makes a test wait for an hour, and so exceed its timeout. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventWakerTest {
  private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);

  private final UdpEndpoint endpoint =
      new UdpEndpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  private final Waker waker = endpoint.getWaker();

  @AfterEach
  void closeDescriptors() {
    endpoint.close();
  }

  @Test
  @SuppressWarnings("ThreadPriorityCheck") // The waiting thread may need this core.
  void losesNoWakeUp() throws InterruptedException {
    int roundCount = 20_000;
    AtomicLong requested = new AtomicLong();
    AtomicLong answered = new AtomicLong();
    Thread submitter =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              for (long round = 1; round <= roundCount; round++) {
                requested.setRelease(round);
                waker.wake();
                while (answered.get() < round) {
                  Thread.yield();
                }
              }
            });
    while (answered.get() < roundCount) {
      waker.reset();
      answered.set(requested.getAcquire());
      waker.awaitEvent(answered.get() < roundCount ? HOUR_NS : 0);
    }
    submitter.join();
    assertEquals(roundCount, answered.get());
  }

  @Test
  void emptyDatagramEndsTheSleep() throws Exception {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      socket.send(new DatagramPacket(new byte[0], 0, endpoint.getLocalAddress()));
    }
    waker.reset();
    waker.awaitEvent(HOUR_NS);
    assertEquals(1, endpoint.receive((_, _, _) -> {}, 1));
  }

  @Test
  void resetDiscardsAnEarlierWakeUp() {
    waker.wake();
    waker.reset();
    long startNs = System.nanoTime();
    waker.awaitEvent(20_000_000);
    assertTrue(System.nanoTime() - startNs >= 10_000_000);
  }
}

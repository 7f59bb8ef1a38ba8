package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import io.stategrid.internal.clock.ClockBounds;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The hosts' clocks have random offsets and rates that differ by the full 200 ppm. */
class ClockExchangeTest {
  @Test
  void boundsBecomeKnownAndTightInEveryProcess() {
    TestNetwork network = TestNetwork.createCluster(9, 2, FanOut.TWO_HOP);
    assertWidthAtMost(network, 4 * TestNetwork.TICK_NS);
    network.runTicks(3000, process -> assertBoundsHold(network, process));
    assertWidthAtMost(network, 2 * TestNetwork.TICK_NS);
    long roundTripNs = network.processes.getLast().transport.getRoundTripNs();
    assertTrue(roundTripNs > 0 && roundTripNs < 2 * TestNetwork.TICK_NS, "" + roundTripNs);
  }

  @Test
  void boundsHoldUnderDelayDuplicationPausesAndReboots() {
    TestNetwork network = TestNetwork.createCluster(5, 2, FanOut.TWO_HOP);
    network.maxExtraDelayNs = 30_000_000;
    network.duplicationRate = 0.2;
    network.lossRate = 0.1;
    for (int round = 0; round < 40; round++) {
      network.processes.forEach(process -> process.isPaused = network.random.nextInt(4) == 0);
      TestProcess previous =
          network.processes.remove(network.random.nextInt(network.processes.size()));
      TestHost host = round % 2 == 0 ? previous.host : network.createHost(100 + round);
      TestProcess restarted =
          network.addProcess(
              host, previous.peer.address().getPort(), item -> item.setFanOut(FanOut.TWO_HOP));
      restarted.socketQueue.addAll(previous.socketQueue);
      network.publishPeers();
      network.runTicks(100, process -> assertBoundsHold(network, process));
    }
    network.processes.forEach(process -> process.isPaused = false);
    network.runTicks(500);
    assertWidthAtMost(network, 70_000_000);
  }

  @Test
  void boundsAreExactOnLocalHostAndUnknownBeforeReply() {
    TestNetwork network = TestNetwork.createCluster(1, 2, FanOut.DIRECT);
    TestProcess process = network.processes.getFirst();
    TestProcess remote = network.addProcess(network.createHost(9));
    assertNull(process.transport.getClockBounds(remote.getMemberId()));
    network.publishPeers();
    assertFalse(getBounds(process, remote).isKnown());
    ClockBounds siblingBounds = getBounds(process, network.processes.get(1));
    assertEquals(77, siblingBounds.getLowNs(77));
    assertEquals(77, siblingBounds.getHighNs(77));
    network.runTicks(5);
    assertTrue(getBounds(network.processes.get(1), remote).isKnown());
  }

  @Test
  void pauseDuringFirstProbesDoesNotStretchRoundTrip() {
    TestNetwork network = TestNetwork.createCluster(1, 1, FanOut.DIRECT);
    TestProcess remote = network.processes.getFirst();
    TestProcess process = network.addProcess(network.createHost(9));
    network.publishPeers();
    remote.isPaused = true;
    network.runTicks(2);
    process.isPaused = true;
    remote.isPaused = false;
    network.runTicks(2);
    remote.isPaused = true;
    network.runTicks((int) (1_000_000_000 / TestNetwork.TICK_NS));
    process.isPaused = false;
    network.runTicks(2);

    ClockBounds bounds = getBounds(process, remote);
    long localNs = process.host.clock.getTimeNs();
    assertTrue(bounds.getHighNs(localNs) - bounds.getLowNs(localNs) > 900_000_000);
    assertEquals(50_000_000, process.transport.getRoundTripNs());
  }

  @Test
  void readmittedHostKeepsItsBoundsObject() {
    TestNetwork network = TestNetwork.createCluster(2, 1, FanOut.DIRECT);
    TestProcess process = network.processes.getFirst();
    ClockBounds expected = getBounds(process, network.processes.getLast());
    process.transport.setPeers(List.of(process.peer));
    network.publishPeers();
    assertSame(expected, getBounds(process, network.processes.getLast()));
  }

  private static void assertBoundsHold(TestNetwork network, TestProcess process) {
    long localNs = process.host.clock.getTimeNs();
    for (TestProcess other : network.processes) {
      ClockBounds bounds = getBounds(process, other);
      long remoteNs = other.host.clock.getTimeNs();
      assertTrue(bounds.getLowNs(localNs) <= remoteNs && remoteNs <= bounds.getHighNs(localNs));
    }
  }

  private static void assertWidthAtMost(TestNetwork network, long maxWidthNs) {
    for (TestProcess process : network.processes) {
      long localNs = process.host.clock.getTimeNs();
      for (TestProcess other : network.processes) {
        ClockBounds bounds = getBounds(process, other);
        assertTrue(bounds.isKnown());
        long widthNs = bounds.getHighNs(localNs) - bounds.getLowNs(localNs);
        assertTrue(widthNs <= maxWidthNs, "widthNs=" + widthNs);
      }
    }
  }

  private static ClockBounds getBounds(TestProcess process, TestProcess other) {
    return Objects.requireNonNull(process.transport.getClockBounds(other.getMemberId()));
  }
}

package io.stategrid.scenario.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.history.ClockMapping;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ClockProbeTest {
  @Test
  void boundsDriftingClockOverAnAsymmetricPathWithAnOutage() {
    SplittableRandom random = new SplittableRandom(1);
    LongUnaryOperator remoteClock = localNs -> localNs + 5_000_000_000L + localNs / 5000;
    ClockEstimator estimator = new ClockEstimator();
    long endNs = 80_000_000_000L;
    for (long sentNs = 0; sentNs < endNs; sentNs += 90_000_000) {
      long arrivalNs = sentNs + 1_000_000 + random.nextLong(3_000_000);
      if (sentNs < 30_000_000_000L || sentNs > 35_000_000_000L) {
        estimator.addProbe(sentNs, remoteClock.applyAsLong(arrivalNs), arrivalNs + 200_000);
      }
    }
    ClockMapping mapping = estimator.computeMapping(0, endNs);
    assertTrue(mapping.errorNs() < 2_000_000, mapping::toString);
    for (long localNs = 0; localNs <= endNs; localNs += 1_000_000_000) {
      assertTrue(
          Math.abs(mapping.mapTimeNs(localNs) - remoteClock.applyAsLong(localNs))
              <= mapping.errorNs());
    }
  }

  @Test
  @Timeout(30)
  void measuresAnsweringHostAndIgnoresMalformedDatagrams() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (DatagramSocket silentHost = new DatagramSocket(0, loopback)) {
      List<InetSocketAddress> addresses = new ArrayList<>();
      try (DatagramSocket first = new DatagramSocket(0, loopback);
          DatagramSocket second = new DatagramSocket(0, loopback)) {
        for (DatagramSocket socket : List.of(first, second, silentHost)) {
          addresses.add(new InetSocketAddress(loopback, socket.getLocalPort()));
        }
      }
      try (ClockProbe _ = ClockProbe.start(addresses, 0);
          ClockProbe probe = ClockProbe.start(addresses, 1)) {
        silentHost.send(new DatagramPacket(new byte[100], 100, addresses.get(1)));
        while (!probe.hasReply(0)) {
          Thread.sleep(10);
        }
        ClockMeasurement measurement = probe.stop(System.nanoTime());
        long nowNs = System.nanoTime();
        ClockMapping mapping = measurement.getMapping(0);
        assertTrue(Math.abs(mapping.mapTimeNs(nowNs) - nowNs) <= mapping.errorNs());
        assertTrue(mapping.errorNs() < ClockMapping.UNKNOWN.errorNs());
        assertEquals(ClockMapping.IDENTITY, measurement.getMapping(1));
        assertEquals(ClockMapping.UNKNOWN, measurement.getMapping(2));
      }
    }
  }
}

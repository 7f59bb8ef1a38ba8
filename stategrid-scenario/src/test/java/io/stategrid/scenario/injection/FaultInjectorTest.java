package io.stategrid.scenario.injection;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.FileHostMappings;
import io.stategrid.internal.platform.FileHostRings;
import io.stategrid.internal.platform.HostRings;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.RingReader;
import io.stategrid.internal.platform.RingWriter;
import io.stategrid.internal.platform.SystemMemory;
import io.stategrid.internal.platform.SystemWallClock;
import io.stategrid.internal.platform.UdpEndpoint;
import io.stategrid.internal.storage.DiskFile;
import io.stategrid.internal.storage.NativeDisk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultInjectorTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);

  private final FaultInjector faults = new FaultInjector(1000);
  @AutoClose private final UdpEndpoint peer = new UdpEndpoint(ANY_PORT);
  @TempDir Path directory;
  private Platform platform;
  private long timeNs = 1;

  @BeforeEach
  void openPlatform() {
    platform =
        faults.wrapPlatform(
            new Platform(
                () -> timeNs,
                new SystemWallClock(),
                new SplittableRandom(1),
                new UdpEndpoint(ANY_PORT),
                _ -> List.of(),
                new FileHostRings(directory, "test", "host"),
                new FileHostMappings(directory, "test", "host"),
                NativeDisk.open(directory.resolve("data"), directory, new FailureLatch()),
                new SystemMemory(),
                new FailureLatch(),
                Capacities.STANDARD));
  }

  @AfterEach
  void closePlatform() {
    platform.endpoint().close();
    platform.rings().close();
    platform.disk().close();
  }

  @Test
  void dropsOutboundPacketsUntilFaultsAreCleared() {
    faults.setBlockedPeers(List.of(), List.of(peer.getLocalAddress()));
    sendByte(platform.endpoint(), peer, 1);
    faults.clearFaults();
    faults.setLossRate(1);
    sendByte(platform.endpoint(), peer, 2);
    faults.clearFaults();
    faults.setNetworkBlocked(false, true);
    sendByte(platform.endpoint(), peer, 3);
    faults.clearFaults();
    sendByte(platform.endpoint(), peer, 4);
    assertEquals(List.of(4), receiveBytes(peer));
  }

  @Test
  void dropsInboundPacketsOfBlockedSource() {
    faults.setBlockedPeers(List.of(peer.getLocalAddress()), List.of());
    sendByte(peer, platform.endpoint(), 1);
    assertEquals(List.of(), receiveBytes(platform.endpoint()));
    faults.clearFaults();
    sendByte(peer, platform.endpoint(), 2);
    assertEquals(List.of(2), receiveBytes(platform.endpoint()));
  }

  @Test
  void holdsPacketForTheDelay() {
    faults.setDelay(Duration.ofNanos(500));
    sendByte(platform.endpoint(), peer, 1);
    timeNs += 499;
    platform.endpoint().flush();
    assertEquals(0, peer.receive((_, _, _) -> {}, 1));
    timeNs++;
    platform.endpoint().flush();
    assertEquals(List.of(1), receiveBytes(peer));
  }

  @Test
  void bandwidthLimitSpacesPacketsAndDropsThoseBeyondItsQueue() {
    faults.setBandwidth(100); // One byte takes 80 ms.
    for (int value = 1; value <= 3; value++) {
      sendByte(platform.endpoint(), peer, value);
    }
    assertEquals(0, peer.receive((_, _, _) -> {}, 1));
    for (int value = 1; value <= 2; value++) {
      timeNs += 80_000_000;
      platform.endpoint().flush();
      assertEquals(List.of(value), receiveBytes(peer));
    }
    timeNs += 80_000_000;
    faults.clearFaults();
    sendByte(platform.endpoint(), peer, 4);
    assertEquals(List.of(4), receiveBytes(peer));
  }

  @Test
  void slowDiskDelaysSyncsOfFilesAndOfTheDirectory() throws IOException {
    faults.setSyncDelay(Duration.ofMillis(100));
    try (DiskFile file = platform.disk().openFile("file")) {
      long startNs = System.nanoTime();
      file.sync();
      platform.disk().syncDirectory();
      assertTrue(System.nanoTime() - startNs >= 200_000_000);
    }
  }

  @Test
  void isolationHidesHeartbeatsInBothDirectionsAndOffsetSeparatesClocks() {
    try (HostRings sibling = new FileHostRings(directory, "test", "host")) {
      sibling.createRing(2).writeHeartbeat(20, 0);
      RingWriter writer = platform.rings().createRing(1);
      RingReader reader = Objects.requireNonNull(platform.rings().openRing(2));
      assertEquals(20, reader.getHeartbeatDeadlineNs());
      faults.setIsolated(true);
      writer.writeHeartbeat(10, 0);
      assertEquals(0, reader.getHeartbeatDeadlineNs());
      assertEquals(0, Objects.requireNonNull(sibling.openRing(1)).getHeartbeatDeadlineNs());
      assertEquals(1001, platform.clock().getTimeNs());
      assertNotEquals(sibling.getHostInstanceId(), platform.rings().getHostInstanceId());
    }
  }

  private static void sendByte(DatagramEndpoint source, DatagramEndpoint target, int value) {
    byte[] bytes = {(byte) value};
    source.send(target.getLocalAddress(), bytes, 0, bytes, 1);
    source.flush();
  }

  /** Waits until the socket has a datagram, and returns what passes the rules. */
  private static List<Integer> receiveBytes(DatagramEndpoint endpoint) {
    List<Integer> values = new ArrayList<>();
    while (endpoint.receive((_, buffer, _) -> values.add((int) buffer.getByte(0)), 16) == 0) {
      Platforms.sleepNs(100_000);
    }
    return values;
  }
}

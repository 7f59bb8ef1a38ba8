package io.stategrid.internal.transport;

import static io.stategrid.internal.transport.TestProcess.createMessage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.FileHostRings;
import io.stategrid.internal.platform.RawMonotonicClock;
import io.stategrid.internal.platform.UdpEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hosts of two processes each, on loopback sockets and ring files. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NativeTransportTest {
  private final List<HostTransport> transports = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();

  @AfterEach
  void closeTransports() {
    transports.forEach(HostTransport::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void broadcastsBetweenAllProcesses(boolean hasSecret, @TempDir Path directory) {
    startProcesses(directory, hasSecret);
    awaitBroadcastsBetweenAllProcesses(20_000);
    assertEquals(2, peers.stream().map(Peer::hostInstanceId).distinct().count());
  }

  /**
   * A member that pauses for 7 s expires and is admitted again, so its siblings reopen its ring.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void broadcastsResumeAfterRingFilesAreDeleted(boolean isReadmitted, @TempDir Path directory)
      throws IOException {
    startProcesses(directory, false);
    IoUtil.delete(directory.toFile(), false);
    if (isReadmitted) {
      for (HostTransport transport : transports) {
        transport.setPeers(List.of());
        transport.poll((_, _, _, _) -> {});
        transport.setPeers(peers);
      }
    }
    awaitBroadcastsBetweenAllProcesses(8);
    try (Stream<Path> files = Files.walk(directory)) {
      assertEquals(4, files.filter(Files::isRegularFile).count());
    }
  }

  private void awaitBroadcastsBetweenAllProcesses(int length) {
    Set<List<Long>> connectedPairs = new HashSet<>();
    while (connectedPairs.size() < 16) {
      for (int index = 0; index < transports.size(); index++) {
        long memberId = peers.get(index).memberId();
        HostTransport transport = transports.get(index);
        transport.poll((source, buffer, offset, size) -> {
          assertEquals(createMessage(source, length), new UnsafeBuffer(buffer, offset, size));
          connectedPairs.add(List.of(source, memberId));
        });
        transport.broadcast(createMessage(memberId, length), 0, length);
        transport.flush();
      }
    }
  }

  @Test
  void handlerMayRemoveSiblingAndCloseWhileItsRingIsRead(@TempDir Path directory) {
    startProcesses(directory, false);
    HostTransport receiver = transports.get(1);
    for (int value = 0; value < 3; value++) {
      transports.getFirst().send(2, createMessage(value, 8), 0, 8);
    }
    List<Long> values = new ArrayList<>();
    receiver.poll((_, buffer, offset, _) -> {
      values.add(buffer.getLong(offset));
      receiver.setPeers(List.of());
      receiver.close();
    });
    receiver.broadcast(createMessage(1, 8), 0, 8);
    receiver.flush();
    assertTrue(values.contains(0L));
    assertEquals(0, receiver.poll((_, _, _, _) -> values.clear()));
  }

  private void startProcesses(Path directory, boolean hasSecret) {
    for (int index = 0; index < 4; index++) {
      UdpEndpoint endpoint =
          new UdpEndpoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      FileHostRings rings = new FileHostRings(directory, "test", "host" + index / 2);
      GridConfig.Builder builder =
          GridConfig.builder()
              .setClusterName("test")
              .setBindAddress(endpoint.getLocalAddress())
              .setDataDirectory(directory);
      if (hasSecret) {
        builder.setClusterSecret("a-sufficiently-long-secret");
      }
      transports.add(
          new HostTransport(
              builder.build(), index + 1, RawMonotonicClock.INSTANCE, endpoint, rings));
      peers.add(
          new Peer(index + 1, rings.getHostInstanceId(), endpoint.getLocalAddress(), true, true));
    }
    transports.forEach(transport -> transport.setPeers(peers));
  }
}

package io.stategrid.benchmarks.transport;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.linux.FileHostRings;
import io.stategrid.internal.platform.linux.RawMonotonicClock;
import io.stategrid.internal.platform.linux.UdpEndpoint;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.Peer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Starts the transports of a cluster on loopback sockets and ring files. */
final class LoopbackTransports {
  private LoopbackTransports() {}

  /** Returns transports whose member ids are their indexes plus 1. The caller closes them. */
  static HostTransport[] startTransports(
      int hostCount, int processesPerHost, boolean hasSecret, int mtu) {
    String clusterName = "benchmark-" + UUID.randomUUID();
    GridConfig config =
        GridConfig.builder()
            .setClusterName(clusterName)
            .setClusterSecret(hasSecret ? clusterName : null)
            .setMtu(mtu)
            .setDataDirectory(Path.of("unused"))
            .build();
    HostTransport[] transports = new HostTransport[hostCount * processesPerHost];
    List<Peer> peers = new ArrayList<>();
    for (int index = 0; index < transports.length; index++) {
      UdpEndpoint endpoint =
          new UdpEndpoint(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      FileHostRings rings =
          new FileHostRings(
              config.getSharedMemoryDirectory(), clusterName, "host" + index / processesPerHost);
      transports[index] =
          new HostTransport(config, index + 1, RawMonotonicClock.INSTANCE, endpoint, rings);
      peers.add(new Peer(index + 1, rings.getHostInstanceId(), endpoint.getLocalAddress(), true));
    }
    for (HostTransport transport : transports) {
      transport.setPeers(peers);
    }
    return transports;
  }
}

package io.stategrid.benchmarks.transport;

import io.stategrid.GridConfig;
import io.stategrid.internal.platform.FileHostRings;
import io.stategrid.internal.platform.RawMonotonicClock;
import io.stategrid.internal.platform.UdpEndpoint;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.internal.transport.Peer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The CPU time of one tick of a whole cluster of 6 hosts with 2 processes each. One thread runs all
 * transports, on loopback sockets and ring files.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class TransportBenchmark {
  private static final int PROCESS_COUNT = 12;
  private static final int SMALL_MESSAGE_LENGTH = 48;

  /** The length of each relay's broadcast, and of all small messages of each process together. */
  @Param({"96", "4800", "48000"})
  public int byteCount;

  @Param({"false", "true"})
  public boolean hasSecret;

  private final HostTransport[] transports = new HostTransport[PROCESS_COUNT];
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[HostTransport.MAX_MESSAGE_LENGTH]);
  private long receivedByteCount;
  private final MessageHandler handler = (_, _, _, length) -> receivedByteCount += length;

  @Setup
  public void startTransports() {
    String clusterName = "benchmark-" + UUID.randomUUID();
    List<Peer> peers = new ArrayList<>();
    for (int index = 0; index < PROCESS_COUNT; index++) {
      UdpEndpoint endpoint =
          new UdpEndpoint(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      GridConfig.Builder builder =
          GridConfig.builder().setClusterName(clusterName).setDataDirectory(Path.of("unused"));
      GridConfig config = (hasSecret ? builder.setClusterSecret(clusterName) : builder).build();
      FileHostRings rings =
          new FileHostRings(config.getSharedMemoryDirectory(), clusterName, "host" + index / 2);
      transports[index] =
          new HostTransport(config, index + 1, RawMonotonicClock.INSTANCE, endpoint, rings);
      peers.add(
          new Peer(index + 1, rings.getHostInstanceId(), endpoint.getLocalAddress(), true, true));
    }
    for (HostTransport transport : transports) {
      transport.setPeers(peers);
    }
  }

  @TearDown
  public void closeTransports() {
    for (HostTransport transport : transports) {
      transport.close();
    }
  }

  /** Each relay broadcasts one message. */
  @Benchmark
  public long runBroadcastTick() {
    for (int index = 0; index < PROCESS_COUNT; index++) {
      transports[index].poll(handler);
      if (index % 2 == 0) {
        transports[index].broadcast(message, 0, byteCount);
      }
      transports[index].flush();
    }
    return receivedByteCount;
  }

  /** Each process sends small messages to all processes in turn. */
  @Benchmark
  public long runUnicastTick() {
    for (int index = 0; index < PROCESS_COUNT; index++) {
      transports[index].poll(handler);
      for (int step = 1; step <= byteCount / SMALL_MESSAGE_LENGTH; step++) {
        transports[index].send(
            (index + step) % PROCESS_COUNT + 1, message, 0, SMALL_MESSAGE_LENGTH);
      }
      transports[index].flush();
    }
    return receivedByteCount;
  }
}

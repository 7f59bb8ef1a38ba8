package io.stategrid.benchmarks.transport;

import io.stategrid.internal.platform.DatagramEndpoint.DatagramHandler;
import io.stategrid.internal.platform.UdpEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** The CPU time of a relay's tick over UDP and over TCP: 14 packets sent and 14 received. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
public class FanOutBenchmark {
  private static final int NEIGHBOUR_COUNT = 14;
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
  private static final DatagramHandler DISCARDING_HANDLER = (_, _, _) -> {};

  @Param({"200", "6000", "60000"})
  public int packetLength;

  private final byte[] body = new byte[65_536];
  private final ByteBuffer streamBuffer = ByteBuffer.allocateDirect(65_536);
  private final UdpEndpoint udpSender = new UdpEndpoint(ANY_PORT);
  private final UdpEndpoint udpReceiver = new UdpEndpoint(ANY_PORT);
  private final SocketChannel[] tcpSenders = new SocketChannel[NEIGHBOUR_COUNT];
  private final SocketChannel[] tcpReceivers = new SocketChannel[NEIGHBOUR_COUNT];

  @Setup
  public void connectStreams() throws IOException {
    try (ServerSocketChannel server = ServerSocketChannel.open().bind(ANY_PORT)) {
      for (int index = 0; index < NEIGHBOUR_COUNT; index++) {
        tcpSenders[index] = SocketChannel.open(server.getLocalAddress());
        tcpSenders[index].setOption(StandardSocketOptions.TCP_NODELAY, true);
        tcpReceivers[index] = server.accept();
      }
    }
  }

  @TearDown
  public void closeSockets() throws IOException {
    udpSender.close();
    udpReceiver.close();
    for (int index = 0; index < NEIGHBOUR_COUNT; index++) {
      tcpSenders[index].close();
      tcpReceivers[index].close();
    }
  }

  @Benchmark
  public int exchangeOverUdp() {
    for (int index = 0; index < NEIGHBOUR_COUNT; index++) {
      udpSender.send(udpReceiver.getLocalAddress(), body, 0, body, packetLength);
    }
    udpSender.flush();
    return udpReceiver.receive(DISCARDING_HANDLER, NEIGHBOUR_COUNT);
  }

  /** Omits the selector call that a real relay would need in addition. */
  @Benchmark
  public int exchangeOverTcp() throws IOException {
    for (SocketChannel sender : tcpSenders) {
      sender.write(streamBuffer.clear().limit(packetLength));
    }
    int byteCount = 0;
    for (SocketChannel receiver : tcpReceivers) {
      streamBuffer.clear().limit(packetLength);
      while (streamBuffer.hasRemaining()) {
        byteCount += receiver.read(streamBuffer);
      }
    }
    return byteCount;
  }
}

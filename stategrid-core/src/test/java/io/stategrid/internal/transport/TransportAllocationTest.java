package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.platform.Waker;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sixty hosts of a relay and an owner, on a network that allocates nothing itself. */
class TransportAllocationTest {
  private static final int PROCESS_COUNT = 120;
  private static final long TICK_NS = 10_000_000;
  private static final int TICK_COUNT = 100;

  private final List<Process> processes = new ArrayList<>();
  private final UnsafeBuffer message = TestProcess.createMessage(1, 100);
  private long timeNs = 1_000_000_000;
  private long messageCount;

  @ParameterizedTest
  @EnumSource(names = {"DIRECT", "TWO_HOP"})
  void steadyTrafficAllocatesNothing(FanOut fanOut) {
    for (int index = 0; index < PROCESS_COUNT; index += 2) {
      TestHost host = new TestHost(index + 1, () -> timeNs);
      processes.add(new Process(host, fanOut));
      processes.add(new Process(host, fanOut));
    }
    List<Peer> peers = processes.stream().map(process -> process.peer).toList();
    processes.forEach(process -> process.transport.setPeers(peers));
    runTicks(4 * TICK_COUNT); // Each link's buffer grows with its first padded heartbeat.
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    messageCount = 0;
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    runTicks(TICK_COUNT);

    long byteCount = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertEquals(TICK_COUNT * (PROCESS_COUNT / 2) * (PROCESS_COUNT + 1), messageCount);
    assertTrue(byteCount < TICK_COUNT * PROCESS_COUNT, "byteCount=" + byteCount);
  }

  private void runTicks(int tickCount) {
    for (int step = 0; step < tickCount * PROCESS_COUNT; step++) {
      timeNs += TICK_NS / PROCESS_COUNT;
      Process process = processes.get(step % PROCESS_COUNT);
      process.transport.poll(process);
      process.transport.getRoundTripNs();
      process.transport.getLinkQuality();
      if (step % 2 == 1) {
        process.transport.broadcast(message, 0, message.capacity());
        long targetId = processes.get((step + 38) % PROCESS_COUNT).peer.memberId();
        process.transport.send(targetId, message, 0, message.capacity());
      }
      process.transport.flush();
    }
  }

  /** Its socket's queue holds the source's index, the length and the bytes of each datagram. */
  private final class Process implements DatagramEndpoint, MessageHandler {
    final Peer peer;
    final HostTransport transport;
    private final UnsafeBuffer queue = new UnsafeBuffer(new byte[640 << 10]);
    private final UnsafeBuffer datagram = new UnsafeBuffer(new byte[MAX_DATAGRAM_LENGTH]);
    private int queueLength;

    Process(TestHost host, FanOut fanOut) {
      int memberId = processes.size() + 1;
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), memberId);
      peer = new Peer(memberId, host.getHostInstanceId(), address, true, true);
      GridConfig config =
          GridConfig.builder().setFanOut(fanOut).setDataDirectory(Path.of("unused")).build();
      transport = new HostTransport(config, memberId, host.clock, this, host);
      transport.setTickIntervalNs(TICK_NS);
    }

    @Override
    public void onMessage(long source, DirectBuffer buffer, int offset, int length) {
      messageCount++;
    }

    @Override
    public void send(
        InetSocketAddress address, byte[] head, int headLength, byte[] body, int bodyLength) {
      Process target = processes.get(address.getPort() - 1);
      int offset = target.queueLength;
      target.queue.putInt(offset, peer.address().getPort() - 1);
      target.queue.putInt(offset + 4, headLength + bodyLength);
      target.queue.putBytes(offset + 8, head, 0, headLength);
      target.queue.putBytes(offset + 8 + headLength, body, 0, bodyLength);
      target.queueLength += 8 + headLength + bodyLength;
    }

    @Override
    public int receive(DatagramHandler handler, int limit) {
      int count = 0;
      for (int offset = 0; offset < queueLength; count++) {
        int length = queue.getInt(offset + 4);
        datagram.putBytes(0, queue, offset + 8, length);
        handler.onDatagram(processes.get(queue.getInt(offset)).peer.address(), datagram, length);
        offset += 8 + length;
      }
      queueLength = 0;
      return count;
    }

    @Override
    public InetSocketAddress getLocalAddress() {
      return peer.address();
    }

    @Override
    public Waker getWaker() {
      return Waker.NONE;
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}

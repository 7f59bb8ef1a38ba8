package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentingEndpointTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
  private static final int MAX_PAYLOAD_LENGTH = 1472;

  private final List<byte[]> network = new ArrayList<>();
  private final SegmentingEndpoint endpoint =
      new SegmentingEndpoint(new ListEndpoint(), _ -> MAX_PAYLOAD_LENGTH);
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"100, 0", "1472, 0", "1473, 0", "1460, 1460", "100, 60000", "3000, 62507"})
  void reassemblesReorderedSegmentsThatEachFitThePath(int headLength, int bodyLength) {
    byte[] expected = sendDatagram(headLength, bodyLength);

    assertTrue(network.stream().allMatch(datagram -> datagram.length <= MAX_PAYLOAD_LENGTH));
    Collections.shuffle(network, random);
    assertArrayEquals(new byte[][] {expected}, receiveDatagrams());
  }

  @Test
  void deliversNextDatagramAfterThousandsOfIncompleteOnes() {
    for (int count = 0; count < 2000; count++) {
      sendDatagram(100, 5000);
      network.remove(random.nextInt(network.size()));
      assertEquals(0, receiveDatagrams().length);
    }

    assertArrayEquals(new byte[][] {sendDatagram(100, 5000)}, receiveDatagrams());
  }

  @Test
  void segmentsWithDamagedHeadersDoNoHarm() {
    Set<Integer> receivedIds = new HashSet<>();
    for (int count = 0; count < 2000; count++) {
      sendDatagram(100, 5000);
      network.forEach(datagram -> datagram[random.nextInt(12)] = (byte) random.nextInt());
      network.forEach(datagram -> receivedIds.add(getDatagramId(datagram)));
      receiveDatagrams();
    }

    int checkedCount = 0;
    for (int count = 0; count < 300; count++) {
      byte[][] expected = {sendDatagram(100, 5000)};
      // A datagram whose id a damaged segment had may fail the transport's checksum.
      boolean hasUnusedId = receivedIds.add(getDatagramId(network.getFirst()));
      byte[][] actual = receiveDatagrams();
      if (hasUnusedId) {
        assertArrayEquals(expected, actual);
        checkedCount++;
      }
    }
    assertTrue(checkedCount > 0);
  }

  @Test
  void kernelReportsMtuOfLoopbackInterface() throws SocketException {
    int mtu = NetworkInterface.getByInetAddress(ADDRESS.getAddress()).getMTU();

    assertEquals(
        Math.min(mtu, 65_535) - 28,
        new PathMtuCache(RawMonotonicClock.INSTANCE).getMaxPayloadLength(ADDRESS));
  }

  private static int getDatagramId(byte[] segment) {
    return new UnsafeBuffer(segment).getInt(4);
  }

  private byte[] sendDatagram(int headLength, int bodyLength) {
    byte[] bytes = new byte[headLength + bodyLength];
    random.nextBytes(bytes);
    endpoint.send(
        ADDRESS,
        Arrays.copyOf(bytes, headLength),
        headLength,
        Arrays.copyOfRange(bytes, headLength, bytes.length),
        bodyLength);
    return bytes;
  }

  private byte[][] receiveDatagrams() {
    List<byte[]> datagrams = new ArrayList<>();
    endpoint.receive(
        (_, buffer, length) -> {
          datagrams.add(new byte[length]);
          buffer.getBytes(0, datagrams.getLast());
        },
        16);
    return datagrams.toArray(byte[][]::new);
  }

  /** Receives what it has sent. */
  private final class ListEndpoint implements DatagramEndpoint {
    @Override
    public InetSocketAddress getLocalAddress() {
      return ADDRESS;
    }

    @Override
    public void send(
        InetSocketAddress target, byte[] head, int headLength, byte[] body, int bodyLength) {
      network.add(
          ByteBuffer.allocate(headLength + bodyLength)
              .put(head, 0, headLength)
              .put(body, 0, bodyLength)
              .array());
    }

    @Override
    public void flush() {}

    @Override
    public int receive(DatagramHandler handler, int limit) {
      int count = 0;
      for (; count < limit && !network.isEmpty(); count++) {
        byte[] datagram = network.removeFirst();
        handler.onDatagram(ADDRESS, new UnsafeBuffer(datagram), datagram.length);
      }
      return count;
    }

    @Override
    public Waker getWaker() {
      return Waker.NONE;
    }

    @Override
    public void close() {}
  }
}

package io.stategrid.internal.platform;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UdpEndpointTest {
  /** The default of {@code net.core.wmem_max}, and of the queue of an unresolved address. */
  private static final int DEFAULT_BUFFER_LENGTH = 212_992;

  @AutoClose private final UdpEndpoint sender = openEndpoint(0);
  @AutoClose private final UdpEndpoint receiver = openEndpoint(0);

  @Test
  void sendsHeadsWithSharedBodyBeyondOneBatch() {
    byte[] body = "-body".getBytes(US_ASCII);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      byte[] head = ("head" + index).getBytes(US_ASCII);
      int bodyLength = index % 3 == 0 ? 0 : body.length;
      sender.send(receiver.getLocalAddress(), head, head.length, body, bodyLength);
      expected.add("head" + index + (bodyLength == 0 ? "" : "-body"));
    }
    sender.flush();
    assertEquals(
        expected.stream().sorted().toList(),
        receiveTexts(expected.size()).stream().sorted().toList());
  }

  @Test
  void furtherSendSocketsShareThePortButReceiveNothing() {
    try (UdpEndpoint shared =
        new UdpEndpoint(
            new InetSocketAddress(receiver.getLocalAddress().getAddress(), 0),
            DEFAULT_BUFFER_LENGTH,
            new Libc())) {
      InetSocketAddress address = shared.getLocalAddress();
      byte[] bytes = {'x'};
      int socketCount = 1;
      while (shared.trySwitchSendSocket(socketCount)) {
        socketCount++;
      }
      assertEquals(19, socketCount);

      shared.send(receiver.getLocalAddress(), bytes, 1, bytes, 0);
      shared.flush();
      List<InetSocketAddress> sources = new ArrayList<>();
      while (sources.isEmpty()) {
        receiver.receive((source, _, _) -> sources.add(source), 1);
      }
      assertEquals(List.of(address), sources);

      // The kernel would otherwise choose the socket by a hash of the source port.
      for (int count = 0; count < 8; count++) {
        try (UdpEndpoint peer = openEndpoint(0)) {
          peer.send(address, bytes, 1, bytes, 0);
          peer.flush();
          while (shared.receive((_, _, _) -> {}, 1) == 0) {
            Thread.onSpinWait();
          }
        }
      }
      assertThrows(GridException.class, () -> new UdpEndpoint(address));
    }
  }

  /** For 3 s, each millisecond has one datagram to each dead host and one to a live host. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 17})
  void datagramsToDeadHostsDropNoneToLiveHost(int deadHostCount) {
    UnresolvedQueueModel kernel = new UnresolvedQueueModel();
    InetSocketAddress target = receiver.getLocalAddress();
    byte[] bytes = {'x'};
    int receivedCount = 0;
    try (UdpEndpoint endpoint =
        new UdpEndpoint(
            new InetSocketAddress(target.getAddress(), 0), DEFAULT_BUFFER_LENGTH, kernel)) {
      for (int timeMs = 0; timeMs < 3000; timeMs++) {
        for (int hostIndex = deadHostCount; hostIndex >= 0; hostIndex--) {
          kernel.hostIndex = hostIndex;
          endpoint.send(target, bytes, 1, bytes, 0);
          endpoint.flush();
        }

        assertEquals(timeMs + 1, kernel.sentCount, "datagrams sent to the live host");
        while (receivedCount < kernel.sentCount) {
          receivedCount += receiver.receive((_, _, _) -> {}, 1);
        }
      }
    }

    assertTrue(kernel.refusedCount > 0, "no send buffer was full");
  }

  @Test
  void sendsLargestDatagramAfterOneThatIsTooLong() {
    String expected = "x".repeat(DatagramEndpoint.MAX_DATAGRAM_LENGTH);
    byte[] bytes = expected.getBytes(US_ASCII);
    sender.send(receiver.getLocalAddress(), bytes, bytes.length, bytes, 1);
    sender.send(receiver.getLocalAddress(), bytes, 100, bytes, bytes.length - 100);
    sender.flush();
    assertEquals(List.of(expected), receiveTexts(1));
  }

  @Test
  void keepsTheBoundariesOfJoinedDatagrams() {
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      int length = index < 70 ? 1232 : index % 60 == 0 ? 700 : 1472;
      byte[] bytes = Character.toString('a' + index % 26).repeat(length).getBytes(US_ASCII);
      sender.send(receiver.getLocalAddress(), bytes, length, bytes, 0);
      expected.add(new String(bytes, US_ASCII));
      if (index % 50 == 49) {
        sender.flush();
        assertEquals(expected, receiveTexts(expected.size()));
        expected.clear();
      }
    }
  }

  @Test
  void portInUseIsNamedInErrorUntilItIsReleased() {
    int port = receiver.getLocalAddress().getPort();
    String message = assertThrows(GridException.class, () -> openEndpoint(port)).getMessage();
    assertTrue(message.contains("bindAddress=127.0.0.1:" + port), message);
    assertTrue(message.contains("errno=98"), message);
    receiver.close();
    openEndpoint(port).close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.1.2.3", "::1"})
  void addressSurvivesEncoding(String literal) {
    InetSocketAddress expected = new InetSocketAddress(literal, 65_000);
    UnsafeBuffer buffer = new UnsafeBuffer(new byte[64]);
    new SocketAddressCodec().encode(expected, buffer, 8);
    assertEquals(expected, new SocketAddressCodec().decode(buffer, 8));
  }

  private List<String> receiveTexts(int count) {
    List<String> texts = new ArrayList<>();
    while (texts.size() < count) {
      Platforms.sleepNs(100_000);
      receiver.receive(
          (source, buffer, length) -> {
            assertEquals(sender.getLocalAddress(), source);
            texts.add(buffer.getStringWithoutLengthAscii(0, length));
          },
          40);
    }
    return texts;
  }

  private static UdpEndpoint openEndpoint(int port) {
    return new UdpEndpoint(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
  }

  /**
   * Models Linux, which charges a datagram to its socket while it resolves the target's address.
   * Loopback has no address resolution.
   */
  private static final class UnresolvedQueueModel extends Libc {
    /** An estimate for a short datagram and its kernel structures. */
    private static final int CHARGE_PER_DATAGRAM = 768;

    private final Map<Integer, ArrayDeque<Long>> descriptorsByHost = new HashMap<>();
    private final Map<Long, Integer> chargesByDescriptor = new HashMap<>();

    /** The target of the next datagram. Only host 0 is alive. */
    int hostIndex;

    int sentCount;
    int refusedCount;

    @Override
    public int invoke(
        SystemCall call, long first, long second, long third, long fourth, long fifth) {
      if (call != SystemCall.SENDMMSG) {
        return super.invoke(call, first, second, third, fourth, fifth);
      }

      if (chargesByDescriptor.getOrDefault(first, 0) >= 2 * DEFAULT_BUFFER_LENGTH) {
        refusedCount++;
        return -EWOULDBLOCK;
      }

      if (hostIndex == 0) {
        sentCount++;
        return super.invoke(call, first, second, third, fourth, fifth);
      }

      ArrayDeque<Long> queue =
          descriptorsByHost.computeIfAbsent(hostIndex, _ -> new ArrayDeque<>());
      if (queue.size() * CHARGE_PER_DATAGRAM >= DEFAULT_BUFFER_LENGTH) {
        chargesByDescriptor.merge(queue.removeFirst(), -CHARGE_PER_DATAGRAM, Integer::sum);
      }

      queue.add(first);
      chargesByDescriptor.merge(first, CHARGE_PER_DATAGRAM, Integer::sum);
      return 1;
    }
  }
}

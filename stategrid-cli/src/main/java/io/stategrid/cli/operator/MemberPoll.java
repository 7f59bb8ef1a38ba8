package io.stategrid.cli.operator;

import io.stategrid.internal.node.MemberReply;
import io.stategrid.internal.node.StatisticsMessages;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.internal.transport.Transport;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.PortUnreachableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Asks the processes at a list of addresses for their {@link MemberReply}. */
final class MemberPoll {
  /** A reply, and the id of the process that sent it. */
  record Answer(long memberId, MemberReply reply) {}

  private static final long RETRY_INTERVAL_NS = 50_000_000;
  private static final long POLL_INTERVAL_NS = 1_000_000;
  private static final int ICMP_TIMEOUT_MS = 200;
  private static final int MAX_CONCURRENT_PROBE_COUNT = 64;

  private MemberPoll() {}

  /**
   * Returns the answers by address, once all {@code addresses} have answered or after {@code
   * timeout}. A reply to an earlier poll is ignored.
   */
  static Map<InetSocketAddress, Answer> fetchAnswers(
      Transport transport, List<InetSocketAddress> addresses, Duration timeout) {
    return fetchAnswers(transport, addresses, timeout, (_, _, _, _) -> {});
  }

  /** The same, but passes every other message to {@code otherHandler}. */
  static Map<InetSocketAddress, Answer> fetchAnswers(
      Transport transport,
      List<InetSocketAddress> addresses,
      Duration timeout,
      MessageHandler otherHandler) {
    Map<InetSocketAddress, Answer> answers = new HashMap<>();
    // The source address of a reply differs from the target's behind a port mapping.
    long firstRequestId = ThreadLocalRandom.current().nextLong();
    long startNs = System.nanoTime();
    long nextSendNs = startNs;
    do {
      if (System.nanoTime() - nextSendNs >= 0) {
        nextSendNs = System.nanoTime() + RETRY_INTERVAL_NS;
        for (int index = 0; index < addresses.size(); index++) {
          if (!answers.containsKey(addresses.get(index))) {
            StatisticsMessages.sendRequest(transport, addresses.get(index), firstRequestId + index);
          }
        }
      }
      transport.flush();
      Platforms.sleepNs(POLL_INTERVAL_NS);
      transport.poll((memberId, buffer, offset, length) -> {
        MemberReply reply = StatisticsMessages.decodeReply(buffer, offset, length);
        long index = reply == null ? -1 : reply.requestId() - firstRequestId;
        if (reply != null && index >= 0 && index < addresses.size()) {
          answers.put(addresses.get((int) index), new Answer(memberId, reply));
        } else if (reply == null) {
          otherHandler.onMessage(memberId, buffer, offset, length);
        }
      });
    } while (!answers.keySet().containsAll(addresses)
        && System.nanoTime() - startNs < timeout.toNanos());
    return answers;
  }

  /**
   * Returns the {@code addresses} whose hosts report that no socket is bound to them. That tells a
   * process that has exited from one that is paused or blocked, and from a host that is cut off.
   */
  static Set<InetSocketAddress> findClosedPorts(List<InetSocketAddress> addresses) {
    return addresses.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_PROBE_COUNT,
                address -> Optional.of(address).filter(MemberPoll::isPortClosed)))
        .flatMap(Optional::stream)
        .collect(Collectors.toSet());
  }

  private static boolean isPortClosed(InetSocketAddress address) {
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(address);
      socket.setSoTimeout(ICMP_TIMEOUT_MS);
      DatagramPacket packet = new DatagramPacket(new byte[1], 1);
      socket.send(packet);
      socket.receive(packet);
      return false;
    } catch (IOException e) {
      return e instanceof PortUnreachableException;
    }
  }
}

package io.stategrid.internal.transport;

import static io.stategrid.internal.transport.TestProcess.createMessage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.transport.TestNetwork.Datagram;
import io.stategrid.internal.transport.TestProcess.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Segmentation, repair and congestion control between two or three hosts. */
class FlowTest {
  private static final int MAX_LENGTH = Transport.MAX_MESSAGE_LENGTH;
  private static final long URGENT_VALUE = -7;

  private UnaryOperator<GridConfig.Builder> settings =
      builder -> builder.setClusterSecret("a secret for this test");
  private final TestNetwork network = new TestNetwork(builder -> settings.apply(builder));

  @ParameterizedTest
  @CsvSource({"576,true", "1500,true", "1500,false", "9000,true"})
  void deliversEveryLengthAroundTheSegmentBoundaries(int mtu, boolean hasSecret) {
    settings = hasSecret ? settings : builder -> builder;
    startHosts(2, mtu);
    long value = 0;
    for (int length = mtu - 240; length < mtu + 20; length++) {
      for (int bodyLength : new int[] {8, length, length + mtu - 130}) {
        getSource().transport.broadcast(createMessage(++value, bodyLength), 0, bodyLength);
        sendMessage(++value, length);
        getSource().transport.flush();
      }
      network.runTicks(1);
    }
    network.runTicks(2);
    assertReceivedInOrder(value);
    assertEquals(0, network.oversizedCount);
    assertEquals(0, getSource().getCounter("datagrams_retransmitted"));
  }

  @Test
  void settingLimitsTheDatagramLength() {
    settings = builder -> builder.setMtu(1000);
    startHosts(2, 9000);
    network.isRecording = true;
    sendMessage(1, MAX_LENGTH);
    network.runTicks(3);
    assertReceivedInOrder(1);
    assertEquals(
        972, network.sentDatagrams.stream().mapToInt(item -> item.bytes().length).max().orElse(0));
  }

  @Test
  void sealsEachSliceOfABodyOnceForAllTargets() {
    startHosts(3, 1500);
    network.isRecording = true;
    getSource().transport.broadcast(createMessage(1, 10_000), 0, 10_000);
    getSource().transport.flush();
    List<String> bodies =
        network.sentDatagrams.stream()
            .map(item -> Arrays.copyOfRange(item.bytes(), getHeadEnd(item), item.bytes().length))
            .filter(body -> body.length > 0)
            .map(Arrays::toString)
            .toList();
    assertEquals(16, bodies.size());
    assertEquals(bodies.subList(0, 8), bodies.subList(8, 16));
  }

  @Test
  void sendsNoExtraDatagramWithoutLoss() {
    startHosts(2, 1500);
    sendMessage(1, 5000);
    network.runTicks(5);
    long acknowledgementCount = getTarget().getCounter("acknowledgements_sent");
    for (int value = 2; value <= 200; value++) {
      sendMessage(value, value % 2 == 0 ? 100 : 5000);
      network.runTicks(value % 7 + 1);
    }
    network.runTicks(2);
    assertReceivedInOrder(200);
    assertEquals(acknowledgementCount, getTarget().getCounter("acknowledgements_sent"));
    assertEquals(0, getTarget().getCounter("naks_sent") + getSource().getCounter("tail_probes"));
    assertEquals(Long.MAX_VALUE, getSource().transport.getNextDeadlineNs());
    assertEquals(Long.MAX_VALUE, getTarget().transport.getNextDeadlineNs());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 43})
  void repeatsOnlyTheLostSegment(int lostIndex) {
    startHosts(2, 1500);
    sendMessage(1, MAX_LENGTH);
    getSource().transport.flush();
    List<Datagram> segments = getTarget().socketQueue.stream().filter(FlowTest::isLong).toList();
    assertEquals(44, segments.size());
    getTarget().socketQueue.remove(segments.get(lostIndex));
    network.runTicks(8);
    assertReceivedInOrder(1);
    assertEquals(1, getSource().getCounter("datagrams_retransmitted"));
  }

  /** Neither process is a relay, so no heartbeat reveals the loss. */
  @Test
  void probesTheTailOfSmallPacketsAfterARecentLoss() {
    network.startHosts(2, 2);
    TestProcess source = network.processes.get(1);
    TestProcess target = network.processes.get(3);
    for (int value = 1; value <= 3; value++) {
      source.transport.sendDirect(target.getMemberId(), createMessage(value, 24), 0, 24);
      source.transport.flush();
      if (value != 2) {
        target.socketQueue.removeLast();
      }
      network.runTicks(8);
    }
    assertEquals(List.of(1L, 2L, 3L), target.messages.stream().map(Message::value).toList());
  }

  @ParameterizedTest
  @CsvSource({"0.01,0", "0.05,0", "0.05,300000"})
  void keepsOrderAndRateUnderRandomLoss(double lossRate, long maxExtraDelayNs) {
    startHosts(2, 1500);
    network.lossRate = lossRate;
    network.duplicationRate = lossRate;
    network.maxExtraDelayNs = maxExtraDelayNs;
    for (int value = 1; value <= 1000; value++) {
      sendMessage(value, MAX_LENGTH);
      network.runTicks(1);
    }
    network.runTicks(40);
    assertReceivedInOrder(1000);
    long retransmittedCount = getSource().getCounter("datagrams_retransmitted");
    assertTrue(retransmittedCount < 44_000 * 2.5 * lossRate, "count=" + retransmittedCount);
  }

  @Test
  void slowsDownToABottleneckAndLetsUrgentMessagesPass() {
    startHosts(2, 1500);
    network.processes.forEach(process ->
        process.transport.setUrgencyFilter(
            (buffer, offset, _) -> buffer.getLong(offset) == URGENT_VALUE));
    int[] budget = {0};
    network.isDropped = item -> isLong(item) && --budget[0] < 0;
    long sentCount = 0;
    for (int tick = 0; tick < 300; tick++) {
      budget[0] = 20;
      sentCount = tick == 100 ? getSource().getCounter("packets_sent") : sentCount;
      sendMessage(tick + 1, MAX_LENGTH);
      sendMessage(URGENT_VALUE, 24);
      network.runTicks(1);
    }
    assertTrue(getSource().transport.isCongested(getTarget().getMemberId()));
    sentCount = getSource().getCounter("packets_sent") - sentCount;
    assertTrue(sentCount < 200 * 26, "sentCount=" + sentCount);
    long urgentCount = getTarget().countMessages(getSource(), URGENT_VALUE);
    assertTrue(urgentCount > 290, "urgentCount=" + urgentCount);

    network.isDropped = _ -> false;
    network.runTicks(100);
    assertFalse(getSource().transport.isCongested(getTarget().getMemberId()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void adaptsToAPathWithALowerMtu(boolean isKnownToKernel) {
    startHosts(2, 9000);
    sendMessage(1, MAX_LENGTH);
    network.runTicks(3);
    if (isKnownToKernel) {
      network.mtu = 1400;
    } else {
      network.isDropped = item -> item.bytes().length > 1372;
    }
    for (int value = 2; value <= 40; value++) {
      sendMessage(value, MAX_LENGTH);
      network.runTicks(10);
    }
    for (int value = 21; value <= 40; value++) {
      assertEquals(1, getTarget().countMessages(getSource(), value), "value=" + value);
    }
    assertEquals(isKnownToKernel ? 0 : 3, getSource().getCounter("mtu_reductions"));
  }

  @Test
  void boundsWhatItKeepsForAPausedTargetAndResumes() {
    startHosts(2, 9000);
    getTarget().isPaused = true;
    for (int value = 1; value <= 150; value++) {
      sendMessage(value, MAX_LENGTH);
      network.runTicks(1);
    }
    assertTrue(getSource().getCounter("packets_discarded") > 70);
    network.runTicks(300);
    getTarget().socketQueue.clear();
    getTarget().isPaused = false;
    sendMessage(151, MAX_LENGTH);
    network.runTicks(3);
    assertEquals(List.of(151L), getTarget().messages.stream().map(Message::value).toList());
  }

  @Test
  void deliversWhatFollowsAGapWhenTheSourceHasDied() {
    startHosts(2, 1500);
    for (int value = 1; value <= 2; value++) {
      getTarget().socketQueue.clear();
      sendMessage(value, 24);
      getSource().transport.flush();
    }
    getSource().isPaused = true;
    network.runTicks(1010);
    assertEquals(List.of(2L), getTarget().messages.stream().map(Message::value).toList());
    assertEquals(Long.MAX_VALUE, getTarget().transport.getNextDeadlineNs());
  }

  /** An altered copy precedes each segment and NAK, and a replay of an earlier one follows it. */
  @Test
  void alteredAndReplayedDatagramsNeitherCorruptNorDelay() {
    startHosts(2, 1500);
    List<Datagram> recorded = new ArrayList<>();
    network.isDropped =
        item -> {
          byte[] altered = item.bytes().clone();
          altered[network.random.nextInt(altered.length)] ^= 1;
          item.target().socketQueue.add(new Datagram(item.source(), item.target(), altered, 0));
          if (!recorded.isEmpty()) {
            Datagram old = recorded.get(network.random.nextInt(recorded.size()));
            old.target().socketQueue.add(old);
          }
          return network.random.nextInt(50) == 0 || !recorded.add(item);
        };
    for (int value = 1; value <= 100; value += 2) {
      getSource().transport.broadcast(createMessage(value, 9000), 0, 9000);
      sendMessage(value + 1, 9000);
      network.runTicks(1);
    }
    network.runTicks(20);
    assertReceivedInOrder(100);
    assertTrue(getTarget().getCounter("naks_sent") > 0);
    assertEquals(0, getSource().getCounter("window_reductions"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exchangesLongMessagesByAddressAlsoAfterARestart(boolean hasSecret) {
    settings = hasSecret ? settings : builder -> builder;
    startHosts(1, 1500);
    TestProcess client = network.addProcess(network.createHost(2));
    TestProcess member = getSource();
    for (int start = 0; start < 2; start++) {
      for (int attempt = 0; attempt < 2; attempt++) {
        client.transport.sendToAddress(
            member.peer.address(), createMessage(1, MAX_LENGTH), 0, MAX_LENGTH);
        network.runTicks(3);
      }
      member.transport.sendToAddress(
          client.peer.address(), createMessage(2, MAX_LENGTH), 0, MAX_LENGTH);
      network.runTicks(3);
      assertEquals(
          List.of(new Message(client.getMemberId(), 1, MAX_LENGTH, client.peer.address())),
          member.messages);
      assertEquals(1, client.countMessages(member, 2));
      network.processes.remove(member);
      member = network.addProcess(member.host, 10_000, settings);
    }
    assertEquals(0, network.oversizedCount);
  }

  private void startHosts(int hostCount, int mtu) {
    network.mtu = mtu;
    network.startHosts(hostCount, 1);
  }

  private TestProcess getSource() {
    return network.processes.getFirst();
  }

  private TestProcess getTarget() {
    return network.processes.getLast();
  }

  private void sendMessage(long value, int length) {
    getSource().transport.send(getTarget().getMemberId(), createMessage(value, length), 0, length);
  }

  private void assertReceivedInOrder(long lastValue) {
    assertEquals(
        LongStream.rangeClosed(1, lastValue).boxed().toList(),
        getTarget().messages.stream().map(Message::value).toList());
  }

  private static boolean isLong(Datagram datagram) {
    return datagram.bytes().length > 200;
  }

  private static int getHeadEnd(Datagram datagram) {
    return new UnsafeBuffer(datagram.bytes()).getChar(PacketFormat.HEAD_END_OFFSET);
  }
}

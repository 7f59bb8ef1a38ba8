package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.transport.TestNetwork.Datagram;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacketValidationTest {
  private static final String SECRET = "the-first-cluster-secret";

  @ParameterizedTest
  @CsvSource({
    "other,,,different values of clusterName",
    "test," + SECRET + ",,only one of the two processes has a clusterSecret",
    "test,," + SECRET + ",only one of the two processes has a clusterSecret",
    "test,the-second-cluster-secret," + SECRET + ",different values of clusterSecret"
  })
  void tellsMisconfiguredProcessWhyItIsRefused(
      String clientClusterName, String clientSecret, String memberSecret, String expectedReason) {
    TestNetwork network = new TestNetwork(useSecret(memberSecret)).startHosts(1, 1);
    TestProcess member = network.processes.getFirst();
    TestProcess client =
        network.addProcess(
            network.createHost(2),
            20_000,
            builder -> useSecret(clientSecret).apply(builder).setClusterName(clientClusterName));
    client.sendValueToAddress(member, 1);
    network.runTicks(3);
    assertEquals(List.of(), member.messages);
    assertEquals(1, member.getCounter("foreign_packets"));
    String refusal = String.valueOf(client.transport.getLastRefusal());
    assertTrue(refusal.contains(expectedReason) && refusal.contains(":10000"), refusal);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsEveryTruncatedOrAlteredPacket(boolean hasSecret) {
    TestNetwork network = new TestNetwork(useSecret(hasSecret ? SECRET : "")).startHosts(2, 1);
    Datagram original = capturePacket(network);
    for (int index = 0; index < original.bytes().length; index++) {
      injectPacket(original, Arrays.copyOf(original.bytes(), index));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] bytes = original.bytes().clone();
        bytes[index] ^= (byte) (1 << bit);
        injectPacket(original, bytes);
      }
    }
    TestProcess target = original.target();
    assertEquals(List.of(), target.messages);
    assertEquals(
        9L * original.bytes().length,
        target.getCounter("malformed_packets") + target.getCounter("foreign_packets"));
    injectPacket(original, original.bytes());
    assertEquals(2, target.messages.size());
  }

  @Test
  void survivesRandomContentWithValidChecksums() {
    TestNetwork network = new TestNetwork(builder -> builder).startHosts(3, 2);
    Datagram original = capturePacket(network);
    TestProcess target = original.target();
    ChecksumGuard guard = new ChecksumGuard(original.source().getMemberId());
    UnsafeBuffer valid = new UnsafeBuffer(original.bytes());
    int headEnd = valid.getInt(PacketFormat.HEAD_END_OFFSET);
    int length = valid.capacity();
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = original.bytes().clone();
      for (int change = 0; change <= round % 4; change++) {
        bytes[network.random.nextInt(PacketFormat.HEAD_OFFSET, length)] =
            (byte) network.random.nextInt(round % 2 == 0 ? 8 : 256);
      }
      guard.seal(
          Section.BODY,
          valid.getLong(PacketFormat.BODY_SEQUENCE_OFFSET),
          bytes,
          headEnd,
          length - 4);
      guard.seal(
          Section.HEAD,
          valid.getLong(PacketFormat.SEQUENCE_OFFSET),
          bytes,
          PacketFormat.HEAD_OFFSET,
          headEnd - 4);
      target.socketQueue.add(new Datagram(original.source(), target, bytes, 0));
      target.transport.poll(
          (_, _, offset, size) -> assertTrue(size > 0 && offset + size <= length));
      target.transport.flush();
      network.processes.forEach(process -> process.socketQueue.clear());
    }
    assertTrue(target.getCounter("malformed_packets") > 0);
    injectPacket(original, original.bytes());
    assertEquals(2, target.messages.size());
  }

  @Test
  void encryptsAndRefusesReplayWithSecret() {
    TestNetwork network = new TestNetwork(useSecret(SECRET)).startHosts(2, 1);
    Datagram packet = capturePacket(network);
    assertFalse(new String(packet.bytes(), StandardCharsets.ISO_8859_1).contains("AAAAAAAA"));
    injectPacket(packet, packet.bytes());
    injectPacket(packet, packet.bytes());
    assertEquals(2, packet.target().messages.size());
    assertEquals(1, packet.target().getCounter("replayed_packets"));
  }

  /** The body's bytes come from applications' rows, so they can have the layout of any head. */
  @Test
  void refusesBodyThatIsPresentedAsHead() {
    TestNetwork network = new TestNetwork(useSecret(SECRET)).startHosts(2, 1);
    TestProcess source = network.processes.getFirst();
    TestProcess target = network.processes.getLast();
    target.socketQueue.clear();
    source.transport.broadcast(new UnsafeBuffer(new byte[200]), 0, 200);
    source.transport.flush();
    Datagram original = target.socketQueue.removeFirst();
    UnsafeBuffer valid = new UnsafeBuffer(original.bytes());
    int headEnd = valid.getInt(PacketFormat.HEAD_END_OFFSET);
    int bodyLength = valid.capacity() - headEnd;
    byte[] bytes = Arrays.copyOf(original.bytes(), PacketFormat.HEAD_OFFSET + bodyLength);
    UnsafeBuffer changed = new UnsafeBuffer(bytes);
    changed.putBytes(PacketFormat.HEAD_OFFSET, valid, headEnd, bodyLength);
    changed.putLong(PacketFormat.SEQUENCE_OFFSET, valid.getLong(PacketFormat.SEQUENCE_OFFSET) - 1);
    changed.putInt(PacketFormat.HEAD_END_OFFSET, bytes.length);

    injectPacket(original, bytes);

    // Only a failed authentication of the head counts as foreign.
    assertEquals(1, target.getCounter("foreign_packets"));
    assertEquals(List.of(), target.messages);
  }

  @Test
  void refusesHeadWithTheBodyOfAnotherPacket() {
    TestNetwork network = new TestNetwork(useSecret(SECRET)).startHosts(2, 1);
    Datagram first = capturePacket(network);
    byte[] bytes = capturePacket(network).bytes();
    int headEnd = new UnsafeBuffer(bytes).getInt(PacketFormat.HEAD_END_OFFSET);
    System.arraycopy(first.bytes(), headEnd, bytes, headEnd, bytes.length - headEnd);

    injectPacket(first, bytes);

    assertEquals(1, first.target().getCounter("malformed_packets"));
    assertEquals(List.of(), first.target().messages);
  }

  @Test
  void reachesProcessesThatAnswerFromAnotherAddress() {
    TestNetwork network = new TestNetwork(useSecret(SECRET)).startHosts(3, 1);
    List<TestProcess> members = List.copyOf(network.processes);
    members.forEach(PacketValidationTest::changeSourceAddress);
    TestProcess client = network.addProcess(network.createHost(4));
    for (int attempt = 0; attempt < 2; attempt++) {
      members.forEach(member -> client.sendValueToAddress(member, 1));
      network.runTicks(3);
    }
    members.forEach(member -> assertEquals(1, member.countMessages(client, 1)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandByAddressCannotBeReplayedToRestartedProcess(boolean hasOtherSourceAddress) {
    TestNetwork network = new TestNetwork(useSecret(SECRET)).startHosts(1, 1);
    TestProcess member = network.processes.getFirst();
    TestProcess client = network.addProcess(network.createHost(2));
    if (hasOtherSourceAddress) {
      changeSourceAddress(member);
    }
    network.isRecording = true;
    sendWithRetry(network, client, member);
    assertEquals(1, member.countMessages(client, 1));

    network.processes.remove(member);
    TestProcess restarted = network.addProcess(member.host, 10_000, useSecret(SECRET));
    restarted.sourceAddress = member.sourceAddress;
    restarted.socketQueue.addAll(
        network.sentDatagrams.stream().filter(item -> item.target().equals(member)).toList());
    network.runTicks(3);
    assertEquals(List.of(), restarted.messages);
    sendWithRetry(network, client, restarted);
    assertTrue(restarted.countMessages(client, 1) > 0);
  }

  @Test
  void replayWindowAcceptsReorderedButNotOldSequences() {
    ReplayWindow window = new ReplayWindow(0);
    long highest = 3L * ReplayWindow.WINDOW_SIZE + 5;
    for (long sequence = 1; sequence <= highest; sequence += 2) {
      assertTrue(window.acceptSequence(sequence));
    }
    for (long sequence = highest; sequence >= 0; sequence--) {
      boolean expected = sequence % 2 == 0 && highest - sequence < ReplayWindow.WINDOW_SIZE;
      assertEquals(expected, window.acceptSequence(sequence), "sequence=" + sequence);
    }
  }

  private static void changeSourceAddress(TestProcess process) {
    process.sourceAddress = new InetSocketAddress("127.0.0.9", process.peer.address().getPort());
  }

  private static void sendWithRetry(TestNetwork network, TestProcess client, TestProcess member) {
    for (int attempt = 0; attempt < 2; attempt++) {
      client.sendValueToAddress(member, 1);
      network.runTicks(3);
    }
  }

  private static UnaryOperator<GridConfig.Builder> useSecret(String secret) {
    return builder ->
        secret == null || secret.isEmpty() ? builder : builder.setClusterSecret(secret);
  }

  /** Returns an undelivered packet between two relays, with one frame each in head and body. */
  private static Datagram capturePacket(TestNetwork network) {
    TestProcess source = network.processes.getFirst();
    TestProcess target =
        network.processes.stream().filter(item -> item.transport.isRelay()).toList().getLast();
    target.socketQueue.clear();
    source.broadcastValue('A');
    source.sendValue(target, 'A');
    source.transport.flush();
    return target.socketQueue.removeFirst();
  }

  private static void injectPacket(Datagram original, byte[] bytes) {
    TestProcess target = original.target();
    target.socketQueue.add(new Datagram(original.source(), target, bytes, 0));
    target.transport.poll(target);
  }
}

package io.stategrid.internal.transport;

import static io.stategrid.internal.transport.TestProcess.createMessage;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import io.stategrid.internal.transport.TestProcess.Message;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
  @ParameterizedTest
  @CsvSource({
    "1,3,DIRECT",
    "3,2,DIRECT",
    "2,2,TWO_HOP",
    "3,1,TWO_HOP",
    "7,2,TWO_HOP",
    "10,1,TWO_HOP",
    "17,2,AUTOMATIC",
    "60,1,AUTOMATIC"
  })
  void deliversEveryMessageOnceWithoutFaults(int hostCount, int processesPerHost, FanOut fanOut) {
    TestNetwork network = TestNetwork.createCluster(hostCount, processesPerHost, fanOut);
    for (TestProcess source : network.processes) {
      source.broadcastValue(1);
      network.processes.forEach(target -> source.sendValue(target, target.getMemberId()));
    }
    network.runTicks(6);
    for (TestProcess target : network.processes) {
      assertEquals(2 * network.processes.size(), target.messages.size());
      for (TestProcess source : network.processes) {
        assertEquals(1, target.countMessages(source, 1));
        assertEquals(1, target.countMessages(source, target.getMemberId()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"6,5", "60,15"})
  void sendsOnePacketPerNeighbourAndTick(int hostCount, int maxPacketsPerTick) {
    TestNetwork network = TestNetwork.createCluster(hostCount, 2, FanOut.AUTOMATIC);
    network.packetCount = 0;
    network.runTicks(
        100,
        process -> {
          process.messages.clear();
          process.broadcastValue(1);
          int targetIndex = network.random.nextInt(network.processes.size());
          process.sendValue(network.processes.get(targetIndex), 2);
        });
    int longHeartbeatCount = 2;
    assertTrue(
        network.packetCount <= hostCount * (100L * maxPacketsPerTick + longHeartbeatCount),
        "" + network.packetCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOrderOfMessagesThatFillSeveralPackets(boolean hasSecret) {
    TestNetwork network =
        new TestNetwork(builder ->
            (hasSecret ? builder.setClusterSecret("correct horse battery") : builder)
                .setFanOut(FanOut.TWO_HOP))
            .startHosts(4, 2);
    TestProcess source = network.processes.get(1);
    TestProcess target = network.processes.getLast();
    for (int value = 1; value <= 12; value++) {
      int length = value % 3 == 0 ? Transport.MAX_MESSAGE_LENGTH : 1500 * value;
      source.transport.broadcast(createMessage(value, length), 0, length);
      source.transport.send(target.getMemberId(), createMessage(-value, length), 0, length);
    }
    network.runTicks(6);
    List<Long> expected = LongStream.rangeClosed(1, 12).boxed().toList();
    List<Long> values = target.messages.stream().map(Message::value).toList();
    assertEquals(expected, values.stream().filter(value -> value > 0).toList());
    assertEquals(expected, values.stream().filter(value -> value < 0).map(Math::abs).toList());
  }

  @Test
  void sendsDirectlyWhileBothRelaysArePaused() {
    TestNetwork network = TestNetwork.createCluster(2, 2, FanOut.DIRECT);
    TestProcess source = network.processes.get(1);
    TestProcess target = network.processes.get(3);
    network.processes.get(0).isPaused = true;
    network.processes.get(2).isPaused = true;
    source.transport.sendDirect(target.getMemberId(), createMessage(7, 8), 0, 8);
    network.runTicks(2);
    assertEquals(
        List.of(new Message(source.getMemberId(), 7, 8, source.peer.address())), target.messages);
  }

  @Test
  void exchangesMessagesByAddressWithProcessThatIsNotPeer() {
    TestNetwork network = TestNetwork.createCluster(1, 1, FanOut.DIRECT);
    TestProcess member = network.processes.getFirst();
    TestProcess client = network.addProcess(network.createHost(99));
    client.sendValueToAddress(member, 1);
    member.sendValueToAddress(client, 2);
    network.runTicks(1);
    assertEquals(
        List.of(new Message(client.getMemberId(), 1, 24, client.peer.address())), member.messages);
    assertEquals(1, client.countMessages(member, 2));
  }

  @Test
  void doesNotDeliverToRestartedProcessAtSameAddress() {
    TestNetwork network = TestNetwork.createCluster(2, 1, FanOut.DIRECT);
    TestProcess source = network.processes.getFirst();
    TestProcess previous = network.processes.removeLast();
    TestProcess restarted =
        network.addProcess(previous.host, previous.peer.address().getPort(), builder -> builder);
    source.sendValue(previous, 1);
    source.transport.sendDirect(previous.getMemberId(), createMessage(2, 8), 0, 8);
    network.runTicks(3);
    assertEquals(List.of(), restarted.messages);
    assertTrue(restarted.getCounter("misaddressed_packets") > 0);
  }

  @Test
  void dropsMessagesToSelfBeyondQueueCapacity() {
    TestNetwork network = TestNetwork.createCluster(1, 1, FanOut.DIRECT);
    TestProcess process = network.processes.getFirst();
    for (int index = 0; index < 400; index++) {
      process.transport.send(process.getMemberId(), createMessage(1, 60_000), 0, 60_000);
    }
    network.runTicks(1);
    assertTrue(process.getCounter("messages_dropped") > 0);
    assertEquals(400, process.messages.size() + process.getCounter("messages_dropped"));
  }

  @Test
  void rejectsOversizedMessage() {
    HostTransport transport =
        TestNetwork.createCluster(1, 1, FanOut.DIRECT).processes.getFirst().transport;
    Exception error =
        assertThrows(
            IllegalArgumentException.class,
            () -> transport.broadcast(createMessage(1, 60_001), 0, 60_001));
    assertEquals("message length=60001 must be from 1 to 60000", error.getMessage());
  }
}

package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixteen hosts in four rows. Host 0 reaches host 5 through host 1, or else through host 4. */
class LateForwarderTest {
  private final TestNetwork network = TestNetwork.createCluster(16, 1, FanOut.TWO_HOP);
  private final TestProcess source = network.processes.get(0);
  private final TestProcess forwarder = network.processes.get(1);
  private final TestProcess otherForwarder = network.processes.get(4);
  private final TestProcess target = network.processes.get(5);

  /** By message length, the highest value that the target has received. */
  private final Map<Integer, Long> receivedValues = new HashMap<>();

  private long sentValue;
  private long gapCount;
  private long maxLagTickCount;

  @ParameterizedTest
  @ValueSource(ints = {30, 150, 600})
  void pausesOfForwarderCauseNoGap(int pauseTickCount) {
    runPauses(List.of(forwarder), pauseTickCount, 1100);
    assertEquals(0, gapCount);
    assertTrue(maxLagTickCount <= 20, "maxLagTickCount=" + maxLagTickCount);
  }

  @Test
  void forwarderThatOftenPausesIsWithdrawnOnceAndReturns() {
    runPauses(List.of(forwarder), 150, 1100);
    maxLagTickCount = 0;
    runPauses(List.of(forwarder), 150, 1100);
    assertTrue(maxLagTickCount <= 2, "maxLagTickCount=" + maxLagTickCount);
    assertEquals(3, source.getCounter("route_changes"), "one for each host behind it");

    runStream(6000);
    long reroutedCount = source.getCounter("messages_rerouted");
    runStream(100);
    assertEquals(reroutedCount, source.getCounter("messages_rerouted"));
    assertEquals(6, source.getCounter("route_changes"));
    assertEquals(0, gapCount);
  }

  @Test
  void sendsDirectlyIfBothForwardersOftenPause() {
    runPauses(List.of(forwarder, otherForwarder), 100, 200);
    maxLagTickCount = 0;
    runPauses(List.of(forwarder, otherForwarder), 100, 200);
    assertTrue(maxLagTickCount <= 2, "maxLagTickCount=" + maxLagTickCount);
    assertEquals(0, gapCount);
  }

  @Test
  void pausesOfOneHostChangeNoRouteFromOrToIt() {
    runPauses(List.of(target), 100, 200);
    long changeCount = source.getCounter("route_changes");
    runPauses(List.of(target), 100, 200);
    assertEquals(changeCount, source.getCounter("route_changes"));
    assertEquals(0, source.getCounter("messages_rerouted"));
    assertEquals(0, target.getCounter("route_changes"));
  }

  @Test
  void reachesHostThatIsCutFromBothForwarders() {
    network.isCut =
        (from, to) -> to.equals(target) && (from.equals(forwarder) || from.equals(otherForwarder));
    runStream(500);
    maxLagTickCount = 0;
    runStream(500);
    assertTrue(maxLagTickCount <= 2, "maxLagTickCount=" + maxLagTickCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {-7, -2, 100, 101})
  void commandNeitherForwardsNorMovesOtherHosts(long hostInstanceId) {
    TestProcess command =
        network.addProcess(
            network.createHost(hostInstanceId),
            9000,
            builder -> builder.setFanOut(FanOut.TWO_HOP).setHostName("operator-1"));
    network.publishPeers();
    network.runTicks(20);
    long forwardedCount = forwarder.getCounter("messages_forwarded");
    source.sendValue(target, 1);
    network.runTicks(4);
    assertEquals(forwardedCount + 1, forwarder.getCounter("messages_forwarded"));

    network.runTicks(1, process -> process.broadcastValue(2));
    network.runTicks(4);
    for (TestProcess process : network.processes) {
      assertEquals(1, command.countMessages(process, 2));
      assertEquals(1, process.countMessages(command, 2));
    }
    assertEquals(0, command.getCounter("messages_forwarded"));
  }

  @Test
  void commandDoesNotChangeAutomaticFanOut() {
    List<Peer> peers = network.processes.stream().map(process -> process.peer).toList();
    HostLayout layout = new HostLayout(peers, 99, FanOut.AUTOMATIC);
    assertFalse(layout.isForwarder(layout.getIndex(99)));
    assertEquals(5, layout.getFirstHop(0, 5));
  }

  private void runPauses(List<TestProcess> processes, int pauseTickCount, int runTickCount) {
    for (int count = 0; count < 4; count++) {
      processes.forEach(process -> process.isPaused = true);
      runStream(pauseTickCount);
      processes.forEach(process -> process.isPaused = false);
      runStream(runTickCount);
    }
  }

  /** In each tick, the source sends the next value in a broadcast and in a longer message. */
  private void runStream(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      source.broadcastValue(++sentValue);
      source.transport.send(target.getMemberId(), TestProcess.createMessage(sentValue, 32), 0, 32);
      network.runTicks(1);
      checkStream(24);
      checkStream(32);
      network.processes.forEach(process -> process.messages.clear());
    }
  }

  /** A gap counts if it outlasts the poll that finds it, because a repair is then requested. */
  private void checkStream(int messageLength) {
    long previous = receivedValues.getOrDefault(messageLength, 0L);
    long[] values =
        target.messages.stream()
            .filter(message -> message.length() == messageLength && message.value() > previous)
            .mapToLong(TestProcess.Message::value)
            .sorted()
            .distinct()
            .toArray();
    long highest = values.length == 0 ? previous : values[values.length - 1];
    gapCount += highest - previous == values.length ? 0 : 1;
    receivedValues.put(messageLength, highest);
    maxLagTickCount = Math.max(maxLagTickCount, sentValue - highest);
  }
}

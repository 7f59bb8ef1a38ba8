package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tick is 1 ms of virtual time. */
class ReroutingTest {
  @Test
  void siblingReplacesPausedRelayAndYieldsAfterwards() {
    TestNetwork network = TestNetwork.createCluster(3, 3, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    relay.isPaused = true;
    network.runTicks(8);
    assertEquals(3, countRelays(network));
    assertAllConnected(network, network.getRunningProcesses());

    network.runTicks(300);
    relay.isPaused = false;
    network.runTicks(4);
    assertTrue(relay.transport.isRelay());
    assertEquals(3, countRelays(network));
    assertAllConnected(network, network.processes);
  }

  @Test
  void saturatedRelayYieldsUnlessItsSiblingsAreSaturatedToo() {
    TestNetwork network = TestNetwork.createCluster(3, 3, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    relay.transport.setRelayAvoided(true);
    network.runTicks(4);
    assertFalse(relay.transport.isRelay());
    assertEquals(3, countRelays(network));
    assertAllConnected(network, network.processes);

    network.processes.forEach(process -> process.transport.setRelayAvoided(true));
    network.runTicks(4);
    assertTrue(relay.transport.isRelay());
    assertEquals(3, countRelays(network));
  }

  @Test
  void pausedRelayWithBacklogYieldsUntilItHasRecovered() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    relay.isPaused = true;
    network.runTicks(300, process -> process.broadcastValue(3));
    relay.isPaused = false;
    network.runTicks(500);
    assertFalse(relay.transport.isRelay());
    assertAllConnected(network, network.processes);

    network.runTicks(600);
    assertTrue(relay.transport.isRelay());
  }

  @Test
  void routesAroundHostThatOftenStallsUntilItRecovers() {
    TestNetwork network = TestNetwork.createCluster(25, 1, FanOut.TWO_HOP);
    TestProcess slowProcess = network.processes.get(6);
    for (int cycle = 0; cycle < 20; cycle++) {
      slowProcess.isPaused = true;
      network.runTicks(30);
      slowProcess.isPaused = false;
      network.runTicks(20);
    }

    // The link timeouts have adapted to the stalls, so none expires during this check.
    slowProcess.isPaused = true;
    assertAllConnected(network, network.getRunningProcesses());

    slowProcess.isPaused = false;
    network.runTicks(8000);
    long forwardedCount = slowProcess.getCounter("messages_forwarded");
    assertAllConnected(network, network.processes);
    assertTrue(slowProcess.getCounter("messages_forwarded") > forwardedCount);
    for (TestProcess target : network.processes) {
      assertEquals(2 * network.processes.size(), target.messages.size(), "no duplicates remain");
    }
  }

  @Test
  void routesAroundForwarderWithLossyLink() {
    TestNetwork network = TestNetwork.createCluster(4, 1, FanOut.TWO_HOP);
    TestProcess source = network.processes.getFirst();
    TestProcess forwarder = network.processes.get(1);
    TestProcess target = network.processes.getLast();
    network.isCut =
        (from, to) ->
            (from.equals(forwarder) || to.equals(forwarder)) && network.random.nextDouble() < 0.3;
    network.runTicks(5000, process -> process.broadcastValue(1));

    for (int count = 0; count < 200; count++) {
      source.sendValue(target, 2);
      network.runTicks(4);
    }

    assertEquals(200, (double) target.countMessages(source, 2), 10);
  }

  @Test
  void reorderedPacketsCauseNoDetour() {
    TestNetwork network = TestNetwork.createCluster(9, 1, FanOut.TWO_HOP);
    network.maxExtraDelayNs = 3 * TestNetwork.TICK_NS;
    network.runTicks(2000, process -> process.broadcastValue(1));
    network.processes.forEach(process -> assertEquals(0, process.getCounter("messages_rerouted")));
  }

  @Test
  void findsNewRelaysWhenAllDieTogether() {
    TestNetwork network = TestNetwork.createCluster(4, 4, FanOut.DIRECT);
    network.processes.forEach(process -> process.isPaused = process.transport.isRelay());
    network.runTicks(60);
    assertAllConnected(network, network.getRunningProcesses());
  }

  @Test
  void siblingReplacesRelayWhoseSocketIsCutOff() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    network.isCut = (source, target) -> source.equals(relay) || target.equals(relay);
    network.runTicks(80);
    assertFalse(relay.transport.isRelay());
    assertAllConnected(network, network.processes);

    network.isCut = (_, _) -> false;
    network.runTicks(120);
    assertTrue(relay.transport.isRelay());
    assertAllConnected(network, network.processes);
  }

  @Test
  void siblingReplacesRelayThatCannotSendOnceAndYieldsAfterwards() {
    TestNetwork network = TestNetwork.createCluster(9, 2, FanOut.TWO_HOP);
    TestProcess relay = network.processes.getFirst();
    network.isCut = (source, _) -> source.equals(relay);
    network.runTicks(2000);
    assertFalse(relay.transport.isRelay());
    assertEquals(1, network.processes.get(1).getCounter("relay_takeovers"));
    assertAllConnected(network, network.processes);

    network.isCut = (_, _) -> false;
    network.runTicks(120);
    assertTrue(relay.transport.isRelay());
    assertAllConnected(network, network.processes);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 150, 900})
  void pauseOfWholeHostDoesNotReplaceRelay(int tickCount) {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    TestProcess sibling = network.processes.get(1);
    relay.transport.setRelayRoles(true, false);
    network.runTicks(2);
    relay.isPaused = true;
    pauseProcess(network, sibling, tickCount);
    network.runTicks(5);
    relay.isPaused = false;
    network.runTicks(100);
    assertEquals(0, sibling.getCounter("relay_takeovers"));

    relay.isPaused = true;
    pauseProcess(network, sibling, tickCount);
    network.runTicks(250);
    assertTrue(sibling.transport.isRelay(), "the relay alone has stayed paused");
  }

  @Test
  void substituteStaysRelayWhileSiblingsSleepAndWake() {
    TestNetwork network = TestNetwork.createCluster(2, 4, FanOut.DIRECT);
    network.processes.getFirst().isPaused = true;
    List<TestProcess> siblings = network.processes.subList(1, 4);
    network.runTicks(20);
    TestProcess sleeper =
        siblings.stream().filter(process -> process.transport.isRelay()).findFirst().orElseThrow();
    for (int count = 0; count < 10; count++) {
      pauseProcess(network, sleeper, 40);
      sleeper.transport.addIdleTime(40 * TestNetwork.TICK_NS);
      network.runTicks(3);
    }
    assertFalse(sleeper.transport.isRelay());
    assertEquals(2, countRelays(network));
  }

  @Test
  void recurringOutagesOfWholeHostEndTakeovers() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestHost host = network.processes.getFirst().host;
    for (int count = 0; count < 10; count++) {
      network.isCut = (source, target) -> source.host.equals(host) != target.host.equals(host);
      network.runTicks(100);
      network.isCut = (_, _) -> false;
      network.runTicks(300);
    }
    assertEquals(1, network.processes.get(1).getCounter("relay_takeovers"));
  }

  @Test
  void recurringRelayChangesCauseNoResendingOfMessages() {
    TestNetwork network = TestNetwork.createCluster(2, 3, FanOut.DIRECT);
    TestProcess local = network.processes.get(2);
    TestProcess remote = network.processes.getLast();
    for (int count = 0; count < 10; count++) {
      network.processes.getFirst().transport.setRelayAvoided(count % 2 == 0);
      for (int tick = 0; tick < 50; tick++) {
        local.sendValue(remote, count);
        remote.sendValue(local, count);
        network.runTicks(1);
      }
    }
    for (int count = 2; count < 9; count++) {
      assertEquals(50, local.countMessages(remote, count));
      assertEquals(50, remote.countMessages(local, count));
    }
  }

  @Test
  void formerRelayThatReceivesNothingDoesNotDisturbRoutes() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    List<TestProcess> remoteProcesses = network.processes.subList(2, 6);
    relay.transport.setPeers(remoteProcesses.stream().map(process -> process.peer).toList());
    network.isCut = (_, target) -> target.equals(relay);
    network.runTicks(100);
    for (int round = 0; round < 10; round++) {
      assertAllConnected(network, network.processes.subList(1, 6));
    }
    remoteProcesses.forEach(process -> assertEquals(0, process.getCounter("messages_rerouted")));
  }

  @Test
  void siblingReplacesClosedRelayWithoutTimeout() {
    TestNetwork network = TestNetwork.createCluster(2, 2, FanOut.DIRECT);
    network.processes.getFirst().transport.close();
    network.runTicks(1);
    assertTrue(network.processes.get(1).transport.isRelay());
  }

  @Test
  void slowRelayIsNotReplacedRepeatedly() {
    TestNetwork network = TestNetwork.createCluster(2, 2, FanOut.DIRECT);
    for (int cycle = 0; cycle < 100; cycle++) {
      network.processes.getFirst().isPaused = true;
      network.runTicks(15);
      network.processes.getFirst().isPaused = false;
      network.runTicks(2);
    }
    assertTrue(network.processes.get(1).getCounter("relay_takeovers") <= 3);
  }

  @Test
  void recurringLatenessOfRelayChangesRoutesOnlyOnce() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    for (int count = 0; count < 10; count++) {
      pauseProcess(network, relay, 14);
      network.runTicks(2000);
    }
    assertEquals(1, network.processes.get(1).getCounter("relay_takeovers"));
    assertTrue(network.processes.get(2).getCounter("link_timeouts") <= 1);
  }

  @Test
  void siblingReplacesCrashedRelayQuicklyDespiteEarlierLateness() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    pauseProcess(network, relay, 90);
    network.runTicks(100);

    relay.isPaused = true;
    relay.host.endedMemberIds.add(relay.getMemberId());
    network.runTicks(8);

    assertTrue(network.processes.get(1).transport.isRelay());
  }

  @Test
  void requiredRelayDoesNotYieldForItsLoad() {
    TestNetwork network = TestNetwork.createCluster(3, 2, FanOut.DIRECT);
    TestProcess relay = network.processes.getFirst();
    relay.transport.setRelayRoles(true, false);
    relay.transport.setRelayAvoided(true);
    network.runTicks(4);
    assertTrue(relay.transport.isRelay());
    assertEquals(3, countRelays(network));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pauseOfEitherRelayCausesNeitherLossNorGap(int hostIndex) {
    TestNetwork network = TestNetwork.createCluster(2, 3, FanOut.DIRECT);
    TestProcess source = network.processes.get(2);
    TestProcess target = network.processes.getLast();
    for (int value = 0; value < 40; value++) {
      network.processes.get(3 * hostIndex).isPaused = value >= 3 && value < 30;
      source.sendValue(target, value);
      source.broadcastValue(100 + value);
      network.runTicks(1);
      countValuesWithoutGap(target, 0);
      countValuesWithoutGap(target, 100);
    }
    network.runTicks(6);
    assertEquals(40, countValuesWithoutGap(target, 0));
    assertEquals(40, countValuesWithoutGap(target, 100));
    assertTrue(target.messages.size() <= 120, "messageCount=" + target.messages.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 17, 21})
  void routesAroundDeadHost(int deadIndex) {
    TestNetwork network = TestNetwork.createCluster(22, 1, FanOut.TWO_HOP);
    network.processes.get(deadIndex).isPaused = true;
    network.runTicks(20);
    assertAllConnected(network, network.getRunningProcesses());
    network.runTicks(500);
    assertAllConnected(network, network.getRunningProcesses());

    network.processes.get(deadIndex).isPaused = false;
    network.runTicks(30);
    assertAllConnected(network, network.processes);
    TestProcess target = network.processes.get(deadIndex);
    assertEquals(2 * network.processes.size(), target.messages.size(), "no duplicates remain");
  }

  @ParameterizedTest
  @CsvSource({"3,DIRECT,1", "9,TWO_HOP,1", "9,TWO_HOP,3"})
  void routesAroundLinkThatIsCutInOneDirection(int hostCount, FanOut fanOut, int targetIndex) {
    TestNetwork network = TestNetwork.createCluster(hostCount, 2, fanOut);
    TestHost sourceHost = network.processes.getFirst().host;
    TestHost targetHost = network.processes.get(2 * targetIndex).host;
    network.isCut = (from, to) -> from.host.equals(sourceHost) && to.host.equals(targetHost);
    network.runTicks(25);
    assertAllConnected(network, network.processes);
  }

  @Test
  void keepsBothSidesOfNetworkPartitionConnectedAndHeals() {
    TestNetwork network = TestNetwork.createCluster(25, 1, FanOut.TWO_HOP);
    List<TestProcess> minority =
        network.processes.stream().filter(_ -> network.random.nextInt(3) == 0).toList();
    network.isCut = (source, target) -> minority.contains(source) != minority.contains(target);
    for (int tickCount : new int[] {25, 600}) {
      network.runTicks(tickCount);
      assertAllConnected(network, minority);
      assertAllConnected(
          network, network.processes.stream().filter(item -> !minority.contains(item)).toList());
    }
    network.isCut = (_, _) -> false;
    network.runTicks(20);
    assertAllConnected(network, network.processes);
  }

  @Test
  void deliversAfterHostsAreRemovedAndAdded() {
    TestNetwork network = TestNetwork.createCluster(18, 1, FanOut.AUTOMATIC);
    network.processes.remove(3);
    network.publishPeers();
    assertAllConnected(network, network.processes);
    network.addProcess(network.createHost(-5));
    network.publishPeers();
    assertAllConnected(network, network.processes);
  }

  /** Asserts that the received values from {@code first} to {@code first + 99} are consecutive. */
  private static int countValuesWithoutGap(TestProcess target, long first) {
    List<Long> values =
        target.messages.stream()
            .map(TestProcess.Message::value)
            .filter(value -> value >= first && value < first + 100)
            .sorted()
            .distinct()
            .toList();
    assertEquals(LongStream.range(first, first + values.size()).boxed().toList(), values);
    return values.size();
  }

  private static void pauseProcess(TestNetwork network, TestProcess process, int tickCount) {
    process.isPaused = true;
    network.runTicks(tickCount);
    process.isPaused = false;
  }

  private static long countRelays(TestNetwork network) {
    return network.getRunningProcesses().stream().filter(item -> item.transport.isRelay()).count();
  }

  private static void assertAllConnected(TestNetwork network, List<TestProcess> processes) {
    for (TestProcess source : processes) {
      source.messages.clear();
      source.broadcastValue(1);
      processes.forEach(target -> source.sendValue(target, 2));
    }
    network.runTicks(6);
    for (TestProcess target : processes) {
      for (TestProcess source : processes) {
        String pair = source.peer + " to " + target.peer;
        assertTrue(target.countMessages(source, 1) > 0, "broadcast from " + pair);
        assertTrue(target.countMessages(source, 2) > 0, "message from " + pair);
      }
    }
  }
}

package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.FanOut;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts of a relay, an owner and a caller. The owner of the first host requests the bypass. */
class RelayBypassTest {
  private static final int FRAME = 1;
  private static final int RESULT = 2;
  private static final int REQUEST = 3;
  private static final int HOST_FRAME = 4;
  private static final int PERIODIC = 5;

  private final TestNetwork network = createNetwork(FanOut.DIRECT);
  private final TestProcess relay = network.processes.get(0);
  private final TestProcess owner = network.processes.get(1);
  private final TestProcess remoteRelay = network.processes.get(3);
  private final TestProcess caller = network.processes.get(5);

  @Test
  void updatesDoNotWaitForRelayOfOwner() {
    pauseRelay();
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void bypassSurvivesNewMemberList() {
    network.publishPeers();
    pauseRelay();
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void everyMemberReceivesBroadcastOnce() {
    owner.broadcastValue(FRAME);
    network.runTicks(4);
    for (TestProcess target : network.processes) {
      assertEquals(1, target.countMessages(owner, FRAME));
    }
  }

  @Test
  void periodicMessagesDoNotDependOnSocketOfOwner() {
    network.isCut = (from, to) -> from.equals(owner) || to.equals(owner);
    owner.sendValue(caller, PERIODIC);
    caller.sendValue(owner, PERIODIC);
    network.runTicks(5);
    assertEquals(1, caller.countMessages(owner, PERIODIC));
    assertEquals(1, owner.countMessages(caller, PERIODIC));
  }

  @Test
  void fallsBackIfPacketsOfOwnerMissOneRelay() {
    network.isCut = (from, to) -> from.equals(owner) && to.equals(remoteRelay);
    runHeartbeats(250);
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void fallsBackIfPacketsOfOneRelayMissOwnerAndResumesAfterwards() {
    network.isCut = (from, to) -> from.equals(remoteRelay) && to.equals(owner);
    runHeartbeats(250);
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());

    network.isCut = (_, _) -> false;
    runHeartbeats(60);
    pauseRelay();
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void takesDetourOfRelayBeforeProbesTimeOut() {
    network.isCut = (from, to) -> isBetweenHosts(from, to) || isBetweenHosts(to, from);
    runHeartbeats(30);
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void followsNewRelayOfOtherHost() {
    remoteRelay.isPaused = true;
    runHeartbeats(30);
    assertEquals(List.of(1L, 1L, 1L, 1L), exchangeMessages());
  }

  @Test
  void twoHopLayoutHasNoBypass() {
    assertEquals(0, createNetwork(FanOut.TWO_HOP).processes.get(1).getCounter("relay_bypasses"));
  }

  private static TestNetwork createNetwork(FanOut fanOut) {
    TestNetwork network = TestNetwork.createCluster(4, 3, fanOut);
    network.processes.forEach(
        process -> process.transport.setPeriodicTypes(type -> type == PERIODIC));
    network.processes.get(1).transport.setBypassRequested(true);
    runHeartbeats(network, 20);
    return network;
  }

  private static void runHeartbeats(TestNetwork network, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      network.processes.get(1).broadcastValue(0);
      network.runTicks(1);
    }
    network.processes.forEach(process -> process.messages.clear());
  }

  private void runHeartbeats(int tickCount) {
    runHeartbeats(network, tickCount);
  }

  /** Pauses the relay, with the timeout of a copy's writer, so that no sibling replaces it. */
  private void pauseRelay() {
    relay.transport.setRelayRoles(true, false);
    runHeartbeats(1);
    relay.isPaused = true;
  }

  private boolean isBetweenHosts(TestProcess from, TestProcess to) {
    return from.host.equals(owner.host) && to.host.equals(caller.host);
  }

  /** Returns how often each of the four messages of an update has arrived. */
  private List<Long> exchangeMessages() {
    owner.broadcastValue(FRAME);
    owner.transport.routeToHost(
        caller.getMemberId(), TestProcess.createMessage(HOST_FRAME, 24), 0, 24);
    owner.sendValue(caller, RESULT);
    caller.sendValue(owner, REQUEST);
    network.runTicks(6);
    return List.of(
        caller.countMessages(owner, FRAME),
        caller.countMessages(owner, HOST_FRAME),
        caller.countMessages(owner, RESULT),
        owner.countMessages(caller, REQUEST));
  }
}

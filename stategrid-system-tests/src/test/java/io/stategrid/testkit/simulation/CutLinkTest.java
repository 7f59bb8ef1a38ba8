package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link between two hosts is cut, and both still reach all others. */
class CutLinkTest {
  private final CounterCluster grid =
      new CounterCluster(1, 5, builder -> builder.setPartitionCount(1));
  private final SimulatedProcess primary = grid.getPrimary();
  private final SimulatedProcess reader = grid.getNonReplicas().getFirst();
  private final CounterListener listener = new CounterListener();

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void copyAndSubscriptionCatchUpOverDetour(boolean dropsInbound, boolean dropsOutbound) {
    Subscription<CounterCluster.Counter> subscription = listener.subscribe(grid, reader);
    CounterCluster.dropFrames(reader);
    cutLink(reader.getHost(), dropsInbound, dropsOutbound);
    grid.assertAppliedInOrder(grid.submitIncrements(primary, 10), 1);
    reader.interceptMessages(reader.getNode());

    grid.cluster.runFor(Duration.ofSeconds(1));

    subscription.poll(listener);
    assertEquals(LongStream.rangeClosed(1, 10).boxed().toList(), listener.changedValues);
    assertEquals(0, listener.overflowCount);
    grid.assertEveryCopyHolds(10);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void failoverCompletesAlthoughLinkBetweenBackupsIsCut(
      boolean dropsInbound, boolean dropsOutbound) {
    grid.assertIncrementReturns(reader, 1);
    List<SimulatedProcess> replicas = grid.getReplicas();
    cutLink(replicas.get(1).getHost(), replicas.get(2).getHost(), dropsInbound, dropsOutbound);
    grid.cluster.runFor(Duration.ofSeconds(2));

    primary.kill();
    grid.cluster.runFor(Duration.ofSeconds(1));

    var future = grid.submit(reader, CounterCluster.Ending.RETURN);
    grid.cluster.runUntil(future::isDone, Duration.ofSeconds(1));
    grid.assertAppliedInOrder(List.of(future), 2);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 1", "5, 0, 2", "5, 1, 1", "5, 1, 2", "6, 0, 1", "6, 1, 2", "6, 2, 1"})
  void partitionRecoversAlthoughPrimaryReachesNeitherBackupNorSpare(
      int hostCount, int spareIndex, int stoppedIndex) {
    try (CounterCluster wide = new CounterCluster(hostCount)) {
      List<SimulatedProcess> replicas = wide.getReplicas();
      SimulatedProcess spare = wide.getNonReplicas().get(spareIndex);
      SimulatedProcess cutBackup = replicas.get(3 - stoppedIndex);
      wide.assertIncrementReturns(spare, 1);
      cutLinkBetween(wide, List.of(replicas.getFirst(), cutBackup));
      cutLinkBetween(wide, List.of(replicas.getFirst(), spare));
      wide.cluster.runFor(Duration.ofMillis(300));

      replicas.get(stoppedIndex).kill();

      var future = wide.submit(spare, CounterCluster.Ending.RETURN);
      wide.cluster.runUntil(future::isDone, Duration.ofSeconds(2));
      wide.assertAppliedInOrder(List.of(future), 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 300, 500})
  void partitionRecoversAlthoughPrimaryLosesItsBackupsInTurn(int intervalMs) {
    try (CounterCluster wide = new CounterCluster(5)) {
      List<SimulatedProcess> replicas = wide.getReplicas();
      SimulatedProcess caller = wide.getNonReplicas().getFirst();
      wide.assertIncrementReturns(caller, 1);
      cutLinkBetween(wide, replicas.subList(0, 2));
      wide.cluster.runFor(Duration.ofMillis(intervalMs));

      cutLinkBetween(wide, List.of(replicas.getFirst(), replicas.getLast()));

      var future = wide.submit(caller, CounterCluster.Ending.RETURN);
      wide.cluster.runUntil(future::isDone, Duration.ofSeconds(2));
      wide.assertAppliedInOrder(List.of(future), 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void leaveCompletesAlthoughLinkBetweenTwoOfThreeOtherHostsIsCut(int leaverIndex) {
    try (CounterCluster small =
        new CounterCluster(1, 4, builder -> builder.setPartitionCount(12))) {
      small.cluster.runFor(Duration.ofSeconds(1));
      List<SimulatedProcess> all = small.cluster.getProcesses();
      List<SimulatedProcess> ends = all.subList(0, 2);
      cutLinkBetween(small, ends);
      small.cluster.runFor(Duration.ofSeconds(5));

      all.get(leaverIndex).leave();

      small.cluster.runUntil(() -> !all.get(leaverIndex).isRunning(), Duration.ofSeconds(5));
      small.assertIncrementReturns(all.getFirst(), 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7, 8})
  void everyLinkOfTwoHopLayoutHasDetour(int hostCount) {
    try (CounterCluster twoHop =
        new CounterCluster(
            1,
            hostCount,
            builder -> builder.setFanOut(FanOut.TWO_HOP).setPartitionCount(hostCount))) {
      List<SimulatedProcess> all = twoHop.cluster.getProcesses();
      for (int index = 0; index < hostCount; index++) {
        for (SimulatedProcess other : all.subList(0, index)) {
          List<SimulatedProcess> ends = List.of(all.get(index), other);
          var cut = cutLinkBetween(twoHop, ends);
          twoHop.cluster.runFor(Duration.ofMillis(600));

          ends.forEach(end -> assertWritesAndReadsAllPartitions(twoHop, end));

          cut.remove();
          twoHop.cluster.awaitHealth();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endOfCutLinkLeavesClusterOfThreeHosts(boolean isFirstEnd) {
    try (CounterCluster small =
        new CounterCluster(1, 3, builder -> builder.setPartitionCount(12))) {
      List<SimulatedProcess> all = small.cluster.getProcesses();
      cutLinkBetween(small, all.subList(0, 2));
      small.cluster.runFor(Duration.ofSeconds(3));
      SimulatedProcess leaver = all.get(isFirstEnd ? 0 : 1);

      leaver.leave();

      small.cluster.runUntil(() -> !leaver.isRunning(), Duration.ofSeconds(5));
      assertWritesAndReadsAllPartitions(small, all.getLast());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void threeHostsRestartAlthoughOneLinkIsCut(int unaffectedIndex) {
    try (CounterCluster small =
        new CounterCluster(1, 3, builder -> builder.setPartitionCount(12))) {
      List<SimulatedProcess> ends = new ArrayList<>(small.cluster.getProcesses());
      SimulatedProcess unaffected = ends.remove(unaffectedIndex);
      small.assertIncrementReturns(unaffected, 1);
      small.cluster.runFor(Duration.ofSeconds(1));
      small.cluster.getProcesses().forEach(SimulatedProcess::kill);
      cutLinkBetween(small, ends);

      small.cluster.getProcesses().forEach(SimulatedProcess::start);

      small.cluster.runUntil(
          () -> ends.stream().allMatch(SimulatedProcess::isReady), Duration.ofSeconds(5));
      small.assertIncrementReturns(ends.getFirst(), 2);
    }
  }

  @Test
  void newHostJoinsAndReadsLocally() {
    grid.assertIncrementReturns(primary, 1);
    SimulatedHost host = grid.cluster.addHost(2);
    cutLink(host, true, true);

    grid.cluster.startAll();

    grid.assertEveryCopyHolds(1);
  }

  @Test
  void copyThatCannotCatchUpEndsItsSnapshotAndIsReported() {
    Subscription<CounterCluster.Counter> subscription = listener.subscribe(grid, reader);
    CounterCluster.dropFrames(reader);
    grid.assertIncrementReturns(primary, 1);
    CounterCluster.dropMessages(primary, MessageType.FETCH, MessageType.CHANGES_REQUEST);
    reader.interceptMessages(reader.getNode());

    listener.pollFor(grid, subscription, Duration.ofSeconds(5));

    assertFalse(subscription.hasAllSnapshots());
    assertEquals(1, listener.overflowCount);
    assertEquals(List.of(MemberProblem.Kind.COPY_BEHIND), listProblemKinds());

    primary.interceptMessages(primary.getNode());
    listener.pollFor(grid, subscription, Duration.ofSeconds(1));

    assertTrue(subscription.hasAllSnapshots());
    assertEquals(List.of(1L), listener.snapshotValues);
    assertEquals(List.of(), listProblemKinds());
  }

  @Test
  void copyThatReceivesNoFramesIsReported() {
    CounterCluster.dropFrames(reader);
    grid.assertIncrementReturns(primary, 1);

    grid.cluster.runFor(Duration.ofSeconds(5));

    assertEquals(List.of(MemberProblem.Kind.COPY_BEHIND), listProblemKinds());

    reader.interceptMessages(reader.getNode());
    grid.cluster.runFor(Duration.ofSeconds(1));

    assertEquals(List.of(), listProblemKinds());
  }

  private static void assertWritesAndReadsAllPartitions(
      CounterCluster target, SimulatedProcess caller) {
    for (long routingKey = 0; routingKey < 30; routingKey++) {
      long key = routingKey;
      Row<CounterCluster.Counter> row = CounterCluster.newRow();
      row.set(new CounterCluster.Counter(1, ""));
      var future = caller.getClient().writeAsync(key, row);
      assertEquals(Outcome.APPLIED, target.cluster.awaitResult(future).outcome());
      target.cluster.runUntil(
          () -> caller.getClient().tryRead(key, row) == ReadStatus.PRESENT, Duration.ofSeconds(2));
    }
  }

  private static SimulatedNetwork.Rule cutLinkBetween(
      CounterCluster target, List<SimulatedProcess> ends) {
    return target
        .cluster
        .getNetwork()
        .dropPackets(packet ->
            packet.isRemote() && ends.containsAll(List.of(packet.source(), packet.target())));
  }

  private List<MemberProblem.Kind> listProblemKinds() {
    return reader.getNode().getStatistics().problems().stream().map(MemberProblem::kind).toList();
  }

  private void cutLink(SimulatedHost host, boolean dropsInbound, boolean dropsOutbound) {
    cutLink(primary.getHost(), host, dropsInbound, dropsOutbound);
  }

  private void cutLink(
      SimulatedHost peer, SimulatedHost host, boolean dropsInbound, boolean dropsOutbound) {
    grid.cluster
        .getNetwork()
        .dropPackets(packet ->
            (dropsInbound && packet.isBetween(peer, host))
                || (dropsOutbound && packet.isBetween(host, peer)));
  }
}

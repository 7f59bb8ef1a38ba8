package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ClusterStatus;
import io.stategrid.FanOut;
import io.stategrid.MemberInfo;
import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A host that still answers heartbeats, but whose link or disk cannot do an owner's work. */
class DegradedHostTest {
  enum LinkFault {
    RISING_DELAY,
    LOSS_OF_FRAGMENTS,
    SMALL_MTU
  }

  @ParameterizedTest
  @EnumSource
  void rolesLeaveHostWithDegradedLinkAndReturnAfterItsRepair(LinkFault fault) {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess degraded = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      boolean[] isRepaired = {false};
      degradeLinks(
          grid, fault, packet -> !isRepaired[0] && packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(4));

      for (int value = 1; value <= 15; value++) {
        assertFalse(grid.getReplicas().contains(degraded));
        grid.assertIncrementReturns(caller, value);
        grid.cluster.runFor(Duration.ofSeconds(1));
      }

      isRepaired[0] = true;
      grid.cluster.runFor(Duration.ofSeconds(13));
      assertTrue(
          caller.getClusterStatus().partitions().stream()
              .anyMatch(
                  partition -> partition.primaryMemberId() == degraded.getNode().getMemberId()));
    }
  }

  @Test
  void rolesLeaveHostThatLosesOneInFiveJumboFrames() {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess degraded = grid.getPrimary();
      RandomGenerator random = grid.cluster.splitRandom();
      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.isRemote()
                  && degraded.equals(packet.source())
                  && packet.length() > 1_500
                  && random.nextDouble() > Math.pow(0.8, Math.ceilDiv(packet.length(), 9_000)));

      grid.cluster.runUntil(() -> !grid.getReplicas().contains(degraded), Duration.ofSeconds(4));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void failoverDoesNotAwaitUncommittedEntriesBehindLossyLink(long seed) {
    try (CounterCluster grid = new CounterCluster(seed, 5, _ -> {})) {
      SimulatedProcess degraded = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      grid.assertIncrementReturns(caller, 1);
      Predicate<Packet> isDegraded = packet -> packet.crossesBoundaryOf(degraded.getHost());
      // The old primary's fence reply arrives before the other backup's.
      var delay =
          grid.cluster
              .getNetwork()
              .delayPackets(isDegraded.negate().and(Packet::isRemote), 3_000_000);
      var rule = dropSegments(grid, 0.2, isDegraded.and(packet -> packet.length() > 1_500));
      for (int rowKey = 100; rowKey < 350; rowKey++) {
        grid.submitWrite(degraded, rowKey, new CounterCluster.Counter(1, "x".repeat(15_000)));
      }
      grid.cluster.runUntil(() -> !grid.getReplicas().contains(degraded), CounterCluster.TIMEOUT);

      assertIncrementWithin(grid, caller, 2, Duration.ofSeconds(1));
      rule.remove();
      delay.remove();
      grid.assertEveryCopyHolds(2);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSS_OF_FRAGMENTS", "SMALL_MTU"})
  void longUpdatesBypassForwarderWithDegradedLink(LinkFault fault) {
    try (CounterCluster grid =
        new CounterCluster(1, 9, builder -> builder.setFanOut(FanOut.TWO_HOP))) {
      SimulatedProcess degraded = grid.getNonReplicas().getFirst();
      List<SimulatedProcess> callers =
          grid.cluster.getProcesses().stream()
              .filter(process -> !process.equals(degraded))
              .toList();
      degradeLinks(grid, fault, packet -> packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(4));

      for (int routingKey = 0; routingKey < 30; routingKey++) {
        for (SimulatedProcess caller : callers) {
          assertLongWriteApplies(grid, caller, routingKey);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longUpdatesBypassSingleLinkWithSmallMtu(boolean isCallerBackup) {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess caller =
          (isCallerBackup ? grid.getReplicas() : grid.getNonReplicas()).getLast();
      List<SimulatedProcess> ends = List.of(grid.getPrimary(), caller);
      degradeLinks(
          grid,
          LinkFault.SMALL_MTU,
          packet -> ends.containsAll(List.of(packet.source(), packet.target())));

      for (int count = 0; count < 30; count++) {
        assertLongWriteApplies(grid, caller, CounterCluster.KEY);
        grid.cluster.runFor(Duration.ofMillis(250));
      }
      grid.assertEveryCopyHolds(1);
    }
  }

  @Test
  void bothEndsReportSingleLinkWithSmallMtuUntilItsRepair() {
    try (CounterCluster grid = new CounterCluster(3)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      List<SimulatedProcess> ends = all.subList(0, 2);
      var rule =
          grid.cluster
              .getNetwork()
              .dropPackets(packet ->
                  packet.length() > 1_500
                      && ends.containsAll(List.of(packet.source(), packet.target())));
      grid.cluster.runFor(Duration.ofSeconds(6));

      assertEquals(List.of(List.of("h1"), List.of("h0"), List.of()), listFaultyLinks(all));
      assertTrue(
          all.getFirst()
              .getNode()
              .getStatistics()
              .problems()
              .getFirst()
              .message()
              .contains("[h1]"));

      rule.remove();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertEquals(List.of(List.of(), List.of(), List.of()), listFaultyLinks(all));
    }
  }

  @Test
  void nothingMovesWhenEveryLinkDropsLongPackets() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      var partitions = grid.getPrimary().getClusterStatus().partitions();

      degradeLinks(grid, LinkFault.SMALL_MTU, Packet::isRemote);
      grid.cluster.runFor(Duration.ofSeconds(10));

      assertEquals(partitions, grid.getPrimary().getClusterStatus().partitions());
      assertTrue(
          grid.getPrimary().getNode().getStatistics().problems().stream()
              .anyMatch(problem -> problem.kind() == MemberProblem.Kind.NETWORK_TOO_SLOW));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5})
  void equalLossOnAllLinksLeavesClusterThatSurvivesCrash(int hostCount) {
    try (CounterCluster grid = new CounterCluster(hostCount)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      dropSegments(grid, 0.03, Packet::isRemote);

      for (int second = 1; second <= 90; second++) {
        grid.cluster.runFor(Duration.ofSeconds(1));
        assertTrue(grid.getVoters().size() >= 3, "second=" + second);
        assertTrue(countReplicaHolders(grid) >= hostCount - 1, "second=" + second);
      }
      SimulatedProcess survivor = grid.getReplicas().getLast();
      grid.getPrimary().kill();

      grid.assertIncrementReturns(survivor, 1);
    }
  }

  @Test
  void hostsWhoseLinksAreDegradedInTurnLoseTheirRolesOnlyOneAtATime() {
    try (CounterCluster grid = new CounterCluster(5)) {
      for (SimulatedProcess degraded : grid.cluster.getProcesses()) {
        var rule = dropSegments(grid, 0.2, packet -> packet.crossesBoundaryOf(degraded.getHost()));
        grid.cluster.runFor(Duration.ofSeconds(3));
        rule.remove();
        grid.cluster.runFor(Duration.ofSeconds(1));

        assertTrue(countReplicaHolders(grid) >= 4);
      }
    }
  }

  @Test
  void rolesLeaveDegradedHostAlthoughOtherLinksLoseSomePackets() {
    try (CounterCluster grid = new CounterCluster(5)) {
      dropSegments(grid, 0.025, Packet::isRemote);
      grid.cluster.runFor(Duration.ofSeconds(20));
      SimulatedProcess degraded = grid.getPrimary();

      dropSegments(grid, 0.2, packet -> packet.crossesBoundaryOf(degraded.getHost()));

      grid.cluster.runUntil(() -> !grid.getReplicas().contains(degraded), CounterCluster.TIMEOUT);
    }
  }

  @CartesianTest
  void degradedHostOfThreeKeepsOnlyItsVote(
      @CartesianTest.Enum LinkFault fault, @CartesianTest.Values(ints = {0, 1, 2}) int hostIndex) {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.runFor(Duration.ofSeconds(1));

      List<SimulatedProcess> others = degradeHostAndAssertUpdatesApply(grid, fault, hostIndex);

      ClusterStatus status = others.getFirst().getClusterStatus();
      assertEquals(3, status.members().stream().filter(MemberInfo::isVoter).count());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "RISING_DELAY,0", "RISING_DELAY,1", "RISING_DELAY,2",
    "LOSS_OF_FRAGMENTS,0", "LOSS_OF_FRAGMENTS,1", "LOSS_OF_FRAGMENTS,2",
    "SMALL_MTU,1", "SMALL_MTU,2"
  })
  void degradedHostOfThreeDelaysNeitherUpdatesNorRestart(LinkFault fault, int hostIndex) {
    try (CounterCluster grid = startThreeHostsWithLongState()) {
      restartAndAwaitJoin(grid, degradeHostAndAssertUpdatesApply(grid, fault, hostIndex));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void clusterOfThreeResumesWhenLossyLinkIsRepairedAfterAnotherHostsCrash(int victimIndex) {
    try (CounterCluster grid = startThreeHostsWithLongState()) {
      List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
      SimulatedProcess degraded = others.removeLast();
      var rule = dropSegments(grid, 0.6, packet -> packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(30));

      others.remove(victimIndex).kill();
      grid.cluster.runFor(Duration.ofSeconds(10));
      rule.remove();

      grid.assertIncrementReturns(others.getFirst(), 1);
    }
  }

  @CartesianTest
  void degradedHostOfThreeRegainsItsVoteAfterPause(
      @CartesianTest.Enum LinkFault fault, @CartesianTest.Values(ints = {0, 1}) int victimIndex) {
    assertVoteReturns(fault, victimIndex, (_, degraded) -> degraded.pause(1_500_000_000));
  }

  @Test
  void hostWithSmallMtuAndHundredsOfPartitionsKeepsItsVote() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, builder -> builder.setPartitionCount(300))) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedHost degraded = grid.cluster.getHosts().getLast();
      boolean[] isRepaired = {false};

      degradeLinks(
          grid,
          LinkFault.SMALL_MTU,
          packet -> !isRepaired[0] && packet.crossesBoundaryOf(degraded));
      grid.cluster.runFor(Duration.ofSeconds(6));

      SimulatedProcess survivor = grid.cluster.getProcesses().getFirst();
      ClusterStatus status = survivor.getClusterStatus();
      assertEquals(3, status.members().stream().filter(MemberInfo::isVoter).count());
      grid.cluster.getProcesses().get(1).kill();
      grid.cluster.runFor(Duration.ofSeconds(2));
      isRepaired[0] = true;
      grid.assertIncrementReturns(survivor, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void degradedHostOfThreeRegainsItsVoteAfterRestart(int victimIndex) {
    assertVoteReturns(
        LinkFault.LOSS_OF_FRAGMENTS,
        victimIndex,
        (grid, degraded) -> {
          degraded.kill();
          grid.cluster.runFor(Duration.ofMillis(1_500));
          degraded.start();
          // That stands for a large snapshot, which does not arrive, so that the join does not end.
          degraded.interceptMessages((sourceId, buffer, offset, length) -> {
            if (buffer.getByte(offset) < MessageType.FIRST_DATA_PLANE_TYPE) {
              degraded.getNode().onMessage(sourceId, buffer, offset, length);
            }
          });
        });
  }

  @CartesianTest
  void oneVoterRestartsBesideDegradedHost(
      @CartesianTest.Enum LinkFault fault,
      @CartesianTest.Values(ints = {0, 2}) int hostIndex,
      @CartesianTest.Values(ints = {0, 1}) int restartedIndex) {
    try (CounterCluster grid = startThreeHostsWithLongState()) {
      List<SimulatedProcess> others = degradeHostAndAssertUpdatesApply(grid, fault, hostIndex);

      restartAndAwaitJoin(grid, List.of(others.get(restartedIndex)));

      assertLongWriteApplies(grid, others.get(restartedIndex), 0);
    }
  }

  @Test
  void voterRestartsQuicklyBesideLinkOfOneMegabit() {
    for (int seed = 1; seed <= 8; seed++) {
      assertVoterRestartsQuickly(seed);
    }
  }

  private static void assertVoterRestartsQuickly(long seed) {
    try (CounterCluster grid = startThreeHostsWithLongState(seed)) {
      List<SimulatedProcess> others =
          degradeHostAndAssertUpdatesApply(grid, LinkFault.RISING_DELAY, 2);
      SimulatedProcess degraded = grid.cluster.getProcesses().getLast();
      long[] queueEndNs = {0};
      grid.cluster
          .getNetwork()
          .dropPackets(packet -> {
            long nowNs = grid.cluster.getScheduler().getNowNs();
            boolean isQueued = packet.isRemote() && degraded.equals(packet.target());
            boolean isQueueFull = queueEndNs[0] - nowNs > 100_000_000;
            if (isQueued && !isQueueFull) {
              queueEndNs[0] = Math.max(queueEndNs[0], nowNs) + 8_000L * packet.length();
            }
            return isQueued && isQueueFull;
          });
      for (int rowKey = 100; rowKey < 300; rowKey++) {
        grid.submitWrite(
            others.getLast(), rowKey, new CounterCluster.Counter(1, "x".repeat(15_000)));
        grid.cluster.runFor(Duration.ofMillis(10));
      }

      others.getFirst().kill();
      others.getFirst().start();

      grid.cluster.runUntil(others.getFirst()::isReady, Duration.ofSeconds(5));
    }
  }

  @Test
  void firstHostWithSmallMtuDelaysNoUpdatesWithLongState() {
    try (CounterCluster grid = startThreeHostsWithLongState()) {
      degradeHostAndAssertUpdatesApply(grid, LinkFault.SMALL_MTU, 0);
    }
  }

  @Test
  void votersRestartWhileThirdVoterDropsLongPackets() {
    degradedHostOfThreeDelaysNeitherUpdatesNorRestart(LinkFault.SMALL_MTU, 0);
  }

  @Test
  void votersRestartBesideSmallMtuWithHundredsOfTables() {
    restartBesideSmallMtu(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_500})
  void votersRestartBesideSmallMtuWithStateAbove64KiB(int tableCount) {
    restartBesideSmallMtu(tableCount);
  }

  @Test
  void clusterOfThreeSurvivesCrashJustAfterAnotherLinkWasRepaired() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      List<SimulatedProcess> replicas = grid.getReplicas();
      var rule =
          dropSegments(grid, 0.2, packet -> packet.crossesBoundaryOf(replicas.get(0).getHost()));
      grid.cluster.runFor(Duration.ofSeconds(5));
      rule.remove();
      grid.cluster.runFor(Duration.ofSeconds(1));

      replicas.get(1).kill();

      assertIncrementWithin(grid, replicas.get(2), 1, Duration.ofSeconds(1));
    }
  }

  @Test
  void clusterOfThreeSurvivesCrashJustAfterAnotherDiskHasResumed() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      List<SimulatedProcess> replicas = grid.getReplicas();
      replicas.get(1).getDisk().setLatency(3_000_000_000L, 3_000_000_001L);
      grid.assertIncrementReturns(replicas.get(0), 1);
      grid.cluster.runFor(Duration.ofMillis(100));
      replicas.get(1).getDisk().setLatency(100_000, 100_001);
      grid.cluster.runFor(Duration.ofSeconds(5));

      replicas.get(0).kill();

      assertIncrementWithin(grid, replicas.get(2), 2, Duration.ofSeconds(1));
    }
  }

  @Test
  void primaryRolesLeaveSlowDiskThatTwoOwnersOfOneHostShare() {
    try (CounterCluster grid = startTwoOwnersPerHost()) {
      SimulatedHost slowHost = grid.getPrimary().getHost();
      SimulatedProcess caller = grid.getReplicas().getLast();
      slowHost.getProcesses().forEach(each -> each.getDisk().setLatency(400_000_000, 400_000_001));

      for (int round = 0; round < 40; round++) {
        for (int routingKey = 0; routingKey < 100; routingKey++) {
          Row<CounterCluster.Counter> row = CounterCluster.newRow();
          row.set(new CounterCluster.Counter(round, ""));
          var _ = caller.getClient().writeAsync(routingKey, row);
        }
        grid.cluster.runFor(Duration.ofMillis(100));
      }

      for (PartitionInfo partition : caller.getClusterStatus().partitions()) {
        assertNotEquals(slowHost, grid.cluster.findProcess(partition.primaryMemberId()).getHost());
      }
    }
  }

  @Test
  void rolesLeaveFullDiskThatTwoOwnersOfOneHostShare() {
    try (CounterCluster grid = startTwoOwnersPerHost()) {
      SimulatedProcess caller = grid.getReplicas().getLast();

      grid.getPrimary().getHost().getProcesses().forEach(each -> each.getDisk().setFull(true));

      for (int routingKey = 2; routingKey < 100; routingKey++) {
        var _ =
            caller
                .getClient()
                .updateAsync(
                    grid.increment,
                    routingKey,
                    new CounterCluster.Counter(1, CounterCluster.Ending.RETURN.name()));
      }
      assertIncrementWithin(grid, caller, 1, Duration.ofSeconds(1));
      grid.cluster.runUntil(() -> countReplicaHolders(grid) == 6, Duration.ofSeconds(1));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 60_000})
  void slowDiskDelaysUpdatesOnlyUntilItsRolesHaveMoved(int latencyMs) {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess caller = grid.getReplicas().getLast();
      long latencyNs = Duration.ofMillis(latencyMs).toNanos();
      grid.getPrimary().getDisk().setLatency(latencyNs, latencyNs + 1);

      assertIncrementWithin(grid, caller, 1, Duration.ofMillis(600));
      for (int value = 2; value < 300; value++) {
        assertIncrementWithin(grid, caller, value, Duration.ofMillis(100));
        grid.cluster.runFor(Duration.ofMillis(50));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3,1", "4,4"})
  void backupWithSlowSyncsReturnsUnderLoadAndLetsAnotherMemberLeave(int hostCount, int slowCount) {
    try (CounterCluster grid =
        new CounterCluster(1, hostCount, builder -> builder.setPartitionCount(1))) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      List<SimulatedProcess> all = new ArrayList<>(grid.getReplicas().reversed());
      all.addAll(grid.getNonReplicas());
      all.subList(0, slowCount)
          .forEach(each -> each.getDisk().setLatency(250_000_000, 250_000_001));
      SimulatedProcess caller = all.get(1);
      writeSteadily(grid, caller, Duration.ofSeconds(2));

      all.getFirst().pause(1_000_000_000);
      writeSteadily(grid, caller, Duration.ofSeconds(20));
      assertTrue(grid.getPartition().hasAllBackups());

      SimulatedProcess leaver = all.get(2);
      leaver.leave();
      writeSteadily(grid, caller, Duration.ofSeconds(9));
      assertFalse(leaver.isRunning());
    }
  }

  @Test
  void primaryRoleReturnsUnderLoadWhenEveryDiskIsSlow() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(6))) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess restarted = grid.getPrimary();
      SimulatedProcess caller = grid.getReplicas().getLast();
      restarted.kill();
      grid.cluster.runFor(Duration.ofSeconds(1));
      grid.cluster
          .getProcesses()
          .forEach(each -> each.getDisk().setLatency(250_000_000, 250_000_001));
      restarted.start();
      Row<CounterCluster.Counter> row = CounterCluster.newRow();
      row.set(new CounterCluster.Counter(1, ""));

      for (int count = 0; count < 6_000; count++) {
        var _ = caller.getClient().writeAsync(count % 64, row);
        grid.cluster.runFor(Duration.ofMillis(5));
      }

      assertEquals(2, restarted.getNode().getStatistics().primaryPartitionCount());
    }
  }

  @Test
  void nothingMovesWhenEveryDiskIsSlow() {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      SimulatedProcess primary = grid.getPrimary();
      List<?> partitions = primary.getClusterStatus().partitions();
      grid.cluster
          .getProcesses()
          .forEach(process -> process.getDisk().setLatency(200_000_000, 220_000_000));

      for (int value = 1; value < 20; value++) {
        grid.assertIncrementReturns(primary, value);
      }

      assertEquals(partitions, primary.getClusterStatus().partitions());
    }
  }

  @Test
  void disksThatAreSlowInTurnKeepTheirVotesAndSurviveCrash() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      RandomGenerator random = grid.cluster.splitRandom();
      int value = 1;
      for (; value < 25; value++) {
        for (SimulatedProcess process : grid.cluster.getProcesses()) {
          long latencyNs = random.nextLong(200_000_000, 700_000_000);
          process.getDisk().setLatency(latencyNs, latencyNs + 1);
        }
        grid.assertIncrementReturns(grid.getPrimary(), value);
        assertEquals(3, grid.getVoters().size());
      }
      SimulatedProcess survivor = grid.getReplicas().getLast();

      grid.getPrimary().kill();
      grid.cluster.runFor(Duration.ofSeconds(20));

      grid.assertIncrementReturns(survivor, value);
    }
  }

  private static CounterCluster startTwoOwnersPerHost() {
    CounterCluster grid =
        new CounterCluster(1, 4, builder -> builder.setOwnersPerHost(2).setPartitionCount(16));
    grid.addVoterProcesses();
    grid.cluster.runFor(Duration.ofSeconds(10));
    return grid;
  }

  /** The partition table makes the cluster state longer than one segment of 1,500 bytes. */
  private static CounterCluster startThreeHostsWithLongState() {
    return startThreeHostsWithLongState(1);
  }

  private static CounterCluster startThreeHostsWithLongState(long seed) {
    CounterCluster grid = new CounterCluster(seed, 3, builder -> builder.setPartitionCount(120));
    grid.cluster.runFor(Duration.ofSeconds(1));
    return grid;
  }

  /** Returns the two other processes, which have all roles but the third vote. */
  private static List<SimulatedProcess> degradeHostAndAssertUpdatesApply(
      CounterCluster grid, LinkFault fault, int hostIndex) {
    List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
    SimulatedProcess degraded = others.remove(hostIndex);
    degradeLinks(grid, fault, packet -> packet.crossesBoundaryOf(degraded.getHost()));
    grid.cluster.runFor(Duration.ofSeconds(6));

    for (int routingKey = 0; routingKey < 100; routingKey++) {
      assertLongWriteApplies(grid, others.get(routingKey % 2), routingKey);
      grid.cluster.runFor(Duration.ofMillis(150));
    }
    ClusterStatus status = others.getFirst().getClusterStatus();
    assertNotEquals(degraded.getNode().getMemberId(), status.coordinatorMemberId());
    assertEquals(2, countReplicaHolders(grid));
    return others;
  }

  private static void assertVoteReturns(
      LinkFault fault, int victimIndex, BiConsumer<CounterCluster, SimulatedProcess> interruption) {
    try (CounterCluster grid = startThreeHostsWithLongState()) {
      List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
      SimulatedProcess degraded = others.removeLast();
      boolean[] isRepaired = {false};
      degradeLinks(
          grid, fault, packet -> !isRepaired[0] && packet.crossesBoundaryOf(degraded.getHost()));
      grid.cluster.runFor(Duration.ofSeconds(6));
      interruption.accept(grid, degraded);
      grid.cluster.runFor(Duration.ofSeconds(10));

      others.remove(victimIndex).kill();
      grid.cluster.runFor(Duration.ofSeconds(2));
      isRepaired[0] = true;
      CounterCluster.dropMessages(degraded);

      grid.assertIncrementReturns(others.getFirst(), 1);
    }
  }

  private static void restartBesideSmallMtu(int tableCount) {
    List<Table<CounterCluster.Counter>> tables =
        IntStream.range(0, tableCount)
            .mapToObj(index -> Table.of("t%059d".formatted(index), CounterCluster.Counter.class))
            .toList();
    try (CounterCluster grid =
        new CounterCluster(1, 3, builder -> tables.forEach(builder::addTable))) {
      grid.cluster.runFor(Duration.ofSeconds(1));
      restartAndAwaitJoin(grid, degradeHostAndAssertUpdatesApply(grid, LinkFault.SMALL_MTU, 0));
    }
  }

  private static void restartAndAwaitJoin(CounterCluster grid, List<SimulatedProcess> processes) {
    processes.forEach(SimulatedProcess::kill);
    processes.forEach(SimulatedProcess::start);
    grid.cluster.runUntil(processes.getFirst()::isReady, Duration.ofSeconds(10));
  }

  private static void writeSteadily(
      CounterCluster grid, SimulatedProcess caller, Duration duration) {
    Duration interval = Duration.ofMillis(20);
    for (long count = 0; count < duration.dividedBy(interval); count++) {
      grid.submitWrite(caller, 0, new CounterCluster.Counter(count, ""));
      grid.cluster.runFor(interval);
    }
  }

  private static void assertLongWriteApplies(
      CounterCluster grid, SimulatedProcess caller, long routingKey) {
    Row<CounterCluster.Counter> row = CounterCluster.newRow();
    row.set(new CounterCluster.Counter(1, "x".repeat(3_000)));
    var future = caller.getClient().writeAsync(routingKey, row);
    grid.cluster.runUntil(future::isDone, Duration.ofSeconds(1));
    assertEquals(Outcome.APPLIED, future.join().outcome());
  }

  private static void assertIncrementWithin(
      CounterCluster grid, SimulatedProcess caller, long expected, Duration timeout) {
    long startNs = grid.cluster.getScheduler().getNowNs();
    grid.assertIncrementReturns(caller, expected);
    long latencyNs = grid.cluster.getScheduler().getNowNs() - startNs;
    assertTrue(latencyNs < timeout.toNanos(), "value=" + expected + ", latencyNs=" + latencyNs);
  }

  private static List<List<String>> listFaultyLinks(List<SimulatedProcess> processes) {
    return processes.stream()
        .map(each -> each.getNode().createReply(0).faultyLinkHostNames())
        .toList();
  }

  private static long countReplicaHolders(CounterCluster grid) {
    return grid.getPrimary().getClusterStatus().partitions().stream()
        .flatMap(partition ->
            Stream.concat(
                Stream.of(partition.primaryMemberId()), partition.backupMemberIds().stream()))
        .distinct()
        .count();
  }

  /** Drops each segment of 1,500 bytes with {@code probability}, and with it its packet. */
  private static SimulatedNetwork.Rule dropSegments(
      CounterCluster grid, double probability, Predicate<Packet> isAffected) {
    RandomGenerator random = grid.cluster.splitRandom();
    return grid.cluster
        .getNetwork()
        .dropPackets(
            isAffected.and(packet ->
                random.nextDouble()
                    > Math.pow(1 - probability, Math.ceilDiv(packet.length(), 1_500))));
  }

  private static void degradeLinks(
      CounterCluster grid, LinkFault fault, Predicate<Packet> isAffected) {
    SimulatedNetwork network = grid.cluster.getNetwork();
    switch (fault) {
      case RISING_DELAY -> {
        for (int step = 0; step < 110; step++) {
          network.delayPackets(isAffected, 1_000_000);
          grid.cluster.runFor(Duration.ofMillis(10));
        }
      }
      case LOSS_OF_FRAGMENTS -> dropSegments(grid, 0.2, isAffected);
      case SMALL_MTU -> network.dropPackets(isAffected.and(packet -> packet.length() > 1_500));
    }
  }
}

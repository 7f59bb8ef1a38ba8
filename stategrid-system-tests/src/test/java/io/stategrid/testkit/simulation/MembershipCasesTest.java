package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ClusterStatus;
import io.stategrid.MemberInfo;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where replicas and votes go when hosts are renamed or isolated, joins fail, and members close.
 */
class MembershipCasesTest {
  @Test
  void replicasStayOnDistinctHostsAfterTwoDirectoriesExchangeTheirHostNames() {
    for (int seed = 1; seed <= 8; seed++) {
      try (CounterCluster grid =
          new CounterCluster(seed, 2, config -> config.setOwnersPerHost(2).setPartitionCount(8))) {
        List<SimulatedProcess> second = grid.addVoterProcesses();
        grid.cluster.runFor(Duration.ofSeconds(2));
        grid.stopCluster();
        second.get(0).setHostName("h1");
        second.get(1).setHostName("h0");

        grid.cluster.startAll();
        grid.cluster.runFor(Duration.ofSeconds(2));

        assertDistinctHosts(second.getFirst().getClusterStatus());
      }
    }
  }

  @Test
  void backupThatRestartsWithTheNameOfAnotherHostIsNotRequiredBackup() {
    for (int index = 1; index <= 2; index++) {
      try (CounterCluster grid = new CounterCluster(1, 3, config -> config.setRequiredBackups(2))) {
        List<SimulatedProcess> replicas = grid.getReplicas();
        replicas.get(index).kill();
        replicas.get(index).setHostName(replicas.get(3 - index).getHostName());
        replicas.get(index).start();
        grid.cluster.runFor(Duration.ofSeconds(2));

        var update = grid.submit(replicas.getFirst(), CounterCluster.Ending.RETURN);

        assertNotEquals(Outcome.APPLIED, grid.cluster.awaitResult(update).outcome());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 7_000})
  void memberThatIsPausedWhileTheOthersCloseKeepsRunning(int pauseMs) {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.assertIncrementReturns(grid.getPrimary(), 1);
      List<SimulatedProcess> closing = new ArrayList<>(grid.cluster.getProcesses());
      SimulatedProcess coordinator = getCoordinator(grid);
      SimulatedProcess paused = closing.remove(closing.getFirst().equals(coordinator) ? 1 : 0);

      paused.pause(Duration.ofMillis(pauseMs).toNanos());
      closing.forEach(SimulatedProcess::leave);
      grid.cluster.runFor(Duration.ofMillis(pauseMs + 2_000));

      assertEquals(List.of(paused), grid.cluster.getRunningProcesses());
      grid.cluster.startAll();
      grid.assertIncrementReturns(paused, 2);
    }
  }

  @Test
  void twoOfThreeVotersThatCloseTogetherDoNotWaitForReplacement() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.cluster.getProcesses().subList(0, 2).forEach(SimulatedProcess::leave);
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(1, grid.cluster.getRunningProcesses().size());
    }
  }

  @Test
  void memberWithoutReplicasThatClosesIsNotRecordedAsFailed() {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> owners = List.copyOf(grid.cluster.getProcesses());
      Set<SimulatedProcess> voters = Set.copyOf(grid.getVoters());
      SimulatedProcess idle =
          owners.stream()
              .filter(owner -> !voters.contains(owner))
              .findFirst()
              .orElseThrow()
              .getHost()
              .addProcess();
      grid.cluster.startAll();

      idle.leave();
      grid.cluster.runFor(Duration.ofSeconds(1));

      owners.forEach(
          owner -> assertEquals(List.of(), owner.getNode().createReply(0).removedMembers()));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void processesThatOtherHostsCannotReachGetNoVote(int hostCount) {
    try (CounterCluster grid = new CounterCluster(hostCount)) {
      Set<SimulatedProcess> voters = Set.copyOf(grid.getVoters());
      List<SimulatedProcess> blocked = addProcesses(grid, hostCount);
      grid.cluster
          .getNetwork()
          .dropPackets(packet -> packet.isRemote() && blocked.contains(packet.target()));
      blocked.forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(3));
      blocked.forEach(SimulatedProcess::kill);
      grid.cluster.runFor(Duration.ofSeconds(2));

      assertEquals(voters, Set.copyOf(grid.getVoters()));
      SimulatedProcess restarted = grid.getPrimary();
      restarted.kill();
      grid.cluster.runFor(Duration.ofMillis(100));
      restarted.start();
      grid.cluster.awaitHealth();
    }
  }

  @Test
  void processesWhoseJoinsFailDuringOutageTakeNoVote() {
    try (CounterCluster grid = new CounterCluster(4)) {
      List<SimulatedProcess> owners = List.copyOf(grid.cluster.getProcesses());
      Set<SimulatedProcess> voters = Set.copyOf(grid.getVoters());
      owners.forEach(SimulatedProcess::kill);
      owners.stream().filter(voters::contains).forEach(SimulatedProcess::start);
      List<SimulatedProcess> joining = addProcesses(grid, 4);
      joining.stream()
          .filter(process -> voters.contains(process.getHost().getProcesses().getFirst()))
          .forEach(SimulatedProcess::start);
      grid.cluster.runFor(Duration.ofSeconds(6));
      assertFalse(joining.stream().anyMatch(SimulatedProcess::isReady));

      joining.forEach(SimulatedProcess::kill);
      owners.stream().filter(owner -> !owner.isRunning()).forEach(SimulatedProcess::start);

      grid.cluster.awaitHealth();
    }
  }

  @Test
  void votesStayAwayFromMembersWithoutDirectories() {
    try (CounterCluster grid = new CounterCluster(3)) {
      Set<SimulatedProcess> owners = Set.copyOf(grid.cluster.getProcesses());
      grid.addVoterProcesses().forEach(voter -> voter.getDisk().deleteDirectory());
      grid.cluster.runFor(Duration.ofSeconds(7));

      for (int sample = 0; sample < 30; sample++) {
        grid.cluster.runFor(Duration.ofMillis(200));
        assertEquals(owners, Set.copyOf(grid.getVoters()));
      }
    }
  }

  @Test
  void hostWithTwoProcessesThatReceivesNothingLosesItsRoles() {
    for (int hostIndex = 0; hostIndex < 4; hostIndex++) {
      try (CounterCluster grid = new CounterCluster(4)) {
        SimulatedHost isolated = grid.cluster.getHosts().get(hostIndex);
        SimulatedProcess observer = grid.cluster.getProcesses().get((hostIndex + 1) % 4);
        isolated.addProcess();
        grid.cluster.startAll();
        grid.cluster.runFor(Duration.ofSeconds(1));

        grid.cluster
            .getNetwork()
            .dropPackets(packet -> packet.isRemote() && packet.target().getHost().equals(isolated));
        grid.cluster.runFor(Duration.ofSeconds(3));

        ClusterStatus status = observer.getClusterStatus();
        assertEquals(3, status.members().stream().filter(MemberInfo::isUp).count());
        assertEquals(
            3,
            status.members().stream().filter(member -> member.isUp() && member.isVoter()).count());
        assertTrue(status.partitions().stream().allMatch(PartitionInfo::hasAllBackups));
      }
    }
  }

  @Test
  void repeatedJoinsOfClientDoNotKeepRestartedClusterClosed() {
    try (CounterCluster grid = new CounterCluster(5)) {
      List<SimulatedProcess> owners = List.copyOf(grid.cluster.getProcesses().subList(0, 4));
      grid.stopCluster();
      owners.forEach(SimulatedProcess::start);
      SimulatedProcess client = owners.getFirst().getHost().addProcess();

      for (int joinCount = 0; joinCount < 8; joinCount++) {
        client.start();
        grid.cluster.runFor(Duration.ofSeconds(1));
        client.kill();
      }

      assertTrue(owners.stream().allMatch(SimulatedProcess::isReady));
    }
  }

  private static List<SimulatedProcess> addProcesses(CounterCluster grid, int hostCount) {
    return IntStream.range(0, hostCount)
        .mapToObj(index -> grid.cluster.getHosts().get(index).addProcess())
        .toList();
  }

  private static SimulatedProcess getCoordinator(CounterCluster grid) {
    return grid.cluster.findProcess(grid.getPrimary().getClusterStatus().coordinatorMemberId());
  }

  private static void assertDistinctHosts(ClusterStatus status) {
    for (PartitionInfo partition : status.partitions()) {
      long hostCount =
          status.members().stream()
              .filter(member ->
                  member.memberId() == partition.primaryMemberId()
                      || partition.backupMemberIds().contains(member.memberId()))
              .map(MemberInfo::hostName)
              .distinct()
              .count();
      assertEquals(1 + partition.backupMemberIds().size(), hostCount, partition::toString);
    }
  }
}

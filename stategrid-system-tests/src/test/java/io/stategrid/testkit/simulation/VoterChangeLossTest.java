package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The power fails everywhere during a change of the voters, and one host is erased or stays absent.
 */
class VoterChangeLossTest {
  private static final int HOST_COUNT = 4;

  enum Change {
    TWO_HOSTS_JOIN,
    SIBLINGS_JOIN,
    VOTER_LEAVES,
    VOTER_CRASHES
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Change.values())
        .flatMap(change ->
            IntStream.of(0, 1000, 3000)
                .boxed()
                .flatMap(delayUs ->
                    Stream.of(
                        Arguments.of(change, delayUs, true),
                        Arguments.of(change, delayUs, false))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void oneAcceptanceRestoresEveryAcknowledgedUpdate(Change change, int delayUs, boolean isErased) {
    for (int hostIndex = 0; hostIndex < HOST_COUNT; hostIndex++) {
      try (CounterCluster grid = new CounterCluster(HOST_COUNT)) {
        SimulatedCluster cluster = grid.cluster;
        cluster.runFor(Duration.ofSeconds(1));
        grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), 50), 1);
        startChange(grid, change);
        cluster.runUntil(() -> hasJointVoters(cluster.getRunningProcesses()), TIMEOUT);
        cluster.runFor(Duration.ofNanos(1000L * delayUs));

        cluster.getHosts().forEach(SimulatedHost::losePower);
        for (SimulatedProcess process : cluster.getProcesses()) {
          if (!process.getHost().equals(cluster.getHosts().get(hostIndex))) {
            process.start();
          } else if (isErased) {
            process.replaceDisk(cluster.createDisk());
            process.start();
          }
        }
        grid.acceptLoss(cluster.getRunningProcesses());

        grid.assertEveryCopyHolds(50);
        grid.assertIncrementReturns(grid.getPrimary(), 51);
        cluster.startAll();
        grid.assertEveryCopyHolds(51);
      }
    }
  }

  private static void startChange(CounterCluster grid, Change change) {
    switch (change) {
      case TWO_HOSTS_JOIN -> {
        grid.cluster.addHost(0).addProcess().start();
        grid.cluster.addHost(0).addProcess().start();
      }
      case SIBLINGS_JOIN -> grid.cluster.getHosts().forEach(host -> host.addProcess().start());
      case VOTER_LEAVES -> grid.getVoters().getLast().leave();
      case VOTER_CRASHES -> grid.getVoters().getLast().kill();
    }
  }

  private static boolean hasJointVoters(List<SimulatedProcess> processes) {
    return SimulatedOperator.collectReports(processes).stream()
        .anyMatch(report -> report.accepted() != null && report.accepted().isJoint());
  }
}

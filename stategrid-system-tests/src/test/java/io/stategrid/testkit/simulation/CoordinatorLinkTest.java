package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A link that the coordinator needs is cut, or drops long packets. */
class CoordinatorLinkTest {
  private static final int MTU = 1500;

  /** Their declarations make the cluster state longer than 64 KiB. */
  private static final int LARGE_PROCESSOR_COUNT = 1500;

  @CartesianTest
  void twoVotersWithCutLinkSurviveCrashOfThird(
      @CartesianTest.Values(ints = {0, 1, 2}) int victimIndex,
      @CartesianTest.Values(booleans = {false, true}) boolean isOneWay,
      @CartesianTest.Values(ints = {0, LARGE_PROCESSOR_COUNT}) int processorCount) {
    try (CounterCluster grid = startCluster(4, 12, processorCount)) {
      List<SimulatedProcess> ends = new ArrayList<>(grid.getVoters());
      SimulatedProcess victim = ends.remove(victimIndex);
      assertEquals(2, ends.size());
      SimulatedHost first = ends.getFirst().getHost();
      SimulatedHost second = ends.getLast().getHost();
      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.isBetween(first, second) || (!isOneWay && packet.isBetween(second, first)));
      grid.cluster.runFor(Duration.ofSeconds(3));
      long victimId = victim.getNode().getMemberId();

      victim.kill();

      grid.cluster.runUntil(
          () -> ends.stream().noneMatch(end -> hasPrimaryRole(end, victimId)),
          Duration.ofSeconds(2));
      grid.assertIncrementReturns(ends.getFirst(), 1);
    }
  }

  @Test
  void memberJoinsAlthoughItsLinkToCoordinatorDropsLongPackets() {
    try (CounterCluster grid = startCluster(4, 256, 0)) {
      SimulatedProcess joiner = grid.cluster.addHost(1).getProcesses().getFirst();
      List<SimulatedProcess> ends = List.of(findCoordinator(grid), joiner);
      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.isRemote()
                  && packet.length() > MTU
                  && ends.containsAll(List.of(packet.source(), packet.target())));

      for (int value = 1; value <= 5; value++) {
        joiner.start();

        grid.cluster.runUntil(joiner::isReady, Duration.ofSeconds(5));
        grid.assertIncrementReturns(joiner, value);
        joiner.kill();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void rolesLeaveCoordinatorThatCannotSendLongState(int hostCount) {
    try (CounterCluster grid = startCluster(hostCount, 12, LARGE_PROCESSOR_COUNT)) {
      SimulatedProcess degraded = findCoordinator(grid);
      List<SimulatedProcess> others = new ArrayList<>(grid.cluster.getProcesses());
      others.remove(degraded);

      grid.cluster
          .getNetwork()
          .dropPackets(
              packet -> packet.length() > MTU && packet.crossesBoundaryOf(degraded.getHost()));

      grid.cluster.runUntil(
          () -> !hasPrimaryRole(others.getFirst(), degraded.getNode().getMemberId()),
          Duration.ofSeconds(15));
    }
  }

  private static CounterCluster startCluster(
      int hostCount, int partitionCount, int processorCount) {
    CounterCluster grid =
        new CounterCluster(
            1,
            hostCount,
            builder -> addProcessors(builder.setPartitionCount(partitionCount), processorCount));
    grid.cluster.runFor(Duration.ofSeconds(2));
    return grid;
  }

  private static void addProcessors(GridConfig.Builder builder, int processorCount) {
    IntStream.range(0, processorCount)
        .mapToObj(index -> "processor_with_a_long_descriptive_name_" + index)
        .map(name -> Processor.of(name, 1, Counter.class, Counter.class, (_, _, _) -> {}))
        .forEach(builder::addProcessor);
  }

  private static SimulatedProcess findCoordinator(CounterCluster grid) {
    return Objects.requireNonNull(
        grid.cluster.findProcess(grid.getPrimary().getClusterStatus().coordinatorMemberId()));
  }

  private static boolean hasPrimaryRole(SimulatedProcess observer, long memberId) {
    return observer.getClusterStatus().partitions().stream()
        .anyMatch(partition -> partition.primaryMemberId() == memberId);
  }
}

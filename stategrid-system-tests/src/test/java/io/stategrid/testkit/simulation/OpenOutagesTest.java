package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.FanOut;
import io.stategrid.GridConfig;
import io.stategrid.LocalCopy;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The open bugs of routes, copies and memory, in simulated time. */
class OpenOutagesTest {
  /** Configures the processes that start from now on. */
  private Consumer<GridConfig.Builder> configurer = _ -> {};

  @Test
  void ownerServesBesideRelayThatCannotSend() {
    configurer = config -> config.setFanOut(FanOut.TWO_HOP).setPartitionCount(8);
    try (CounterCluster grid = createCluster(4)) {
      long coordinatorId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
      SimulatedProcess owner =
          grid.getVoters().stream()
              .filter(voter -> voter.getNode().getMemberId() != coordinatorId)
              .findFirst()
              .orElseThrow();
      configurer = configurer.andThen(config -> config.setOwnPartitions(false));
      SimulatedProcess relay = startProcess(grid, owner.getHost());

      grid.cluster
          .getNetwork()
          .dropPackets(packet -> packet.isRemote() && packet.source().equals(relay));
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertWritesApply(grid.cluster.findProcess(coordinatorId), "");
    }
  }

  @Test
  void twoCutLinksOfOneHostHaveDetours() {
    for (int first = 0; first < 5; first++) {
      for (int second = 0; second < first; second++) {
        configurer = config -> config.setFanOut(FanOut.TWO_HOP).setPartitionCount(10);
        try (CounterCluster grid = createCluster(5)) {
          List<SimulatedHost> hosts = grid.cluster.getHosts();
          List<SimulatedHost> cutHosts = List.of(hosts.get(first), hosts.get(second));
          configurer = configurer.andThen(config -> config.setOwnPartitions(false));
          SimulatedProcess client = startProcess(grid, grid.cluster.addHost(0));

          grid.cluster
              .getNetwork()
              .dropPackets(packet ->
                  packet.crossesBoundaryOf(client.getHost())
                      && cutHosts.stream().anyMatch(packet::crossesBoundaryOf));
          grid.cluster.runFor(Duration.ofSeconds(2));

          assertWritesApply(client, "cutHosts=" + cutHosts);
        }
      }
    }
  }

  @Test
  void primariesLeaveBrokenLinkBesideSlowDisk() {
    configurer = config -> config.setPartitionCount(10);
    try (CounterCluster grid = createCluster(5)) {
      List<SimulatedProcess> all = grid.cluster.getProcesses();
      all.getFirst().getDisk().setLatency(400_000_000, 400_000_001);
      submitShortWrites(grid, all.get(2));

      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.length() > 1500 && packet.crossesBoundaryOf(all.getLast().getHost()));
      submitShortWrites(grid, all.get(2));

      long brokenId = all.getLast().getNode().getMemberId();
      assertTrue(
          all.get(2).getClusterStatus().partitions().stream()
              .noneMatch(partition -> partition.primaryMemberId() == brokenId));
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 290: the frames of a private copy pass through the host's relay",
      withExceptions = AssertionFailedError.class)
  void privateCopyStaysFreshWhileSiblingPauses() {
    try (CounterCluster grid = createCluster(3)) {
      configurer = config -> config.setOwnPartitions(false);
      SimulatedProcess relay = startProcess(grid, grid.cluster.addHost(0));
      configurer = configurer.andThen(config -> config.setLocalCopy(LocalCopy.PRIVATE));
      SimulatedProcess reader = startProcess(grid, relay.getHost());

      relay.pause(300_000_000);
      grid.cluster.runFor(Duration.ofMillis(10));

      assertEquals(ReadStatus.ABSENT, reader.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void sharedCopyStaysFreshWhileSiblingWithPrivateCopyPauses() {
    try (CounterCluster grid = createCluster(3)) {
      configurer = config -> config.setOwnPartitions(false);
      SimulatedProcess reader = startProcess(grid, grid.cluster.addHost(0));
      configurer = configurer.andThen(config -> config.setLocalCopy(LocalCopy.PRIVATE));
      SimulatedProcess sibling = startProcess(grid, reader.getHost());

      for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs++) {
        if (elapsedMs % 1000 == 0) {
          sibling.pause(180_000_000);
        }
        grid.cluster.runFor(Duration.ofMillis(1));
        assertEquals(
            ReadStatus.ABSENT, reader.getClient().tryRead(KEY, newRow()), "elapsedMs=" + elapsedMs);
      }
    }
  }

  @Test
  void ownerKeepsPrimariesWhileClientWithPrivateCopyPauses() {
    configurer = config -> config.setPartitionCount(6);
    try (CounterCluster grid = createCluster(3)) {
      SimulatedProcess owner = grid.getPrimary();
      configurer =
          configurer.andThen(
              config -> config.setOwnPartitions(false).setLocalCopy(LocalCopy.PRIVATE));
      SimulatedProcess client = startProcess(grid, owner.getHost());

      long ownerId = owner.getNode().getMemberId();
      for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
        client.pause(180_000_000);
        grid.cluster.runFor(Duration.ofSeconds(1));
        assertTrue(
            owner.getClusterStatus().partitions().stream()
                .anyMatch(partition -> partition.primaryMemberId() == ownerId),
            "pauseCount=" + pauseCount);
      }
    }
  }

  private CounterCluster createCluster(int hostCount) {
    CounterCluster grid = new CounterCluster(1, hostCount, config -> configurer.accept(config));
    grid.cluster.runFor(Duration.ofSeconds(1));
    return grid;
  }

  private static SimulatedProcess startProcess(CounterCluster grid, SimulatedHost host) {
    SimulatedProcess process = host.addProcess();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(1));
    return process;
  }

  /** Keeps every disk busy for 5 s. */
  private static void submitShortWrites(CounterCluster grid, SimulatedProcess caller) {
    for (long key = 0; key < 200; key++) {
      var _ = caller.getClient().writeAsync(key, newRow());
      grid.cluster.runFor(Duration.ofMillis(25));
    }
  }

  /** Writes a row of 4 KB under so many routing keys that each partition gets one. */
  private static void assertWritesApply(SimulatedProcess caller, String description) {
    Row<CounterCluster.Counter> row = newRow();
    row.set(new CounterCluster.Counter(1, "x".repeat(4000)));
    LongStream.range(0, 40)
        .forEach(key ->
            assertEquals(
                Outcome.APPLIED,
                caller.getClient().write(key, row).outcome(),
                description + " routingKey=" + key));
  }
}

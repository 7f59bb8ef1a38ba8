package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import io.stategrid.testkit.simulation.CounterCluster.Ending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When the messages of an update leave, and on which path. All times are simulated. */
class RequestPathTest {
  private static final Duration TICK = Duration.ofMillis(10);

  @ParameterizedTest
  @EnumSource(Durability.class)
  void updateWaitsForNoTickAndItsCallerReadsItLocally(Durability durability) {
    try (CounterCluster grid = startCluster(durability)) {
      long expected = 0;
      for (SimulatedProcess caller : grid.cluster.getProcesses()) {
        grid.cluster.runFor(Duration.ofNanos(23_456_789));
        long startNs = grid.cluster.getScheduler().getNowNs();
        grid.assertIncrementReturns(caller, ++expected);
        long latencyNs = grid.cluster.getScheduler().getNowNs() - startNs;
        assertTrue(latencyNs < TICK.toNanos() / 4, caller + " latencyNs=" + latencyNs);

        // On the primary's own host, the result and the frame have different readers.
        if (!caller.getHost().equals(grid.getPrimary().getHost())) {
          Row<Counter> row = CounterCluster.newRow();
          assertEquals(ReadStatus.PRESENT, caller.getClient().tryRead(KEY, row), caller.toString());
          assertEquals(expected, row.get().value());
        }
      }
    }
  }

  @Test
  void closedTimestampsAheadDelayAnUpdateOnlyUntilTheirEnd() {
    Duration releaseDelay = Duration.ofMillis(25);
    try (CounterCluster grid =
        new CounterCluster(
            1,
            3,
            config ->
                config
                    .setTickInterval(TICK)
                    .setReleaseDelay(releaseDelay)
                    .setDurability(Durability.PROCESS_CRASH))) {
      SimulatedProcess caller = grid.getReplicas().getLast();
      long totalNs = 0;
      int updateCount = 50;
      for (int count = 1; count <= updateCount; count++) {
        grid.cluster.runFor(Duration.ofNanos(1_234_567L * count));
        long startNs = grid.cluster.getScheduler().getNowNs();
        grid.assertIncrementReturns(caller, count);
        totalNs += grid.cluster.getScheduler().getNowNs() - startNs;
      }
      // On average, half a tick of the delay has passed when an update commits.
      assertTrue(
          totalNs / updateCount < releaseDelay.toNanos() - TICK.toNanos() / 4,
          "totalNs=" + totalNs);
    }
  }

  @Test
  void highRateFormsBatchesWithinThePacketBudget() {
    try (CounterCluster grid = startCluster(Durability.PROCESS_CRASH)) {
      SimulatedProcess caller = findRemoteCaller(grid);
      long earlierPacketCount = grid.getPrimary().getTraffic(TrafficMetric.SENT_PACKETS);
      int updateCount = 2000;
      grid.assertAppliedInOrder(
          submitAtInterval(grid, caller, updateCount, Duration.ofNanos(250_000)), 1);

      // Without batches, each update would cost the primary two appends and a result.
      long packetCount =
          grid.getPrimary().getTraffic(TrafficMetric.SENT_PACKETS) - earlierPacketCount;
      assertTrue(packetCount < updateCount, "packetCount=" + packetCount);
      long directCount = getStatistic(caller, "direct_request_messages");
      assertTrue(directCount > 0 && directCount < updateCount / 4, "directCount=" + directCount);
    }
  }

  @Test
  void directRequestTakesEarlierRelayedOnesAlong() {
    try (CounterCluster grid = startCluster(Durability.PROCESS_CRASH)) {
      SimulatedProcess caller = findRemoteCaller(grid);
      // Only the relays' path is slow, so a direct request overtakes the relayed ones.
      grid.cluster
          .getNetwork()
          .delayPackets(
              packet ->
                  packet.isRemote()
                      && packet.source().getHost().equals(caller.getHost())
                      && !packet.source().equals(caller),
              5_000_000);
      List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
      var lowPriority = grid.increment.withLowPriority();
      for (int index = 0; index < 12; index++) {
        futures.add(
            caller.getClient().updateAsync(lowPriority, KEY, new Counter(1, Ending.RETURN.name())));
        grid.cluster.runFor(Duration.ofNanos(200_000));
      }
      long directCount = getStatistic(caller, "direct_request_messages");
      assertTrue(directCount < futures.size(), "directCount=" + directCount);
      futures.add(grid.submit(caller, Ending.RETURN));
      grid.assertAppliedInOrder(futures, 1);
      grid.cluster.runFor(TICK);

      assertEquals(directCount + 1, getStatistic(caller, "direct_request_messages"));
      assertTrue(getStatistic(grid.getPrimary(), "duplicate_requests") > 0);
      assertEquals(0, getStatistic(grid.getPrimary(), "request_gaps"));
    }
  }

  @Test
  void saturatedAgentShedsAsynchronousReadsUntilItRecovers() {
    try (CounterCluster grid = startCluster(Durability.PROCESS_CRASH)) {
      SimulatedProcess reader = findRemoteCaller(grid);
      var forwarder = reader.getNode().getReadForwarder();
      Row<?>[] rows = {CounterCluster.newRow()};
      grid.getPrimary().pause(600_000_000);
      for (int count = 0; count < 100; count++) {
        var _ = reader.getClient().readAsync(KEY, CounterCluster.newRow());
      }
      assertFalse(forwarder.tryShedRead(rows));

      reader.setCycleDelayNs(5_000_000);
      grid.cluster.runUntil(
          () -> {
            var _ = reader.getNode().forwardRead(KEY, new Row<?>[] {CounterCluster.newRow()});
            return forwarder.tryShedRead(rows);
          },
          Duration.ofSeconds(1));
      reader.setCycleDelayNs(0);
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertFalse(forwarder.tryShedRead(rows));
    }
  }

  @Test
  void brokenDirectLinkCostsNoRetry() {
    try (CounterCluster grid = startCluster(Durability.PROCESS_CRASH)) {
      SimulatedHost primaryHost = grid.getPrimary().getHost();
      SimulatedHost callerHost =
          grid.cluster.getHosts().stream()
              .filter(host ->
                  grid.getReplicas().stream().noneMatch(replica -> replica.getHost().equals(host)))
              .findFirst()
              .orElseThrow();
      List<SimulatedHost> ends = List.of(primaryHost, callerHost);
      grid.cluster
          .getNetwork()
          .dropPackets(packet ->
              packet.isRemote()
                  && ends.contains(packet.source().getHost())
                  && ends.contains(packet.target().getHost()));
      grid.cluster.runFor(Duration.ofMillis(500));

      long expected = 0;
      for (SimulatedProcess caller : callerHost.getProcesses()) {
        grid.assertIncrementReturns(caller, ++expected);
        assertEquals(0, getStatistic(caller, "request_timeouts"), caller.toString());
      }
    }
  }

  private static List<CompletableFuture<UpdateResult<Counter>>> submitAtInterval(
      CounterCluster grid, SimulatedProcess caller, int count, Duration interval) {
    List<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      futures.add(grid.submit(caller, Ending.RETURN));
      grid.cluster.runFor(interval);
    }
    return futures;
  }

  /** Returns a process on another host than the primary's that is not its host's relay. */
  private static SimulatedProcess findRemoteCaller(CounterCluster grid) {
    return grid.cluster.getProcesses().stream()
        .filter(process -> !process.getHost().equals(grid.getPrimary().getHost()))
        .filter(process -> !process.getNode().getContext().getTransport().isRelay())
        .findFirst()
        .orElseThrow();
  }

  /** Starts 4 hosts of 3 processes, with one partition. */
  private static CounterCluster startCluster(Durability durability) {
    CounterCluster grid =
        new CounterCluster(
            1,
            4,
            config ->
                config
                    .setPartitionCount(1)
                    .setTickInterval(TICK)
                    .setReleaseDelay(Duration.ZERO)
                    .setDurability(durability));
    grid.cluster.getHosts().forEach(SimulatedHost::addProcess);
    grid.cluster.getHosts().forEach(SimulatedHost::addProcess);
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(10));
    return grid;
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** More than 16 hosts, whose tick is long enough for each relay to send to all others. */
class WideClusterTest {
  private static final int HOST_COUNT = 18;
  private static final long ROUND_NS = 10_000_000;
  private static final long MARGIN_NS = 2 * ROUND_NS;

  private final CounterCluster grid =
      new CounterCluster(
          1,
          HOST_COUNT,
          config ->
              config
                  .setPartitionCount(HOST_COUNT)
                  .setInitialHostCount(HOST_COUNT)
                  .set("tick_interval", "5ms")
                  .set("release_delay", "adaptive"));
  private List<SimulatedProcess> relays = List.of();

  @BeforeEach
  void addRelays() {
    relays = grid.addVoterProcesses();
    grid.cluster.runFor(Duration.ofSeconds(4));
    assertEquals(HOST_COUNT, sumCounter("is_relay"));
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void relaySendsOnePacketToEachHostInEachRound() {
    long packetCount = sumCounter("transport_packets_sent");
    long forwardedCount = sumCounter("transport_messages_forwarded");
    grid.cluster.runFor(Duration.ofNanos(100 * ROUND_NS));

    // The excess covers the direct messages of the voters and the long heartbeats.
    double packetsPerRound = (sumCounter("transport_packets_sent") - packetCount) / 100.0;
    assertEquals(1.1, packetsPerRound / HOST_COUNT / (HOST_COUNT - 1), 0.1);
    assertEquals(forwardedCount, sumCounter("transport_messages_forwarded"));
  }

  /** A relay with a timer of its own would add up to another round to some primary's delay. */
  @Test
  void framesDoNotWaitForTheTimerOfTheirRelay() {
    for (SimulatedProcess process : grid.cluster.getRunningProcesses()) {
      long delayNs = process.getNode().getStatistics().releaseDelayNs();
      assertTrue(
          delayNs - MARGIN_NS < 17 * ROUND_NS / 10, process + " has releaseDelayNs=" + delayNs);
    }
  }

  @Test
  void pausedHostsMakeNoOtherHostStale() {
    List<SimulatedHost> replicaHosts =
        grid.getReplicas().stream().map(SimulatedProcess::getHost).toList();
    List<SimulatedProcess> others =
        relays.stream().filter(relay -> !replicaHosts.contains(relay.getHost())).toList();
    List<SimulatedProcess> readers = others.subList(0, 6);
    for (SimulatedProcess relay : others.subList(6, others.size())) {
      relay.getHost().getProcesses().forEach(process -> process.pause(3 * ROUND_NS));
    }
    assertNoStaleRead(readers);
    grid.assertIncrementReturns(readers.getFirst(), 1);
    grid.assertEveryCopyHolds(1);
  }

  @Test
  void primaryThatMissesARoundMakesNoReadStale() {
    SimulatedProcess primary = grid.getPrimary();
    SimulatedProcess reader =
        relays.stream().filter(relay -> relay.getHost() != primary.getHost()).findFirst().get();
    primary.pause(2 * ROUND_NS);
    assertNoStaleRead(List.of(reader));
  }

  @Test
  void processWithoutARoleRelaysAndTheWriterReplacesIt() {
    SimulatedProcess writer = relays.getLast();
    SimulatedHost host = writer.getHost();
    List<SimulatedProcess> added = List.of(host.addProcess(), host.addProcess());
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(4));
    SimulatedProcess relay =
        added.stream().filter(process -> getStatistic(process, "is_relay") == 1).findAny().get();
    assertEquals(0, getStatistic(relay, "copies_written"));
    assertEquals(0, getStatistic(writer, "is_relay"));
    assertNoStaleRead(added);
    grid.assertIncrementReturns(writer, 1);

    relay.kill();
    grid.cluster.runFor(Duration.ofMillis(100));
    assertEquals(1, getStatistic(writer, "is_relay"));
    grid.assertIncrementReturns(writer, 2);
    grid.assertEveryCopyHolds(2);
  }

  private void assertNoStaleRead(List<SimulatedProcess> readers) {
    for (int step = 0; step < 60; step++) {
      grid.cluster.runFor(Duration.ofMillis(1));
      for (SimulatedProcess reader : readers) {
        assertNotEquals(ReadStatus.STALE, reader.getClient().tryRead(KEY, CounterCluster.newRow()));
      }
    }
  }

  private long sumCounter(String name) {
    return relays.stream().mapToLong(relay -> getStatistic(relay, name)).sum();
  }
}

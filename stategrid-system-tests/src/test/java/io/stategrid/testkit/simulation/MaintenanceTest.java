package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberInfo;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What leaves, restarts and lost hosts cost while a client updates every partition. All durations
 * are in simulated time.
 */
class MaintenanceTest {
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(5);

  private final List<CompletableFuture<UpdateResult<Counter>>> results = new ArrayList<>();
  private CounterCluster grid;
  private SimulatedCluster cluster;
  private List<SimulatedHost> hosts;
  private SimulatedProcess client;
  private long longestUpdateNs;

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void movesNoPrimaryWithoutFaultsUnderUnevenLoad() {
    startCluster(6, 2, 12);
    runWithLoad(Duration.ofSeconds(3));
    cluster.getProcesses().forEach(process -> process.setCycleDelayNs(5_000_000));
    for (int step = 0; step < 50; step++) {
      results.addAll(grid.submitIncrements(client, 100));
      runWithLoad(Duration.ofMillis(100));
    }
    cluster.getProcesses().forEach(process -> process.setCycleDelayNs(0));
    runWithLoad(Duration.ofSeconds(5));

    assertEveryUpdateApplied();
    assertEquals(0, getStatistic(client, "cluster_primary_changes"));
  }

  @Test
  void hostThatLeavesAndReturnsGetsItsReplicasBackWithoutAnyCopy() {
    startCluster(6, 2, 12);
    List<List<InetSocketAddress>> placement = getPlacement();
    SimulatedHost host = grid.getPrimary().getHost();
    runWithLoad(Duration.ofSeconds(1));

    leaveHost(host);
    runWithLoad(Duration.ofSeconds(4));
    for (int partitionId = 0; partitionId < placement.size(); partitionId++) {
      assertTrue(placement.get(partitionId).containsAll(getPlacement().get(partitionId)));
    }
    startHost(host);
    waitWithLoad(() -> getPlacement().equals(placement));

    assertEveryUpdateApplied();
    assertLongestUpdateBelow(50);
    assertEquals(
        getStatistic(grid.getPrimary(), "replica_snapshots"), sumStatistic("replica_snapshots"));
    assertEquals(4, getStatistic(client, "cluster_primary_changes"), "two away, and two back");
  }

  @Test
  void hostThatReturnsEmptyLoadsOnlyItsOwnReplicas() {
    startCluster(6, 1, 12);
    List<List<InetSocketAddress>> placement = getPlacement();
    SimulatedProcess owner = grid.getPrimary();
    runWithLoad(Duration.ofSeconds(1));

    leaveHost(owner.getHost());
    owner.replaceDisk(cluster.createDisk());
    startHost(owner.getHost());
    waitWithLoad(() -> getPlacement().equals(placement));

    assertEveryUpdateApplied();
    assertEquals(4, getStatistic(client, "cluster_primary_changes"));
    assertEquals(getStatistic(owner, "replica_snapshots"), sumStatistic("replica_snapshots"));
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 6", "6, 2, 12"})
  void rollingRestartFailsNoUpdate(int hostCount, int processesPerHost, int partitionCount) {
    startCluster(hostCount, processesPerHost, partitionCount);
    List<List<InetSocketAddress>> placement = getPlacement();
    for (SimulatedHost host : hosts) {
      leaveHost(host);
      runWithLoad(Duration.ofMillis(100));
      startHost(host);
    }
    waitWithLoad(() -> getPlacement().equals(placement));

    assertEveryUpdateApplied();
    assertLongestUpdateBelow(50);
    assertEquals(0, sumStatistic("replica_snapshots"));
    assertEquals(0, sumStatistic("cluster_failovers"));
  }

  @Test
  void restoresBackupsWithin20SecondsOfLosingHost() {
    startCluster(6, 1, 12);
    runWithLoad(Duration.ofSeconds(3)); // The first leases are longer.
    grid.getPrimary().kill();
    runWithLoad(Duration.ofSeconds(1));
    assertLongestUpdateBelow(150);

    cluster.runUntil(cluster::isHealthy, Duration.ofSeconds(19));
    assertEveryUpdateApplied();
  }

  /** Without the seal, one restarted replica of two would not prove its log complete. */
  @Test
  void lastButOneHostWaitsForTheSealSoThatEitherDiskSuffices() {
    grid = new CounterCluster(3);
    cluster = grid.cluster;
    List<SimulatedProcess> processes = List.copyOf(cluster.getProcesses());
    grid.assertIncrementReturns(processes.getFirst(), 1);
    for (SimulatedProcess process : processes) {
      process.leave();
      cluster.runUntil(() -> !process.isRunning(), Duration.ofMillis(1_500));
    }

    processes.getLast().replaceDisk(cluster.createDisk());
    processes.forEach(SimulatedProcess::start);
    grid.acceptLoss(processes); // Only the voters need the operator.

    grid.assertIncrementReturns(processes.getFirst(), 2);
    assertEquals(0, sumStatistic("losses_accepted"));
  }

  private void startCluster(int hostCount, int processesPerHost, int partitionCount) {
    grid =
        new CounterCluster(
            1,
            hostCount,
            (process, config) ->
                config
                    .setPartitionCount(partitionCount)
                    .setInitialHostCount(hostCount)
                    .setTickInterval(Duration.ofMillis(2))
                    .setOwnPartitions(!process.equals(client)));
    cluster = grid.cluster;
    hosts = List.copyOf(cluster.getHosts());
    for (int count = 1; count < processesPerHost; count++) {
      hosts.forEach(SimulatedHost::addProcess);
    }
    client = cluster.addHost(0).addProcess();
    cluster.startAll();
  }

  private void leaveHost(SimulatedHost host) {
    host.getProcesses().forEach(SimulatedProcess::leave);
    waitWithLoad(() -> host.getProcesses().stream().noneMatch(SimulatedProcess::isRunning));
  }

  private void startHost(SimulatedHost host) {
    host.getProcesses().reversed().forEach(SimulatedProcess::start);
    waitWithLoad(cluster::isHealthy);
  }

  private void runWithLoad(Duration duration) {
    long endNs = cluster.getScheduler().getNowNs() + duration.toNanos();
    waitWithLoad(() -> cluster.getScheduler().getNowNs() >= endNs);
  }

  private void waitWithLoad(BooleanSupplier condition) {
    Scheduler scheduler = cluster.getScheduler();
    long deadlineNs = scheduler.getNowNs() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      long startNs = scheduler.getNowNs();
      assertTrue(startNs < deadlineNs, () -> "timeout: " + cluster.findHealthProblem());
      Set<Integer> partitionIds = new HashSet<>();
      for (long key = 0; partitionIds.size() < getPartitions().size(); key++) {
        if (partitionIds.add(client.getClient().getPartitionId(key))) {
          results.add(
              client
                  .getClient()
                  .updateAsync(grid.increment, key, new Counter(1, "RETURN"))
                  .whenComplete((_, _) ->
                      longestUpdateNs = Math.max(longestUpdateNs, scheduler.getNowNs() - startNs)));
        }
      }
      cluster.runFor(UPDATE_INTERVAL);
    }
  }

  private void assertEveryUpdateApplied() {
    results.forEach(result -> assertEquals(Outcome.APPLIED, cluster.awaitResult(result).outcome()));
  }

  private void assertLongestUpdateBelow(long limitMs) {
    System.out.println("simulated longestUpdateNs=" + longestUpdateNs);
    assertTrue(longestUpdateNs < limitMs * 1_000_000, "longestUpdateNs=" + longestUpdateNs);
  }

  /** Returns the total of all members, running or stopped. */
  private long sumStatistic(String name) {
    return cluster.getCounters().getOrDefault(name, 0L)
        + cluster.getRunningProcesses().stream().mapToLong(each -> getStatistic(each, name)).sum();
  }

  private List<PartitionInfo> getPartitions() {
    return client.getClusterStatus().partitions();
  }

  /** Returns each partition's primary, followed by its backups in the order of their addresses. */
  private List<List<InetSocketAddress>> getPlacement() {
    return getPartitions().stream().map(this::getAddresses).toList();
  }

  private List<InetSocketAddress> getAddresses(PartitionInfo partition) {
    List<InetSocketAddress> addresses = new ArrayList<>();
    client.getClusterStatus().members().stream()
        .filter(member -> member.memberId() == partition.primaryMemberId())
        .forEach(member -> addresses.add(member.address()));
    client.getClusterStatus().members().stream()
        .filter(member -> partition.backupMemberIds().contains(member.memberId()))
        .map(MemberInfo::address)
        .sorted(Comparator.comparing(InetSocketAddress::toString))
        .forEach(addresses::add);
    return addresses;
  }
}

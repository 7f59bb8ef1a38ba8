package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.CreationStatus;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Five hosts with two seeds and a counter of 70, while the seeds are erased, renamed or replaced by
 * a foreign cluster.
 */
class SeedCasesTest {
  private static final long VALUE = 70;
  private static final Duration OBSERVATION = Duration.ofSeconds(4);
  private static final InetAddress UNUSED_ADDRESS = InetAddress.ofLiteral("127.0.0.9");

  private String seedSetting = "127.0.1.1:7400, 127.0.1.2:7400";
  private final CounterCluster grid =
      new CounterCluster(
          1,
          5,
          config ->
              config
                  .set("seeds", seedSetting)
                  .setInitialHostCount(5)
                  .setRequiredBackups(2)
                  .setTickInterval(Duration.ofMillis(2))
                  .setClusterSecret("a secret for tests only"));
  private final SimulatedCluster cluster = grid.cluster;
  private final List<SimulatedProcess> seeds = List.copyOf(cluster.getProcesses().subList(0, 2));

  @BeforeEach
  void incrementCounter() {
    grid.assertAppliedInOrder(grid.submitIncrements(seeds.getFirst(), (int) VALUE), 1);
    cluster.runFor(Duration.ofSeconds(1));
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void seedsWithEmptyDirectoriesRejoinAndInitFails() {
    for (SimulatedProcess seed : seeds) {
      seed.kill();
      seed.replaceDisk(cluster.createDisk());
    }
    cluster.runFor(Duration.ofSeconds(7)); // They are removed from the member list.
    seeds.forEach(SimulatedProcess::start);
    try (SimulatedInit init = new SimulatedInit(cluster)) {
      cluster.runUntil(() -> init.pollStatus().isFinal(), TIMEOUT);
      assertEquals(CreationStatus.Kind.EXISTS, init.pollStatus().kind());
    }

    assertOneHistory();
  }

  @Test
  void membersWithUnmountedDirectoriesWaitAndResumeOnceMounted() {
    List<SimulatedDisk> disks = new ArrayList<>();
    for (SimulatedProcess process : cluster.getProcesses()) {
      process.kill();
      disks.add(process.getDisk());
      process.replaceDisk(cluster.createDisk());
    }
    cluster.getProcesses().forEach(SimulatedProcess::start);
    cluster.runFor(OBSERVATION);
    cluster.getProcesses().forEach(process -> assertWaiting(process, "holds no cluster"));

    for (SimulatedProcess process : cluster.getProcesses()) {
      process.kill();
      process.replaceDisk(disks.removeFirst());
    }
    cluster.startAll();
    assertOneHistory();
  }

  @Test
  void clusterRestartsWithForeignClusterAtOneSeed() {
    replaceSeedByForeignCluster(seeds.getFirst());
    cluster.runFor(Duration.ofSeconds(2));
    List<SimulatedProcess> members = cluster.getRunningProcesses();
    members.forEach(SimulatedProcess::kill);
    members.forEach(SimulatedProcess::start);

    assertOneHistory();
  }

  @Test
  void newMemberJoinsNeitherOfTwoClustersUntilTheForeignOneStops() {
    SimulatedCluster foreign = replaceSeedByForeignCluster(seeds.getFirst());
    SimulatedProcess joiner = startNewMember();
    cluster.runFor(OBSERVATION);
    assertWaiting(joiner, "the seeds lead to different clusters: clusterId=");

    foreign.close();
    assertOneHistory();
  }

  @Test
  void newMemberDoesNotJoinForeignClusterWhileTheOtherSeedIsDown() {
    replaceSeedByForeignCluster(seeds.getFirst());
    seeds.getLast().kill();
    SimulatedProcess joiner = startNewMember();
    cluster.runFor(OBSERVATION);

    assertWaiting(joiner, "may be a foreign cluster: it has no seed or member at [127.0.1.2:7400]");
  }

  @Test
  void newMemberDoesNotJoinForeignClusterAtOneAddressOfItsSeedName() {
    replaceSeedByForeignCluster(seeds.getFirst());
    seeds.getLast().kill();
    seedSetting = "seeds.test:7400";
    cluster.getNameServer().setAddresses("seeds.test", List.of(getIp(0), getIp(1)));
    SimulatedProcess joiner = startNewMember();
    cluster.runFor(OBSERVATION);

    assertWaiting(joiner, "may be a foreign cluster");
  }

  @Test
  void erasedSeedDoesNotJoinForeignClusterAtTheOtherSeed() {
    replaceSeedByForeignCluster(seeds.getFirst());
    SimulatedProcess seed = seeds.getLast();
    seed.kill();
    seed.replaceDisk(cluster.createDisk());
    seed.start();
    cluster.runFor(OBSERVATION);

    assertWaiting(seed, "different clusters");
  }

  @Test
  void erasedSeedDoesNotJoinForeignClusterWhileItsOwnIsDown() {
    replaceSeedByForeignCluster(seeds.getFirst());
    cluster.getProcesses().forEach(SimulatedProcess::kill);
    SimulatedProcess seed = seeds.getLast();
    seed.replaceDisk(cluster.createDisk());
    seed.start();
    cluster.runFor(OBSERVATION);

    assertWaiting(seed, "may be a foreign cluster");
  }

  @Test
  void newMemberJoinsThroughOneSeedWhileTheOtherIsDown() {
    seeds.getFirst().kill();
    startNewMember();

    assertOneHistory();
  }

  @Test
  void newMembersJoinWithEachOtherAndAnAbsentOneAsFurtherSeeds() {
    seedSetting += ", 127.0.1.6:7400, 127.0.1.7:7400, 127.0.1.8:7400";
    startNewMember();
    startNewMember();

    assertOneHistory();
  }

  @Test
  void newMemberJoinsAlthoughOneSeedNameNeverResolves() {
    seedSetting = "missing.test:7400, 127.0.1.2:7400";
    startNewMember();

    assertOneHistory();
  }

  @Test
  void newMemberJoinsOnceItsSeedNameHasAnAddressThatAnswers() {
    seedSetting = "seed.test:7400";
    SimulatedProcess joiner = startNewMember();
    cluster.runFor(Duration.ofSeconds(1));
    assertWaiting(joiner, "[seed.test:7400] do not resolve");
    cluster.getNameServer().setAddresses("seed.test", List.of(UNUSED_ADDRESS));
    cluster.runFor(Duration.ofSeconds(1));
    assertWaiting(joiner, "no member has answered");

    cluster.getNameServer().setAddresses("seed.test", List.of(UNUSED_ADDRESS, getIp(0), getIp(1)));
    assertOneHistory();
  }

  private InetAddress getIp(int seedIndex) {
    return seeds.get(seedIndex).getAddress().getAddress();
  }

  private SimulatedProcess startNewMember() {
    SimulatedProcess process = cluster.addHost(0).addProcess();
    process.start();
    return process;
  }

  /** The foreign cluster has the same name, secret and settings, and three hosts. */
  private SimulatedCluster replaceSeedByForeignCluster(SimulatedProcess seed) {
    seed.kill();
    SimulatedCluster foreign =
        cluster.createNeighbor((_, config) ->
            config
                .addTable(COUNTERS)
                .addProcessor(grid.increment)
                .setRequiredBackups(2)
                .setTickInterval(Duration.ofMillis(2))
                .setClusterSecret("a secret for tests only"));
    foreign.addHost(0).addProcess(seed.getAddress());
    foreign.addHost(1);
    foreign.addHost(1);
    SimulatedNetwork.Rule isolation =
        cluster
            .getNetwork()
            .dropPackets(packet ->
                foreign.getProcesses().contains(packet.source())
                    != foreign.getProcesses().contains(packet.target()));
    foreign.startAll();
    isolation.remove();
    return foreign;
  }

  private void assertOneHistory() {
    cluster.awaitHealth();
    grid.assertEveryCopyHolds(VALUE);
    grid.assertIncrementReturns(cluster.getRunningProcesses().getLast(), VALUE + 1);
    grid.assertEveryCopyHolds(VALUE + 1);
  }

  private static void assertWaiting(SimulatedProcess process, String expectedCause) {
    assertFalse(process.isReady());
    assertEquals(0, process.getNode().getClusterAgent().getClusterId());
    String progress = process.getNode().getClusterAgent().describeJoinProgress();
    assertTrue(progress.contains(expectedCause), progress);
  }
}

package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.CreationStatus.Kind;
import io.stategrid.internal.cluster.FakeCluster.Node;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules of {@code init}, with the operator's client. */
final class CreationTest {
  private static final int TIMEOUT_MS = 5_000;

  private FakeCluster cluster = createCluster(1, 3);
  private int clientCount;

  @Test
  void membersCreateNothingWithoutInitAndDoNotSimplyAdviseIt() {
    cluster.processes.forEach(Node::start);
    cluster.runFor(30_000);

    for (Node process : cluster.processes) {
      assertEquals(0, process.agent.getClusterId());
      assertContains("holds no cluster", process.agent.describeJoinProgress());
      assertContains(
          "check that the data directories are mounted", process.agent.describeJoinProgress());
    }
  }

  @Test
  void waitsForEverySeedAndThenCreates() {
    cluster.processes.subList(0, 2).forEach(Node::start);
    assertStatus(Kind.WAITING, "a member to run at each of [127.0.0.1:3]", runInit());
    assertEquals(Set.of(0L), getClusterIds());

    cluster.processes.getLast().start();
    assertStatus(Kind.CREATED, "clusterId=", runInit());
    cluster.waitUntilStable();
    assertStatus(Kind.EXISTS, "in data_directory=data1", runInit());
  }

  @Test
  void opensOnlyOnceEverySeedHasSyncedTheRecord() {
    Node creator = cluster.processes.getFirst();
    Node lastSeed = cluster.processes.getLast();
    createRecordWithout(lastSeed);
    creator.kill();
    creator.start();
    cluster.runFor(10_000);
    assertNull(creator.dataPlane.state);
    assertContains("[127.0.0.1:3] to save", creator.agent.describeJoinProgress());
    long clusterId = creator.agent.getClusterId();

    lastSeed.start();
    cluster.waitUntilStable();
    assertEquals(Set.of(clusterId), getClusterIds());
  }

  @Test
  void namesSeedThatLostItsDirectoryBeforeTheClusterOpened() {
    Node lastSeed = cluster.processes.getLast();
    createRecordWithout(lastSeed);
    lastSeed.eraseDirectory();
    lastSeed.start();
    cluster.runFor(2_000);

    assertStatus(Kind.REFUSED, "127.0.0.1:3 has another data directory", runInit());
    cluster.processes.forEach(process -> assertNull(process.dataPlane.state));
  }

  @Test
  void concurrentAndInterruptedCallsCreateOneClusterDespiteCrashes() {
    for (int seed = 0; seed < 60; seed++) {
      cluster = createCluster(seed, 2 + seed % 3);
      cluster.lossRate = seed % 2 * 0.2;
      cluster.processes.forEach(Node::start);
      cluster.runFor(2_000);
      List<CreationClient> clients =
          new ArrayList<>(Stream.generate(this::createClient).limit(3).toList());
      int crashCount = 0;
      for (int deadlineMs = cluster.nowMs + 30_000; !cluster.isServing(); cluster.runFor(1)) {
        assertTrue(cluster.nowMs < deadlineMs, "seed=" + seed);
        for (CreationClient client : clients) {
          assertNotEquals(Kind.REFUSED, client.pollStatus(cluster.getTimeNs()).kind());
        }
        if (cluster.random.nextInt(100) == 0) {
          clients.set(cluster.random.nextInt(clients.size()), createClient());
        }
        boolean hasRecord = cluster.processes.getFirst().agent.getClusterId() != 0;
        if (crashCount < 3 && cluster.random.nextInt(hasRecord ? 10 : 1_000) == 0) {
          crashCount++;
          Node process = cluster.processes.get(cluster.random.nextInt(cluster.seeds.size()));
          process.kill();
          process.start();
        }
      }
      cluster.lossRate = 0;
      cluster.waitUntilStable();
      assertEquals(1, getClusterIds().size(), "seed=" + seed);
    }
  }

  @Test
  void failsWhileTheLowestSeedIsDownIfAnotherKnowsACluster() {
    startAndCreate();
    cluster.processes.getFirst().kill();

    assertStatus(Kind.EXISTS, "127.0.0.1:2 has clusterId=", runInit());
  }

  @Test
  void failsIfOnlyAMemberThatIsNoSeedKnowsACluster() {
    cluster.seeds.removeLast();
    startAndCreate();
    Node survivor = cluster.processes.getLast();
    List<Node> seeds = cluster.processes.subList(0, 2);
    seeds.forEach(Node::eraseDirectory);
    cluster.isCut = (_, receiver) -> receiver.equals(survivor);
    seeds.forEach(Node::start);
    assertEquals(Kind.EXISTS, runInit().kind());

    survivor.kill();
    cluster.runFor(60_000);
    assertStatus(Kind.EXISTS, "has been contacted by a member of clusterId=", runInit());
  }

  @Test
  void refusesSeedsWithDifferentLists() {
    cluster.processes.get(1).settings = builder -> builder.setSeeds(cluster.seeds.subList(1, 3));
    cluster.processes.forEach(Node::start);

    assertStatus(Kind.REFUSED, "127.0.0.1:2 has seeds=[127.0.0.1:2, 127.0.0.1:3]", runInit());
    assertEquals(Set.of(0L), getClusterIds());
  }

  @Test
  void refusesDevelopmentMembersThatAreEachTheirOwnSeed() {
    cluster.commonSettings = builder -> builder.setSeeds(List.of()).setRequiredBackups(0);
    cluster.processes.forEach(Node::start);

    assertStatus(Kind.REFUSED, "every seed needs the same list", runInit());
    assertEquals(Set.of(0L), getClusterIds());
  }

  @Test
  void refusesSeedsWithDifferentSettings() {
    cluster.processes.getLast().settings = builder -> builder.setPartitionCount(7);
    cluster.processes.forEach(Node::start);

    assertStatus(Kind.REFUSED, "127.0.0.1:3 has partition_count=7", runInit());
  }

  @Test
  void seedsOnCopiesOfOneEmptyDirectoryAreDifferentVoters() {
    cluster.processes.getLast().copyDirectoryFrom(cluster.processes.get(1));
    cluster.processes.forEach(Node::start);

    assertStatus(Kind.CREATED, "clusterId=", runInit());
    cluster.waitUntilStable();
    assertEquals(3, cluster.getVoters().stream().map(voter -> voter.nodeId).distinct().count());
  }

  @Test
  void soleSeedWaitsForVoterOnSecondHost() {
    cluster.seeds.subList(1, 3).clear();
    cluster.processes.getFirst().start();
    cluster.addProcess(0).start();
    assertStatus(Kind.WAITING, "a member on a second host", runInit());

    cluster.processes.get(2).start();
    assertEquals(Kind.CREATED, runInit().kind());
    assertTrue(cluster.getVoters().contains(cluster.processes.get(2)));
    cluster.startAll();
  }

  @Test
  void manySeedsBecomeFiveVotersThatOwnPartitions() {
    cluster = new FakeCluster(1, 20, 4);
    cluster.isCreationAutomatic = false;
    cluster.seeds.clear();
    cluster.processes.forEach(process -> cluster.seeds.add(process.address));
    List<Node> clients = cluster.processes.subList(0, 20);
    clients.forEach(process -> process.settings = builder -> builder.setOwnPartitions(false));
    startAndCreate();

    assertEquals(5, cluster.getVoters().size());
    assertTrue(Collections.disjoint(clients, cluster.getVoters()));
  }

  @Test
  void seedThatOwnsNoPartitionsGivesUpItsVote() {
    cluster.seeds.subList(1, 3).clear();
    cluster.initialHostCount = 2;
    cluster.processes.getFirst().settings = builder -> builder.setOwnPartitions(false);
    startAndCreate();

    assertEquals(Set.copyOf(cluster.processes.subList(1, 3)), Set.copyOf(cluster.getVoters()));
  }

  @Test
  void developmentClusterAdmitsOnlyItsOwnHost() {
    cluster = createCluster(1, 1);
    cluster.commonSettings = builder -> builder.setRequiredBackups(0);
    cluster.addProcess(0);
    startAndCreate();
    Node otherHost = cluster.addProcess(1);
    otherHost.start();
    cluster.runFor(2_000);

    assertContains("development cluster", otherHost.agent.getJoinError());
    assertContains("no member with host_name=host1", otherHost.agent.getJoinError());
    assertEquals(2, cluster.getState().members().size());
  }

  @Test
  void createsOneClusterFromNameThatResolvesLateAndInRotatingOrder() {
    List<InetSocketAddress> addresses = new ArrayList<>(cluster.seeds);
    cluster.seeds.clear();
    cluster.seeds.add(InetSocketAddress.createUnresolved("seeds.test", 1));
    cluster.processes.forEach(Node::start);
    assertStatus(Kind.WAITING, "[seeds.test:1] do not resolve yet", runInit());
    assertContains(
        "[seeds.test:1] do not resolve", cluster.processes.getFirst().agent.describeJoinProgress());

    cluster.addressesByName.put("seeds.test", addresses);
    cluster.datagramListener = _ -> Collections.rotate(addresses, 1);
    assertEquals(Kind.CREATED, runInit().kind());
    cluster.waitUntilStable();
    assertEquals(1, getClusterIds().size());
  }

  @Test
  void waitsWhileTheSeedsResolveTheirNameDifferently() {
    cluster.addressesByName.put("all.test", List.copyOf(cluster.seeds));
    cluster.addressesByName.put("stale.test", List.of(cluster.seeds.getLast()));
    cluster.commonSettings = builder -> builder.set("seeds", "all.test:1");
    cluster.processes.getLast().settings = builder -> builder.set("seeds", "stale.test:1");
    cluster.processes.forEach(Node::start);
    assertStatus(Kind.WAITING, "has seeds=[127.0.0.1:3] instead of", runInit());

    cluster.addressesByName.put("stale.test", cluster.seeds.reversed());
    assertEquals(Kind.CREATED, runInit().kind());
  }

  /** Has the creator sync its record, and kills {@code seed} before that arrives. */
  private void createRecordWithout(Node seed) {
    cluster.processes.forEach(Node::start);
    Node creator = cluster.processes.getFirst();
    creator.agent.requestCreation();
    cluster.waitUntil(() -> creator.agent.getClusterId() != 0, TIMEOUT_MS);
    seed.kill();
    cluster.runFor(100);
  }

  private void startAndCreate() {
    cluster.processes.forEach(Node::start);
    assertEquals(Kind.CREATED, runInit().kind());
    cluster.waitUntilStable();
  }

  /** Returns the final status, or the one at the timeout, after which the request has expired. */
  private CreationStatus runInit() {
    CreationClient client = createClient();
    int deadlineMs = cluster.nowMs + TIMEOUT_MS;
    cluster.waitUntil(
        () -> client.pollStatus(cluster.getTimeNs()).isFinal() || cluster.nowMs >= deadlineMs,
        2 * TIMEOUT_MS);
    CreationStatus status = client.pollStatus(cluster.getTimeNs());
    cluster.runFor(1_000);
    return status;
  }

  private CreationClient createClient() {
    clientCount++;
    GridConfig config =
        GridConfig.builder().setDataDirectory(Path.of("unused")).setSeeds(cluster.seeds).build();
    return new CreationClient(
        new FakeTransport(cluster, clientCount, FakeCluster.createAddress(9_000 + clientCount), 1),
        new SeedList(config, cluster::resolveName),
        clientCount);
  }

  private Set<Long> getClusterIds() {
    return cluster.getRunning().stream()
        .map(process -> process.agent.getClusterId())
        .collect(Collectors.toSet());
  }

  private static FakeCluster createCluster(long seed, int hostCount) {
    FakeCluster cluster = new FakeCluster(seed, hostCount, 1);
    cluster.isCreationAutomatic = false;
    return cluster;
  }

  private static void assertStatus(Kind expectedKind, String expectedPart, CreationStatus status) {
    assertEquals(expectedKind, status.kind(), status.description());
    assertContains(expectedPart, status.description());
  }

  private static void assertContains(String expectedPart, String text) {
    assertTrue(text != null && text.contains(expectedPart), text);
  }
}

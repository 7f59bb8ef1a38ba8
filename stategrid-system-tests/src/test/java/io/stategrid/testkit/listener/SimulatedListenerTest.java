package io.stategrid.testkit.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.UpdateResult;
import io.stategrid.VersionToken;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.listener.PartitionScan;
import io.stategrid.internal.listener.VersionWait;
import io.stategrid.internal.node.Node;
import io.stategrid.testkit.listener.Ledger.Entry;
import io.stategrid.testkit.listener.Ledger.Padding;
import io.stategrid.testkit.simulation.NetworkConditions;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Subscriptions, scans and version waits under faults, on the deterministic simulation. */
final class SimulatedListenerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RELEASE_DELAY = Duration.ofMillis(5);
  private static final int ROUTING_KEY_COUNT = 8;
  private static final int PARTITION_COUNT = 4;
  private static final int OWNER_COUNT = 3;

  private final long[] submittedCounts = new long[ROUTING_KEY_COUNT];
  private final List<LedgerMirror> mirrors = new ArrayList<>();
  private SimulatedCluster cluster;

  // Two members that own no partitions, and so outlive every fault.
  private SimulatedProcess writer;
  private SimulatedProcess reader;

  /** 0 selects the default. */
  private int ringCapacity;

  /** Null selects the automatic tick. */
  private Duration tickInterval;

  private int inFlightCount;
  private boolean isLoadRunning;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("stategrid.listenerSeeds", 6));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void hasNoGapOrRepeatWhenAMemberJoinsAndAnOwnerDies(long seed) {
    startCluster(seed);
    startLoad(2_000_000);
    RandomGenerator random = cluster.splitRandom();
    LedgerMirror tableMirror = startMirror(reader, OptionalLong.empty());
    LedgerMirror keyMirror = startMirror(reader, OptionalLong.of(3));
    cluster.runFor(Duration.ofNanos(random.nextLong(20_000_000)));

    SimulatedProcess joiner = cluster.addHost(1).getProcesses().getFirst();
    joiner.start();
    startMirror(joiner, OptionalLong.empty());
    cluster.awaitHealth();
    cluster.runFor(Duration.ofNanos(random.nextLong(100_000_000)));

    SimulatedProcess target =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(cluster::findPrimary)
            .filter(primary -> !joiner.equals(primary))
            .findFirst()
            .orElseThrow();
    target.kill();
    startMirror(writer, OptionalLong.empty());
    cluster.awaitHealth();
    target.start();
    cluster.awaitHealth();

    assertMirrorsCatchUp();
    assertEquals(0, tableMirror.overflowCount + keyMirror.overflowCount);
    assertTrue(keyMirror.changeCount > 0);
    assertEquals(Set.of(3L), keyMirror.getRoutingKeys());
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void hasNoUnsignalledGapUnderLossPausesAndCrashes(long seed) {
    startCluster(seed);
    startLoad(500_000);
    RandomGenerator random = cluster.splitRandom();
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(50_000, 300_000, .03, .02, .05, 3_000_000));
    for (int round = 0; round < 4; round++) {
      startMirror(reader, OptionalLong.empty());
      SimulatedProcess owner = cluster.getProcesses().get(random.nextInt(OWNER_COUNT));
      switch (random.nextInt(4)) {
        case 0 -> owner.kill();
        case 1 -> {
          owner.leave();
          // A second fault overlaps the handover.
          cluster.runFor(Duration.ofNanos(random.nextLong(30_000_000)));
          SimulatedProcess other = cluster.getProcesses().get(random.nextInt(OWNER_COUNT));
          switch (random.nextInt(4)) {
            case 0 -> owner.kill();
            case 1 -> other.pause(300_000_000);
            case 2 -> reader.pause(random.nextLong(400_000_000));
            default -> {}
          }
          cluster.runUntil(() -> !owner.isRunning(), TIMEOUT);
        }
        case 2 -> owner.pause(300_000_000);
        default -> reader.pause(random.nextLong(400_000_000));
      }
      cluster.runFor(Duration.ofNanos(random.nextLong(200_000_000)));
      cluster.startAll();
    }
    assertMirrorsCatchUp();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void hasNoGapOrOverflowWhileTheWriterOfTheHostCopyChanges(long seed) {
    startCluster(seed);
    List<SimulatedProcess> siblings = addSiblings();
    SimulatedProcess subscriber = findNonWriter();
    startLoad(2_000_000);
    RandomGenerator random = cluster.splitRandom();
    for (int round = 0; round < 4; round++) {
      startMirror(subscriber, OptionalLong.empty());
      cluster.runFor(Duration.ofNanos(random.nextLong(20_000_000)));
      SimulatedProcess target =
          siblings.stream()
              .filter(process -> !process.equals(subscriber))
              .max(Comparator.comparing(SimulatedListenerTest::isCopyWriter))
              .orElseThrow();
      switch ((int) (seed + round) % 4) {
        case 0 -> target.kill();
        case 1 -> target.pause(400_000_000);
        case 2 -> {
          target.leave();
          cluster.runUntil(() -> !target.isRunning(), TIMEOUT);
        }
        default -> subscriber.pause(100_000_000);
      }
      cluster.runFor(Duration.ofMillis(450));
      cluster.startAll();
    }
    assertMirrorsCatchUp();
    assertEquals(0, mirrors.stream().mapToInt(mirror -> mirror.overflowCount).sum());
    assertTrue(subscriber.getNode().getStatistics().counters().get("copy_switches") > 0);
  }

  @Test
  void changeArrivesWhileTheWriterIsPausedAndNoReadMissesIt() {
    startCluster(1);
    List<SimulatedProcess> siblings = addSiblings();
    SimulatedProcess subscriber = findNonWriter();
    LedgerMirror mirror = subscribeMirror(subscriber, OptionalLong.of(0));
    pollUntilSnapshotsEnd(mirror);
    siblings.stream()
        .filter(SimulatedListenerTest::isCopyWriter)
        .forEach(process -> process.pause(200_000_000));
    cluster.runFor(Duration.ofMillis(100)); // A sibling relays by now.

    var _ = submitUpdate(0, 0);
    cluster.runUntil(
        () -> {
          mirror.poll();
          return mirror.getCount(0) == 1;
        },
        Duration.ofMillis(50));
    PartitionView view =
        subscriber.getNode().getLocalReader().openView(subscriber.getNode().getPartitionId(0));
    assertTrue(view.getReleasedTimeNs() < view.getMinReadTimeNs());
    Row<Entry> row = Ledger.ENTRIES.newRow().setKey(Ledger.COUNT_KEY);
    assertEquals(ReadStatus.PRESENT, subscriber.getClient().read(0, row));
  }

  @Test
  void subscriberThatTheRingHasLappedFetchesTheMissingChanges() {
    ringCapacity = 128 << 10;
    startCluster(1);
    addSiblings();
    SimulatedProcess subscriber = findNonWriter();
    LedgerMirror mirror = startMirror(subscriber, OptionalLong.of(0));
    cluster.runUntil(mirror.subscription::hasAllSnapshots, TIMEOUT);
    Node node = subscriber.getNode();

    subscriber.pause(TIMEOUT.toNanos());
    cluster.awaitResult(submitUpdate(0, 0));
    int otherRoutingKey =
        IntStream.range(1, ROUTING_KEY_COUNT)
            .filter(key -> node.getPartitionId(key) != node.getPartitionId(0))
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < 20; i++) {
      cluster.awaitResult(submitUpdate(otherRoutingKey, 8000));
    }
    subscriber.resume();
    assertMirrorsCatchUp();
    assertEquals(1, node.getStatistics().counters().get("subscription_repairs"));
    assertEquals(0, mirror.overflowCount);
  }

  @Test
  void signalsOverflowWhenTheLogTailLacksTheMissingChanges() {
    startCluster(1);
    LedgerMirror mirror = startMirror(reader, OptionalLong.of(0));
    cluster.runUntil(mirror.subscription::hasAllSnapshots, TIMEOUT);
    SimulatedNetwork.Rule isolation = isolateReader();
    for (int i = 0; i < 100; i++) {
      cluster.awaitResult(submitUpdate(0, 8000)); // Together they exceed the simulated log tail.
    }
    isolation.remove();
    assertMirrorsCatchUp();
    assertEquals(1, reader.getNode().getStatistics().counters().get("copy_snapshots"));
    assertEquals(1, mirror.overflowCount);
  }

  @Test
  void subscriptionToASecondTableSkipsTheEntriesInWhichItWasConflated() {
    startCluster(1);
    ListenerAgent agent = reader.getNode().getListenerAgent();
    var _ = agent.subscribe(Ledger.TOTALS, OptionalLong.of(0), Subscription.MIN_BUFFER_SIZE);
    cluster.runFor(Duration.ofSeconds(1));
    VersionToken lastUpdate =
        new VersionToken(0, cluster.awaitResult(submitUpdate(0, 0)).version() + 20);
    IntStream.range(0, 20).forEach(_ -> submitUpdate(0, 0).isDone());
    LocalReader copy = reader.getNode().getLocalReader();
    int partitionId = reader.getNode().getPartitionId(0);
    cluster.runUntil(
        () -> copy.openView(partitionId).getAppliedIndex() >= lastUpdate.version(), TIMEOUT);
    assertFalse(agent.startVersionWait(lastUpdate).isVisible());
    assertTrue(
        cluster
                .findPrimary(partitionId)
                .getNode()
                .getStatistics()
                .counters()
                .get("writes_conflated")
            > 0);

    LedgerMirror mirror = subscribeMirror(reader, OptionalLong.of(0));
    reader.startThread(() -> {
      mirror.poll();
      return 10_000;
    });
    cluster.runUntil(() -> mirror.hasCounts(submittedCounts), TIMEOUT);
    assertEquals(0, mirror.overflowCount + mirror.changeCount);
  }

  @Test
  void slowSubscriberOverflowsAndDelaysNobody() {
    startCluster(1, Durability.PROCESS_CRASH); // The latency limit below has no term for a sync.
    LedgerMirror fastMirror = startMirror(reader, OptionalLong.empty());
    LedgerMirror slowMirror = subscribeMirror(reader, OptionalLong.empty());
    pollUntilSnapshotsEnd(slowMirror);
    int paddingLength = 8000;
    int updateCount = 3 * Subscription.MIN_BUFFER_SIZE / paddingLength;
    for (int i = 0; i < updateCount; i++) {
      long startNs = cluster.getScheduler().getNowNs();
      cluster.awaitResult(submitUpdate(i % ROUTING_KEY_COUNT, paddingLength));
      long simulatedNs = cluster.getScheduler().getNowNs() - startNs;
      assertTrue(simulatedNs < 2 * RELEASE_DELAY.toNanos(), "simulatedNs=" + simulatedNs);
    }
    assertMirrorsCatchUp();
    assertEquals(0, fastMirror.overflowCount);

    startPolling(reader, slowMirror);
    assertMirrorsCatchUp();
    assertEquals(PARTITION_COUNT, slowMirror.overflowCount);
    int maxBufferedUpdateCount = Subscription.MIN_BUFFER_SIZE / paddingLength;
    assertTrue(slowMirror.changeCount <= 3 * maxBufferedUpdateCount);
  }

  @Test
  void deliversAndScansNothingBeforeItsRelease() {
    // The release time is at most one tick before the commit time plus RELEASE_DELAY.
    tickInterval = Duration.ofNanos(100_000);
    startCluster(1);
    LedgerMirror mirror = startMirror(reader, OptionalLong.of(0));
    cluster.runUntil(mirror.subscription::hasAllSnapshots, TIMEOUT);
    CompletableFuture<UpdateResult<Padding>> update = submitUpdate(0, 0);
    cluster.runFor(RELEASE_DELAY.minusMillis(1)); // The copy has applied the entry by now.
    LedgerMirror lateMirror = startMirror(writer, OptionalLong.of(0));
    cluster.runFor(Duration.ofMillis(1).minus(tickInterval));
    assertEquals(0, mirror.getCount(0) + lateMirror.getCount(0));
    List<Long> keys = new ArrayList<>();
    createScan().tryComplete().forEachRow(Ledger.ENTRIES, (_, row) -> keys.add(row.getLongKey()));
    assertEquals(List.of(), keys);
    cluster.awaitResult(update);
    assertMirrorsCatchUp();
  }

  @Test
  void versionWaitAndFreshScanEndOnlyOnceTheCopyHasCaughtUp() {
    startCluster(1);
    SimulatedNetwork.Rule isolation = isolateReader();
    long version = cluster.awaitResult(submitUpdate(0, 0)).version();
    ListenerAgent agent = reader.getNode().getListenerAgent();
    VersionWait wait = agent.startVersionWait(new VersionToken(0, version));
    cluster.runFor(Duration.ofMillis(20));
    PartitionScan scan = createScan();
    assertFalse(wait.isVisible());
    assertNull(scan.tryComplete());

    isolation.remove();
    cluster.runUntil(wait::isVisible, TIMEOUT);
    Row<Entry> row = Ledger.ENTRIES.newRow().setKey(Ledger.COUNT_KEY);
    assertEquals(ReadStatus.PRESENT, reader.getClient().read(0, row));
    assertEquals(version, row.getVersion());
    assertNotNull(scan.tryComplete());
    VersionWait futureWait = agent.startVersionWait(new VersionToken(0, version + 1000));
    cluster.runFor(Duration.ofSeconds(1));
    assertFalse(futureWait.isVisible());
  }

  @Test
  void tokenOfAbsentRowWaitsUntilCopyWithoutTheDeleteIsStale() {
    startCluster(1, Durability.FSYNC, Duration.ofMillis(50));
    cluster.awaitResult(submitUpdate(0, 0));
    cluster.runFor(Duration.ofMillis(100));
    isolateReader();
    Row<Entry> row = Ledger.ENTRIES.newRow().setKey(Ledger.COUNT_KEY);
    writer.getClient().write(0, row);
    assertEquals(ReadStatus.ABSENT, writer.getClient().read(0, row));
    VersionToken token = new VersionToken(0, row.getVersion());

    cluster.runUntil(
        reader.getNode().getListenerAgent().startVersionWait(token)::isVisible, TIMEOUT);
    assertEquals(ReadStatus.STALE, reader.getClient().tryRead(0, row));
  }

  private void startCluster(long seed) {
    startCluster(seed, Durability.FSYNC);
  }

  private void startCluster(long seed, Durability durability) {
    startCluster(seed, durability, Duration.ofMillis(1));
  }

  private void startCluster(long seed, Durability durability, Duration maxStaleness) {
    cluster =
        new SimulatedCluster(
            seed,
            (process, builder) ->
                builder
                    .addTable(Ledger.ENTRIES)
                    .addTable(Ledger.TOTALS)
                    .addProcessor(Ledger.APPEND)
                    .setReleaseDelay(RELEASE_DELAY)
                    .setTickInterval(tickInterval)
                    .setDurability(durability)
                    .setMaxStaleness(maxStaleness)
                    .setPartitionCount(PARTITION_COUNT)
                    .setInitialHostCount(OWNER_COUNT)
                    .setOwnPartitions(
                        !process.equals(writer) && !process.getHost().equals(reader.getHost())));
    IntStream.range(0, OWNER_COUNT).forEach(_ -> cluster.addHost(1));
    writer = cluster.addHost(1).getProcesses().getFirst();
    reader = cluster.addHost(1).getProcesses().getFirst();
    if (ringCapacity != 0) {
      cluster.setRingCapacity(ringCapacity);
    }

    cluster.startAll();
  }

  /** Adds two processes without replicas to the reader's host, and returns all three. */
  private List<SimulatedProcess> addSiblings() {
    reader.getHost().addProcess();
    reader.getHost().addProcess();
    cluster.startAll();
    cluster.runFor(Duration.ofSeconds(1));
    return reader.getHost().getProcesses();
  }

  private SimulatedProcess findNonWriter() {
    return reader.getHost().getProcesses().stream()
        .filter(process -> !process.getNode().getHostCopy().isWriting())
        .findFirst()
        .orElseThrow();
  }

  private static boolean isCopyWriter(SimulatedProcess process) {
    return process.getNode().getHostCopy().isHostWriter();
  }

  private void startLoad(long intervalNs) {
    RandomGenerator random = cluster.splitRandom();
    isLoadRunning = true;
    writer.startThread(() -> {
      if (isLoadRunning && inFlightCount < 64) {
        var _ = submitUpdate(random.nextInt(ROUTING_KEY_COUNT), 0);
      }
      return random.nextLong(intervalNs);
    });
  }

  private CompletableFuture<UpdateResult<Padding>> submitUpdate(int routingKey, int length) {
    submittedCounts[routingKey]++;
    inFlightCount++;
    return writer
        .getClient()
        .updateAsync(Ledger.APPEND, routingKey, new Padding(length))
        .whenComplete((result, _) -> inFlightCount -= result.outcome() == Outcome.APPLIED ? 1 : 0);
  }

  private LedgerMirror subscribeMirror(SimulatedProcess process, OptionalLong routingKey) {
    Node node = process.getNode();
    return new LedgerMirror(
        node.getListenerAgent().subscribe(Ledger.ENTRIES, routingKey, Subscription.MIN_BUFFER_SIZE),
        node::getPartitionId,
        routingKey);
  }

  private LedgerMirror startMirror(SimulatedProcess process, OptionalLong routingKey) {
    return startPolling(process, subscribeMirror(process, routingKey));
  }

  private LedgerMirror startPolling(SimulatedProcess process, LedgerMirror mirror) {
    RandomGenerator random = cluster.splitRandom();
    mirrors.add(mirror);
    process.startThread(() -> {
      mirror.poll();
      // The long intervals let changes queue up behind a snapshot message.
      return random.nextLong(random.nextInt(10) == 0 ? 15_000_000 : 300_000);
    });
    return mirror;
  }

  private void pollUntilSnapshotsEnd(LedgerMirror mirror) {
    cluster.runUntil(
        () -> {
          mirror.poll();
          return mirror.subscription.hasAllSnapshots();
        },
        TIMEOUT);
  }

  /** Stops the load, and asserts that every mirror reaches the count of every submitted update. */
  private void assertMirrorsCatchUp() {
    isLoadRunning = false;
    cluster.runUntil(() -> inFlightCount == 0, TIMEOUT);
    for (LedgerMirror mirror : mirrors) {
      cluster.runUntil(() -> mirror.hasCounts(submittedCounts), TIMEOUT);
    }
  }

  private SimulatedNetwork.Rule isolateReader() {
    return cluster.getNetwork().dropPackets(packet -> packet.crossesBoundaryOf(reader.getHost()));
  }

  private PartitionScan createScan() {
    Node node = reader.getNode();
    return node.getListenerAgent()
        .startScan(node.getPartitionId(0), OptionalLong.of(0), List.of(Ledger.ENTRIES), () -> {});
  }
}

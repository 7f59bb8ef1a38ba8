package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.cluster.FakeTransport.Datagram;
import io.stategrid.internal.consensus.FakeDisk;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Real {@link ClusterAgent}s in simulated time. Checks every committed state's invariants. */
final class FakeCluster {
  private static final long MILLISECOND_NS = 1_000_000;

  /** An address and a data directory, and the member that runs on them, if any. */
  final class Node {
    final int hostIndex;
    final InetSocketAddress address;
    Consumer<GridConfig.Builder> settings = _ -> {};
    long initialNodeId = random.nextLong();
    long nodeId;
    long memberId;
    List<Integer> storedTableIds = List.of();
    byte[] savedValue;
    FakeDisk disk;
    FakeTransport transport;
    FakeDataPlane dataPlane;
    ClusterAgent agent;
    int activeMs;
    int pauseEndMs;
    int saveDelayMs = 1;
    int snapshotDurationMs = 30;
    int joinDurationMs = 30;
    boolean isStorageStalled;
    boolean hasLateSaves;

    /** Whether its primaries report {@link LoadLevel#SLOW_DISK} for it. */
    boolean hasSlowDisk;

    /** The sum of its primaries' loads above which this process is saturated. */
    int capacity = Integer.MAX_VALUE;

    /** The member whose frames this process reports as missing. */
    long silentMemberId;

    int stallPercent;
    int saveSpikeMs;
    boolean isBusy;
    boolean isCongested;

    Node(int hostIndex, int index) {
      this.hostIndex = hostIndex;
      address = createAddress(index);
    }

    void start() {
      GridConfig.Builder builder =
          GridConfig.builder()
              .setHostName("host" + hostIndex)
              .setBindAddress(address)
              .setSeeds(seeds)
              .setDataDirectory(Path.of("data" + address.getPort()))
              .setPartitionCount(24)
              .setInitialHostCount(initialHostCount);
      commonSettings.andThen(settings).accept(builder);
      memberId = random.nextLong();
      runningByMemberId.put(memberId, this);
      disk =
          new FakeDisk(savedValue, FakeCluster.this::getTimeNs, () -> saveDelayMs * MILLISECOND_NS);
      transport =
          new FakeTransport(
              FakeCluster.this, memberId, address, (hostIndex + 1) * hostIdMultiplier);
      dataPlane = new FakeDataPlane(FakeCluster.this, this);
      pauseEndMs = 0;
      GridConfig config = builder.build();
      NodeIdentity identity = new NodeIdentity(config, disk, initialNodeId, random);
      nodeId = identity.getNodeId();
      agent =
          new ClusterAgent(
              config,
              memberId,
              identity,
              FakeCluster.this::getTimeNs,
              random.split(),
              transport,
              FakeCluster.this::resolveName,
              dataPlane);
      if (isCreationAutomatic && states.isEmpty()) {
        agent.requestCreation();
      }
    }

    void kill() {
      if (agent != null) {
        savedValue = disk.getSyncedValue();
        transport.close();
        runningByMemberId.remove(memberId);
        agent = null;
      }
    }

    /**
     * Gives this stopped process a copy of the directory of {@code source}, as it is synced now.
     */
    void copyDirectoryFrom(Node source) {
      savedValue = source.agent == null ? source.savedValue : source.disk.getSyncedValue();
      initialNodeId = source.initialNodeId;
    }

    void eraseDirectory() {
      kill();
      savedValue = null;
      initialNodeId = random.nextLong();
    }

    boolean isScheduled() {
      return agent != null && nowMs >= pauseEndMs;
    }
  }

  final SplittableRandom random;
  final List<Node> processes = new ArrayList<>();
  final List<InetSocketAddress> seeds = new ArrayList<>();
  final Map<InetSocketAddress, FakeTransport> transports = new HashMap<>();
  final Map<String, List<InetSocketAddress>> addressesByName = new HashMap<>();
  final Set<ReplicaSet> sealedSets = new HashSet<>();
  final Map<Integer, Integer> loads = new HashMap<>();
  Consumer<GridConfig.Builder> commonSettings = _ -> {};
  BiPredicate<Node, Node> isCut = (_, _) -> false;
  Consumer<Datagram> datagramListener = _ -> {};
  boolean isCreationAutomatic = true;
  int initialHostCount;
  long hostIdMultiplier = 1;
  double lossRate;
  long receiveBufferLength = Long.MAX_VALUE;
  boolean isBroadcastLost;
  int broadcastDelayMs;
  boolean hasForgedStates;
  int nowMs;
  private final Map<Long, Node> runningByMemberId = new HashMap<>();
  private final TreeMap<Long, ClusterState> states = new TreeMap<>();
  private final Map<Integer, List<Runnable>> broadcastsByTimeMs = new HashMap<>();
  private final Map<Long, String> lastHostNames = new HashMap<>();

  /** Creates the processes without starting them. The first ones of up to 3 hosts are the seeds. */
  FakeCluster(long seed, int hostCount, int processesPerHost) {
    random = new SplittableRandom(seed);
    initialHostCount = hostCount;
    for (int i = 0; i < hostCount * processesPerHost; i++) {
      addProcess(i % hostCount);
    }
    processes.subList(0, Math.min(hostCount, 3)).forEach(process -> seeds.add(process.address));
  }

  /** Returns a cluster in which every partition has all its backups. */
  static FakeCluster startCluster(int hostCount, int processesPerHost) {
    FakeCluster cluster = new FakeCluster(hostCount, hostCount, processesPerHost);
    cluster.startAll();
    return cluster;
  }

  static InetSocketAddress createAddress(int index) {
    return new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 1 + index);
  }

  Node addProcess(int hostIndex) {
    processes.add(new Node(hostIndex, processes.size()));
    return processes.getLast();
  }

  void startAll() {
    processes.stream().filter(process -> process.agent == null).forEach(Node::start);
    waitUntilStable();
  }

  /** Does what {@code stategrid accept-loss} does without a coordinator, and returns its text. */
  String recoverVoters(List<InetSocketAddress> seedAddresses) {
    try (FakeTransport transport = new FakeTransport(this, 1, createAddress(9_000), 1)) {
      RecoveryClient client = new RecoveryClient(transport, seedAddresses);
      waitUntil(() -> client.pollReports(getTimeNs()) != null, 10_000);
      VoterRecovery recovery = new VoterRecovery(client.pollReports(getTimeNs()));
      RecoveryOrder order = recovery.createOrder(recovery.listHostsToFence());
      waitUntil(() -> client.pollOrder(order, getTimeNs()).isEmpty(), 1_000);
      Node voter = runningByMemberId.get(order.proposal().voters().getFirst().memberId());
      waitUntil(
          () ->
              order.memberIds().stream()
                  .allMatch(id -> runningByMemberId.get(id).dataPlane.state != null),
          2_000);
      voter.agent.requestAcceptLoss();
      return String.join("\n", recovery.describeLoss());
    }
  }

  List<InetSocketAddress> resolveName(InetSocketAddress name) {
    return addressesByName.getOrDefault(name.getHostString(), List.of());
  }

  long getTimeNs() {
    return 1 + nowMs * MILLISECOND_NS;
  }

  /** Returns the newest state that any member has received. */
  ClusterState getState() {
    return states.lastEntry().getValue();
  }

  List<Node> getRunning() {
    return processes.stream().filter(process -> process.agent != null).toList();
  }

  /** Returns the status at a member that has the newest state. */
  ClusterStatus getStatus() {
    Node newest = getRunning().getFirst();
    for (Node process : getRunning()) {
      if (process.isScheduled()
          && process.dataPlane.state != null
          && process.dataPlane.state.version() == getState().version()) {
        newest = process;
      }
    }
    return newest.agent.getStatus();
  }

  Node getCoordinator() {
    return runningByMemberId.get(getStatus().coordinatorMemberId());
  }

  List<Node> getVoters() {
    return getStatus().members().stream()
        .filter(MemberInfo::isVoter)
        .map(member -> runningByMemberId.get(member.memberId()))
        .toList();
  }

  Node getPrimary(int partitionId) {
    return runningByMemberId.get(
        getState().assignments().get(partitionId).getNewest().primary().memberId());
  }

  List<ReplicaSet> getNewestSets() {
    return getState().assignments().stream().map(Assignment::getNewest).toList();
  }

  long countPrimaries(Node process) {
    return getNewestSets().stream().filter(set -> set.primary().nodeId() == process.nodeId).count();
  }

  long countReplicas(Node process) {
    return getState().assignments().stream().filter(row -> row.hasNode(process.nodeId)).count();
  }

  /** Returns whether each partition's newest primary runs, is open and reaches its backups. */
  boolean isServing() {
    if (states.isEmpty() || getNewestSets().stream().anyMatch(Objects::isNull)) {
      return false;
    }
    for (int partitionId = 0; partitionId < getState().assignments().size(); partitionId++) {
      Node primary = getPrimary(partitionId);
      if (primary == null || !primary.isScheduled() || !primary.dataPlane.isServing(partitionId)) {
        return false;
      }
    }
    return true;
  }

  /** Waits until every partition has all backups and nothing has been committed for a while. */
  void waitUntilStable() {
    for (int attempt = 0; attempt < 60; attempt++) {
      int stateCount = states.size();
      runFor(1_000);
      if (states.size() == stateCount
          && isServing()
          && getStatus().partitions().stream().allMatch(PartitionInfo::hasAllBackups)) {
        return;
      }
    }
    throw new AssertionError("not stable: " + describeCluster());
  }

  /** Returns the simulated milliseconds until {@code condition} held. */
  int waitUntil(BooleanSupplier condition, int timeoutMs) {
    int startMs = nowMs;
    while (!condition.getAsBoolean()) {
      assertTrue(
          nowMs - startMs < timeoutMs, () -> "timeoutMs=" + timeoutMs + ": " + describeCluster());
      runFor(1);
    }
    return nowMs - startMs;
  }

  void runFor(int durationMs) {
    for (int endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs++;
      Objects.requireNonNullElse(broadcastsByTimeMs.remove(nowMs), List.<Runnable>of())
          .forEach(Runnable::run);
      for (Node process : processes) {
        if (process.isScheduled()) {
          process.activeMs++;
          process.transport.poll(process.agent::onMessage);
          process.agent.doWork(getTimeNs());
          if (process.agent.hasLeft()) {
            process.kill();
          }
        }
      }
    }
  }

  Node findScheduled(long memberId) {
    Node process = runningByMemberId.get(memberId);
    return process != null && process.isScheduled() ? process : null;
  }

  boolean canSend(Node source, Node receiver) {
    return source.equals(receiver) || !isCut.test(source, receiver);
  }

  void deliverBroadcast(InetSocketAddress address, Datagram datagram) {
    if (broadcastDelayMs == 0) {
      deliver(address, datagram);
    } else {
      broadcastsByTimeMs
          .computeIfAbsent(nowMs + broadcastDelayMs, _ -> new ArrayList<>())
          .add(() -> deliver(address, datagram));
    }
  }

  void deliver(InetSocketAddress address, Datagram datagram) {
    datagramListener.accept(datagram);
    FakeTransport transport = transports.get(address);
    Node source = runningByMemberId.get(datagram.sourceMemberId());
    int index = address.getPort() - 1;
    boolean isBlocked =
        source != null
            && index >= 0
            && index < processes.size()
            && !canSend(source, processes.get(index));
    if (transport != null && !isBlocked && random.nextDouble() >= lossRate) {
      transport.receive(datagram);
    }
  }

  void checkState(ClusterState state) {
    if (hasForgedStates) {
      return;
    }
    ClusterState known = states.putIfAbsent(state.version(), state);
    if (known != null) {
      assertEquals(known, state);
      return;
    }
    state.members().forEach(member -> lastHostNames.put(member.nodeId(), member.hostName()));
    Map.Entry<Long, ClusterState> previous = states.lowerEntry(state.version());
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      for (ReplicaSet set : assignment.getSets()) {
        assertTrue(set.backups().size() >= set.requiredAcks(), set::toString);
        long hostCount =
            set.getReplicas().stream()
                // A new cluster id drops the absent members, but not the sets that name them.
                .map(replica -> lastHostNames.get(replica.nodeId()))
                .distinct()
                .count();
        assertEquals(set.backups().size() + 1, hostCount, set::toString);
      }
      if (previous != null) {
        // A set disappears only when a later one is active (I3, I4), or a later one repeats it.
        for (ReplicaSet set : previous.getValue().assignments().get(partitionId).getSets()) {
          assertTrue(
              assignment.getSets().contains(set)
                  || assignment.active().epoch() > set.epoch()
                  || (assignment.proposed().size() > 8 && isRepeatedLater(set, assignment)),
              set::toString);
        }
      }
    }
  }

  private String describeCluster() {
    List<String> progress =
        getRunning().stream()
            .map(process -> process.agent.describeJoinProgress())
            .distinct()
            .toList();
    return "nowMs=" + nowMs + " " + progress + " " + (states.isEmpty() ? "" : getState());
  }

  /** Returns whether a later set that must be fenced has the same directories in the same roles. */
  private static boolean isRepeatedLater(ReplicaSet set, Assignment assignment) {
    return assignment.proposed().subList(0, assignment.proposed().size() - 1).stream()
        .anyMatch(later ->
            later.epoch() > set.epoch()
                && later.primary().nodeId() == set.primary().nodeId()
                && getBackupNodeIds(later).equals(getBackupNodeIds(set)));
  }

  private static Set<Long> getBackupNodeIds(ReplicaSet set) {
    return set.backups().stream().map(ReplicaId::nodeId).collect(Collectors.toSet());
  }
}

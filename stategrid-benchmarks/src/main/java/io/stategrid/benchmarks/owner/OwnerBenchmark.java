package io.stategrid.benchmarks.owner;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.EpochReason;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.copy.Frame;
import io.stategrid.internal.platform.linux.RawMonotonicClock;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.transport.Transport;
import io.stategrid.internal.wire.MessageReader;
import io.stategrid.internal.wire.MessageType;
import io.stategrid.scenario.workload.ZipfSampler;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Measures on one thread what an update costs its primary, each backup, and a host that decodes its
 * frame, without sockets and encryption. Three owners back each other up, and the first gets the
 * requests. Time is simulated, but each clock read has its real cost. Every result is checked.
 *
 * <p>Arguments: the workload (counter or risk), releaseDelayMs (at 0, frames are also sent between
 * ticks), then one or more pairs of requestsPerCycle and cyclesPerTick, such as 14/20. A pair
 * without requests gives the costs of a cycle and a frame.
 */
public final class OwnerBenchmark {
  private static final int PARTITION_COUNT = 60;
  private static final int REPLICA_COUNT = 3;
  private static final int CALLER_COUNT = 12;
  private static final long TICK_NS = 1_000_000;
  private static final int ROUND_COUNT = 9;
  private static final int UPDATES_PER_ROUND = 200_000;
  private static final int LOADED_KEYS_PER_CYCLE = 100;
  private static final long SCATTER_PRIME = 2_654_435_761L;

  /** What a round measures. */
  private enum Cost {
    PRIMARY_NS,
    BACKUP_NS,
    DECODE_NS,
    FRAME_BYTES,
    APPEND_BYTES
  }

  private final Workload workload;
  private final Owner[] owners = new Owner[REPLICA_COUNT];
  private final Callers callers = new Callers(CALLER_COUNT, PARTITION_COUNT, createTransport(0));
  private final ExpandableRingBuffer output = new ExpandableRingBuffer(0, 64 << 20, true);
  private final MessageReader reader = new MessageReader(PARTITION_COUNT);
  private final Frame frame = new Frame();
  private final ZipfSampler sampler = new ZipfSampler(Workload.KEY_COUNT, 0.99);
  private final SplittableRandom random = new SplittableRandom();
  private final long[] totals = new long[Cost.values().length];
  private long nowNs = 1;
  private long nextTickNs;
  private long frameCount;

  private OwnerBenchmark(Workload workload) {
    this.workload = workload;
  }

  public static void main(String[] arguments) throws IOException {
    OwnerBenchmark benchmark =
        new OwnerBenchmark(Workload.valueOf(arguments[0].toUpperCase(Locale.ROOT)));
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-benchmark-");
    try {
      benchmark.startOwners(directory, Duration.ofMillis(Long.parseLong(arguments[1])));
      benchmark.loadKeys();
      for (String pair : Arrays.copyOfRange(arguments, 2, arguments.length)) {
        String[] counts = pair.split("/", 2);
        String costs =
            benchmark.measureCosts(Integer.parseInt(counts[0]), Integer.parseInt(counts[1]));
        System.out.println(arguments[0] + " " + arguments[1] + " " + pair + costs);
      }
    } finally {
      CloseHelper.closeAll(benchmark.owners);
      IoUtil.delete(directory.toFile(), true);
    }
  }

  private void startOwners(Path directory, Duration releaseDelay) throws IOException {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      GridConfig config = createConfig(directory, releaseDelay, index);
      owners[index] =
          new Owner(
              index + 1, REPLICA_COUNT, config, this::readClockNs, createTransport(index + 1));
      members.add(owners[index].describeMember());
    }
    List<Assignment> assignments =
        IntStream.range(0, PARTITION_COUNT).mapToObj(id -> assignPartition(id, members)).toList();
    GridConfig config = createConfig(directory, releaseDelay, REPLICA_COUNT);
    for (int id = REPLICA_COUNT + 1; id <= CALLER_COUNT; id++) {
      members.add(Member.createLocal(config, id, id, id).withState(MemberState.UP, id));
    }
    ClusterState state =
        new ClusterState(1, 1, false, CALLER_COUNT + 1, members, assignments, Catalog.of(config));
    for (Owner owner : owners) {
      owner.onClusterState(state);
    }
    while (Arrays.stream(owners)
        .anyMatch(owner -> owner.getPrimaryCount() < PARTITION_COUNT / workload.ownerCount)) {
      runCycle(1);
    }
  }

  private GridConfig createConfig(Path directory, Duration releaseDelay, int index)
      throws IOException {
    GridConfig.Builder builder = GridConfig.builder();
    workload.registerWith(builder);
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      builder.setBindAddress((InetSocketAddress) socket.getLocalSocketAddress());
    }
    return builder
        .setHostName("host-" + index)
        .setPartitionCount(PARTITION_COUNT)
        .setReleaseDelay(releaseDelay)
        .setDurability(Durability.PROCESS_CRASH)
        .setDataDirectory(directory.resolve("data-" + index))
        .setSharedMemoryDirectory(directory)
        .build();
  }

  private Assignment assignPartition(int partitionId, List<Member> members) {
    int primaryIndex = partitionId % workload.ownerCount;
    if (primaryIndex >= REPLICA_COUNT) {
      return Assignment.UNASSIGNED;
    }
    List<Member> replicas = new ArrayList<>(members);
    Collections.rotate(replicas, -primaryIndex);
    return new Assignment(
        null, List.of(ReplicaSet.create(1, replicas, 1, EpochReason.FIRST_EPOCH)), List.of());
  }

  private void loadKeys() {
    for (int keyNumber = 0; keyNumber < Workload.KEY_COUNT; keyNumber++) {
      if (isOwned(keyNumber)) {
        workload.loadKey(keyNumber, random, callers);
        if (random.nextInt(LOADED_KEYS_PER_CYCLE) == 0) {
          runCycle(1);
        }
      }
    }
    awaitResults();
  }

  /** Returns the median round's costs per update; without requests, per cycle and per frame. */
  private String measureCosts(int requestsPerCycle, int cyclesPerTick) {
    double[][] costs = new double[totals.length][ROUND_COUNT];
    int countPerCycle = Math.max(1, requestsPerCycle);
    int cycleCount = UPDATES_PER_ROUND / countPerCycle;
    for (int round = 0; round < ROUND_COUNT; round++) {
      Arrays.fill(totals, 0);
      frameCount = 0;
      for (int cycle = 0; cycle < cycleCount; cycle++) {
        for (int request = 0; request < requestsPerCycle; request++) {
          callers.selectCaller(1 + random.nextInt(CALLER_COUNT));
          workload.updateKey(drawKeyNumber(), random, callers);
        }
        runCycle(cyclesPerTick);
      }
      awaitResults();
      for (Cost cost : Cost.values()) {
        boolean isPerFrame =
            requestsPerCycle == 0 && (cost == Cost.DECODE_NS || cost == Cost.FRAME_BYTES);
        costs[cost.ordinal()][round] =
            (double) totals[cost.ordinal()]
                / (isPerFrame ? frameCount : (long) cycleCount * countPerCycle);
      }
    }
    StringBuilder text = new StringBuilder();
    for (Cost cost : Cost.values()) {
      Arrays.sort(costs[cost.ordinal()]);
      text.append(
          " %s=%.1f"
              .formatted(
                  cost.name().toLowerCase(Locale.ROOT), costs[cost.ordinal()][ROUND_COUNT / 2]));
    }
    return text.toString();
  }

  private int drawKeyNumber() {
    int keyNumber;
    do {
      keyNumber = (int) (sampler.getRank(random.nextLong()) * SCATTER_PRIME % Workload.KEY_COUNT);
    } while (!isOwned(keyNumber));
    return keyNumber;
  }

  private boolean isOwned(int keyNumber) {
    int partitionId =
        Partitioner.getPartitionId(workload.getRoutingKey(keyNumber), PARTITION_COUNT);
    return partitionId % workload.ownerCount == 0;
  }

  private void awaitResults() {
    for (int cycle = 0; callers.getPendingCount() > 0; cycle++) {
      if (cycle == 1000) {
        throw new IllegalStateException(
            "pendingCount=" + callers.getPendingCount() + " requests have no result");
      }
      runCycle(1);
    }
  }

  private void runCycle(int cyclesPerTick) {
    nowNs += Math.ceilDiv(TICK_NS, cyclesPerTick);
    boolean isTick = nowNs >= nextTickNs;
    nextTickNs = isTick ? nowNs + TICK_NS : nextTickNs;
    callers.sendRequests(owners[0]);
    long startNs = System.nanoTime();
    owners[0].runCycle(TICK_NS, isTick, nextTickNs);
    startNs = addTime(Cost.PRIMARY_NS, startNs);
    owners[1].runCycle(TICK_NS, isTick, nextTickNs);
    addTime(Cost.BACKUP_NS, startNs);
    owners[2].runCycle(TICK_NS, isTick, nextTickNs);
    output.consume(
        (buffer, offset, length, _) -> onOutput(buffer, offset, length), Integer.MAX_VALUE);
  }

  private boolean onOutput(DirectBuffer buffer, int offset, int length) {
    long startNs = System.nanoTime();
    byte type = reader.wrap(buffer, offset, length).getByte();
    if (type == MessageType.RESULTS) {
      callers.onResults(reader);
      return true;
    }
    frame.readFrom(reader);
    addTime(Cost.DECODE_NS, startNs);
    totals[Cost.FRAME_BYTES.ordinal()] += length;
    frameCount++;
    return true;
  }

  private long addTime(Cost cost, long startNs) {
    long endNs = System.nanoTime();
    totals[cost.ordinal()] += endNs - startNs;
    return endNs;
  }

  private long readClockNs() {
    return nowNs + Math.min(0, RawMonotonicClock.INSTANCE.getTimeNs());
  }

  private Transport createTransport(long memberId) {
    return (Transport)
        Proxy.newProxyInstance(
            Transport.class.getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> invokeTransport(memberId, method, arguments));
  }

  private @Nullable Object invokeTransport(
      long memberId, Method method, Object @Nullable [] arguments) {
    int count = arguments == null ? 0 : arguments.length;
    if (arguments == null || count < 3) {
      Class<?> type = method.getReturnType();
      return type == long.class ? (Object) 0L : type == boolean.class ? false : null;
    }
    DirectBuffer buffer = (DirectBuffer) arguments[count - 3];
    int offset = (int) arguments[count - 2];
    int length = (int) arguments[count - 1];
    byte type = buffer.getByte(offset);
    if (type == MessageType.RESULTS || MessageType.isForCopies(type)) {
      if (memberId == 1) {
        output.append(buffer, offset, length);
      }
    } else {
      long targetId = (long) arguments[0];
      totals[Cost.APPEND_BYTES.ordinal()] += memberId == 1 && targetId == 2 ? length : 0;
      owners[(int) targetId - 1].addMessage(memberId, buffer, offset, length);
    }
    return null;
  }
}

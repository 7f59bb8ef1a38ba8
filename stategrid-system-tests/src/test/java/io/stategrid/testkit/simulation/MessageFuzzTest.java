package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives live nodes a damaged copy of real data plane messages, ahead of the originals. This is the
 * layer behind the transport's checksum, so it stands for a defective peer.
 */
class MessageFuzzTest {
  private static final Table<Counter> UNCOPIED = Table.ofReplicasOnly("uncopied", Counter.class);
  private static final Logger LOGGER = Logger.getLogger(MemberContext.class.getName());
  private static final long[] BOUNDARY_VALUES = {
    0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
  };
  private static final int ROUND_COUNT = 150;

  private final List<String> warnings = new ArrayList<>();
  private final List<CompletableFuture<UpdateResult<Counter>>> increments = new ArrayList<>();
  private final List<CompletableFuture<ReadStatus>> reads = new ArrayList<>();
  private int damagedCount;
  private List<Byte> droppedTypes = List.of();
  private boolean mayDamageBeValid;

  static Stream<Arguments> getTypesAndSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("stategrid.fuzzSeeds", 2))
        .boxed()
        .flatMap(seed ->
            IntStream.rangeClosed(MessageType.REQUESTS, MessageType.CHANGES)
                .mapToObj(type -> Arguments.of((byte) type, seed)));
  }

  @BeforeEach
  void captureWarnings() {
    LOGGER.setFilter(logRecord -> !warnings.add(logRecord.getMessage()));
  }

  @AfterEach
  void stopCapturingWarnings() {
    LOGGER.setFilter(null);
  }

  @ParameterizedTest
  @MethodSource("getTypesAndSeeds")
  void truncatedMessageIsCountedAndChangesNoAnswer(byte type, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // Without whole rows, these two are other valid messages, which only the checksum can reject.
    boolean hasRows = type == MessageType.FETCH_CHUNK || type == MessageType.READ_RESULT;
    try (CounterCluster grid = startCluster(seed)) {
      runWorkload(
          grid,
          type,
          random,
          bytes -> Arrays.copyOf(bytes, hasRows ? bytes.length - 1 : random.nextInt(bytes.length)));

      grid.assertAppliedInOrder(increments, 1);
      grid.assertEveryCopyHolds(increments.size());
      List<ReadStatus> statuses = reads.stream().map(grid.cluster::awaitResult).toList();
      assertTrue(statuses.contains(ReadStatus.ABSENT) && !statuses.contains(ReadStatus.PRESENT));
      grid.cluster.getProcesses().forEach(SimulatedProcess::kill);
      assertTrue(grid.cluster.getCounters().getOrDefault("malformed_messages", 0L) > 0);
      assertTrue(warnings.getFirst().matches(".*malformed.*=\\d+.*"), warnings.getFirst());
    }
  }

  /** A mutated message may be valid and false, so only the survival of the agents is required. */
  @ParameterizedTest
  @MethodSource("getTypesAndSeeds")
  void mutatedMessageNeverStopsTheAgent(byte type, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (CounterCluster grid = startCluster(seed)) {
      mayDamageBeValid = true;
      runWorkload(grid, type, random, bytes -> mutateMessage(bytes, random));

      assertEquals(grid.cluster.getProcesses(), grid.cluster.getRunningProcesses());
    }
  }

  @Test
  void sendTimeOfMalformedFrameDoesNotEnterTheClockBounds() {
    try (CounterCluster grid = new CounterCluster(4)) {
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      UnsafeBuffer frame = new UnsafeBuffer(new byte[12]);
      frame.putByte(0, MessageType.FRAME);
      frame.putLong(1, 1L << 61);
      frame.putShort(10, (short) 999);
      reader.getNode().onMessage(grid.getPartition().primaryMemberId(), frame, 0, 12);

      assertEquals(1, getStatistic(reader, "malformed_messages"));
      assertTrue(warnings.getFirst().contains("partitionId=999"), warnings.getFirst());
      // With that time as its lower bound, the reader would acknowledge before the release time.
      grid.assertIncrementReturns(reader, 1);
      Row<Counter> row = newRow();
      assertEquals(ReadStatus.PRESENT, grid.getPrimary().getClient().tryRead(KEY, row));
    }
  }

  private static CounterCluster startCluster(int seed) {
    return new CounterCluster(seed, 4, config -> config.addTable(UNCOPIED));
  }

  /** Causes every type of message: updates and forwarded reads under loss, and a failover. */
  private void runWorkload(
      CounterCluster grid, byte type, SplittableRandom random, UnaryOperator<byte[]> damage) {
    SimulatedCluster cluster = grid.cluster;
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    SimulatedProcess primary = grid.getPrimary();
    Row<Counter> largeRow = CounterCluster.COUNTERS.newRow();
    largeRow.set(new Counter(0, "x".repeat(10_000)));
    // The writes exceed the log tail, and the rows one snapshot chunk.
    for (int i = 0; i < 70; i++) {
      caller.getClient().write(KEY, largeRow.setKey(100 + i % 10));
    }
    cluster.getProcesses().forEach(process -> injectDamage(process, type, random, damage));
    boolean needsSubscription = type == MessageType.CHANGES_REQUEST || type == MessageType.CHANGES;
    if (needsSubscription) {
      caller
          .getNode()
          .getListenerAgent()
          .subscribe(CounterCluster.COUNTERS, OptionalLong.empty(), 1 << 20);
      cluster.runFor(Duration.ofMillis(20));
    }
    // Random loss alone may cause no repeated result, and no gap in the requests.
    droppedTypes = List.of(MessageType.FRAME, MessageType.RESULTS);
    increments.addAll(grid.submitIncrements(caller, 10));
    cluster.runFor(Duration.ofMillis(100));
    if (!mayDamageBeValid) { // A false release time in a result can delay its delivery for ever.
      droppedTypes = List.of(MessageType.FRAME);
      cluster.awaitResult(increments.getLast());
    }
    if (needsSubscription) { // A repair of the copy would also serve the subscription.
      droppedTypes = List.of(MessageType.FETCH);
      cluster.runFor(Duration.ofMillis(50));
    }
    droppedTypes = List.of();
    runWithLoss(grid, caller, packet -> packet.source().equals(caller));
    cluster.getNetwork().setConditions(new NetworkConditions(50_000, 50_000, .05, 0, 0, 0));
    for (int round = 0; round < ROUND_COUNT; round++) {
      increments.addAll(grid.submitIncrements(caller, 1));
      reads.add(
          caller.getClient().readAsync(KEY, UNCOPIED.newRow(), UNCOPIED.newRow().setKey("a")));
      cluster.runFor(Duration.ofMillis(round % 50 == 0 ? 200 : 1));
      if (round == ROUND_COUNT / 3) {
        primary.kill();
        primary.replaceDisk(cluster.createDisk());
        primary.start();
        injectDamage(primary, type, random, damage);
      }
    }
    cluster.runFor(Duration.ofMillis(500));
    cluster.getProcesses().forEach(process -> process.interceptMessages(process.getNode()));
    assertTrue(damagedCount > 0, "no message of type=" + type + " occurred");
  }

  private void runWithLoss(CounterCluster grid, SimulatedProcess caller, Predicate<Packet> isLost) {
    SimulatedNetwork.Rule loss = grid.cluster.getNetwork().dropPackets(isLost);
    increments.addAll(grid.submitIncrements(caller, 10));
    grid.cluster.runFor(Duration.ofMillis(8));
    loss.remove();
    grid.cluster.runFor(Duration.ofMillis(100));
  }

  private void injectDamage(
      SimulatedProcess process, byte type, SplittableRandom random, UnaryOperator<byte[]> damage) {
    Node node = process.getNode();
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      byte receivedType = buffer.getByte(offset);
      if (droppedTypes.contains(receivedType)) {
        return;
      }
      // Some originals arrive alone, so that a transfer of several messages gets to its end.
      if (receivedType == type && (damagedCount == 0 || random.nextInt(3) == 0)) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        byte[] damaged = damage.apply(bytes);
        damagedCount++;
        node.onMessage(sourceId, new UnsafeBuffer(damaged), 0, damaged.length);
      }
      node.onMessage(sourceId, buffer, offset, length);
    });
  }

  /** Flips a bit or writes a boundary value, mostly within the headers. */
  private static byte[] mutateMessage(byte[] bytes, SplittableRandom random) {
    int offset =
        random.nextInt(1, random.nextBoolean() ? Math.min(bytes.length, 80) : bytes.length);
    if (random.nextBoolean()) {
      bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      return bytes;
    }
    long value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    int width = Math.min(1 << random.nextInt(4), bytes.length - offset);
    for (int i = 0; i < width; i++) {
      bytes[offset + i] = (byte) (value >>> (Byte.SIZE * i));
    }
    return bytes;
  }
}

package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.internal.config.Capacities;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One start of a member's storage, with its attached replicas. */
final class StorageProcess implements AutoCloseable {
  static final int PARTITION_COUNT = 5;
  private static final int MAX_WAIT_CYCLES = 200_000;

  final Disk disk;
  final DataDirectory directory;
  final ReplicaStorage storage;
  final Map<Integer, ModelReplica> replicas = new TreeMap<>();
  private final LongSupplier cycleStarter;

  /**
   * Opens the directory and checks every recovered replica.
   *
   * @param cycleStarter lets time pass before a duty cycle, and returns the new time
   */
  StorageProcess(
      GridConfig config,
      Disk disk,
      Capacities capacities,
      RandomGenerator random,
      LongSupplier cycleStarter) {
    this.cycleStarter = cycleStarter;
    this.disk = disk;
    directory = DataDirectory.open(config, disk, random, capacities);
    storage =
        directory.openReplicaStorage(
            ModelReplica::new, replica -> replicas.put(replica.getPartitionId(), replica));
    replicas.values().forEach(ModelReplica::assertCorrectRows);
  }

  /** Starts on real files, in real time. */
  static StorageProcess startNative(Disk disk, Durability durability, Capacities capacities) {
    return new StorageProcess(
        createConfig(durability),
        disk,
        capacities,
        new SplittableRandom(),
        () -> {
          LockSupport.parkNanos(100_000);
          return System.nanoTime();
        });
  }

  static GridConfig createConfig(Durability durability) {
    return GridConfig.builder()
        .setClusterName("risk")
        .setDataDirectory(Path.of("data"))
        .setPartitionCount(PARTITION_COUNT)
        .setDurability(durability)
        .build();
  }

  ModelReplica getReplica(int partitionId) {
    ModelReplica replica = replicas.get(partitionId);
    assertNotNull(replica, "replica of partitionId=" + partitionId);
    return replica;
  }

  void attachReplica(ModelReplica replica) {
    replicas.put(replica.getPartitionId(), replica);
    storage.attach(replica);
  }

  /** Appends one entry per duty cycle. */
  void appendEntries(int partitionId, int entryCount, int entryLength) {
    for (int i = 0; i < entryCount; i++) {
      getReplica(partitionId).appendEntry(storage, entryLength);
      runCycle();
    }
  }

  void runCycle() {
    storage.doWork(cycleStarter.getAsLong());
    storage.flush();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    for (int i = 0; i < MAX_WAIT_CYCLES && !condition.getAsBoolean(); i++) {
      runCycle();
    }
    assertTrue(condition.getAsBoolean(), description);
  }

  void waitUntilSaved() {
    waitUntil(
        "every replica is saved",
        () ->
            !storage.isStalled()
                && replicas.values().stream()
                    .allMatch(r -> storage.getSavedIndex(r.getPartitionId()) == r.getLastIndex()));
  }

  void saveRegister(byte... value) {
    DurableRegister register = directory.getClusterRegister();
    long ticket = register.save(value);
    waitUntil("the register is saved", () -> register.getSavedTicket() == ticket);
  }

  List<MemberProblem> getProblems() {
    List<MemberProblem> problems = new ArrayList<>();
    directory.collectProblems(problems::add);
    return problems;
  }

  /** Waits until a problem of {@code kind} is reported, and returns it. */
  MemberProblem waitForProblem(MemberProblem.Kind kind) {
    List<MemberProblem> problems = new ArrayList<>();
    waitUntil(
        "a problem of kind=" + kind,
        () -> {
          getProblems().stream().filter(problem -> problem.kind() == kind).forEach(problems::add);
          return !problems.isEmpty();
        });
    return problems.getFirst();
  }

  long getCounter(String name) {
    Map<String, Long> counters = new HashMap<>();
    storage.collectCounters(counters::put);
    return counters.getOrDefault(name, -1L);
  }

  @Override
  public void close() {
    directory.close();
  }
}

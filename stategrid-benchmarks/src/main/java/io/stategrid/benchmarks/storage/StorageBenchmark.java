package io.stategrid.benchmarks.storage;

import static io.stategrid.benchmarks.storage.RowReplica.ENTRY_LENGTH;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.storage.DataDirectory;
import io.stategrid.internal.storage.DurableRegister;
import io.stategrid.internal.storage.NativeDisk;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs several members' storage on one disk at a fixed rate, then times their recovery.
 *
 * <p>Arguments: parent directory, durability, member count, MB/s per member, keys per member,
 * seconds.
 */
public final class StorageBenchmark {
  private static final int PARTITION_COUNT = 64;
  private static final int MAX_CYCLE_ENTRIES = 4096;
  private static final long CYCLE_NS = 250_000;
  private static final long WARMUP_NS = 2_000_000_000L;
  private static final long REGISTER_INTERVAL_NS = 50_000_000;

  private final GridConfig config;
  private final int keyCount;
  private final SplittableRandom random = new SplittableRandom();
  private final List<RowReplica> replicas = new ArrayList<>();
  private final UnsafeBuffer entries = new UnsafeBuffer(new byte[MAX_CYCLE_ENTRIES * ENTRY_LENGTH]);
  private final int[] entryPartitionIds = new int[MAX_CYCLE_ENTRIES];
  private final long[] entryIndexes = new long[MAX_CYCLE_ENTRIES];
  private final byte[] registerValue = new byte[16_384];
  private final RowData row = new RowData();
  private final Histogram cycleTimes = new Histogram(3);
  private final Histogram saveTimes = new Histogram(3);
  private final Histogram registerTimes = new Histogram(3);
  private final Map<String, Long> counters = new TreeMap<>();
  private long stalledCycleCount;
  private long maxLogLength;
  private long observedIndex;
  private long probeIndex = -1;
  private long probeTimeNs;
  private long registerTicket;
  private long registerTimeNs;

  private StorageBenchmark(Path directory, Durability durability, int keyCount) {
    this.keyCount = keyCount;
    config =
        GridConfig.builder()
            .setDataDirectory(directory)
            .setDurability(durability)
            .setPartitionCount(PARTITION_COUNT)
            .build();
    row.setTableId(100);
    row.setValue(new UnsafeBuffer(new byte[64]), 0, 64);
  }

  public static void main(String[] arguments) throws IOException {
    Path root = Files.createTempDirectory(Path.of(arguments[0]), "storage-benchmark");
    Durability durability = Durability.valueOf(arguments[1]);
    int entriesPerCycle = (int) (Long.parseLong(arguments[3]) * CYCLE_NS / 1000 / ENTRY_LENGTH);
    long durationNs = Long.parseLong(arguments[5]) * 1_000_000_000L;
    List<StorageBenchmark> members = new ArrayList<>();
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
      StorageBenchmark member =
          new StorageBenchmark(root.resolve("m" + i), durability, Integer.parseInt(arguments[4]));
      members.add(member);
      runs.add(
          CompletableFuture.runAsync(
              () -> member.runMember(entriesPerCycle, durationNs),
              task -> new Thread(task).start()));
    }
    try {
      runs.forEach(CompletableFuture::join);
      printTimes("storage calls per cycle", members, member -> member.cycleTimes);
      printTimes("append to saved", members, member -> member.saveTimes);
      printTimes("register save", members, member -> member.registerTimes);
      members.forEach(StorageBenchmark::printRecovery);
    } finally {
      IoUtil.delete(root.toFile(), true);
    }
  }

  private static void printTimes(
      String name, List<StorageBenchmark> members, Function<StorageBenchmark, Histogram> selector) {
    Histogram total = new Histogram(3);
    members.forEach(member -> total.add(selector.apply(member)));
    System.out.printf("%-24s", name);
    for (double percentile : new double[] {50, 99, 99.9, 99.99, 100}) {
      System.out.printf("  p%s %.0f", percentile, total.getValueAtPercentile(percentile) / 1e3);
    }
    System.out.println(" us");
  }

  private DataDirectory openDirectory() {
    return DataDirectory.open(
        config,
        NativeDisk.open(
            config.getDataDirectory(), config.getSharedMemoryDirectory(), new FailureLatch()),
        random,
        Capacities.STANDARD);
  }

  private void runMember(int entriesPerCycle, long durationNs) {
    try (MemoryPool memory = new MemoryPool(Capacities.STANDARD, 1);
        DataDirectory directory = openDirectory()) {
      ReplicaStorage storage =
          directory.openReplicaStorage(id -> new RowReplica(id, memory), replicas::add);
      for (int partitionId = 0; partitionId < PARTITION_COUNT; partitionId++) {
        replicas.add(new RowReplica(partitionId, memory));
      }
      for (int key = 0; key < keyCount; key++) {
        applyEntry(key, 0);
      }
      replicas.forEach(storage::attach);
      waitUntilSaved(storage);
      runCycles(storage, directory.getClusterRegister(), entriesPerCycle, WARMUP_NS);
      List.of(cycleTimes, saveTimes, registerTimes).forEach(Histogram::reset);
      runCycles(storage, directory.getClusterRegister(), entriesPerCycle, durationNs);
      waitUntilSaved(storage);
      storage.collectCounters(counters::put);
    }
  }

  private void waitUntilSaved(ReplicaStorage storage) {
    while (replicas.stream()
        .anyMatch(
            replica -> storage.getSavedIndex(replica.getPartitionId()) < replica.getLastIndex())) {
      storage.doWork(System.nanoTime());
      storage.flush();
      LockSupport.parkNanos(CYCLE_NS);
    }
  }

  private void runCycles(
      ReplicaStorage storage, DurableRegister register, int entriesPerCycle, long durationNs) {
    long startNs = System.nanoTime();
    for (long cycleNs = startNs; cycleNs < startNs + durationNs; cycleNs += CYCLE_NS) {
      LockSupport.parkNanos(cycleNs - System.nanoTime());
      boolean isStalled = storage.isStalled();
      stalledCycleCount += isStalled ? 1 : 0;
      int entryCount = isStalled ? 0 : entriesPerCycle;
      for (int i = 0; i < entryCount; i++) {
        RowReplica replica = applyEntry(random.nextInt(keyCount), i);
        entryPartitionIds[i] = replica.getPartitionId();
        entryIndexes[i] = replica.getLastIndex();
      }
      long appendNs = System.nanoTime();
      // Each entry is its own append, which is the most expensive way to reach the rate.
      for (int i = 0; i < entryCount; i++) {
        storage.append(
            entryPartitionIds[i], entryIndexes[i], entries, i * ENTRY_LENGTH, ENTRY_LENGTH);
      }
      storage.flush();
      long flushedNs = System.nanoTime();
      storage.doWork(flushedNs);
      cycleTimes.recordValue(System.nanoTime() - appendNs);
      probeSavedIndex(storage, appendNs, flushedNs);
      probeRegister(storage, register, flushedNs);
    }
  }

  private RowReplica applyEntry(int key, int entrySlot) {
    int offset = entrySlot * ENTRY_LENGTH;
    row.setKey(key);
    entries.putLong(offset, key);
    RowRecord.encode(row, entries, offset + Long.BYTES);
    RowReplica replica = replicas.get(key % PARTITION_COUNT);
    replica.applyEntries(entries, offset, ENTRY_LENGTH);
    return replica;
  }

  /** Times one entry of partition 0 at a time, to the first cycle that sees it saved. */
  private void probeSavedIndex(ReplicaStorage storage, long appendNs, long nowNs) {
    long lastIndex = replicas.getFirst().getLastIndex();
    if (probeIndex < 0 && lastIndex > observedIndex) {
      probeIndex = lastIndex;
      probeTimeNs = appendNs;
    }
    observedIndex = lastIndex;
    if (probeIndex >= 0 && storage.getSavedIndex(0) >= probeIndex) {
      saveTimes.recordValue(nowNs - probeTimeNs);
      probeIndex = -1;
    }
  }

  private void probeRegister(ReplicaStorage storage, DurableRegister register, long nowNs) {
    if (registerTicket == 0 && nowNs - registerTimeNs > REGISTER_INTERVAL_NS) {
      registerTicket = register.save(registerValue);
      registerTimeNs = nowNs;
      storage.collectCounters(counters::put);
      maxLogLength = Math.max(maxLogLength, counters.getOrDefault("storage_log_bytes", 0L));
    } else if (registerTicket != 0 && register.getSavedTicket() == registerTicket) {
      registerTimes.recordValue(nowNs - registerTimeNs);
      registerTicket = 0;
    }
  }

  private void printRecovery() {
    List<RowReplica> recovered = new ArrayList<>();
    long startNs = System.nanoTime();
    try (MemoryPool memory = new MemoryPool(Capacities.STANDARD, 1);
        DataDirectory directory = openDirectory()) {
      directory.openReplicaStorage(id -> new RowReplica(id, memory), recovered::add);
      long elapsedNs = System.nanoTime() - startNs;
      long rowCount = recovered.stream().mapToLong(RowReplica::getRowCount).sum();
      if (rowCount != keyCount || sumIndexes(recovered) != sumIndexes(replicas)) {
        throw new IllegalStateException("wrong recovery: rowCount=" + rowCount);
      }
      System.out.printf(
          "recovered %d keys in %d ms; max log %d MB; %d stalled cycles; %s%n",
          rowCount, elapsedNs / 1_000_000, maxLogLength >> 20, stalledCycleCount, counters);
    }
  }

  private static long sumIndexes(List<RowReplica> replicas) {
    return replicas.stream().mapToLong(RowReplica::getLastIndex).sum();
  }
}

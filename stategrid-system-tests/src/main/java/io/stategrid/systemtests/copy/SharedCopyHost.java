package io.stategrid.systemtests.copy;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.LongField;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateSession;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * One host. This process owns the partitions, updates every row in turn and checks local reads,
 * while its siblings write the copy and suffer the faults.
 */
final class SharedCopyHost implements AutoCloseable {
  /** What happens to the writer. */
  enum Fault {
    SHORT_PAUSE,
    LONG_PAUSE,
    KILL,
    LEAVE
  }

  /** A row of 48 bytes whose {@code round} counts its updates. */
  public record Cell(long round, long a, long b, long c, long d, long negatedRound) {}

  private static final Table<Cell> CELLS = Table.of("cells", Cell.class);
  private static final LongField<Cell> ROUND = CELLS.getSchema().getLongField("round");
  private static final LongField<Cell> NEGATED = CELLS.getSchema().getLongField("negatedRound");
  private static final int ROUTING_KEY_COUNT = 1000;
  private static final int SIBLING_COUNT = 3;
  private static final Duration SHORT_PAUSE = Duration.ofMillis(50);
  private static final Duration LONG_PAUSE = Duration.ofMillis(1500);
  private static final long POLL_INTERVAL_NS = 50_000;

  private final GridConfig config;
  private final int rowCount;
  private final EmbeddedGrid grid;
  private final List<SiblingProcess> siblings = new ArrayList<>();
  private final List<CompletableFuture<Void>> loads = new ArrayList<>();

  /** For each partition, the number of the last update that has been acknowledged. */
  private final AtomicLongArray acknowledgedNumbers;

  private final AtomicLong longestOutageNs = new AtomicLong();
  private final AtomicLong freshSweepCount = new AtomicLong();
  private volatile long completedCount;
  private volatile boolean isClosed;

  SharedCopyHost(GridConfig.Builder builder, int rowCount) {
    config = builder.build();
    this.rowCount = rowCount;
    acknowledgedNumbers = new AtomicLongArray(config.getPartitionCount());
    grid = EmbeddedGrid.start(config, Platforms.openNative(config));
  }

  static GridConfig.Builder createBuilder(Path dataDirectory, Path sharedMemoryDirectory) {
    return GridConfig.builder()
        .setBindAddress(TestProcesses.findFreeAddresses(1).getFirst())
        .setDataDirectory(dataDirectory)
        .setSharedMemoryDirectory(sharedMemoryDirectory)
        .setRequiredBackups(0)
        .setDurability(Durability.PROCESS_CRASH)
        .addTable(CELLS);
  }

  /** Loads the rows, and starts the siblings, the updates and the reads. */
  void start(long updatesPerSecond) throws IOException, InterruptedException {
    grid.requestCreation();
    grid.awaitReady();
    startLoad(() -> updateRows(updatesPerSecond));
    while (completedCount < rowCount) {
      sleepAndCheck();
    }
    startLoad(this::checkReads);
    awaitSteadyState();
  }

  /** Injects a fault, and returns the longest time for which some partition refused its reads. */
  Duration measureOutage(Fault fault) throws IOException, InterruptedException {
    SiblingProcess writer = awaitSteadyState();
    longestOutageNs.set(0);
    switch (fault) {
      case SHORT_PAUSE, LONG_PAUSE -> {
        writer.sendSignal("STOP");
        Thread.sleep(fault == Fault.SHORT_PAUSE ? SHORT_PAUSE : LONG_PAUSE);
        if (fault == Fault.LONG_PAUSE) {
          awaitFreshReads(); // Only another writer can end this wait.
        }
        writer.sendSignal("CONT");
      }
      case KILL -> writer.close();
      case LEAVE -> writer.leave();
    }
    if (fault == Fault.KILL || fault == Fault.LEAVE) {
      siblings.remove(writer);
    }
    awaitFreshReads();
    return Duration.ofNanos(longestOutageNs.get());
  }

  /** Returns the cores that each sibling's agent uses during {@code duration}, by its role. */
  List<String> measureCores(Duration duration) throws IOException, InterruptedException {
    List<Duration> startTimes = siblings.stream().map(SiblingProcess::readAgentCpuTime).toList();
    Thread.sleep(duration);
    List<String> lines = new ArrayList<>();
    for (SiblingProcess sibling : siblings) {
      double cpuTimeNs = sibling.readAgentCpuTime().minus(startTimes.get(lines.size())).toNanos();
      String role = sibling.readCounter("copies_written") == 0 ? "reader" : "standby";
      lines.add(
          "%s=%.3f"
              .formatted(
                  sibling.readCounter("leading_copies_written") == 1 ? "writer" : role,
                  cpuTimeNs / duration.toNanos()));
    }
    return lines;
  }

  /** Returns the sum of a counter over this process and its running siblings. */
  long sumCounter(String name) throws IOException {
    long sum = grid.getStatistics().counters().getOrDefault(name, 0L);
    for (SiblingProcess sibling : siblings) {
      sum += sibling.readCounter(name);
    }
    return sum;
  }

  /** Waits until the siblings write the only copies, and returns the writer of the leading one. */
  SiblingProcess awaitSteadyState() throws IOException, InterruptedException {
    while (siblings.size() < SIBLING_COUNT) {
      siblings.add(new SiblingProcess(config));
    }
    long expectedCount = config.isStandbyCopy() ? 2 : 1;
    SiblingProcess writer = null;
    // A sibling that has just joined may be about to take over.
    for (int steadyCount = 0; writer == null || steadyCount < 15; sleepAndCheck()) {
      SiblingProcess previous = writer;
      writer = null;
      for (SiblingProcess sibling : siblings) {
        writer = sibling.readCounter("leading_copies_written") == 1 ? sibling : writer;
      }
      boolean isSteady = writer == previous && sumCounter("copies_written") == expectedCount;
      steadyCount = isSteady ? steadyCount + 1 : 0;
    }
    awaitFreshReads();
    return writer;
  }

  @Override
  public void close() {
    isClosed = true;
    try {
      loads.forEach(CompletableFuture::join);
    } finally {
      siblings.forEach(SiblingProcess::close);
      grid.halt();
    }
  }

  private void startLoad(Runnable load) {
    loads.add(CompletableFuture.runAsync(load, Thread.ofPlatform().daemon()::start));
  }

  private void awaitFreshReads() throws InterruptedException {
    for (long count = freshSweepCount.get(); freshSweepCount.get() < count + 100; ) {
      sleepAndCheck();
    }
  }

  private void sleepAndCheck() throws InterruptedException {
    Thread.sleep(50);
    loads.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  /** Update {@code number} sets row {@code number % rowCount} to {@code number / rowCount}. */
  private void updateRows(long updatesPerSecond) {
    Row<Cell> row = CELLS.newRow();
    try (UpdateSession session = grid.openSession(4096)) {
      long nextSubmitNs = System.nanoTime();
      for (long number = 0; !isClosed; ) {
        long key = number % rowCount;
        row.setKey(key).setLong(ROUND, number / rowCount);
        row.setLong(NEGATED, -(number / rowCount));
        if (number < rowCount) {
          nextSubmitNs = System.nanoTime();
        }
        if (System.nanoTime() >= nextSubmitNs
            && session.tryPut(key % ROUTING_KEY_COUNT, row, number)) {
          number++;
          nextSubmitNs += 1_000_000_000 / updatesPerSecond;
        } else if (session.poll(
                completion -> recordResult(completion.getCorrelationId(), completion.getOutcome()))
            == 0) {
          LockSupport.parkNanos(POLL_INTERVAL_NS);
        }
      }
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread updates.
  private void recordResult(long number, Outcome outcome) {
    if (outcome != Outcome.APPLIED) {
      throw new IllegalStateException("update number=" + number + " has outcome=" + outcome);
    }
    acknowledgedNumbers.set(grid.getPartitionId(number % rowCount % ROUTING_KEY_COUNT), number);
    completedCount++;
  }

  /** Reads the last acknowledged row of each partition, and one that has not changed for long. */
  private void checkReads() {
    Row<Cell> row = CELLS.newRow();
    long[] refusalStartsNs = new long[acknowledgedNumbers.length()];
    for (long sweep = 0; !isClosed; sweep++) {
      boolean isSweepFresh = true;
      for (int partitionId = 0; partitionId < refusalStartsNs.length; partitionId++) {
        long number = acknowledgedNumbers.get(partitionId);
        long ageCount = sweep % Math.max(1, Math.min(number, rowCount) / ROUTING_KEY_COUNT);
        boolean isFresh = checkRead(number, row);
        isFresh |= checkRead(number - ageCount * ROUTING_KEY_COUNT, row);
        long nowNs = System.nanoTime();
        if (refusalStartsNs[partitionId] != 0) {
          longestOutageNs.accumulateAndGet(nowNs - refusalStartsNs[partitionId], Math::max);
        }
        if (isFresh || refusalStartsNs[partitionId] == 0) {
          refusalStartsNs[partitionId] = isFresh ? 0 : nowNs;
        }
        isSweepFresh &= isFresh;
      }
      freshSweepCount.addAndGet(isSweepFresh ? 1 : 0);
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
  }

  /** Returns false if the read is refused. Throws unless it includes update {@code number}. */
  private boolean checkRead(long number, Row<Cell> row) {
    long key = number % rowCount;
    ReadStatus status = grid.tryRead(key % ROUTING_KEY_COUNT, row.setKey(key));
    if (status != ReadStatus.STALE
        && (status != ReadStatus.PRESENT
            || row.getLong(ROUND) < number / rowCount
            || row.getLong(ROUND) != -row.getLong(NEGATED))) {
      throw new IllegalStateException(
          "after update number=%d, key=%d has status=%s and value=%s"
              .formatted(number, key, status, status == ReadStatus.PRESENT ? row.get() : null));
    }
    return status != ReadStatus.STALE;
  }
}

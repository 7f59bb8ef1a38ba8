package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.LocalCopy;
import io.stategrid.MemberProblem;
import io.stategrid.MemberProblem.Severity;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.MachineMemory.Cgroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limit of the row memory, and memory that follows the live rows and results. */
@SuppressWarnings("LongDoubleConversion") // The values compared with a delta are below 2^53.
class RowMemoryTest {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Blob(byte[] content) {}

  /** Writes {@code rowCount} expiring rows, and returns a result of {@code resultLength}. */
  public record Batch(long firstKey, int rowCount, int resultLength) {}

  private static final long MIB = 1 << 20;
  private static final int ROW_LENGTH = 8000;

  /** What such a row counts in an owner: once in its replica, and once in its copy. */
  private static final long ROW_BYTES = 2 * (ROW_LENGTH + 161);

  /**
   * One tick each: the entry reaches the backup, which applies it, then announces its usage, and
   * the primary receives that. Such a row exceeds a simulated batch, so it is not deferred for
   * longer.
   */
  private static final Duration ANNOUNCEMENT_DELAY =
      Duration.ofNanos(4 * Capacities.SMALL.minTickIntervalNs());

  private static final Table<Blob> COPIED = Table.of("copied", Blob.class);
  private static final Table<Blob> UNCOPIED = Table.ofReplicasOnly("uncopied", Blob.class);
  private static final Table<Blob> EXPIRING =
      Table.ofReplicasOnly("expiring", Blob.class, Duration.ofMillis(200));
  private static final Processor<Batch, Blob> RUN_BATCH =
      Processor.of("run_batch", 1, Batch.class, Blob.class, RowMemoryTest::runBatch);

  private static final Processor<Batch, Blob> RUN_URGENT_BATCH =
      Processor.of("run_urgent_batch", 1, Batch.class, Blob.class, RowMemoryTest::runBatch)
          .withoutMemoryLimit();

  private final Map<SimulatedProcess, Long> limitsByProcess = new HashMap<>();
  private final Map<SimulatedProcess, Boolean> ownershipByProcess = new HashMap<>();
  private @Nullable SimulatedProcess privateCopyProcess;
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          (process, builder) ->
              builder
                  .addTable(COPIED)
                  .addTable(UNCOPIED)
                  .addTable(EXPIRING)
                  .addProcessor(RUN_BATCH)
                  .addProcessor(RUN_URGENT_BATCH)
                  .setOwnPartitions(ownershipByProcess.getOrDefault(process, true))
                  .setLocalCopy(
                      process.equals(privateCopyProcess) ? LocalCopy.PRIVATE : LocalCopy.SHARED)
                  .setMaxRowMemory(limitsByProcess.getOrDefault(process, 100 * MIB)));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keptReplicasOfFormerOwnerRejectNoInserts() {
    SimulatedProcess former = startHosts(3, 100 * MIB);
    for (long key = 0; key < 400; key++) {
      assertEquals(Outcome.APPLIED, put(UNCOPIED, key, ROW_LENGTH).outcome());
    }
    former.leave();
    cluster.runUntil(() -> !former.isRunning(), TIMEOUT);
    ownershipByProcess.put(former, false);
    limitsByProcess.put(former, MIB);

    cluster.startAll();
    cluster.runFor(Duration.ofSeconds(2));

    assertTrue(getStatistic(former, "row_memory_bytes") > MIB, "it has kept no replicas");
    assertEquals(Outcome.APPLIED, put(COPIED, 1, 100).outcome());
  }

  @Test
  void rejectsGrowthAtLimitOfSmallestOwnerAndAcceptsEverythingElse() {
    SimulatedProcess smallest = startHosts(3, MIB);
    int rowCount = 0;
    while (getStatistic(smallest, "row_memory_bytes") < 0.9 * MIB) {
      assertEquals(Outcome.APPLIED, put(COPIED, rowCount++, ROW_LENGTH).outcome());
    }
    cluster.runFor(ANNOUNCEMENT_DELAY);
    assertEquals(List.of(Severity.WARNING), getSeverities(smallest));
    rowCount = fillTable(COPIED, rowCount, ANNOUNCEMENT_DELAY);

    long usedBytes = getStatistic(smallest, "row_memory_bytes");
    assertTrue(MIB <= usedBytes && usedBytes < MIB + ROW_BYTES, "usedBytes=" + usedBytes);
    assertEquals(List.of(Severity.UPDATES_FAIL), getSeverities(smallest));
    assertEquals(List.of(), getSeverities(cluster.getProcesses().getFirst()));
    assertEquals(ReadStatus.ABSENT, read(COPIED, rowCount));
    assertRejected(put(UNCOPIED, 0, 1));
    assertRejected(put(COPIED, 0, ROW_LENGTH + 8));
    assertRejected(getClient().update(RUN_BATCH, 0, new Batch(0, 1, 0)));
    assertEquals(
        Outcome.APPLIED, getClient().update(RUN_URGENT_BATCH, 0, new Batch(0, 1, 0)).outcome());
    assertEquals(Outcome.APPLIED, getClient().update(RUN_BATCH, 0, new Batch(0, 0, 0)).outcome());
    assertEquals(Outcome.APPLIED, put(COPIED, 0, ROW_LENGTH).outcome());
    assertEquals(Outcome.APPLIED, put(COPIED, 0, ROW_LENGTH - 8).outcome());

    deleteRows(COPIED, 20);
    assertEquals(List.of(), getSeverities(smallest));
    assertEquals(Outcome.APPLIED, put(COPIED, rowCount, ROW_LENGTH).outcome());
  }

  @Test
  void insertsWithoutPauseExceedLimitOnlyUntilItsAnnouncement() {
    SimulatedProcess smallest = startHosts(3, MIB);
    List<Long> resultTimesNs = new ArrayList<>();
    UpdateResult<Void> result;
    while ((result = put(COPIED, resultTimesNs.size(), ROW_LENGTH)).outcome() == Outcome.APPLIED) {
      resultTimesNs.add(cluster.getScheduler().getNowNs());
    }
    assertRejected(result);
    cluster.runFor(ANNOUNCEMENT_DELAY);

    // The last insert began with the result before it. The owner had room after the older inserts.
    long countedUntilNs =
        resultTimesNs.get(resultTimesNs.size() - 2) - ANNOUNCEMENT_DELAY.toNanos();
    long uncountedRowCount =
        resultTimesNs.stream().filter(timeNs -> timeNs > countedUntilNs).count();
    long usedBytes = getStatistic(smallest, "row_memory_bytes");
    assertTrue(
        MIB <= usedBytes && usedBytes < MIB + uncountedRowCount * ROW_BYTES,
        "usedBytes=" + usedBytes + " uncountedRowCount=" + uncountedRowCount);
  }

  @Test
  void fullOwnerDoesNotStopReplicasOnlyRowsOfOtherPartitions() {
    SimulatedProcess smallest = startHosts(6, MIB);
    fillTable(COPIED, 0);
    Map<Boolean, Outcome> outcomesByHasReplica = new HashMap<>();
    for (long key = 0; key < 40; key++) {
      var partition = cluster.findPartition(getClient().getPartitionId(key));
      long memberId = smallest.getNode().getMemberId();
      boolean hasReplica =
          partition.primaryMemberId() == memberId || partition.backupMemberIds().contains(memberId);
      Outcome outcome = put(UNCOPIED, key, 1).outcome();
      assertEquals(outcomesByHasReplica.computeIfAbsent(hasReplica, _ -> outcome), outcome);
    }
    assertEquals(Map.of(true, Outcome.REJECTED, false, Outcome.APPLIED), outcomesByHasReplica);
  }

  @Test
  void defaultLimitIsHalfOfMembersShareOfHost() {
    try (CounterCluster grid =
        new CounterCluster(1, 3, config -> config.setLocalCopy(LocalCopy.PRIVATE))) {
      SimulatedProcess process = grid.getPrimary();
      process.getMemory().setHostBytes(120 * MIB);
      assertEquals(60 * MIB, getStatistic(process, "row_memory_limit_bytes"));
      grid.addVoterProcesses();
      // The two share what their rows leave, and the replicas have a few system rows.
      assertEquals(
          30 * MIB,
          getStatistic(process, "row_memory_limit_bytes"),
          getStatistic(process, "row_memory_bytes") / 2.0 + 1);
    }
  }

  @Test
  void sharedCopyCountsInEachMemberButOnceInTheBudgetOfItsHost() {
    try (CounterCluster grid = new CounterCluster(1, 3, config -> config.setStandbyCopy(false))) {
      SimulatedHost host = grid.cluster.addHost(4);
      grid.cluster.startAll();
      host.getProcesses().forEach(process -> process.getMemory().setHostBytes(120 * MIB));
      grid.cluster.runFor(Duration.ofSeconds(3));
      long emptyFreeBytes = sumFreeRowBytes(host);
      SimulatedProcess primary = grid.getPrimary();
      for (int key = 2; key < 202; key++) {
        grid.submitWrite(primary, key, new CounterCluster.Counter(0, "x".repeat(10_000)));
        grid.cluster.runFor(Duration.ofMillis(2));
      }
      grid.cluster.runFor(Duration.ofSeconds(2));

      long heldBytes = 0;
      long copyBytes = Long.MAX_VALUE;
      for (SimulatedProcess process : host.getProcesses()) {
        heldBytes += getStatistic(process, "row_memory_bytes");
        copyBytes = Math.min(copyBytes, getStatistic(process, "row_memory_bytes"));
      }
      assertTrue(copyBytes > 2_000_000);
      assertEquals(heldBytes - 3 * copyBytes, emptyFreeBytes - sumFreeRowBytes(host), MIB / 2.0);
    }
  }

  @Test
  void defaultLimitExcludesOverheadOfEveryProcessOfHost() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.addVoterProcesses();
      List<SimulatedProcess> processes = grid.getPrimary().getHost().getProcesses();
      for (SimulatedProcess process : processes) {
        process.getMemory().setHostBytes(200 * MIB);
        process.getMemory().setResidentBytes(60 * MIB);
      }
      grid.cluster.runFor(Duration.ofMillis(1500));

      assertEquals(20 * MIB, getStatistic(processes.getFirst(), "row_memory_limit_bytes"), MIB);
    }
  }

  @Test
  void defaultLimitInContainerExcludesLargerOfMaximumHeapAndResidentMemory() {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess owner = grid.getPrimary();
      owner.getMemory().setContainerBytes(200 * MIB);
      owner.getMemory().setReservedBytes(100 * MIB);
      grid.cluster.runFor(Duration.ofMillis(200));
      assertEquals(50 * MIB, getStatistic(owner, "row_memory_limit_bytes"));

      owner.getMemory().setResidentBytes(180 * MIB);
      grid.cluster.runFor(Duration.ofMillis(200));
      assertEquals(10 * MIB, getStatistic(owner, "row_memory_limit_bytes"), MIB);
    }
  }

  @Test
  void membersOfOneCgroupShareHalfOfItsLimit() {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.addVoterProcesses();
      List<SimulatedProcess> processes = grid.getPrimary().getHost().getProcesses();
      processes.forEach(process -> process.getMemory().setContainerBytes(200 * MIB));
      grid.cluster.runFor(Duration.ofMillis(1500));

      long limitBytes =
          processes.stream()
              .mapToLong(member -> getStatistic(member, "row_memory_limit_bytes"))
              .sum();
      assertTrue(limitBytes <= 101 * MIB, "limitBytes=" + limitBytes);
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 80", "320, 60"})
  void membersInSeparateCgroupsShareOnlyLimitOfTheirParent(long parentMib, long expectedMib) {
    try (CounterCluster grid = new CounterCluster(3)) {
      grid.addVoterProcesses();
      List<SimulatedProcess> processes = grid.getPrimary().getHost().getProcesses();
      for (SimulatedProcess process : processes) {
        Cgroup leaf = new Cgroup(2 + processes.indexOf(process), 200 * MIB);
        process.getMemory().setCgroups(List.of(leaf, new Cgroup(1, parentMib * MIB)));
        process.getMemory().setResidentBytes(40 * MIB);
      }
      grid.cluster.runFor(Duration.ofMillis(1500));

      for (SimulatedProcess process : processes) {
        assertEquals(expectedMib * MIB, getStatistic(process, "row_memory_limit_bytes"), MIB);
      }
    }
  }

  /** At 160 MiB, the limit is the minimum of 1/32 of the cgroup. At 140 MiB, it is above that. */
  @ParameterizedTest
  @CsvSource({"160, 5", "140, 10"})
  void clientThatJoinsCgroupWithFreeMemoryLeavesLimitOfOwner(long reservedMib, long expectedMib) {
    try (CounterCluster grid = new CounterCluster(3)) {
      SimulatedProcess owner = grid.getPrimary();
      owner.getMemory().setContainerBytes(160 * MIB);
      owner.getMemory().setReservedBytes(reservedMib * MIB);
      CounterCluster.Counter value = new CounterCluster.Counter(0, "x".repeat(10_000));
      for (int key = 2; key < 182; key++) {
        grid.submitWrite(owner, key, value);
        grid.cluster.runFor(Duration.ofMillis(2));
      }
      assertEquals(expectedMib * MIB, getStatistic(owner, "row_memory_limit_bytes"));

      SimulatedProcess client = owner.getHost().addProcess();
      client.getMemory().setContainerBytes(160 * MIB);
      client.getMemory().setResidentBytes(20 * MIB);
      grid.cluster.startAll();
      grid.cluster.runFor(Duration.ofSeconds(3));

      assertEquals(expectedMib * MIB, getStatistic(owner, "row_memory_limit_bytes"));
      assertEquals(
          Outcome.APPLIED, owner.getClient().write(182, CounterCluster.newRow()).outcome());
    }
  }

  @Test
  void processWithoutRowsLeavesNeighborWhatItUses() {
    try (SimulatedCluster shared =
        new SimulatedCluster(
            1, (_, builder) -> builder.addTable(UNCOPIED).setLocalCopy(LocalCopy.PRIVATE))) {
      IntStream.range(0, 3).forEach(_ -> shared.addHost(1));
      shared.startAll();
      SimulatedProcess owner = shared.getProcesses().getFirst();
      owner.getMemory().setHostBytes(2 * MIB);
      Row<Blob> row = UNCOPIED.newRow();
      row.set(new Blob(new byte[ROW_LENGTH]));
      int key = 0;
      while (getStatistic(owner, "row_memory_bytes") < 0.65 * MIB) {
        assertEquals(Outcome.APPLIED, owner.getClient().write(key, row.setKey(key++)).outcome());
      }
      SimulatedProcess newcomer = owner.getHost().addProcess();
      newcomer.getMemory().setHostBytes(2 * MIB);
      shared.startAll();
      shared.runFor(Duration.ofSeconds(1));

      assertEquals(Outcome.APPLIED, owner.getClient().write(key, row.setKey(key)).outcome());
      shared.runFor(Duration.ofMillis(500));
      // An expiry mark follows that write. The limits lag by its size until both have sampled it.
      for (int step = 0; step < 5; step++) {
        long usedBytes = getStatistic(owner, "row_memory_bytes");
        shared.runFor(Duration.ofMillis(500));
        long growthBytes = getStatistic(owner, "row_memory_bytes") - usedBytes;
        long limitSum =
            getStatistic(owner, "row_memory_limit_bytes")
                + getStatistic(newcomer, "row_memory_limit_bytes");
        assertEquals(MIB, limitSum, 2.0 + growthBytes);
      }
    }
  }

  @Test
  void restartsWithEveryRowUnderLowerLimit() {
    startHosts(3, 4 * MIB);
    int rowCount = fillTable(COPIED, 0);
    cluster.getProcesses().forEach(SimulatedProcess::kill);
    cluster.getProcesses().forEach(process -> limitsByProcess.put(process, MIB));
    cluster.startAll();
    cluster.runFor(Duration.ofMillis(200));

    IntStream.range(0, rowCount)
        .forEach(key -> assertEquals(ReadStatus.PRESENT, read(COPIED, key)));
    assertRejected(put(COPIED, rowCount, 1));
    deleteRows(COPIED, rowCount);
    assertEquals(Outcome.APPLIED, put(COPIED, rowCount, 1).outcome());
    cluster.runFor(Duration.ofMillis(35)); // A backup applies a delete up to 50 ms late.
    cluster
        .getProcesses()
        .forEach(process -> assertTrue(getStatistic(process, "row_memory_bytes") < 20_000));
  }

  @Test
  void memberWithoutReplicasWarnsAndThenFailsInsteadOfStoppingInserts() {
    startHosts(3, 100 * MIB);
    SimulatedProcess reader = cluster.getHosts().getFirst().addProcess();
    limitsByProcess.put(reader, MIB);
    ownershipByProcess.put(reader, false);
    privateCopyProcess = reader; // A shared copy would pass to a sibling instead.
    cluster.startAll();
    IntStream.range(0, 170)
        .forEach(key -> assertEquals(Outcome.APPLIED, put(COPIED, key, ROW_LENGTH).outcome()));
    assertEquals(List.of(Severity.WARNING), getSeverities(reader));

    AssertionError failure = assertThrows(AssertionError.class, () -> fillTable(COPIED, 170));
    assertTrue(
        failure
            .getMessage()
            .contains(
                reader
                    + " threw io.stategrid.GridException: rows take 1.5MiB of max_row_memory=1MiB,"
                    + " so this member stops"),
        failure.getMessage());
  }

  @Test
  void writerWithoutReplicasPassesSharedCopyToSiblingInsteadOfFailing() {
    startHosts(3, 100 * MIB);
    SimulatedProcess writer = cluster.getHosts().getFirst().addProcess();
    limitsByProcess.put(writer, MIB);
    ownershipByProcess.put(writer, false);
    cluster.startAll();
    cluster.runUntil(() -> writer.getNode().getHostCopy().isHostWriter(), TIMEOUT);

    for (int key = 0; key < 400; key++) {
      assertEquals(Outcome.APPLIED, put(COPIED, key, ROW_LENGTH).outcome());
      cluster.runFor(Duration.ofMillis(10));
    }

    assertFalse(writer.getNode().getHostCopy().isHostWriter());
    for (long key = 0; key < 400; key++) {
      assertEquals(ReadStatus.PRESENT, writer.getClient().read(key, COPIED.newRow().setKey(key)));
    }
  }

  @Test
  void removesExpiredRowsAsFastAsBatchesWriteThemAndWhenIdle() {
    startHosts(3, 100 * MIB);
    long idleBytes = getMaxStatistic("row_memory_bytes");
    long startNs = cluster.getScheduler().getNowNs();
    long peakBytes = 0;
    int batchCount = 200;
    for (int batch = 0; batch < batchCount; batch++) {
      assertEquals(
          Outcome.APPLIED,
          getClient().update(RUN_BATCH, 1, new Batch(batch * 1000L, 1000, 0)).outcome());
      cluster.runFor(Duration.ofMillis(10));
      peakBytes = Math.max(peakBytes, getMaxStatistic("row_memory_bytes"));
    }
    double liveRowCount = batchCount * 1000 * 200e6 / (cluster.getScheduler().getNowNs() - startNs);
    assertTrue(
        peakBytes < 1.6 * liveRowCount * 70,
        "peakBytes=" + peakBytes + " liveRowCount=" + liveRowCount);

    cluster.runFor(Duration.ofSeconds(1));
    assertEquals(idleBytes, getMaxStatistic("row_memory_bytes"), 10_000.0);
  }

  @Test
  void restartLoadsNoExpiredRows() {
    SimulatedProcess process = startHosts(3, 100 * MIB);
    long idleBytes = getMaxStatistic("row_memory_bytes");
    for (int batch = 0; batch < 3; batch++) {
      getClient().update(RUN_BATCH, 1, new Batch(batch * 200L, 200, 0));
    }
    cluster.runFor(Duration.ofMillis(300));

    process.kill();
    process.start();

    assertEquals(idleBytes, process.getNode().getRowBytes(), 10_000.0);
  }

  @Test
  void replicaThatReloadsCountsOnce() {
    startHosts(3, 100 * MIB);
    Row<Blob> row = UNCOPIED.newRow();
    row.set(new Blob(new byte[ROW_LENGTH]));
    IntStream.range(0, 100).forEach(key -> getClient().write(1, row.setKey(key)));
    SimulatedProcess primary = cluster.findPrimary(getClient().getPartitionId(1));
    long rowBytes = primary.getNode().getRowBytes();

    // The primary appends an entry that never commits, so its log diverges.
    var isolation =
        cluster.getNetwork().dropPackets(packet -> packet.crossesBoundaryOf(primary.getHost()));
    var _ = primary.getClient().writeAsync(1, row.setKey(0));
    cluster.runFor(Duration.ofMillis(300));
    // Its successor's log tail then loses their common position, so no patch is possible.
    SimulatedProcess successor = cluster.findPrimary(getClient().getPartitionId(1));
    IntStream.range(0, 400).forEach(key -> successor.getClient().write(1, row.setKey(key % 100)));
    isolation.remove();

    cluster.runUntil(
        () -> {
          assertEquals(rowBytes, primary.getNode().getRowBytes(), 20_000.0);
          return getStatistic(primary, "replica_snapshots") > 0 && cluster.isHealthy();
        },
        TIMEOUT);
  }

  @Test
  void freesResultsOfBurstThatNoRequestFollows() {
    startHosts(3, 100 * MIB);
    submitBurst(4000);
    cluster.runFor(Duration.ofMillis(100));
    assertTrue(
        getMaxStatistic("result_memory_bytes") < 20_000,
        "result_memory_bytes=" + getMaxStatistic("result_memory_bytes"));
  }

  @Test
  void shrinksRecordsAfterBurstThatShortCallsFollow() {
    startHosts(4, 100 * MIB);
    for (int resultLength : new int[] {4000, 100}) {
      submitBurst(resultLength);
      assertEquals(Outcome.APPLIED, getClient().update(RUN_BATCH, 1, new Batch(0, 0, 1)).outcome());
    }
    assertTrue(getMaxStatistic("result_memory_bytes") > 20_000);
    cluster.runFor(Duration.ofSeconds(5));
    assertTrue(
        getMaxStatistic("result_memory_bytes") < 20_000,
        "result_memory_bytes=" + getMaxStatistic("result_memory_bytes"));
  }

  private static void runBatch(
      ProcessorContext context, Value<Batch> arguments, Value<Blob> result) {
    Batch batch = arguments.get();
    for (int i = 0; i < batch.rowCount(); i++) {
      context.getRow(EXPIRING, batch.firstKey() + i).set(new Blob(new byte[1]));
    }
    result.set(new Blob(new byte[batch.resultLength()]));
  }

  private static List<Severity> getSeverities(SimulatedProcess process) {
    return process.getNode().getStatistics().problems().stream()
        .filter(problem -> problem.kind() == MemberProblem.Kind.ROW_MEMORY_FULL)
        .map(MemberProblem::severity)
        .toList();
  }

  private static void assertRejected(UpdateResult<?> result) {
    assertEquals(Outcome.REJECTED, result.outcome());
    assertTrue(result.error().contains("has reached its max_row_memory"), result.error());
  }

  /** Returns the last process, which has the limit {@code lastLimitBytes}. */
  private SimulatedProcess startHosts(int hostCount, long lastLimitBytes) {
    IntStream.range(0, hostCount).forEach(_ -> cluster.addHost(1));
    SimulatedProcess last = cluster.getProcesses().getLast();
    limitsByProcess.put(last, lastLimitBytes);
    cluster.startAll();
    return last;
  }

  private int fillTable(Table<Blob> table, int firstKey) {
    return fillTable(table, firstKey, Duration.ZERO);
  }

  /** Inserts from {@code firstKey} on, and returns the first key that is rejected. */
  private int fillTable(Table<Blob> table, int firstKey, Duration interval) {
    for (int key = firstKey; key < 1000; key++) {
      UpdateResult<Void> result = put(table, key, ROW_LENGTH);
      if (result.outcome() != Outcome.APPLIED) {
        assertRejected(result);
        return key;
      }
      cluster.runFor(interval);
    }
    throw new IllegalStateException("no insert was rejected");
  }

  private void deleteRows(Table<Blob> table, int rowCount) {
    for (long key = 0; key < rowCount; key++) {
      assertEquals(Outcome.APPLIED, getClient().write(key, table.newRow().setKey(key)).outcome());
    }
    cluster.runFor(Duration.ofMillis(20));
  }

  private void submitBurst(int resultLength) {
    var calls =
        IntStream.range(0, 250)
            .mapToObj(_ -> getClient().updateAsync(RUN_BATCH, 1, new Batch(0, 0, resultLength)))
            .toList();
    cluster.runUntil(() -> calls.getLast().isDone(), TIMEOUT);
    calls.forEach(call -> assertEquals(resultLength, call.join().value().content().length));
  }

  private UpdateResult<Void> put(Table<Blob> table, long key, int length) {
    Row<Blob> row = table.newRow().setKey(key);
    row.set(new Blob(new byte[length]));
    return getClient().write(key, row);
  }

  private ReadStatus read(Table<Blob> table, long key) {
    return getClient().read(key, table.newRow().setKey(key));
  }

  private long getMaxStatistic(String name) {
    return cluster.getRunningProcesses().stream()
        .mapToLong(process -> getStatistic(process, name))
        .max()
        .orElseThrow();
  }

  private SimulatedClient getClient() {
    return cluster.getProcesses().getFirst().getClient();
  }

  private static long sumFreeRowBytes(SimulatedHost host) {
    return host.getProcesses().stream()
        .mapToLong(process ->
            getStatistic(process, "row_memory_limit_bytes")
                - getStatistic(process, "row_memory_bytes"))
        .sum();
  }
}

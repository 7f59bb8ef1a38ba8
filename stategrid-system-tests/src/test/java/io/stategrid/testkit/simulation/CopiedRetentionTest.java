package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.catalog.CatalogChange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row of a copied table with a retention can expire late, but never early, and never returns. */
@Timeout(120)
class CopiedRetentionTest {
  public record Session(long sequence) {}

  private static final int KEY_COUNT = 24;
  private static final int BATCH_SIZE = 1000;
  private static final long STALENESS_NS = 1_000_000;
  private static final Duration RETENTION = Duration.ofMillis(150);
  private static final Table<Session> SESSIONS = Table.of("sessions", Session.class, RETENTION);
  private static final Processor<Session, Session> INSERT_BATCH =
      Processor.of(
          "insert_batch",
          1,
          Session.class,
          Session.class,
          (context, arguments, _) -> {
            for (int index = 0; index < BATCH_SIZE; index++) {
              context
                  .getRow(SESSIONS, arguments.get().sequence() * BATCH_SIZE + index)
                  .set(arguments.get());
            }
          });

  /** What the clients know of one row. Its writes have rising sequences, and do not overlap. */
  private static final class RowHistory {
    final Map<Long, Long> submissionTimesNs = new HashMap<>();
    long sequence;
    boolean isWriting;
    long acknowledgedSequence;
    long acknowledgementTimeNs;

    /** The newest write that a read has found expired, and when it first did. */
    long expiredSequence;

    long expiryTimeNs;
  }

  private final List<RowHistory> histories =
      IntStream.range(0, KEY_COUNT).mapToObj(_ -> new RowHistory()).toList();
  private int expiryCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void expiresEachWriteOnceInEveryCopyThroughCrashesPausesAndPacketLoss(long seed) {
    try (SimulatedCluster cluster = startCluster(seed, 4)) {
      RandomGenerator random = cluster.splitRandom();
      cluster
          .getNetwork()
          .setConditions(new NetworkConditions(30_000, 100_000, 0.01, 0.01, 0.02, 1_000_000));
      SimulatedProcess writer = cluster.getProcesses().getFirst();
      for (int round = 0; round < 6; round++) {
        SimulatedProcess victim = cluster.getProcesses().get(1 + random.nextInt(3));
        if (random.nextBoolean()) {
          victim.kill();
        } else {
          victim.pause(300_000_000);
        }
        for (int step = 0; step < 500; step++) {
          if (random.nextInt(8) == 0) {
            submitWrite(cluster, writer, random.nextInt(KEY_COUNT));
          }
          checkReads(cluster);
          cluster.runFor(Duration.ofMillis(1));
        }
        cluster.startAll();
      }
      cluster.runFor(RETENTION.multipliedBy(2));

      assertTrue(expiryCount > 50, "expiryCount=" + expiryCount);
      for (SimulatedProcess process : cluster.getProcesses()) {
        for (int key = 0; key < KEY_COUNT; key++) {
          assertEquals(
              ReadStatus.ABSENT, process.getClient().read(key, SESSIONS.newRow().setKey(key)));
        }
      }
    }
  }

  @Test
  void keepsUpWithInsertsBeyondItsSteadyRate() {
    // Each of 60 partitions earns 3,000 deletes a second, and this one gets 200,000 inserts.
    try (SimulatedCluster cluster = startCluster(1, 60)) {
      SimulatedProcess writer = cluster.getProcesses().getFirst();
      int batchCount = 100;
      for (int batch = 0; batch < batchCount; batch++) {
        var _ = writer.getClient().updateAsync(INSERT_BATCH, 1, new Session(batch));
        cluster.runFor(Duration.ofMillis(5));
      }
      assertEquals(
          Outcome.APPLIED,
          writer.getClient().update(INSERT_BATCH, 1, new Session(batchCount)).outcome());

      // A retention holds 30 batches.
      long rowCount = (batchCount + 1L) * BATCH_SIZE - countDeletes(cluster);
      assertTrue(rowCount > 25 * BATCH_SIZE && rowCount < 50 * BATCH_SIZE, "rowCount=" + rowCount);

      // Without inserts, the remaining rows expire at the steady rate.
      cluster.runFor(RETENTION.multipliedBy(2));
      long deleteCount = countDeletes(cluster);
      cluster.runFor(Duration.ofMillis(200));
      deleteCount = countDeletes(cluster) - deleteCount;
      assertTrue(deleteCount > 100 && deleteCount <= 620, "deleteCount=" + deleteCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lengthenedRetentionKeepsRowsThatWereDueButPresent(boolean hasFailover) {
    // This partition earns 3,000 deletes a second, so its rows stay due for seconds.
    try (SimulatedCluster cluster = startCluster(1, 60)) {
      SimulatedProcess primary =
          cluster.findPrimary(cluster.getProcesses().getFirst().getClient().getPartitionId(1));
      for (int batch = 0; batch < 10; batch++) {
        primary.getClient().update(INSERT_BATCH, 1, new Session(batch));
      }
      cluster.runUntil(() -> countDeletes(cluster) > 0, CounterCluster.TIMEOUT);

      CatalogChanges.applyChange(
          cluster, CatalogChange.setRetention("sessions", Duration.ofHours(1)));
      cluster.runFor(Duration.ofMillis(50));
      long deleteCount = countDeletes(cluster);
      if (hasFailover) {
        primary.pause(1_000_000_000);
      }
      cluster.runFor(Duration.ofSeconds(2));

      assertTrue(deleteCount < 5 * BATCH_SIZE, "deleteCount=" + deleteCount);
      assertEquals(deleteCount, countDeletes(cluster));
    }
  }

  private static SimulatedCluster startCluster(long seed, int partitionCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            seed,
            (_, builder) ->
                builder
                    .addTable(SESSIONS)
                    .addProcessor(INSERT_BATCH)
                    .setPartitionCount(partitionCount));
    IntStream.range(0, 4).forEach(_ -> cluster.addHost(1));
    cluster.startAll();
    return cluster;
  }

  private static long countDeletes(SimulatedCluster cluster) {
    return cluster.getProcesses().stream()
        .mapToLong(process -> CounterCluster.getStatistic(process, "expiry_deletes"))
        .sum();
  }

  private void submitWrite(SimulatedCluster cluster, SimulatedProcess writer, int key) {
    RowHistory history = histories.get(key);
    if (history.isWriting) {
      return;
    }
    history.isWriting = true;
    history.submissionTimesNs.put(++history.sequence, cluster.getScheduler().getNowNs());
    Row<Session> row = SESSIONS.newRow().setKey(key);
    row.set(new Session(history.sequence));
    var _ =
        writer
            .getClient()
            .writeAsync(key, row)
            .thenAccept(result -> {
              if (result.outcome() == Outcome.APPLIED) {
                history.isWriting = false;
                history.acknowledgedSequence = history.sequence;
                history.acknowledgementTimeNs = cluster.getScheduler().getNowNs();
              }
            });
  }

  private void checkReads(SimulatedCluster cluster) {
    Row<Session> row = SESSIONS.newRow();
    for (SimulatedProcess process : cluster.getRunningProcesses()) {
      for (int key = 0; key < KEY_COUNT; key++) {
        RowHistory history = histories.get(key);
        long startNs = cluster.getScheduler().getNowNs();
        ReadStatus status = process.getClient().tryRead(key, row.setKey(key));
        String description = process + " reads key=" + key + " at " + Scheduler.formatTime(startNs);
        if (status == ReadStatus.PRESENT && startNs > history.expiryTimeNs + 2 * STALENESS_NS) {
          assertTrue(row.get().sequence() > history.expiredSequence, description + " again");
        } else if (status == ReadStatus.ABSENT
            && history.acknowledgedSequence > history.expiredSequence
            && startNs > history.acknowledgementTimeNs + STALENESS_NS) {
          long ageNs =
              startNs
                  - history.submissionTimesNs.getOrDefault(history.acknowledgedSequence, startNs);
          assertTrue(ageNs >= RETENTION.toNanos(), description + " as absent at ageNs=" + ageNs);
          history.expiredSequence = history.acknowledgedSequence;
          history.expiryTimeNs = startNs;
          expiryCount++;
        }
      }
    }
  }
}

package io.stategrid.testkit.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ChangeListener;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.listener.PartitionScan;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A scan or a snapshot that takes longer than the copy keeps old versions still finishes, in a
 * process that only maps the copy.
 */
final class LongScanTest {
  record Item(long step, String padding) {}

  record Step(long number) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int ROW_COUNT = 2000;
  private static final int ROWS_PER_STEP = 40;
  private static final Table<Item> ITEMS = Table.of("items", Item.class);
  private static final String PADDING = "x".repeat(500);

  /** Inserts rows, and once there are enough, also rewrites and deletes older ones. */
  private static final Processor<Step, Step> ADVANCE =
      Processor.of(
          "advance",
          1,
          Step.class,
          Step.class,
          (context, arguments, _) ->
              listWrites(arguments.get().number())
                  .forEach((key, step) -> {
                    if (step < 0) {
                      context.getRow(ITEMS, key).delete();
                    } else {
                      context.getRow(ITEMS, key).set(new Item(step, PADDING));
                    }
                  }));

  /** The step that last wrote each row. */
  private final Map<Long, Long> expectedRows = new HashMap<>();

  /** The rows after each step. */
  private final List<Map<Long, Long>> history = new ArrayList<>();

  private SimulatedCluster cluster;

  private SimulatedProcess writer;
  private SimulatedProcess member;
  private long stepCount;
  private int stepsPerProgress;

  @BeforeEach
  void loadRows() {
    cluster =
        new SimulatedCluster(
            1,
            (process, builder) ->
                builder
                    .setOwnPartitions(process.equals(process.getHost().getProcesses().getFirst()))
                    .setStandbyCopy(false)
                    .addTable(ITEMS)
                    .addProcessor(ADVANCE)
                    .setReleaseDelay(Duration.ofMillis(5))
                    .setPartitionCount(1)
                    .setInitialHostCount(1)
                    .setRequiredBackups(0));
    List<SimulatedProcess> siblings = cluster.addHost(3).getProcesses().subList(1, 3);
    cluster.startAll();
    cluster.runUntil(
        () -> siblings.stream().anyMatch(each -> each.getNode().getHostCopy().isHostWriter()),
        TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    int writerIndex = siblings.getFirst().getNode().getHostCopy().isHostWriter() ? 0 : 1;
    writer = siblings.get(writerIndex);
    member = siblings.get(1 - writerIndex);
    assertTrue(writer.getNode().getHostCopy().isHostWriter());
    assertFalse(member.getNode().getHostCopy().isWriting());
    runSteps(ROW_COUNT / ROWS_PER_STEP);
    cluster.runFor(Duration.ofMillis(10));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void slowScanOfIdlePartitionSucceeds() {
    try (PartitionScan scan = createScan(() -> cluster.runFor(Duration.ofMillis(200)))) {
      assertEquals(expectedRows, collectRows(scan.tryComplete()));
    }
  }

  @Test
  void slowScanOfBusyPartitionReturnsOneRecentVersion() {
    long firstStep = stepCount - 1;
    Runnable delay =
        () -> {
          runSteps(3);
          cluster.runFor(Duration.ofMillis(200));
        };
    try (PartitionScan scan = createScan(delay)) {
      assertNull(scan.tryComplete());
      assertEquals(1, scan.getPassCount());

      assertTrue(history.indexOf(collectRows(completeScan(scan))) > firstStep);
      assertEquals(2, scan.getPassCount());
    }
  }

  @Test
  void slowScanEndsAlthoughTheWriterDies() {
    try (PartitionScan scan = createScan(() -> runSteps(stepsPerProgress))) {
      stepsPerProgress = 10;
      assertNull(scan.tryComplete());
      stepsPerProgress = 1;
      writer.kill();
      long firstStep = stepCount - 1;
      assertTrue(history.indexOf(collectRows(completeScan(scan))) > firstStep);
    }
  }

  @Test
  void fuzzyScanIsNotReturnedBeforeTheReleaseOfItsRows() {
    try (PartitionScan scan = createScan(() -> runSteps(stepsPerProgress))) {
      stepsPerProgress = 10;
      assertNull(scan.tryComplete());
      stepsPerProgress = 0;
      cluster.runFor(Duration.ofMillis(20)); // The scan's subscription has its snapshot message.

      PartitionView view = member.getNode().getLocalReader().openView(0);
      long version = view.getAppliedIndex();
      var _ = member.getClient().updateAsync(ADVANCE, 0, new Step(stepCount));
      cluster.runUntil(() -> view.getAppliedIndex() > version, TIMEOUT);
      assertNull(scan.tryComplete());
      assertEquals(2, scan.getPassCount());

      recordStep();
      assertEquals(expectedRows, collectRows(completeScan(scan)));
      assertTrue(view.getAppliedReleaseTimeNs() <= view.getReleasedTimeNs());
    }
  }

  @Test
  void abortedScanLeavesNoSubscription() {
    try (PartitionScan scan = createScan(() -> runSteps(10))) {
      assertNull(scan.tryComplete());
      cluster.runFor(Duration.ofMillis(20));
      assertTrue(member.getNode().getListenerAgent().hasSubscriptions());
    }
    cluster.runFor(Duration.ofMillis(1));
    assertFalse(member.getNode().getListenerAgent().hasSubscriptions());
  }

  @Test
  void changesDuringSlowSnapshotDoNotOverflowSmallerBuffer() {
    Map<Long, Long> rows = new HashMap<>();
    ChangeListener<Item> listener =
        new ChangeListener<>() {
          @Override
          public void onSnapshotRow(long routingKey, Row<Item> row) {
            assertNull(rows.put(row.getLongKey(), row.get().step()));
            if (rows.size() % 50 == 0) {
              runSteps(1); // In all, over twice the buffer's size.
            }
          }

          @Override
          public void onChange(long routingKey, Row<Item> row) {
            rows.compute(row.getLongKey(), (_, _) -> row.exists() ? row.get().step() : null);
          }

          @Override
          public void onOverflow(int partitionId) {
            throw new AssertionError("partitionId=" + partitionId + " has overflowed");
          }
        };
    Subscription<Item> subscription =
        member
            .getNode()
            .getListenerAgent()
            .subscribe(ITEMS, OptionalLong.empty(), Subscription.MIN_BUFFER_SIZE);
    for (int i = 0; i < 20; i++) {
      runSteps(1);
      cluster.runFor(Duration.ofMillis(5));
      subscription.poll(listener);
    }
    assertTrue(subscription.hasAllSnapshots());
    assertEquals(expectedRows, rows);
  }

  /** Returns the step for each key that a step writes, or -1 for a delete. */
  private static Map<Long, Long> listWrites(long step) {
    Map<Long, Long> writes = new HashMap<>();
    for (long key = step * ROWS_PER_STEP; key < (step + 1) * ROWS_PER_STEP; key++) {
      writes.put(key, step);
      if (key >= ROW_COUNT) {
        writes.put(key - ROW_COUNT, -1L);
        if (key % 2 == 0) {
          writes.put(key - ROW_COUNT / 2, step);
        }
      }
    }
    return writes;
  }

  private void runSteps(int count) {
    for (int i = 0; i < count; i++) {
      assertEquals(
          Outcome.APPLIED, member.getClient().update(ADVANCE, 0, new Step(stepCount)).outcome());
      recordStep();
    }
  }

  private void recordStep() {
    expectedRows.putAll(listWrites(stepCount++));
    expectedRows.values().removeIf(step -> step < 0);
    history.add(Map.copyOf(expectedRows));
  }

  private PartitionScan createScan(Runnable delay) {
    return member
        .getNode()
        .getListenerAgent()
        .startScan(0, OptionalLong.empty(), List.of(ITEMS), delay);
  }

  private ScanResult completeScan(PartitionScan scan) {
    for (int i = 0; i < 100_000 && scan.tryComplete() == null; i++) {
      cluster.runFor(Duration.ofNanos(100_000));
    }
    return scan.tryComplete();
  }

  private static Map<Long, Long> collectRows(ScanResult result) {
    assertNotNull(result);
    Map<Long, Long> rows = new HashMap<>();
    result.forEachRow(ITEMS, (_, row) -> assertNull(rows.put(row.getLongKey(), row.get().step())));
    return rows;
  }
}

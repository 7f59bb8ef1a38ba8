package io.stategrid.testkit.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
import io.stategrid.internal.stream.CopyScan;
import io.stategrid.internal.stream.PinnedVersion;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scan or a snapshot that takes longer than the copy keeps old versions still finishes. */
final class LongScanTest {
  record Item(long step, String padding) {}

  record Step(long number) {}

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

  private SimulatedCluster cluster;
  private SimulatedProcess member;
  private long stepCount;

  @BeforeEach
  void loadRows() {
    cluster =
        new SimulatedCluster(
            1,
            (_, builder) ->
                builder
                    .addTable(ITEMS)
                    .addProcessor(ADVANCE)
                    .setReleaseDelay(Duration.ofMillis(5))
                    .setPartitionCount(1)
                    .setInitialHostCount(1)
                    .setRequiredBackups(0));
    member = cluster.addHost(1).getProcesses().getFirst();
    cluster.startAll();
    runSteps(ROW_COUNT / ROWS_PER_STEP);
    cluster.runFor(Duration.ofMillis(10));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void slowScanOfIdlePartitionSucceeds() {
    assertEquals(
        expectedRows,
        collectRows(createScan(() -> cluster.runFor(Duration.ofMillis(200))).tryFreshScan(null)));
  }

  @Test
  void slowScanOfBusyPartitionReturnsThePinnedVersion() {
    CopyScan scan =
        createScan(() -> {
          runSteps(3);
          cluster.runFor(Duration.ofMillis(200));
        });
    assertNull(scan.tryFreshScan(null));
    assertTrue(scan.hasVisitedRows());

    Map<Long, Long> pinnedRows = Map.copyOf(expectedRows);
    assertEquals(pinnedRows, collectRows(scan.tryFreshScan(pinVersion())));
  }

  @Test
  void pinnedVersionIsNotReturnedBeforeItsRelease() {
    long version = member.getNode().getCopy(0).getLastIndex();
    var _ = member.getClient().updateAsync(ADVANCE, 0, new Step(stepCount));
    cluster.runUntil(
        () -> member.getNode().getCopy(0).getLastIndex() > version, Duration.ofSeconds(1));
    assertNull(createScan(() -> {}).tryScan(pinVersion()));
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
    for (int i = 0; i < count; i++, stepCount++) {
      assertEquals(
          Outcome.APPLIED, member.getClient().update(ADVANCE, 0, new Step(stepCount)).outcome());
      expectedRows.putAll(listWrites(stepCount));
      expectedRows.values().removeIf(step -> step < 0);
    }
  }

  private CopyScan createScan(Runnable delay) {
    return new CopyScan(
        member.getNode().getLocalReader(),
        0,
        OptionalLong.empty(),
        List.of(ITEMS),
        () -> delay.run());
  }

  private PinnedVersion pinVersion() {
    return member.getNode().getCopy(0).pinVersion(OptionalLong.empty(), List.of(ITEMS));
  }

  private static Map<Long, Long> collectRows(ScanResult result) {
    assertNotNull(result);
    Map<Long, Long> rows = new HashMap<>();
    result.forEachRow(ITEMS, (_, row) -> assertNull(rows.put(row.getLongKey(), row.get().step())));
    return rows;
  }
}

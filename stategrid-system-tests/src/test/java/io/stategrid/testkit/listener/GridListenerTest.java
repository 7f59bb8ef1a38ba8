package io.stategrid.testkit.listener;

import static io.stategrid.Subscription.MIN_BUFFER_SIZE;
import static io.stategrid.testkit.listener.Ledger.APPEND;
import static io.stategrid.testkit.listener.Ledger.ENTRIES;
import static io.stategrid.testkit.listener.Ledger.TOTALS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.ScanResult;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.VersionToken;
import io.stategrid.testkit.cluster.TestCluster;
import io.stategrid.testkit.listener.Ledger.Entry;
import io.stategrid.testkit.listener.Ledger.Padding;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Subscriptions, scans and version tokens through the public API, on real threads and sockets. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class GridListenerTest {
  private static final Table<Entry> REPLICAS_ONLY = Table.ofReplicasOnly("hidden", Entry.class);
  private static final int ROUTING_KEY_COUNT = 50;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        TestCluster.start(
            directory,
            3,
            builder ->
                builder
                    .addTable(ENTRIES)
                    .addTable(TOTALS)
                    .addTable(REPLICAS_ONLY)
                    .addProcessor(APPEND));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void subscriptionsThatStartUnderLoadFollowEveryChangeThroughACrash() {
    int primaryIndex = cluster.findPrimaryIndex(0);
    Grid grid = cluster.getMember((primaryIndex + 1) % 3);
    int roundCount = 200;
    CompletableFuture<Void> load = startLoad(cluster.getMember((primaryIndex + 2) % 3), roundCount);
    LedgerMirror keyMirror = subscribeToKey(grid, 0);
    pollUntil(keyMirror, () -> keyMirror.getCount(0) > 10);
    LedgerMirror tableMirror =
        new LedgerMirror(
            grid.subscribeToTable(ENTRIES, 8 << 20), grid::getPartitionId, OptionalLong.empty());
    pollUntil(tableMirror, tableMirror.subscription::hasAllSnapshots);
    cluster.crash(primaryIndex);

    long[] expectedCounts = new long[ROUTING_KEY_COUNT];
    Arrays.fill(expectedCounts, roundCount);
    load.join();
    for (LedgerMirror mirror : List.of(tableMirror, keyMirror)) {
      pollUntil(mirror, () -> mirror.hasCounts(expectedCounts));
      assertEquals(0, mirror.overflowCount);
    }
    assertEquals(Set.of(0L), keyMirror.getRoutingKeys());
  }

  @Test
  void scansSeeOneVersionOfSeveralTablesUnderLoad() {
    Grid grid = cluster.getMember(0);
    int roundCount = 100;
    CompletableFuture<Void> load = startLoad(grid, roundCount);
    long previousCount = 0;
    while (previousCount < roundCount && !load.isCompletedExceptionally()) {
      ScanResult result = grid.scan(7, ENTRIES, TOTALS);
      NavigableMap<Long, Long> entries = collectRows(result, ENTRIES);
      LedgerMirror.assertConsistent(entries);
      assertEquals(entries.headMap(1L), collectRows(result, TOTALS));
      long count = entries.getOrDefault(Ledger.COUNT_KEY, 0L);
      assertTrue(count >= previousCount);
      previousCount = count;
      LockSupport.parkNanos(100_000);
    }
    load.join();
    List<Long> routingKeys = new ArrayList<>();
    grid.scanTable(
        TOTALS,
        (routingKey, row) -> {
          assertEquals(roundCount, row.get().count());
          routingKeys.add(routingKey);
        });
    assertEquals(ROUTING_KEY_COUNT, routingKeys.size());
    assertEquals(ROUTING_KEY_COUNT, Set.copyOf(routingKeys).size());
  }

  @Test
  void anotherMemberReadsTheVersionOfAToken() {
    Grid reader = cluster.getMember(1);
    for (long count = 1; count <= 20; count++) {
      long version = cluster.getMember(0).put(ENTRIES, -4, "é", new Entry(count, "")).version();
      assertTrue(reader.awaitVersion(VersionToken.parse(new VersionToken(-4, version).toString())));
      assertEquals(count, reader.get(ENTRIES, -4, "é").getValueOrThrow().count());
    }
    List<String> keys = new ArrayList<>();
    reader.scan(-4, ENTRIES).forEachRow(ENTRIES, (_, row) -> keys.add(row.getStringKey()));
    assertEquals(List.of("é"), keys);
  }

  @Test
  void invalidCallsAndAClosedMemberFailAtOnce() {
    Grid grid = cluster.getMember(2);
    assertThrows(IllegalArgumentException.class, () -> grid.scan(0, REPLICAS_ONLY));
    assertThrows(IllegalArgumentException.class, () -> grid.scan(0, ENTRIES, ENTRIES));
    assertThrows(IllegalArgumentException.class, () -> grid.scanPartition(-1, ENTRIES));
    assertThrows(IllegalArgumentException.class, () -> collectRows(grid.scan(0, ENTRIES), TOTALS));
    assertThrows(IllegalArgumentException.class, () -> grid.subscribe(ENTRIES, 0, 1));
    assertThrows(IllegalArgumentException.class, () -> VersionToken.parse("v1:1:x"));

    // The mirror throws for a row with a string key.
    grid.put(ENTRIES, 1, "text", new Entry(1, ""));
    LedgerMirror failing = subscribeToKey(grid, 1);
    assertThrows(IllegalStateException.class, () -> pollUntil(failing, () -> false));
    Exception failure = assertThrows(IllegalStateException.class, failing::poll);
    assertTrue(failure.getMessage().contains("is closed"), failure.getMessage());

    LedgerMirror mirror = subscribeToKey(grid, 0);
    cluster.crash(2);
    assertThrows(GridException.class, () -> pollUntil(mirror, () -> false));
    assertThrows(GridException.class, () -> grid.scan(0, ENTRIES));
    assertFalse(grid.awaitVersion(new VersionToken(0, 1)));
  }

  private static LedgerMirror subscribeToKey(Grid grid, long routingKey) {
    Subscription<Entry> subscription = grid.subscribe(ENTRIES, routingKey, MIN_BUFFER_SIZE);
    return new LedgerMirror(subscription, grid::getPartitionId, OptionalLong.of(routingKey));
  }

  /** Updates every routing key {@code roundCount} times, on another thread. */
  private static CompletableFuture<Void> startLoad(Grid grid, int roundCount) {
    Runnable load =
        () -> {
          for (int round = 0; round < roundCount; round++) {
            IntStream.range(0, ROUTING_KEY_COUNT)
                .mapToObj(routingKey -> grid.updateAsync(APPEND, routingKey, new Padding(0)))
                .toList()
                .forEach(future -> assertEquals(Outcome.APPLIED, future.join().outcome()));
          }
        };
    return CompletableFuture.runAsync(load, Thread.ofPlatform().daemon()::start);
  }

  private static NavigableMap<Long, Long> collectRows(ScanResult result, Table<Entry> table) {
    NavigableMap<Long, Long> rows = new TreeMap<>();
    result.forEachRow(table, (_, row) -> rows.put(row.getLongKey(), row.get().count()));
    return rows;
  }

  private static void pollUntil(LedgerMirror mirror, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      mirror.poll();
      LockSupport.parkNanos(100_000);
    }
  }
}

package io.stategrid.testkit.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ChangeListener;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.testkit.listener.Ledger.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Rebuilds the {@link Ledger} from a subscription, and fails on any gap, repeat or torn state. */
final class LedgerMirror implements ChangeListener<Entry> {
  final Subscription<Entry> subscription;
  int overflowCount;
  int changeCount;

  private final LongToIntFunction partitioner;
  private final OptionalLong routingKeyFilter;
  private final Map<Long, NavigableMap<Long, Long>> ledgers = new HashMap<>();
  private final Map<Integer, Long> versions = new HashMap<>();
  private final Set<Integer> streamingPartitions = new HashSet<>();

  LedgerMirror(
      Subscription<Entry> subscription,
      LongToIntFunction partitioner,
      OptionalLong routingKeyFilter) {
    this.routingKeyFilter = routingKeyFilter;
    this.subscription = subscription;
    this.partitioner = partitioner;
  }

  /** Asserts that {@code rows}, a count by row key, is a state that the ledger has had. */
  static void assertConsistent(NavigableMap<Long, Long> rows) {
    long count = rows.getOrDefault(Ledger.COUNT_KEY, 0L);
    List<Long> expected =
        LongStream.rangeClosed(Math.max(1, count - Ledger.ITEM_COUNT + 1), count).boxed().toList();
    assertEquals(expected, List.copyOf(rows.tailMap(1L).keySet()));
  }

  void poll() {
    if (subscription.poll(this) > 0) {
      ledgers.values().forEach(LedgerMirror::assertConsistent);
    }
  }

  long getCount(long routingKey) {
    return ledgers.getOrDefault(routingKey, new TreeMap<>()).getOrDefault(Ledger.COUNT_KEY, 0L);
  }

  /** Returns whether each subscribed routing key has the count at its index. */
  boolean hasCounts(long[] expectedCounts) {
    return subscription.hasAllSnapshots()
        && IntStream.range(0, expectedCounts.length)
            .filter(routingKey -> routingKeyFilter.orElse(routingKey) == routingKey)
            .allMatch(routingKey -> getCount(routingKey) == expectedCounts[routingKey]);
  }

  Set<Long> getRoutingKeys() {
    return ledgers.keySet();
  }

  @Override
  public void onSnapshotRow(long routingKey, Row<Entry> row) {
    int partitionId = partitioner.applyAsInt(routingKey);
    assertFalse(streamingPartitions.contains(partitionId), "a second snapshot without an overflow");
    versions.merge(partitionId, row.getVersion(), Math::max);
    assertNull(getRows(routingKey).put(row.getLongKey(), row.get().count()));
  }

  @Override
  public void onSnapshotEnd(int partitionId) {
    assertTrue(streamingPartitions.add(partitionId));
  }

  @Override
  public void onChange(long routingKey, Row<Entry> row) {
    int partitionId = partitioner.applyAsInt(routingKey);
    assertTrue(streamingPartitions.contains(partitionId), "a change before the snapshot");
    long previousVersion = versions.getOrDefault(partitionId, 0L);
    versions.put(partitionId, row.getVersion());
    changeCount++;
    if (row.getLongKey() == Ledger.COUNT_KEY) {
      assertTrue(row.getVersion() > previousVersion);
      assertEquals(getCount(routingKey) + 1, row.get().count());
    } else {
      assertEquals(previousVersion, row.getVersion());
      assertEquals(!row.exists(), getRows(routingKey).containsKey(row.getLongKey()));
    }
    getRows(routingKey)
        .compute(row.getLongKey(), (_, _) -> row.exists() ? row.get().count() : null);
  }

  @Override
  public void onOverflow(int partitionId) {
    assertTrue(streamingPartitions.remove(partitionId));
    ledgers.keySet().removeIf(routingKey -> partitioner.applyAsInt(routingKey) == partitionId);
    overflowCount++;
  }

  private NavigableMap<Long, Long> getRows(long routingKey) {
    return ledgers.computeIfAbsent(routingKey, _ -> new TreeMap<>());
  }
}

package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.CopyScan;
import io.stategrid.internal.stream.CopySnapshot;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
  public record Text(String value) {}

  private static final Table<Text> HALTS = Table.of("halts", Text.class);
  private static final Table<Text> TRADES = Table.of("trades", Text.class);
  private static final int ROW_LENGTH = 10_000;

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, (_, builder) -> builder.addTable(HALTS).addTable(TRADES).setRequiredBackups(0));

  private final SimulatedProcess process = cluster.addHost(1).getProcesses().getFirst();
  private final SubscriptionChannel channel =
      new SubscriptionChannel(HALTS, OptionalLong.of(0), List.of(0), Subscription.MIN_BUFFER_SIZE);
  private final SubscriptionWriter writer = new SubscriptionWriter(channel);

  @BeforeEach
  void startCluster() {
    cluster.startAll();
  }

  @Test
  void feedKeepsNoWriteOfOtherTablesOrRoutingKeys() {
    PartitionFeed feed = startFeed(0, new FeedBudget());

    addUnreleasedWrites(feed, TRADES, 0, 20 << 20);
    addUnreleasedWrites(feed, HALTS, 1, 20 << 20);

    assertTrue(feed.isReadyForSnapshot(writer), "the feed has been reset");
  }

  @Test
  void feedsShareOneBudget() {
    FeedBudget budget = new FeedBudget();
    List<PartitionFeed> feeds =
        IntStream.range(0, 4).mapToObj(id -> startFeed(id, budget)).toList();

    feeds.forEach(feed -> addUnreleasedWrites(feed, HALTS, 0, 12 << 20));

    assertEquals(
        List.of(true, true, false, false),
        feeds.stream().map(feed -> feed.isReadyForSnapshot(writer)).toList());
  }

  @Test
  void closeFreesBufferOfSubscriptionThatIsStillReachable() {
    List<Subscription<Text>> subscriptions = new ArrayList<>();
    long startBytes = getDirectMemoryBytes();

    for (int count = 0; count < 20; count++) {
      subscriptions.add(
          process.getNode().getListenerAgent().subscribe(HALTS, OptionalLong.empty(), 4 << 20));
      subscriptions.getLast().close();
      cluster.runFor(Duration.ofMillis(10));
    }

    assertTrue(getDirectMemoryBytes() - startBytes < 4 << 20);
    for (Subscription<Text> subscription : subscriptions) {
      subscription.close();
      assertThrows(IllegalStateException.class, () -> subscription.poll(null));
    }
  }

  @Test
  void scanEmptiesRingWhileItSkipsRowsOfOtherRoutingKeys() {
    Row<Text> row = HALTS.newRow();
    for (int key = 0; key < 1000; key++) {
      row.setKey(key).set(new Text(""));
      process.getClient().write(1, row);
    }
    MessageQueue messages = new MessageQueue(channel.ring);
    UnsafeBuffer change = new UnsafeBuffer(new byte[Subscription.MIN_BUFFER_SIZE / 10]);
    List<Boolean> writeResults = new ArrayList<>();
    Runnable progressHandler =
        () -> {
          writeResults.add(
              channel.ring.write(ChangeRecord.CHANGE_TYPE, change, 0, change.capacity()));
          messages.onScanProgress();
        };

    CopySnapshot snapshot =
        new CopyScan(
                process.getNode().getLocalReader(),
                process.getNode().getPartitionId(1),
                OptionalLong.of(0),
                List.of(HALTS),
                progressHandler)
            .tryScan(null);

    assertEquals(0, snapshot.getLength());
    assertTrue(writeResults.size() > 15, "progressCount=" + writeResults.size());
    assertFalse(writeResults.contains(false));
  }

  private PartitionFeed startFeed(int partitionId, FeedBudget budget) {
    PartitionFeed feed =
        new PartitionFeed(partitionId, process.getNode().getCopy(partitionId), budget);
    feed.addWriter(writer);
    feed.doWork();
    cluster.runFor(Duration.ofMillis(100));
    assertTrue(feed.isReadyForSnapshot(writer));
    return feed;
  }

  private static void addUnreleasedWrites(
      PartitionFeed feed, Table<Text> table, long routingKey, int byteCount) {
    Row<Text> row = table.newRow().setKey(1);
    row.set(new Text("x".repeat(ROW_LENGTH)));
    UnsafeBuffer record = new UnsafeBuffer(new byte[2 * ROW_LENGTH]);
    RowRecord.encode(((RowBuffer<?>) row).getData(), record, 0);
    for (int index = 0; index < byteCount / ROW_LENGTH; index++) {
      feed.onWrite(1, 1000 + index, Long.MAX_VALUE, routingKey, record, 0);
    }
    feed.onWritesEnd();
  }

  private static long getDirectMemoryBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(bean -> bean.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getTotalCapacity)
        .sum();
  }
}

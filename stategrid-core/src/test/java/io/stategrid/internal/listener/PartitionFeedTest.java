package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.TestContexts;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowRecord;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // No row is dispatched, so nothing uses the local reader.
class PartitionFeedTest {
  public record Text(String value) {}

  private static final Table<Text> HALTS = Table.of("halts", Text.class);
  private static final Table<Text> TRADES = Table.of("trades", Text.class);
  private static final int ROW_LENGTH = 10_000;

  private final MemberContext context = TestContexts.createContext(GridConfig.builder(), () -> 0);
  private final FeedBudget budget = new FeedBudget();
  private long previousIndex;

  @Test
  void feedKeepsNoWriteOfOtherTablesOrRoutingKeys() {
    PartitionFeed feed = startFeed();

    assertTrue(appendWrites(feed, TRADES, 0, 20 << 20));
    assertTrue(appendWrites(feed, HALTS, 1, 20 << 20));
    assertFalse(appendWrites(feed, HALTS, 0, 20 << 20));
  }

  @Test
  void overlappingBatchRepeatsNoWrite() {
    previousIndex = 1;
    assertTrue(appendWrites(startFeed(), HALTS, 0, 20 << 20));
  }

  @Test
  void feedsShareOneBudget() {
    assertEquals(
        List.of(true, true, false, false),
        IntStream.range(0, 4)
            .mapToObj(_ -> appendWrites(startFeed(), HALTS, 0, 12 << 20))
            .toList());
  }

  @Test
  void laterWriterWaitsForTheEntriesThatWereFilteredWithoutIt() {
    PartitionFeed feed = startFeed();
    appendWrites(feed, TRADES, 0, ROW_LENGTH);
    SubscriptionWriter writer = createWriter(TRADES);
    feed.addWriter(writer, 1);
    assertFalse(feed.isReadyForSnapshot(writer));

    feed.doWork();

    assertTrue(feed.isReadyForSnapshot(writer));
  }

  private PartitionFeed startFeed() {
    PartitionFeed feed = new PartitionFeed(context, 0, null, budget);
    feed.addWriter(createWriter(HALTS), 0);
    feed.setClock(1, ClockBounds.createExact());
    feed.start(0, 0);
    return feed;
  }

  private static SubscriptionWriter createWriter(Table<Text> table) {
    Selection selection = new Selection(List.of(table), OptionalLong.of(0));
    return new SubscriptionWriter(
        new SubscriptionChannel(selection, List.of(0), Subscription.MIN_BUFFER_SIZE, _ -> {}),
        null,
        null,
        new HashSet<>());
  }

  /** Repeats a batch of the inherited entry 1, and returns whether the feed has held them all. */
  private boolean appendWrites(
      PartitionFeed feed, Table<Text> table, long routingKey, int byteCount) {
    Row<Text> row = table.newRow().setKey(1);
    row.set(new Text("x".repeat(ROW_LENGTH)));
    UnsafeBuffer batch = new UnsafeBuffer(new byte[2 * ROW_LENGTH]);
    batch.putChar(2, (char) 1); // entryCount
    batch.putLong(8, 1); // firstIndex
    batch.putChar(ChangeBatch.HEADER_LENGTH, (char) 0x8000); // The row has a routing key.
    batch.putLong(ChangeBatch.HEADER_LENGTH + Character.BYTES, routingKey);
    int record = ChangeBatch.getRecordOffset(batch, ChangeBatch.HEADER_LENGTH);
    batch.putChar(0, (char) RowRecord.encode(((RowBuffer<?>) row).getData(), batch, record));
    for (int count = 0; count < byteCount / ROW_LENGTH; count++) {
      if (!feed.appendBatch(batch, 0, previousIndex)) {
        feed.stop();
        return false;
      }
    }
    return true;
  }
}

package io.stategrid.internal.listener;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Holds one partition's subscribed writes until their release, and then passes them to the
 * partition's subscriptions. Each partition waits separately, so a failover delays no other.
 *
 * <pre>
 * item: lastIndex i64, releaseTimeNs i64, epoch i32 (on whose clock that time is), rows
 * row:  version i64, routingKey i64, RowRecord
 * </pre>
 */
final class PartitionFeed {
  /** 100 ms of release delay for 400,000 updates per second, each with 200 bytes of writes. */
  private static final int MAX_CAPACITY = 16 << 20;

  private static final int RETAINED_CAPACITY = 256 << 10;
  private static final int MAX_BYTES_PER_DUTY_CYCLE = 256 << 10;

  /** The lower bound of a remote clock loses less than this fraction of the local time. */
  private static final int DELAY_PER_DRIFT = 1_000_000 / (2 * ClockBounds.MAX_DRIFT_PPM);

  private static final int RELEASE_TIME_OFFSET = 8;
  private static final int EPOCH_OFFSET = 16;
  private static final int ITEM_HEADER_LENGTH = 20;
  private static final int ROW_HEADER_LENGTH = 16;

  private final MemberContext context;
  private final int partitionId;
  private final LocalReader localReader;
  private final FeedBudget budget;
  private final List<SubscriptionWriter> writers = new ArrayList<>();

  /** The entries up to this index may lack a writer's rows, because they preceded the writer. */
  private final Map<SubscriptionWriter, Long> startIndexes = new HashMap<>();

  private final ExpandableRingBuffer items = new ExpandableRingBuffer(0, MAX_CAPACITY, false);
  private final ExpandableArrayBuffer item = new ExpandableArrayBuffer();
  private final ExpandableRingBuffer.MessageConsumer dispatcher = this::dispatchIfReleased;

  /** The highest epoch that has opened, with the clock of its primary. */
  private int epoch;

  private ClockBounds bounds = new ClockBounds();
  private boolean isStarted;

  /** The feed passes on every entry after this one. */
  private long dispatchedIndex;

  // A read as of this epoch and time includes the entries up to dispatchedIndex.
  private int dispatchedEpoch;
  private long dispatchedTimeNs;

  PartitionFeed(
      MemberContext context, int partitionId, LocalReader localReader, FeedBudget budget) {
    this.context = context;
    this.partitionId = partitionId;
    this.localReader = localReader;
    this.budget = budget;
  }

  /** Adds a writer, all of whose rows will be in the entries after {@code startIndex}. */
  void addWriter(SubscriptionWriter writer, long startIndex) {
    writers.add(writer);
    startIndexes.put(writer, startIndex);
  }

  void removeWriter(SubscriptionWriter writer) {
    writers.remove(writer);
    startIndexes.remove(writer);
  }

  /** Records that every entry after {@code index} has yet to be accepted. */
  void limitStartIndexes(long index) {
    startIndexes.replaceAll((_, startIndex) -> Math.min(startIndex, index));
  }

  boolean hasWriters() {
    return !writers.isEmpty();
  }

  /** Returns whether {@code writer} will get its every row after {@link #getDispatchedIndex}. */
  boolean isReadyForSnapshot(SubscriptionWriter writer) {
    return isStarted && dispatchedIndex >= startIndexes.getOrDefault(writer, 0L);
  }

  long getDispatchedIndex() {
    return dispatchedIndex;
  }

  int getDispatchedEpoch() {
    return dispatchedEpoch;
  }

  long getDispatchedTimeNs() {
    return dispatchedTimeNs;
  }

  void setClock(int epoch, ClockBounds bounds) {
    this.epoch = epoch;
    this.bounds = bounds;
  }

  /** Starts after the entry {@code index}, whose release time is at most {@code timeNs}. */
  void start(long index, long timeNs) {
    isStarted = true;
    dispatchedIndex = index;
    dispatchedEpoch = epoch;
    dispatchedTimeNs = timeNs;
  }

  /** Discards the held entries, and ends the stream of each subscription with an overflow. */
  void stop() {
    isStarted = false;
    startIndexes.clear();
    freeItems();
    writers.forEach(writer -> writer.signalOverflow(partitionId));
  }

  /**
   * Holds the subscribed rows after {@code previousIndex} of a ChangeBatch. Returns false if this
   * feed or the budget is full.
   */
  boolean appendBatch(DirectBuffer buffer, int batch, long previousIndex) {
    // An inherited entry is released when the epoch opens, which precedes its first section.
    boolean isInherited = ChangeBatch.getEpoch(buffer, batch) != epoch;
    item.putLong(0, ChangeBatch.getLastIndex(buffer, batch));
    item.putLong(
        RELEASE_TIME_OFFSET,
        isInherited ? Long.MIN_VALUE : ChangeBatch.getReleaseTimeNs(buffer, batch));
    item.putInt(EPOCH_OFFSET, epoch);
    int length = copySelectedRows(buffer, batch, previousIndex);
    int capacity = items.capacity();
    boolean isAppended = items.append(item, 0, length);
    budget.addBytes(items.capacity() - capacity);
    return isAppended && (items.capacity() == capacity || !budget.isExceeded());
  }

  boolean hasItems() {
    return !items.isEmpty();
  }

  /** Passes on released entries, and requests a duty cycle for the next release. */
  void doWork() {
    items.consume(dispatcher, Integer.MAX_VALUE);
    if (items.isEmpty() && items.capacity() > (budget.isHalfUsed() ? 0 : RETAINED_CAPACITY)) {
      freeItems();
    }
  }

  /** Adds the rows to {@link #item}, and returns its length. */
  private int copySelectedRows(DirectBuffer buffer, int batch, long previousIndex) {
    long firstIndex = ChangeBatch.getFirstIndex(buffer, batch);
    int end = batch + ChangeBatch.getLength(buffer, batch);
    int length = ITEM_HEADER_LENGTH;
    long routingKey = 0;
    for (int row = batch + ChangeBatch.HEADER_LENGTH; row < end; ) {
      long version = firstIndex + ChangeBatch.getVersionOffset(buffer, row);
      routingKey = ChangeBatch.getRoutingKey(buffer, row, routingKey);
      int record = ChangeBatch.getRecordOffset(buffer, row);
      row = RowRecord.skip(buffer, record);
      if (version > previousIndex && isSelected(routingKey, RowRecord.getTableId(buffer, record))) {
        item.putLong(length, version);
        item.putLong(length + Long.BYTES, routingKey);
        item.putBytes(length + ROW_HEADER_LENGTH, buffer, record, row - record);
        length += ROW_HEADER_LENGTH + row - record;
      }
    }
    return length;
  }

  private boolean isSelected(long routingKey, int tableId) {
    for (int i = 0; i < writers.size(); i++) {
      if (writers.get(i).getSelection().includesRow(routingKey, tableId)) {
        return true;
      }
    }
    return false;
  }

  private void freeItems() {
    int capacity = items.capacity();
    items.reset(0);
    budget.addBytes(items.capacity() - capacity);
  }

  /** Every entry of an earlier epoch was released when the current one opened (I11). */
  private boolean dispatchIfReleased(
      MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    int itemEpoch = buffer.getInt(offset + EPOCH_OFFSET);
    long timeNs = buffer.getLong(offset + RELEASE_TIME_OFFSET);
    long nowNs = context.getNowNs();
    long lowNs = bounds.getLowNs(nowNs);
    if (itemEpoch == epoch && timeNs > lowNs) {
      long delayNs = timeNs - lowNs;
      context.requestCycleAt(nowNs + delayNs + Math.ceilDiv(delayNs, DELAY_PER_DRIFT));
      return false;
    }
    if (headOffset - length > MAX_BYTES_PER_DUTY_CYCLE) {
      context.requestCycleAt(nowNs);
      return false;
    }
    dispatchedIndex = buffer.getLong(offset);
    dispatchedTimeNs = itemEpoch > dispatchedEpoch ? timeNs : Math.max(timeNs, dispatchedTimeNs);
    dispatchedEpoch = itemEpoch;
    if (length > ITEM_HEADER_LENGTH) {
      localReader.raiseMinimumReadTime(partitionId, itemEpoch, timeNs);
      dispatchRows(buffer, offset + ITEM_HEADER_LENGTH, offset + length);
    }
    return true;
  }

  private void dispatchRows(DirectBuffer buffer, int start, int end) {
    for (int row = start; row < end; ) {
      long version = buffer.getLong(row);
      long routingKey = buffer.getLong(row + Long.BYTES);
      int record = row + ROW_HEADER_LENGTH;
      int tableId = RowRecord.getTableId(buffer, record);
      row = RowRecord.skip(buffer, record);
      for (int i = 0; i < writers.size(); i++) {
        SubscriptionWriter writer = writers.get(i);
        if (writer.selectsRow(partitionId, routingKey, tableId)) {
          writer.addRow(partitionId, version, routingKey, buffer, record, row - record);
        }
      }
    }
    for (int i = 0; i < writers.size(); i++) {
      writers.get(i).finishChange();
    }
  }
}

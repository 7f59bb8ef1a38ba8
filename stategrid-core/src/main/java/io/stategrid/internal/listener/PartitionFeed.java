package io.stategrid.internal.listener;

import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.timing.ClockBounds;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Holds one partition's entries until their release, and then passes their writes to the
 * partition's subscriptions. Each partition waits separately, so a failover delays no other.
 *
 * <pre>
 * item: previousIndex i64 (rows up to it are repeats), epoch i32 (of the section), ChangeBatch
 * </pre>
 */
final class PartitionFeed {
  /** 100 ms of release delay for 400,000 updates per second, each with 200 bytes of writes. */
  private static final int MAX_CAPACITY = 16 << 20;

  private static final int RETAINED_CAPACITY = 256 << 10;
  private static final int MAX_BYTES_PER_DUTY_CYCLE = 256 << 10;

  /** The lower bound of a remote clock loses less than this fraction of the local time. */
  private static final int DELAY_PER_DRIFT = 1_000_000 / (2 * ClockBounds.MAX_DRIFT_PPM);

  private static final int EPOCH_OFFSET = 8;
  private static final int BATCH_OFFSET = 12;

  private final MemberContext context;
  private final int partitionId;
  private final LocalReader localReader;
  private final List<SubscriptionWriter> writers = new ArrayList<>();
  private final ExpandableRingBuffer items = new ExpandableRingBuffer(0, MAX_CAPACITY, false);
  private final ExpandableArrayBuffer item = new ExpandableArrayBuffer();
  private final ExpandableRingBuffer.MessageConsumer dispatcher = this::dispatchIfReleased;

  /** The highest epoch that has opened, with the clock of its primary. */
  private int epoch;

  private ClockBounds bounds = new ClockBounds();
  private boolean isStarted;
  private long readyIndex;

  /** The feed passes on every entry after this one. */
  private long dispatchedIndex;

  // A read as of this epoch and time includes the entries up to dispatchedIndex.
  private int dispatchedEpoch;
  private long dispatchedTimeNs;

  PartitionFeed(MemberContext context, int partitionId, LocalReader localReader) {
    this.context = context;
    this.partitionId = partitionId;
    this.localReader = localReader;
  }

  void addWriter(SubscriptionWriter writer) {
    writers.add(writer);
  }

  void removeWriter(SubscriptionWriter writer) {
    writers.remove(writer);
  }

  boolean hasWriters() {
    return !writers.isEmpty();
  }

  /** Returns whether every subscribed write after {@link #getDispatchedIndex} will be passed on. */
  boolean isReadyForSnapshot() {
    return isStarted && dispatchedIndex >= readyIndex;
  }

  /** Makes {@link #isReadyForSnapshot} false until the entry {@code index} has been passed on. */
  void delaySnapshots(long index) {
    readyIndex = index;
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
    readyIndex = 0;
    items.reset(0);
    writers.forEach(writer -> writer.signalOverflow(partitionId));
  }

  /**
   * Holds the entries after {@code previousIndex} of a ChangeBatch. Returns false if it is full.
   */
  boolean appendBatch(DirectBuffer buffer, int batch, long previousIndex) {
    int length = ChangeBatch.getLength(buffer, batch);
    item.putLong(0, previousIndex);
    item.putInt(EPOCH_OFFSET, epoch);
    item.putBytes(BATCH_OFFSET, buffer, batch, length);
    return items.append(item, 0, BATCH_OFFSET + length);
  }

  boolean hasItems() {
    return !items.isEmpty();
  }

  /** Passes on released entries, and requests a duty cycle for the next release. */
  void doWork() {
    items.consume(dispatcher, Integer.MAX_VALUE);
    if (items.isEmpty() && items.capacity() > RETAINED_CAPACITY) {
      items.reset(RETAINED_CAPACITY);
    }
  }

  /**
   * An entry that an epoch has inherited is released when that epoch opens, which precedes its
   * first section. So is every entry of an earlier epoch (I11).
   */
  private boolean dispatchIfReleased(
      MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    int batch = offset + BATCH_OFFSET;
    int itemEpoch = buffer.getInt(offset + EPOCH_OFFSET);
    long timeNs =
        ChangeBatch.getEpoch(buffer, batch) == itemEpoch
            ? ChangeBatch.getReleaseTimeNs(buffer, batch)
            : Long.MIN_VALUE;
    long nowNs = context.getNowNs();
    long lowNs = bounds.getLowNs(nowNs);
    if (itemEpoch == epoch && timeNs > lowNs) {
      long delayNs = timeNs - lowNs;
      context.requestCycleAt(nowNs + delayNs + Math.ceilDiv(delayNs, DELAY_PER_DRIFT));
      return false;
    }
    if (headOffset > MAX_BYTES_PER_DUTY_CYCLE) {
      context.requestCycleAt(nowNs);
      return false;
    }
    dispatchedIndex = ChangeBatch.getLastIndex(buffer, batch);
    dispatchedTimeNs = itemEpoch > dispatchedEpoch ? timeNs : Math.max(timeNs, dispatchedTimeNs);
    dispatchedEpoch = itemEpoch;
    dispatchRows(buffer, batch, buffer.getLong(offset), timeNs);
    return true;
  }

  private void dispatchRows(DirectBuffer buffer, int batch, long previousIndex, long timeNs) {
    long firstIndex = ChangeBatch.getFirstIndex(buffer, batch);
    int end = batch + ChangeBatch.getLength(buffer, batch);
    boolean isSelected = false;
    long routingKey = 0;
    for (int row = batch + ChangeBatch.HEADER_LENGTH; row < end; ) {
      long version = firstIndex + ChangeBatch.getVersionOffset(buffer, row);
      routingKey = ChangeBatch.getRoutingKey(buffer, row, routingKey);
      int record = ChangeBatch.getRecordOffset(buffer, row);
      int tableId = RowRecord.getTableId(buffer, record);
      row = RowRecord.skip(buffer, record);
      for (int i = 0; version > previousIndex && i < writers.size(); i++) {
        SubscriptionWriter writer = writers.get(i);
        if (writer.selectsRow(partitionId, routingKey, tableId)) {
          if (!isSelected) {
            isSelected = true;
            localReader.raiseMinimumReadTime(partitionId, dispatchedEpoch, timeNs);
          }
          writer.addRow(partitionId, version, routingKey, buffer, record, row - record);
        }
      }
    }
    for (int i = 0; isSelected && i < writers.size(); i++) {
      writers.get(i).finishChange();
    }
  }
}

package io.stategrid.internal.listener;

import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.CopyObserver;
import io.stategrid.internal.stream.CopyPosition;
import io.stategrid.internal.stream.PartitionCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Holds the subscribed writes that one copy has applied until local reads see them, and then passes
 * them to the partition's subscriptions. Each partition waits separately, so a failover delays no
 * other.
 */
final class PartitionFeed implements CopyObserver {
  /** 100 ms of release delay for 400,000 updates per second, each with 200 bytes of writes. */
  private static final int MAX_CAPACITY = 16 << 20;

  private static final int RETAINED_CAPACITY = 256 << 10;
  private static final int MAX_RECORDS_PER_DUTY_CYCLE = 4096;

  private final int partitionId;
  private final PartitionCopy copy;
  private final FeedBudget budget;
  private final List<SubscriptionWriter> writers = new ArrayList<>();

  /** The feed has kept a writer's changes after this entry. It is set once the copy is readable. */
  private final Map<SubscriptionWriter, CopyPosition> starts = new HashMap<>();

  private final ExpandableRingBuffer records = new ExpandableRingBuffer(0, MAX_CAPACITY, false);
  private final ExpandableArrayBuffer record = new ExpandableArrayBuffer();
  private final ExpandableRingBuffer.MessageConsumer dispatcher = this::dispatchIfReleased;

  /** The length of the unfinished {@link #record}, or 0. */
  private int recordLength;

  PartitionFeed(int partitionId, PartitionCopy copy, FeedBudget budget) {
    this.budget = budget;
    this.partitionId = partitionId;
    this.copy = copy;
  }

  PartitionCopy getCopy() {
    return copy;
  }

  void addWriter(SubscriptionWriter writer) {
    writers.add(writer);
    copy.setObserver(this);
  }

  void removeWriter(SubscriptionWriter writer) {
    writers.remove(writer);
    starts.remove(writer);
    if (writers.isEmpty()) {
      copy.setObserver(null);
      onReset();
    }
  }

  /** Returns whether a scan from now on includes every entry that this feed will not dispatch. */
  boolean isReadyForSnapshot(SubscriptionWriter writer) {
    CopyPosition start = starts.get(writer);
    return start != null && copy.isReleased(start.version(), start.releaseTimeNs());
  }

  void doWork() {
    if (writers.isEmpty()) {
      return;
    }
    if (copy.isStalled()) {
      if (!starts.isEmpty()) {
        onReset();
      }
    } else if (starts.size() < writers.size()) {
      writers.forEach(writer -> starts.computeIfAbsent(writer, _ -> copy.getPosition()));
    }
    if (!records.isEmpty()) {
      records.consume(dispatcher, MAX_RECORDS_PER_DUTY_CYCLE);
    } else if (records.capacity() > (budget.isHalfUsed() ? 0 : RETAINED_CAPACITY)) {
      freeRecords();
    }
  }

  @Override
  public void onWrite(
      int epoch,
      long version,
      long releaseTimeNs,
      long routingKey,
      DirectBuffer buffer,
      int recordOffset) {
    if (recordLength > 0 && record.getLong(ChangeRecord.VERSION_OFFSET) != version) {
      onWritesEnd();
    }
    if (starts.isEmpty() || !isSelected(routingKey, RowRecord.getTableId(buffer, recordOffset))) {
      return;
    }
    if (recordLength == 0) {
      record.putInt(0, partitionId);
      record.putInt(ChangeRecord.EPOCH_OFFSET, epoch);
      record.putLong(ChangeRecord.VERSION_OFFSET, version);
      record.putLong(ChangeRecord.RELEASE_TIME_OFFSET, releaseTimeNs);
      record.putLong(ChangeRecord.ROUTING_KEY_OFFSET, routingKey);
      recordLength = ChangeRecord.HEADER_LENGTH;
    }
    int length = RowRecord.skip(buffer, recordOffset) - recordOffset;
    record.putBytes(recordLength, buffer, recordOffset, length);
    recordLength += length;
  }

  @Override
  public void onWritesEnd() {
    if (recordLength > 0) {
      int capacity = records.capacity();
      boolean isAppended = records.append(record, 0, recordLength);
      boolean hasGrown = records.capacity() > capacity;
      budget.addBytes(records.capacity() - capacity);
      if (!isAppended || (hasGrown && budget.isExceeded())) {
        onReset();
      }
    }
    recordLength = 0;
  }

  @Override
  public void onReset() {
    starts.clear();
    freeRecords();
    writers.forEach(writer -> writer.signalOverflow(partitionId));
  }

  private boolean isSelected(long routingKey, int tableId) {
    for (int i = 0; i < writers.size(); i++) {
      SubscriptionChannel channel = writers.get(i).getChannel();
      if (channel.table.getId() == tableId && channel.routingKey.orElse(routingKey) == routingKey) {
        return true;
      }
    }
    return false;
  }

  private void freeRecords() {
    int capacity = records.capacity();
    records.reset(0);
    budget.addBytes(records.capacity() - capacity);
  }

  private boolean dispatchIfReleased(
      MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    if (!copy.isReleased(
        buffer.getLong(offset + ChangeRecord.VERSION_OFFSET),
        buffer.getLong(offset + ChangeRecord.RELEASE_TIME_OFFSET))) {
      return false;
    }
    for (int i = 0; i < writers.size(); i++) {
      writers.get(i).writeChange(partitionId, buffer, offset, length);
    }
    return true;
  }
}

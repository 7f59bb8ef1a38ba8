package io.stategrid.internal.listener;

import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.listener.SubscriptionChannel.ScanStatus;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The agent's side of a subscription. It never waits: a change that does not fit the ring ends its
 * partition's stream with an overflow.
 *
 * <p>Partitions start one at a time, each after the subscriber has consumed the previous snapshot.
 * The ring therefore has to cover the delivery of one partition's rows, not of the whole table.
 */
final class SubscriptionWriter {
  private static final int NO_PARTITION = -1;

  private final SubscriptionChannel channel;
  private final IntFunction<PartitionFeed> feeds;
  private final LocalReader localReader;

  /** The member's writers that need {@link #doWork}. */
  private final Set<SubscriptionWriter> busyWriters;

  private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();

  // Each subscribed partition is in exactly one of these sets.
  private final BitSet awaitingSnapshot = new BitSet();
  private final BitSet streaming = new BitSet();
  private final BitSet overflowed = new BitSet();

  /** The length of the unfinished change in {@link #message}, or 0. */
  private int changeLength;

  private int scannedPartitionId = NO_PARTITION;
  private boolean hasWrittenProgress;
  private int nextPartitionId;

  SubscriptionWriter(
      SubscriptionChannel channel,
      IntFunction<PartitionFeed> feeds,
      LocalReader localReader,
      Set<SubscriptionWriter> busyWriters) {
    this.channel = channel;
    this.feeds = feeds;
    this.localReader = localReader;
    this.busyWriters = busyWriters;
    channel.partitionIds.forEach(awaitingSnapshot::set);
  }

  Selection getSelection() {
    return channel.selection;
  }

  boolean selectsRow(int partitionId, long routingKey, int tableId) {
    return channel.selection.includesRow(routingKey, tableId) && streaming.get(partitionId);
  }

  /** Adds a selected RowRecord to the change of its update, which is queued whole or not at all. */
  void addRow(
      int partitionId, long version, long routingKey, DirectBuffer buffer, int offset, int length) {
    if (message.getLong(ChangeRecord.VERSION_OFFSET) != version) {
      finishChange();
    }
    if (changeLength == 0) {
      message.putInt(0, partitionId);
      message.putLong(ChangeRecord.VERSION_OFFSET, version);
      message.putLong(ChangeRecord.ROUTING_KEY_OFFSET, routingKey);
      changeLength = ChangeRecord.HEADER_LENGTH;
    }
    message.putBytes(changeLength, buffer, offset, length);
    changeLength += length;
  }

  /** Queues the change of the last update. It must follow the last row of each batch. */
  void finishChange() {
    int partitionId = message.getInt(0);
    if (changeLength > 0
        && streaming.get(partitionId)
        && !channel.writeMessage(ChangeRecord.CHANGE_TYPE, message, changeLength)) {
      signalOverflow(partitionId);
    }
    changeLength = 0;
  }

  void signalOverflow(int partitionId) {
    if (streaming.get(partitionId)) {
      streaming.clear(partitionId);
      overflowed.set(partitionId);
      busyWriters.add(this);
    }
  }

  /**
   * Writes the overflow signals that fit, and starts the next partition if it is time to. Returns
   * whether every partition is now streaming.
   */
  boolean doWork() {
    for (int id = overflowed.nextSetBit(0); id >= 0; id = overflowed.nextSetBit(id + 1)) {
      if (!writeSignal(ChangeRecord.OVERFLOW_TYPE, id)) {
        return false;
      }
      overflowed.clear(id);
      awaitingSnapshot.set(id);
    }
    if (scannedPartitionId != NO_PARTITION) {
      ScanStatus status = channel.scanStatus;
      if (status == ScanStatus.PENDING) {
        writeProgressIfDue();
        return false;
      }
      if (status == ScanStatus.FAILED) {
        streaming.clear(scannedPartitionId);
        awaitingSnapshot.set(scannedPartitionId);
      }
      scannedPartitionId = NO_PARTITION;
    }
    if (awaitingSnapshot.isEmpty()) {
      return true;
    }
    if (channel.ring.size() < channel.ring.capacity() / 2) {
      startNextPartition();
    }
    return false;
  }

  private void writeProgressIfDue() {
    long awaitedVersion = channel.awaitedVersion;
    if (!hasWrittenProgress
        && awaitedVersion != SubscriptionChannel.NO_VERSION
        && streaming.get(scannedPartitionId)
        && feeds.apply(scannedPartitionId).getDispatchedIndex() >= awaitedVersion) {
      hasWrittenProgress = writeSignal(ChangeRecord.PROGRESS_TYPE, scannedPartitionId);
    }
  }

  /** Takes turns, so that a partition that keeps overflowing or is unavailable starves no other. */
  private void startNextPartition() {
    int partitionId = awaitingSnapshot.nextSetBit(nextPartitionId);
    if (partitionId < 0) {
      partitionId = awaitingSnapshot.nextSetBit(0);
    }
    nextPartitionId = partitionId + 1;
    if (!feeds.apply(partitionId).isReadyForSnapshot(this)
        || localReader.openView(partitionId) == null) {
      return;
    }
    channel.scanStatus = ScanStatus.PENDING;
    channel.awaitedVersion = SubscriptionChannel.NO_VERSION;
    if (writeSignal(ChangeRecord.SNAPSHOT_TYPE, partitionId)) {
      scannedPartitionId = partitionId;
      hasWrittenProgress = false;
      awaitingSnapshot.clear(partitionId);
      streaming.set(partitionId);
    }
  }

  private boolean writeSignal(int type, int partitionId) {
    PartitionFeed feed = feeds.apply(partitionId);
    message.putInt(0, partitionId);
    message.putInt(ChangeRecord.EPOCH_OFFSET, feed.getDispatchedEpoch());
    message.putLong(ChangeRecord.VERSION_OFFSET, feed.getDispatchedIndex());
    message.putLong(ChangeRecord.READ_TIME_OFFSET, feed.getDispatchedTimeNs());
    return channel.writeMessage(type, message, ChangeRecord.HEADER_LENGTH);
  }
}

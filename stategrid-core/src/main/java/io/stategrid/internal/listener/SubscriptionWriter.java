package io.stategrid.internal.listener;

import io.stategrid.internal.listener.SubscriptionChannel.ScanStatus;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.CopyPosition;
import io.stategrid.internal.stream.PartitionCopy;
import io.stategrid.internal.stream.PinnedVersion;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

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
  private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();

  // Each subscribed partition is in exactly one of these sets.
  private final BitSet awaitingSnapshot = new BitSet();
  private final BitSet streaming = new BitSet();
  private final BitSet overflowed = new BitSet();

  /** Partitions whose last scan failed without a pinned version, perhaps for taking too long. */
  private final BitSet needingPin = new BitSet();

  private int scannedPartitionId = NO_PARTITION;
  private int nextPartitionId;

  /**
   * The pinned version of the scanned partition, until it is released and the signal is written.
   */
  private @Nullable CopyPosition unreleasedPosition;

  SubscriptionWriter(SubscriptionChannel channel) {
    this.channel = channel;
    channel.partitionIds.forEach(awaitingSnapshot::set);
  }

  SubscriptionChannel getChannel() {
    return channel;
  }

  /** Queues the writes of a {@link ChangeRecord} that the subscription selects, all or none. */
  void writeChange(int partitionId, DirectBuffer buffer, int offset, int length) {
    long routingKey = buffer.getLong(offset + ChangeRecord.ROUTING_KEY_OFFSET);
    if (channel.routingKey.orElse(routingKey) != routingKey || !streaming.get(partitionId)) {
      return;
    }
    if (unreleasedPosition != null
        && partitionId == scannedPartitionId
        // The release of a later change implies that of the pinned version, which has the others.
        && (buffer.getLong(offset + ChangeRecord.VERSION_OFFSET) <= unreleasedPosition.version()
            || !signalSnapshot())) {
      return;
    }
    int messageLength = ChangeRecord.HEADER_LENGTH;
    for (int record = offset + ChangeRecord.HEADER_LENGTH; record < offset + length; ) {
      int end = RowRecord.skip(buffer, record);
      if (RowRecord.getTableId(buffer, record) == channel.table.getId()) {
        message.putBytes(messageLength, buffer, record, end - record);
        messageLength += end - record;
      }
      record = end;
    }
    if (messageLength > ChangeRecord.HEADER_LENGTH) {
      message.putBytes(0, buffer, offset, ChangeRecord.HEADER_LENGTH);
      if (!channel.ring.write(ChangeRecord.CHANGE_TYPE, message, 0, messageLength)) {
        signalOverflow(partitionId);
      }
    }
  }

  void signalOverflow(int partitionId) {
    if (unreleasedPosition != null && partitionId == scannedPartitionId) {
      cancelSnapshot();
    } else if (streaming.get(partitionId)) {
      streaming.clear(partitionId);
      overflowed.set(partitionId);
    }
  }

  /** Writes the overflow signals that fit, and starts the next partition if it is time to. */
  void doWork(PartitionFeed[] feeds) {
    for (int id = overflowed.nextSetBit(0); id >= 0; id = overflowed.nextSetBit(id + 1)) {
      if (!writeSignal(ChangeRecord.OVERFLOW_TYPE, id)) {
        return;
      }
      overflowed.clear(id);
      awaitingSnapshot.set(id);
    }
    if (unreleasedPosition != null) {
      PartitionCopy copy = feeds[scannedPartitionId].getCopy();
      if (copy.isReleased(unreleasedPosition.version(), unreleasedPosition.releaseTimeNs())) {
        signalSnapshot();
      } else if (copy.getReachablePrimaryId() == 0) {
        cancelSnapshot();
      }
      return;
    }
    if (scannedPartitionId != NO_PARTITION) {
      ScanStatus status = channel.scanStatus;
      if (status == ScanStatus.PENDING) {
        return;
      }
      if (status == ScanStatus.FAILED) {
        streaming.clear(scannedPartitionId);
        awaitingSnapshot.set(scannedPartitionId);
      }
      needingPin.set(scannedPartitionId, status == ScanStatus.FAILED && channel.pin == null);
      channel.releasePin();
      scannedPartitionId = NO_PARTITION;
    }
    if (!awaitingSnapshot.isEmpty() && channel.ring.size() < channel.ring.capacity() / 2) {
      startNextPartition(feeds);
    }
  }

  /** Takes turns, so that a partition that keeps overflowing or is unavailable starves no other. */
  private void startNextPartition(PartitionFeed[] feeds) {
    int partitionId = awaitingSnapshot.nextSetBit(nextPartitionId);
    if (partitionId < 0) {
      partitionId = awaitingSnapshot.nextSetBit(0);
    }
    nextPartitionId = partitionId + 1;
    channel.scanStatus = ScanStatus.PENDING;
    if (!feeds[partitionId].isReadyForSnapshot(this)) {
      return;
    }
    scannedPartitionId = partitionId;
    awaitingSnapshot.clear(partitionId);
    streaming.set(partitionId);
    PinnedVersion pin =
        needingPin.get(partitionId)
            ? feeds[partitionId].getCopy().pinVersion(channel.routingKey, List.of(channel.table))
            : null;
    channel.pin = pin;
    if (pin == null) {
      signalSnapshot();
    } else {
      unreleasedPosition = pin.getPosition();
    }
  }

  /** Lets the subscriber scan the selected partition. Returns false if the ring is full. */
  private boolean signalSnapshot() {
    unreleasedPosition = null;
    boolean isWritten = writeSignal(ChangeRecord.SNAPSHOT_TYPE, scannedPartitionId);
    if (!isWritten) {
      cancelSnapshot();
    }
    return isWritten;
  }

  /** Gives up a snapshot of which the subscriber does not know yet. */
  private void cancelSnapshot() {
    streaming.clear(scannedPartitionId);
    awaitingSnapshot.set(scannedPartitionId);
    channel.releasePin();
    unreleasedPosition = null;
    scannedPartitionId = NO_PARTITION;
  }

  private boolean writeSignal(int type, int partitionId) {
    message.putInt(0, partitionId);
    return channel.ring.write(type, message, 0, Integer.BYTES);
  }
}

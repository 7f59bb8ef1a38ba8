package io.stategrid.internal.listener;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's snapshot, from its snapshot message until it is consistent.
 *
 * <p>The scan includes every entry up to the message's version, and the ring has every later one.
 * Once the ring has reached the highest version that the scan saw, each row is either unchanged
 * since the message, or replaced by its newest change. That also makes a fuzzy scan exact.
 */
final class PendingSnapshot {
  private final int partitionId;
  private final CopyScan scan;
  private final ChangedRows changedRows = new ChangedRows();

  /** Every change up to this released version is in the scan or in {@link #changedRows}. */
  private long followedVersion;

  private @Nullable CopySnapshot scannedRows;

  /** Starts at the snapshot message at {@code offset}. */
  PendingSnapshot(CopyScan scan, DirectBuffer buffer, int offset) {
    this.scan = scan;
    partitionId = buffer.getInt(offset);
    followedVersion = buffer.getLong(offset + ChangeRecord.VERSION_OFFSET);
    scan.setMinReadTime(
        buffer.getInt(offset + ChangeRecord.EPOCH_OFFSET),
        buffer.getLong(offset + ChangeRecord.READ_TIME_OFFSET));
  }

  int getPartitionId() {
    return partitionId;
  }

  /** Handles a change or a progress message of this partition. */
  void addMessage(DirectBuffer buffer, int offset, int length) {
    followedVersion = buffer.getLong(offset + ChangeRecord.VERSION_OFFSET);
    long routingKey = buffer.getLong(offset + ChangeRecord.ROUTING_KEY_OFFSET);
    for (int record = offset + ChangeRecord.HEADER_LENGTH; record < offset + length; ) {
      record = changedRows.addChange(routingKey, followedVersion, buffer, record);
    }
  }

  /** Scans the copy unless that is done, and returns whether this call did it. */
  boolean tryScan(Runnable progressHandler) {
    if (scannedRows != null) {
      return false;
    }
    boolean wasLapped = scan.isLapped();
    scannedRows = scan.tryScan(progressHandler);
    if (scan.isLapped() && !wasLapped) {
      scannedRows = scan.tryScan(progressHandler);
    }
    return scannedRows != null;
  }

  /** Returns whether the scan has yet to be made, and the partition has no readable copy. */
  boolean isCopyMissing() {
    return scannedRows == null && !scan.isCopyReadable();
  }

  /** Returns the version that the ring has to reach, or NO_VERSION before the scan. */
  long getAwaitedVersion() {
    return scannedRows == null ? SubscriptionChannel.NO_VERSION : scannedRows.getVersion();
  }

  /** Returns the rows at one released version, or null if that needs a scan or more messages. */
  @Nullable CopySnapshot tryComplete() {
    if (scannedRows != null && followedVersion >= scannedRows.getVersion()) {
      scannedRows.applyChanges(changedRows, followedVersion);
      return scannedRows;
    }
    return scan.isLapped() ? null : scannedRows;
  }
}

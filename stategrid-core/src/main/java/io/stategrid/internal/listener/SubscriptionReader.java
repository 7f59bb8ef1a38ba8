package io.stategrid.internal.listener;

import io.stategrid.ChangeListener;
import io.stategrid.GridException;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.internal.listener.SubscriptionChannel.ScanStatus;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.stream.CopyScan;
import io.stategrid.internal.stream.CopySnapshot;
import io.stategrid.internal.stream.CopySnapshot.ReadPoint;
import io.stategrid.internal.stream.LocalReader;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.jspecify.annotations.Nullable;

/**
 * The subscriber's side of a subscription. It scans the copy itself when it reaches a snapshot
 * message, however late that is, and then skips the queued changes that the scan included.
 */
final class SubscriptionReader<T> implements Subscription<T> {
  private static final int MAX_MESSAGES_PER_POLL = 256;
  private static final int NO_PARTITION = -1;

  private final SubscriptionChannel channel;
  private final LocalReader localReader;
  private final Table<T> table;
  private final BooleanSupplier isMemberClosed;
  private final RowBuffer<T> row;
  private final MessageQueue messages;
  private final ControlledMessageHandler messageHandler = this::onMessage;

  /** The snapshot of each partition whose changes are being delivered. */
  private final Int2ObjectHashMap<ReadPoint> readPoints = new Int2ObjectHashMap<>();

  /** Not null during a poll. */
  private @Nullable ChangeListener<T> currentListener;

  /** The partition of a snapshot message that has just been read. */
  private int snapshotPartitionId = NO_PARTITION;

  /** The next snapshot starts once the agent has this, which is when the backlog is empty. */
  private @Nullable ScanStatus unreportedStatus;

  private final AtomicBoolean isPolling = new AtomicBoolean();
  private volatile boolean hasAllSnapshots;

  SubscriptionReader(
      SubscriptionChannel channel,
      LocalReader localReader,
      Table<T> table,
      BooleanSupplier isMemberClosed) {
    this.isMemberClosed = isMemberClosed;
    this.channel = channel;
    this.localReader = localReader;
    this.table = table;
    messages = new MessageQueue(channel.ring);
    row = new RowBuffer<>(table);
  }

  @Override
  public int poll(ChangeListener<T> listener) {
    boolean isClosed = channel.isClosed;
    if (isClosed || !isPolling.compareAndSet(false, true)) {
      throw new IllegalStateException(
          "the subscription to table=" + table + (isClosed ? " is closed" : " is being polled"));
    }
    boolean hasMemberClosed = isMemberClosed.getAsBoolean();
    int count = -1;
    currentListener = listener;
    try {
      count = readMessages();
    } finally {
      currentListener = null;
      if (count < 0) {
        close();
      }
      isPolling.set(false);
      releaseRingIfClosed();
    }
    if (hasMemberClosed && count == 0) {
      throw new GridException("the member has closed");
    }
    return count;
  }

  @Override
  public boolean hasAllSnapshots() {
    return hasAllSnapshots;
  }

  @Override
  public void close() {
    channel.isClosed = true;
    releaseRingIfClosed();
  }

  /** The flag stays set, so that no later poll reads the ring. */
  private void releaseRingIfClosed() {
    if (channel.isClosed && isPolling.compareAndSet(false, true)) {
      channel.releaseRing();
    }
  }

  private int readMessages() {
    int count = messages.read(messageHandler, MAX_MESSAGES_PER_POLL);
    if (snapshotPartitionId != NO_PARTITION) {
      deliverSnapshot(Objects.requireNonNull(currentListener), snapshotPartitionId);
      snapshotPartitionId = NO_PARTITION;
    }
    if (unreportedStatus != null && !messages.hasBacklog()) {
      channel.scanStatus = unreportedStatus;
      unreportedStatus = null;
    }
    return count;
  }

  private Action onMessage(int type, DirectBuffer buffer, int offset, int length) {
    if (channel.isClosed) {
      return Action.BREAK;
    }
    ChangeListener<T> listener = Objects.requireNonNull(currentListener);
    int partitionId = buffer.getInt(offset);
    if (type == ChangeRecord.CHANGE_TYPE) {
      deliverChange(listener, readPoints.get(partitionId), buffer, offset, length);
    } else if (type == ChangeRecord.SNAPSHOT_TYPE) {
      snapshotPartitionId = partitionId;
      return Action.BREAK; // The ring must be free to be read during the snapshot.
    } else if (readPoints.remove(partitionId) != null) {
      hasAllSnapshots = false;
      listener.onOverflow(partitionId);
    }
    return Action.CONTINUE;
  }

  private void deliverSnapshot(ChangeListener<T> listener, int partitionId) {
    CopySnapshot snapshot =
        new CopyScan(
                localReader,
                partitionId,
                channel.routingKey,
                List.of(table),
                messages::onScanProgress)
            .tryScan(channel.pin);
    messages.onScanEnd(snapshot == null ? 0 : snapshot.getLength());
    if (snapshot != null) {
      snapshot.forEachRow(
          table,
          (routingKey, snapshotRow) -> {
            listener.onSnapshotRow(routingKey, snapshotRow);
            messages.fillBacklog();
          });
      readPoints.put(partitionId, snapshot.getReadPoint());
      hasAllSnapshots = readPoints.size() == channel.partitionIds.size();
      listener.onSnapshotEnd(partitionId);
    }
    unreportedStatus = snapshot == null ? ScanStatus.FAILED : ScanStatus.SUCCEEDED;
  }

  private void deliverChange(
      ChangeListener<T> listener,
      @Nullable ReadPoint point,
      DirectBuffer buffer,
      int offset,
      int length) {
    int epoch = buffer.getInt(offset + ChangeRecord.EPOCH_OFFSET);
    long version = buffer.getLong(offset + ChangeRecord.VERSION_OFFSET);
    long releaseTimeNs = buffer.getLong(offset + ChangeRecord.RELEASE_TIME_OFFSET);
    if (point == null || point.includes(epoch, version, releaseTimeNs)) {
      return;
    }
    long routingKey = buffer.getLong(offset + ChangeRecord.ROUTING_KEY_OFFSET);
    for (int record = offset + ChangeRecord.HEADER_LENGTH; record < offset + length; ) {
      record = RowRecord.decode(buffer, record, row.getData());
      row.getData().setVersion(version);
      RowBuffer<T> handle = row.lendOnce();
      try {
        listener.onChange(routingKey, handle);
      } finally {
        handle.revoke();
      }
    }
  }
}

package io.stategrid.internal.listener;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.listener.SubscriptionChannel.ScanStatus;
import java.util.function.IntFunction;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.jspecify.annotations.Nullable;

/**
 * Turns a channel's messages into a snapshot and the later changes of each partition. It scans the
 * copy when it reaches a snapshot message, however late that is. It never waits, and the changes of
 * other partitions keep flowing during a scan. For one thread at a time.
 */
final class ChannelReader {
  private static final int MAX_MESSAGES_PER_READ = 256;

  /** Receives the events of a channel. */
  interface Sink {
    /** Handles a snapshot. If that takes long, it must call {@code progressHandler} often. */
    void onSnapshot(int partitionId, CopySnapshot snapshot, Runnable progressHandler);

    /** Handles a change message that is newer than its partition's snapshot. */
    default void onChange(DirectBuffer buffer, int offset, int length) {}

    /** Signals the end of the changes that have followed a snapshot. */
    default void onOverflow(int partitionId) {}

    /** Is called at short intervals during a scan. */
    default void onScanProgress() {}
  }

  private final SubscriptionChannel channel;
  private final IntFunction<CopyScan> scanFactory;
  private final Clock clock;
  private final long timeoutNs;
  private final Sink sink;
  private final MessageQueue messages;
  private final ControlledMessageHandler messageHandler = this::onMessage;

  /** By partition id, the version of the snapshot after which changes are being delivered. */
  private final Long2LongHashMap snapshotVersions = new Long2LongHashMap(Long.MAX_VALUE);

  private @Nullable PendingSnapshot pending;

  /** After this time the pending snapshot yields to the other partitions. */
  private long deadlineNs;

  /** The next snapshot starts once the agent has this, which is when the backlog is empty. */
  private @Nullable ScanStatus unreportedStatus;

  private int eventCount;

  /** A snapshot waits for up to {@code timeoutNs} for the copy, and as long for the ring. */
  ChannelReader(
      SubscriptionChannel channel,
      IntFunction<CopyScan> scanFactory,
      Clock clock,
      long timeoutNs,
      Sink sink) {
    this.channel = channel;
    this.scanFactory = scanFactory;
    this.clock = clock;
    this.timeoutNs = timeoutNs;
    this.sink = sink;
    messages = new MessageQueue(channel.ring);
  }

  /** Returns whether every partition has had a snapshot since its last overflow. */
  boolean hasAllSnapshots() {
    return snapshotVersions.size() == channel.partitionIds.size();
  }

  /** Returns whether {@link #poll} may make progress without a new message. */
  boolean hasPendingSnapshot() {
    return pending != null;
  }

  /**
   * Handles some messages. Returns 0 if it has passed nothing to the sink and the ring is empty.
   */
  int poll() {
    eventCount = 0;
    if (readMessages() > 0 && (messages.hasBacklog() || channel.ring.size() > 0)) {
      eventCount++;
    }
    if (pending != null && !channel.isClosed()) {
      continueSnapshot(pending);
    }
    if (unreportedStatus != null && !messages.hasBacklog()) {
      channel.scanStatus = unreportedStatus;
      unreportedStatus = null;
      channel.notifyAgent();
    }
    return eventCount;
  }

  private int readMessages() {
    return messages.read(messageHandler, MAX_MESSAGES_PER_READ);
  }

  private Action onMessage(int type, DirectBuffer buffer, int offset, int length) {
    if (channel.isClosed()) {
      return Action.BREAK;
    }
    int partitionId = buffer.getInt(offset);
    if (type == ChangeRecord.SNAPSHOT_TYPE) {
      pending = new PendingSnapshot(scanFactory.apply(partitionId), buffer, offset);
      deadlineNs = clock.getTimeNs() + timeoutNs;
    } else if (pending != null && pending.getPartitionId() == partitionId) {
      if (type == ChangeRecord.OVERFLOW_TYPE) {
        finishSnapshot(ScanStatus.FAILED);
      } else {
        pending.addMessage(buffer, offset, length);
      }
    } else if (type == ChangeRecord.CHANGE_TYPE) {
      long version = buffer.getLong(offset + ChangeRecord.VERSION_OFFSET);
      if (version > snapshotVersions.get(partitionId)) {
        eventCount++;
        sink.onChange(buffer, offset, length);
      }
    } else if (type == ChangeRecord.OVERFLOW_TYPE && snapshotVersions.containsKey(partitionId)) {
      snapshotVersions.remove(partitionId);
      eventCount++;
      sink.onOverflow(partitionId);
    }
    return Action.CONTINUE;
  }

  private void continueSnapshot(PendingSnapshot current) {
    boolean hasScanned = current.tryScan(this::onScanProgress);
    if (pending == null) {
      return; // The partition has overflowed during the scan.
    }
    CopySnapshot snapshot = current.tryComplete();
    if (snapshot != null) {
      finishSnapshot(ScanStatus.SUCCEEDED);
      snapshotVersions.put(current.getPartitionId(), snapshot.getVersion());
      messages.beginBacklog(snapshot.getLength());
      eventCount++;
      sink.onSnapshot(current.getPartitionId(), snapshot, messages::fillBacklog);
    } else if (hasScanned) {
      deadlineNs = clock.getTimeNs() + timeoutNs;
      channel.awaitedVersion = current.getAwaitedVersion();
      channel.notifyAgent();
    } else if (current.isCopyMissing() || hasTimedOut()) {
      finishSnapshot(ScanStatus.FAILED);
    }
  }

  /** A subscriber that polls rarely may have the awaited message in its ring. */
  private boolean hasTimedOut() {
    return clock.getTimeNs() > deadlineNs && channel.ring.size() == 0;
  }

  /** Reads all but the last few messages that have arrived, so that the ring does not overflow. */
  private void onScanProgress() {
    sink.onScanProgress();
    long limit = channel.ring.producerPosition();
    int messageCount;
    do {
      messageCount = readMessages();
    } while (messageCount == MAX_MESSAGES_PER_READ && channel.ring.consumerPosition() < limit);
  }

  private void finishSnapshot(ScanStatus status) {
    pending = null;
    unreportedStatus = status;
  }
}

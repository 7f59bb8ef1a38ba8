package io.stategrid.internal.listener;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.agrona.concurrent.ringbuffer.RingBuffer;

/**
 * The messages of a subscription, as its subscriber reads them: the ring, preceded by a backlog.
 *
 * <p>The changes that arrive during the delivery of a snapshot grow with the partition, and would
 * overflow any ring of a fixed size, each time that it starts again. The subscriber therefore moves
 * them to the backlog on the heap. That is limited to twice the snapshot's size: a listener that
 * falls further behind is slower than the changes.
 */
final class MessageQueue {
  private static final int BACKLOG_PER_SNAPSHOT_BYTE = 2;
  private static final int MAX_BACKLOG_LENGTH = ExpandableRingBuffer.MAX_CAPACITY / 2;

  private final RingBuffer ring;

  /** Each entry is a message's type (i32), followed by the message. */
  private final ExpandableRingBuffer backlog =
      new ExpandableRingBuffer(0, ExpandableRingBuffer.MAX_CAPACITY, false);

  private final ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
  private final ControlledMessageHandler backlogAppender = this::appendToBacklog;
  private long maxBacklogLength;
  private int backlogCount;

  MessageQueue(RingBuffer ring) {
    this.ring = ring;
  }

  boolean hasBacklog() {
    return backlogCount > 0;
  }

  /** Passes at most {@code limit} messages to {@code handler}, and returns their number. */
  int read(ControlledMessageHandler handler, int limit) {
    if (hasBacklog()) {
      return readBacklog(handler, limit);
    }
    if (maxBacklogLength > 0) {
      maxBacklogLength = 0;
      backlog.reset(0);
    }
    int count = ring.controlledRead(handler, limit);
    // A read that finds only the padding at the end of the ring returns 0.
    return count > 0 ? count : ring.controlledRead(handler, limit);
  }

  /** Lets the backlog grow during the delivery of a snapshot of {@code snapshotLength} bytes. */
  void beginBacklog(long snapshotLength) {
    maxBacklogLength = Math.min(BACKLOG_PER_SNAPSHOT_BYTE * snapshotLength, MAX_BACKLOG_LENGTH);
    fillBacklog();
  }

  /** Moves messages from the ring to the backlog, up to its limit. */
  void fillBacklog() {
    if (backlog.size() < maxBacklogLength) {
      ring.controlledRead(backlogAppender);
    }
  }

  /** The handler stops a read only after a close, from when on it ignores all messages. */
  private int readBacklog(ControlledMessageHandler handler, int limit) {
    fillBacklog();
    int countBefore = backlogCount;
    backlog.consume(
        (buffer, offset, length, _) -> {
          backlogCount--;
          var _ =
              handler.onMessage(
                  buffer.getInt(offset), buffer, offset + Integer.BYTES, length - Integer.BYTES);
          return true;
        },
        limit);
    return countBefore - backlogCount;
  }

  private Action appendToBacklog(int type, DirectBuffer buffer, int offset, int length) {
    entry.putInt(0, type);
    entry.putBytes(Integer.BYTES, buffer, offset, length);
    if (backlog.size() >= maxBacklogLength || !backlog.append(entry, 0, Integer.BYTES + length)) {
      return Action.ABORT;
    }
    backlogCount++;
    return Action.CONTINUE;
  }
}

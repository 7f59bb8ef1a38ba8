package io.stategrid.internal.partition;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The messages that wait for one partition. Its callers share one queue, until the calls of one
 * exceed a turn. That caller has its own queue while it has messages, so its backlog delays no
 * other caller's fill or halt. The shared queue gets every second turn. A caller's messages are
 * always in one queue, and so keep their order.
 */
final class PartitionQueue {
  private final MessageQueue sharedQueue;
  private final Long2ObjectHashMap<MessageQueue> callerQueues = new Long2ObjectHashMap<>();

  /** The values of {@link #callerQueues}. The last one has had the latest turn. */
  private final ArrayDeque<MessageQueue> turnOrder = new ArrayDeque<>();

  private MessageQueue currentQueue;
  private int length;

  PartitionQueue(int maxIdleCapacity) {
    sharedQueue = new MessageQueue(maxIdleCapacity);
    currentQueue = sharedQueue;
  }

  /** Returns the bytes of all messages and their headers. */
  int getLength() {
    return length;
  }

  void addMessage(long memberId, long expiryTimeNs, DirectBuffer message) {
    MessageQueue queue = turnOrder.isEmpty() ? null : callerQueues.get(memberId);
    (queue == null ? sharedQueue : queue).addMessage(memberId, expiryTimeNs, message);
    length += MessageQueue.HEADER_LENGTH + message.capacity();
  }

  /** Selects and returns the queue of the next turn. The partition must have messages. */
  MessageQueue beginTurn() {
    if (turnOrder.isEmpty() || (currentQueue != sharedQueue && sharedQueue.getLength() > 0)) {
      currentQueue = sharedQueue;
    } else {
      currentQueue = turnOrder.removeFirst();
      turnOrder.addLast(currentQueue);
    }
    return currentQueue;
  }

  MessageQueue getCurrentQueue() {
    return currentQueue;
  }

  /** Removes the oldest message of the current queue, and returns its length with its header. */
  int removeOldestMessage() {
    long memberId = currentQueue.getMemberId(0);
    int messageLength = currentQueue.removeOldestMessage();
    length -= messageLength;
    if (currentQueue != sharedQueue && currentQueue.getLength() == 0) {
      callerQueues.remove(memberId);
      turnOrder.removeLast();
    }
    return messageLength;
  }

  /** Gives {@code memberId}, whose call has ended the current turn early, its own queue. */
  void isolateCaller(long memberId) {
    if (currentQueue != sharedQueue || sharedQueue.getLength() == 0) {
      return;
    }
    MessageQueue queue = sharedQueue.extractMessages(memberId);
    if (queue.getLength() > 0) {
      callerQueues.put(memberId, queue);
      turnOrder.addLast(queue);
      currentQueue = queue; // The turn was that caller's, so the shared queue is next.
    }
  }
}

package io.stategrid.testkit.simulation;

import io.stategrid.internal.transport.MessageHandler;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Delays and duplicates whole messages above the transport. The transport hides most faults of
 * single datagrams, but promises no order, so the protocols must still be tested without one.
 */
final class MessageDisorder {
  private record LateMessage(long dueNs, long number, long sourceId, DirectBuffer message) {}

  private final PriorityQueue<LateMessage> lateMessages =
      new PriorityQueue<>(
          Comparator.comparingLong(LateMessage::dueNs).thenComparingLong(LateMessage::number));
  private final Scheduler scheduler;
  private long messageCount;

  MessageDisorder(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Keeps a copy of a message for at least {@code delayNs}. */
  void delayMessage(long delayNs, long sourceId, DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    lateMessages.add(
        new LateMessage(
            scheduler.getNowNs() + delayNs, messageCount++, sourceId, new UnsafeBuffer(bytes)));
  }

  /** Passes the messages that are due to {@code handler}, which a poll must be calling. */
  void deliverDueMessages(MessageHandler handler) {
    while (!lateMessages.isEmpty() && lateMessages.element().dueNs <= scheduler.getNowNs()) {
      LateMessage late = lateMessages.remove();
      handler.onMessage(late.sourceId, late.message, 0, late.message.capacity());
    }
  }
}

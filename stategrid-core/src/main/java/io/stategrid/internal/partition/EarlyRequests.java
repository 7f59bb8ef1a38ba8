package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the REQUESTS messages that have overtaken earlier ones, so that reordering costs no packet,
 * and a loss only the repetition of what is missing (I23). To the protocol, holding a message is a
 * delay of the network, and discarding it a loss.
 *
 * <pre>
 * REQUEST_GAP: partitionId u16, callerId i32, then for each gap: firstSequence i64, endSequence i64
 * </pre>
 */
final class EarlyRequests {
  /** More than the send windows of all callers usually admit. */
  private static final int MAX_HELD_BYTES = 8 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 160;
  private static final int MAX_GAPS_PER_REPORT = 64;

  /** Longer than the longest interval at which a caller repeats its newest request. */
  private static final int EXPIRY_RETRY_TIMEOUTS = 64;

  /** A message of the requests from {@code firstSequence} to before {@code endSequence}. */
  static final class Message {
    final DirectBuffer bytes;
    final long firstSequence;
    final long endSequence;
    private final long arrivalRunTimeNs;

    /** The gap before it has been reported. */
    private boolean isReported;

    Message(DirectBuffer bytes, long firstSequence, long endSequence, long arrivalRunTimeNs) {
      this.bytes = bytes;
      this.firstSequence = firstSequence;
      this.endSequence = endSequence;
      this.arrivalRunTimeNs = arrivalRunTimeNs;
    }
  }

  record Source(int partitionId, int callerId) {}

  /** The held messages of one source, by their first sequence. */
  private static final class Backlog {
    final TreeMap<Long, Message> messages = new TreeMap<>();
    long memberId;
    long expectedSequence;
    long lastArrivalRunTimeNs;
    long lastReportRunTimeNs = Long.MAX_VALUE;
    boolean hasUnreportedGap;
  }

  private final MemberContext context;
  private final Map<Source, Backlog> backlogs = new HashMap<>();
  private int heldBytes;

  EarlyRequests(MemberContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return backlogs.isEmpty();
  }

  /** Keeps a copy of {@code bytes}, whose requests must wait for {@code expectedSequence}. */
  void holdMessage(
      long memberId,
      Source source,
      long expectedSequence,
      DirectBuffer bytes,
      long firstSequence,
      long endSequence) {
    context.increment(Counter.EARLY_REQUEST_MESSAGES);
    if (heldBytes >= MAX_HELD_BYTES && !backlogs.containsKey(source)) {
      sendReport(beginReport(source).putLong(expectedSequence).putLong(endSequence), memberId);
      return;
    }
    long runTimeNs = context.getRunTimeNs();
    Backlog backlog = backlogs.computeIfAbsent(source, _ -> new Backlog());
    backlog.memberId = memberId;
    backlog.expectedSequence = expectedSequence;
    backlog.lastArrivalRunTimeNs = runTimeNs;
    backlog.hasUnreportedGap = true;
    if (runTimeNs - backlog.lastReportRunTimeNs > context.getRetryTimeoutNs()) {
      backlog.lastReportRunTimeNs = Long.MAX_VALUE; // The report or the repetition was lost.
      backlog.messages.values().forEach(message -> message.isReported = false);
    }
    Message held = backlog.messages.get(firstSequence);
    if (heldBytes < MAX_HELD_BYTES && (held == null || held.endSequence < endSequence)) {
      byte[] copy = new byte[bytes.capacity()];
      bytes.getBytes(0, copy);
      Message message = new Message(new UnsafeBuffer(copy), firstSequence, endSequence, runTimeNs);
      backlog.messages.put(firstSequence, message);
      heldBytes += computeCharge(message) - computeCharge(held);
    }
  }

  /** Returns the oldest held message if no gap precedes it. It stays held. */
  @Nullable Message findRunnableMessage(Source source, long expectedSequence) {
    Backlog backlog = backlogs.get(source);
    if (backlog == null) {
      return null;
    }
    backlog.expectedSequence = expectedSequence;
    Message message = backlog.messages.firstEntry().getValue();
    return message.firstSequence <= expectedSequence ? message : null;
  }

  /** Removes the result of {@link #findRunnableMessage}. */
  void removeOldestMessage(Source source) {
    Backlog backlog = backlogs.get(source);
    if (backlog != null) {
      heldBytes -= computeCharge(backlog.messages.pollFirstEntry().getValue());
      if (backlog.messages.isEmpty()) {
        backlogs.remove(source);
      }
    }
  }

  /**
   * Reports the gaps that have outlasted any reordering, and drops the backlogs of silent callers.
   */
  void reportGaps() {
    if (isEmpty()) {
      return;
    }
    long expiryRunTimeNs =
        context.getRunTimeNs() - EXPIRY_RETRY_TIMEOUTS * context.getRetryTimeoutNs();
    for (var entries = backlogs.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Source, Backlog> entry = entries.next();
      Backlog backlog = entry.getValue();
      if (backlog.lastArrivalRunTimeNs < expiryRunTimeNs) {
        heldBytes -=
            backlog.messages.values().stream().mapToInt(EarlyRequests::computeCharge).sum();
        entries.remove();
      } else if (backlog.hasUnreportedGap) {
        reportGaps(entry.getKey(), backlog);
      }
    }
  }

  private void reportGaps(Source source, Backlog backlog) {
    long runTimeNs = context.getRunTimeNs();
    MessageWriter report = beginReport(source);
    int gapCount = 0;
    long missingSequence = backlog.expectedSequence;
    backlog.hasUnreportedGap = false;
    for (Message message : backlog.messages.values()) {
      if (message.firstSequence > missingSequence && !message.isReported) {
        message.isReported =
            gapCount < MAX_GAPS_PER_REPORT
                && runTimeNs - message.arrivalRunTimeNs >= context.getReorderTimeoutNs();
        if (message.isReported) {
          report.putLong(missingSequence).putLong(message.firstSequence);
          gapCount++;
        } else {
          backlog.hasUnreportedGap = true;
        }
      }
      missingSequence = Math.max(missingSequence, message.endSequence);
    }
    if (gapCount > 0) {
      backlog.lastReportRunTimeNs = Math.min(backlog.lastReportRunTimeNs, runTimeNs);
      sendReport(report, backlog.memberId);
    }
  }

  private MessageWriter beginReport(Source source) {
    return context
        .getWriter()
        .begin(MessageType.REQUEST_GAP, source.partitionId())
        .putInt(source.callerId());
  }

  private void sendReport(MessageWriter report, long memberId) {
    context.increment(Counter.REQUEST_GAPS);
    report.send(memberId);
  }

  private static int computeCharge(@Nullable Message message) {
    return message == null ? 0 : MESSAGE_OVERHEAD_BYTES + message.bytes.capacity();
  }
}

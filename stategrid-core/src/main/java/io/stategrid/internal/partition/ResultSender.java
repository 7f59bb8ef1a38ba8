package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.ResultRecord;
import io.stategrid.internal.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Sends the results of published entries to their callers, in one message per caller and duty
 * cycle.
 *
 * <pre>
 * RESULTS: callerId i32, sendTimeNs i64, share u8, windowScale u8, ResultRecords
 * </pre>
 *
 * <p>{@code share} is the caller's part of this primary's recent results, in 255ths. It sizes the
 * caller's send window. {@code windowScale}, also in 255ths, shrinks all windows in inverse
 * proportion to this primary's queue. A backlog thus waits at the callers, which can refuse its low
 * priorities. See journal/decisions/backlog-at-callers.md.
 */
final class ResultSender {
  private static final int MESSAGE_HEADER_LENGTH = 15;

  // A queue up to the longer of these times leaves the send windows whole.
  private static final long MIN_TARGET_DRAIN_TIME_NS = 5_000_000;
  private static final int TARGET_DRAIN_TICK_COUNT = 2;

  /** Longer than a result takes. Otherwise an empty queue would admit all windows at once. */
  private static final long DRAIN_SMOOTHING_NS = 200_000_000;

  /**
   * A queue that empties this often consists of bursts. Smaller windows would only add idle time.
   */
  private static final long MAX_BURST_NS = 100_000_000;

  /** One slow duty cycle overestimates the queue, and must not stop an ordinary load. */
  private static final int MIN_WINDOW_SCALE = 16;

  /** The counts of recent results are halved at this interval. */
  private static final long HALF_LIFE_NS = 100_000_000;

  /** The results that wait for one caller. */
  private static final class Recipient {
    final int callerId;
    final long memberId;
    final ExpandableArrayBuffer results = new ExpandableArrayBuffer();
    int length;
    long recentCount;

    Recipient(int callerId, long memberId) {
      this.callerId = callerId;
      this.memberId = memberId;
    }
  }

  private final MemberContext context;
  private final MessageWriter writer;
  private final Int2ObjectHashMap<Recipient> recipients = new Int2ObjectHashMap<>();
  private final List<Recipient> waitingRecipients = new ArrayList<>();
  private final LogRange range = new LogRange();
  private long recentCount;
  private long halvedTimeNs;
  private long meanDrainTimeNs;
  private long drainSampleTimeNs;
  private long emptyQueueTimeNs;
  private int windowScale = ResultRecord.WHOLE_SHARE;

  ResultSender(MemberContext context) {
    this.context = context;
    this.writer = new MessageWriter(context.getTransport());
  }

  /**
   * Takes the callers from {@code state}. Any other caller repeats its requests until it is known.
   */
  void onClusterState(ClusterState state) {
    recipients.values().removeIf(old -> state.findMemberByCallerId(old.callerId) == null);
    for (Member member : state.members()) {
      if (member.hasCallerId() && !recipients.containsKey(member.callerId())) {
        recipients.put(member.callerId(), new Recipient(member.callerId(), member.memberId()));
      }
    }
  }

  /**
   * Adds the results of the entries after {@code previousIndex} up to {@code lastIndex}. Returns
   * the member id of their caller if all these entries are results for one caller, or else 0.
   */
  long addResults(int partitionId, int epoch, LogTail log, long previousIndex, long lastIndex) {
    int soleCallerId = 0;
    for (long index = previousIndex; index < lastIndex; ) {
      DirectBuffer buffer = log.read(index, lastIndex, range).prefetchEntries().getBuffer();
      for (int entry = range.getOffset();
          index < range.getLastIndex();
          entry += LogEntry.getLength(buffer, entry)) {
        index++;
        byte kind = LogEntry.getKind(buffer, entry);
        int callerId = EntryKind.isResult(kind) ? LogEntry.getCallerId(buffer, entry) : 0;
        soleCallerId = index == previousIndex + 1 || callerId == soleCallerId ? callerId : 0;
        if (EntryKind.isResult(kind)) {
          addResult(
              callerId,
              partitionId,
              epoch,
              LogEntry.getReleaseTimeNs(buffer, entry),
              LogEntry.getSequence(buffer, entry),
              index,
              kind,
              LogEntry.getLength(buffer, entry),
              buffer,
              entry + LogEntry.HEADER_LENGTH,
              LogEntry.getResultLength(buffer, entry));
        }
      }
    }
    Recipient recipient = recipients.get(soleCallerId);
    return recipient == null ? 0 : recipient.memberId;
  }

  /** Adds one result, whose bytes are in {@code buffer}. */
  void addResult(
      int callerId,
      int partitionId,
      int epoch,
      long releaseTimeNs,
      long sequence,
      long index,
      byte kind,
      int entryLength,
      DirectBuffer buffer,
      int offset,
      int length) {
    Recipient recipient = recipients.get(callerId);
    if (recipient == null) {
      return;
    }
    if (recipient.length == 0) {
      waitingRecipients.add(recipient);
    } else if (MESSAGE_HEADER_LENGTH + recipient.length + ResultRecord.HEADER_LENGTH + length
        > Transport.MAX_MESSAGE_LENGTH) {
      sendResults(recipient);
    }
    recipient.recentCount++;
    recentCount++;
    int start = recipient.length;
    recipient.length += ResultRecord.HEADER_LENGTH + length;
    ResultRecord.writeHeader(
        recipient.results,
        start,
        partitionId,
        epoch,
        releaseTimeNs,
        sequence,
        index,
        kind,
        entryLength,
        length);
    recipient.results.putBytes(start + ResultRecord.HEADER_LENGTH, buffer, offset, length);
  }

  /** Sets how long the requests that wait in this member will take. */
  void setDrainTimeNs(long drainTimeNs) {
    long elapsedNs = Math.min(context.getNowNs() - drainSampleTimeNs, DRAIN_SMOOTHING_NS);
    drainSampleTimeNs = context.getNowNs();
    emptyQueueTimeNs = drainTimeNs == 0 ? drainSampleTimeNs : emptyQueueTimeNs;
    long sampleNs = drainSampleTimeNs - emptyQueueTimeNs > MAX_BURST_NS ? drainTimeNs : 0;
    meanDrainTimeNs +=
        (long) ((double) (sampleNs - meanDrainTimeNs) * elapsedNs / DRAIN_SMOOTHING_NS);
    long targetNs =
        Math.max(MIN_TARGET_DRAIN_TIME_NS, TARGET_DRAIN_TICK_COUNT * context.getTickIntervalNs());
    long scale = ResultRecord.WHOLE_SHARE * targetNs / Math.max(meanDrainTimeNs, targetNs);
    windowScale = (int) Math.max(scale, MIN_WINDOW_SCALE);
  }

  void flush() {
    for (int i = 0; i < waitingRecipients.size(); i++) {
      sendResults(waitingRecipients.get(i));
    }
    waitingRecipients.clear();
    if (recentCount > 0 && context.getNowNs() - halvedTimeNs > HALF_LIFE_NS) {
      halveRecentCounts();
    }
  }

  private void halveRecentCounts() {
    halvedTimeNs = context.getNowNs();
    recentCount = 0;
    for (Recipient recipient : recipients.values()) {
      recipient.recentCount /= 2;
      recentCount += recipient.recentCount;
    }
  }

  private void sendResults(Recipient recipient) {
    writer
        .begin(MessageType.RESULTS)
        .putInt(recipient.callerId)
        .putLong(context.getNowNs())
        .putByte((byte) (ResultRecord.WHOLE_SHARE * recipient.recentCount / recentCount))
        .putByte((byte) windowScale)
        .putBytes(recipient.results, 0, recipient.length)
        .send(recipient.memberId);
    recipient.length = 0;
  }
}

package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import org.agrona.ExpandableArrayBuffer;

/**
 * Holds requests and forwarded reads until the duty cycle serves them, for a limited time. Under
 * overload a primary thus keeps replicating, renewing leases and sending heartbeats at its usual
 * pace, so overload slows its callers but makes no copy stale and starts no failover.
 *
 * <p>Messages are served in groups whose rows are loaded together first, so that the cache misses
 * of many requests overlap.
 */
final class AdmissionQueue {
  /** Over twice the send windows of all callers. A message that does not fit is retried. */
  private static final int MAX_CAPACITY = 16 << 20;

  private static final int MEMBER_ID_OFFSET = Integer.BYTES;
  private static final int HEADER_LENGTH = MEMBER_ID_OFFSET + Long.BYTES;

  // Commits, acknowledgements and the next tick wait for one slice, plus one message. Shorter
  // slices have smaller batches; see journal/decisions/owner-cycle.md.
  private static final long MIN_SLICE_NS = 250_000;
  private static final int SLICES_PER_TICK = 8;

  /** About a hundred requests, whose rows stay in the cache until they run. */
  private static final int GROUP_BYTES = 4096;

  /** Handles a message that is positioned after its partition id. */
  interface Handler {
    /** Returns false to get the same message again in the next duty cycle. */
    boolean handleMessage(byte type, long memberId, int partitionId, MessageReader reader);
  }

  private final MemberContext context;
  private final SaturationMeter saturation;
  private final ProcessorRunner runner;
  private final Handler prefetcher;
  private final Runnable prefetchFinisher;
  private final Handler server;
  private final MessageReader queuedReader;

  /**
   * Each message follows its length i32 and its sender's member id i64. Unlike a ring, the queue
   * returns to the same cache lines whenever it is empty.
   */
  private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();

  private int headOffset;
  private int prefetchedOffset;
  private int tailOffset;
  private int lastPartitionId;
  private boolean wasEmptySinceTick;

  /** Calls {@code prefetcher} for each message of a group, and then {@code prefetchFinisher}. */
  AdmissionQueue(
      MemberContext context,
      SaturationMeter saturation,
      ProcessorRunner runner,
      Handler prefetcher,
      Runnable prefetchFinisher,
      Handler server) {
    this.context = context;
    this.saturation = saturation;
    this.runner = runner;
    this.prefetcher = prefetcher;
    this.prefetchFinisher = prefetchFinisher;
    this.server = server;
    this.queuedReader = new MessageReader(context.getConfig().getPartitionCount());
  }

  /** Returns for how long a duty cycle serves messages, and the requests of one message. */
  static long getSliceNs(MemberContext context) {
    return Math.max(MIN_SLICE_NS, context.getTickIntervalNs() / SLICES_PER_TICK);
  }

  /** Adds the whole message of {@code reader}. */
  void add(long memberId, MessageReader reader) {
    int length = reader.getBuffer().capacity();
    if (headOffset > 0 && headOffset >= tailOffset - headOffset) {
      removeServedMessages();
    }
    if (tailOffset + HEADER_LENGTH + length > MAX_CAPACITY) {
      context.increment(Counter.REQUESTS_DROPPED);
      return;
    }
    messages.putInt(tailOffset, length);
    messages.putLong(tailOffset + MEMBER_ID_OFFSET, memberId);
    messages.putBytes(tailOffset + HEADER_LENGTH, reader.getBuffer(), 0, length);
    tailOffset += HEADER_LENGTH + length;
  }

  boolean hasBacklog() {
    return headOffset < tailOffset;
  }

  /** Serves waiting messages for one slice. With a backlog, the next cycle must follow at once. */
  void doWork(boolean isTick) {
    if (hasBacklog()) {
      serveMessages();
    }
    wasEmptySinceTick |= !hasBacklog();
    if (isTick) {
      saturation.recordCycle(!wasEmptySinceTick);
      context.add(Counter.SATURATED_DUTY_CYCLES, wasEmptySinceTick ? 0 : 1);
      wasEmptySinceTick = false;
    }
  }

  private void serveMessages() {
    long nowNs = runner.readClockNs();
    long endNs = nowNs + getSliceNs(context);
    do {
      if (headOffset == prefetchedOffset) {
        prefetchGroup();
      }
      serveOldestMessage();
      long startNs = nowNs;
      nowNs =
          runner.getLastClockReadNs() > startNs
              ? runner.getLastClockReadNs()
              : runner.readClockNs();
      saturation.recordService(lastPartitionId, nowNs - startNs);
    } while (hasBacklog() && nowNs < endNs);
  }

  private void removeServedMessages() {
    byte[] bytes = messages.byteArray();
    System.arraycopy(bytes, headOffset, bytes, 0, tailOffset - headOffset);
    prefetchedOffset -= headOffset;
    tailOffset -= headOffset;
    headOffset = 0;
  }

  private void prefetchGroup() {
    while (prefetchedOffset < Math.min(tailOffset, headOffset + GROUP_BYTES)) {
      int offset = prefetchedOffset;
      prefetchedOffset = getEndOffset(offset);
      try {
        passMessage(prefetcher, offset);
      } catch (MalformedMessageException _) {
        break; // It is reported when it is served.
      }
    }
    prefetchFinisher.run();
  }

  private void serveOldestMessage() {
    try {
      if (!passMessage(server, headOffset)) {
        return;
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(messages.getLong(headOffset + MEMBER_ID_OFFSET), exception);
    }
    headOffset = getEndOffset(headOffset);
  }

  private int getEndOffset(int offset) {
    return offset + HEADER_LENGTH + messages.getInt(offset);
  }

  private boolean passMessage(Handler handler, int offset) {
    MessageReader reader =
        queuedReader.wrap(messages, offset + HEADER_LENGTH, messages.getInt(offset));
    byte type = reader.getByte();
    lastPartitionId = reader.getPartitionId();
    long memberId = messages.getLong(offset + MEMBER_ID_OFFSET);
    return handler.handleMessage(type, memberId, lastPartitionId, reader);
  }
}

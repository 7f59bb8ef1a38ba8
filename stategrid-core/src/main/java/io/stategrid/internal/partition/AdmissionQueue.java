package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.WriteBatch;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Holds requests and forwarded reads until the duty cycle serves them, for a limited time. Under
 * overload a primary thus keeps replicating, renewing leases and sending heartbeats at its usual
 * pace, so overload slows its callers but makes no copy stale and starts no failover.
 *
 * <p>Messages are served in groups whose rows are loaded together first, so that the cache misses
 * of many requests overlap.
 */
final class AdmissionQueue {
  /** More than the send windows of all callers. A message that does not fit is retried. */
  private static final int MAX_CAPACITY = 16 << 20;

  // Commits, acknowledgements and the next tick wait for one slice, plus one message. Shorter
  // slices
  // have smaller batches; see journal/decisions/owner-cycle.md.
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
  private final WriteBatch batch;
  private final Handler prefetcher;
  private final Handler server;
  private final MessageReader queuedReader;
  private final ExpandableRingBuffer messages = new ExpandableRingBuffer(0, MAX_CAPACITY, false);
  private final ExpandableArrayBuffer envelope = new ExpandableArrayBuffer();
  private final ExpandableRingBuffer.MessageConsumer prefetchConsumer = this::prefetchMessage;
  private final ExpandableRingBuffer.MessageConsumer serveConsumer = this::serveMessage;
  private int groupMessageCount;
  private int lastPartitionId;
  private boolean wasEmptySinceTick;

  AdmissionQueue(
      MemberContext context,
      SaturationMeter saturation,
      ProcessorRunner runner,
      WriteBatch batch,
      Handler prefetcher,
      Handler server) {
    this.context = context;
    this.saturation = saturation;
    this.runner = runner;
    this.batch = batch;
    this.prefetcher = prefetcher;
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
    envelope.putLong(0, memberId);
    envelope.putBytes(Long.BYTES, reader.getBuffer(), 0, length);
    if (!messages.append(envelope, 0, Long.BYTES + length)) {
      context.increment(Counter.REQUESTS_DROPPED);
    }
  }

  boolean hasBacklog() {
    return !messages.isEmpty();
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
      if (groupMessageCount == 0) {
        prefetchGroup();
      }
      messages.consume(serveConsumer, 1);
      long startNs = nowNs;
      nowNs =
          runner.getLastClockReadNs() > startNs
              ? runner.getLastClockReadNs()
              : runner.readClockNs();
      saturation.recordService(lastPartitionId, nowNs - startNs);
    } while (!messages.isEmpty() && nowNs < endNs);
  }

  private void prefetchGroup() {
    batch.begin();
    try {
      messages.forEach(prefetchConsumer, Integer.MAX_VALUE);
    } finally {
      batch.end();
    }
  }

  private boolean prefetchMessage(
      MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    groupMessageCount++;
    try {
      passMessage(prefetcher, buffer, offset, length);
    } catch (MalformedMessageException _) {
      return false; // It is reported when it is served.
    }
    return headOffset < GROUP_BYTES;
  }

  private boolean serveMessage(MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    try {
      if (!passMessage(server, buffer, offset, length)) {
        return false;
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(buffer.getLong(offset), exception);
    }
    groupMessageCount--;
    return true;
  }

  private boolean passMessage(Handler handler, DirectBuffer buffer, int offset, int length) {
    MessageReader reader = queuedReader.wrap(buffer, offset + Long.BYTES, length - Long.BYTES);
    byte type = reader.getByte();
    lastPartitionId = reader.getPartitionId();
    return handler.handleMessage(type, buffer.getLong(offset), lastPartitionId, reader);
  }
}

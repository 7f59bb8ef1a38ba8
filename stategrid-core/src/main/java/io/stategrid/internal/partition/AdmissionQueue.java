package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Holds requests and forwarded reads until the duty cycle serves them, for a limited time. Under
 * overload a primary thus keeps replicating, renewing leases and sending heartbeats at its usual
 * pace, so overload slows its callers but makes no copy stale and starts no failover.
 *
 * <p>Messages are served in groups whose rows are loaded together first, so that the cache misses
 * of many requests overlap.
 *
 * <p>A partition that awaits a lease has its messages deferred, and then served before all others.
 * A dropped request would cost its caller a timeout and two more passes through this queue.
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

  /**
   * Up to this limit, a backlog is served for as long as it has waited for the agent's other work.
   * A busy backup would otherwise execute too few requests to get their code compiled.
   */
  private static final long MAX_SERVICE_NS = 4_000_000;

  /** About a hundred requests, whose rows stay in the cache until they run. */
  private static final int GROUP_BYTES = 4096;

  /** Handles a message that is positioned after its partition id. */
  interface Handler {
    /** Returns false to get the same message again in the next duty cycle. */
    boolean handleMessage(byte type, long memberId, int partitionId, MessageReader reader);
  }

  /** Tells which partitions cannot serve a message at {@code nowNs}, but are about to. */
  interface LeaseCheck {
    boolean isAwaitingLease(int partitionId, long nowNs);
  }

  private final MemberContext context;
  private final SaturationMeter saturation;
  private final ProcessorRunner runner;
  private final Handler prefetcher;
  private final Runnable prefetchFinisher;
  private final Handler server;
  private final LeaseCheck leaseCheck;
  private final MessageReader queuedReader;

  /**
   * Each message follows its length i32 and its sender's member id i64. Unlike a ring, the queue
   * returns to the same cache lines whenever it is empty.
   */
  private final ExpandableArrayBuffer messages = new ExpandableArrayBuffer();

  /** The deferred messages in the same format, by partition id. */
  private final Int2ObjectHashMap<ByteArrayOutputStream> deferredMessages =
      new Int2ObjectHashMap<>();

  private int deferredLength;
  private int headOffset;
  private int prefetchedOffset;
  private int tailOffset;
  private long serviceEndNs;
  private long drainTimeNs;
  private long unmeasuredNs;
  private int lastPartitionId;

  /** The end of the last slice, or Long.MAX_VALUE if that has left no message. */
  private long backlogStartNs = Long.MAX_VALUE;

  private boolean wasEmptySinceTick;

  /** Calls {@code prefetcher} for each message of a group, and then {@code prefetchFinisher}. */
  AdmissionQueue(
      MemberContext context,
      SaturationMeter saturation,
      ProcessorRunner runner,
      Handler prefetcher,
      Runnable prefetchFinisher,
      Handler server,
      LeaseCheck leaseCheck) {
    this.leaseCheck = leaseCheck;
    this.context = context;
    this.saturation = saturation;
    this.runner = runner;
    this.prefetcher = prefetcher;
    this.prefetchFinisher = prefetchFinisher;
    this.server = server;
    this.queuedReader = new MessageReader(context.getConfig().getPartitionCount());
  }

  /** Returns for how long a duty cycle at least serves messages, and at most one message. */
  static long getSliceNs(MemberContext context) {
    return Math.max(MIN_SLICE_NS, context.getTickIntervalNs() / SLICES_PER_TICK);
  }

  /** Adds the whole message of {@code reader}. */
  void add(long memberId, MessageReader reader) {
    int length = reader.getBuffer().capacity();
    if (headOffset > 0 && headOffset >= tailOffset - headOffset) {
      removeServedMessages();
    }
    if (deferredLength + tailOffset + HEADER_LENGTH + length > MAX_CAPACITY) {
      context.increment(Counter.REQUESTS_DROPPED);
      return;
    }
    messages.putInt(tailOffset, length);
    messages.putLong(tailOffset + MEMBER_ID_OFFSET, memberId);
    messages.putBytes(tailOffset + HEADER_LENGTH, reader.getBuffer(), 0, length);
    tailOffset += HEADER_LENGTH + length;
  }

  /** Returns how long the waiting messages will take at the rate of the last served ones. */
  long getDrainTimeNs() {
    return drainTimeNs;
  }

  boolean hasBacklog() {
    return headOffset < tailOffset;
  }

  /** Serves waiting messages for one slice. With a backlog, the next cycle must follow at once. */
  void doWork(boolean isTick) {
    if (deferredLength > 0) {
      resumeDeferredMessages();
    }
    if (hasBacklog()) {
      long nowNs = runner.readClockNs();
      long waitNs = Math.min(nowNs - Math.min(nowNs, backlogStartNs), MAX_SERVICE_NS);
      serviceEndNs = nowNs + waitNs;
      serveMessages(nowNs - waitNs, nowNs + getSliceNs(context));
    }
    wasEmptySinceTick |= !hasBacklog();
    if (isTick) {
      saturation.recordCycle(!wasEmptySinceTick);
      context.add(Counter.SATURATED_DUTY_CYCLES, wasEmptySinceTick ? 0 : 1);
      wasEmptySinceTick = false;
    }
  }

  /** Returns whether the backlog has been served for less time than it had waited. */
  boolean isServiceDue() {
    return hasBacklog() && context.getNowNs() < serviceEndNs;
  }

  /** Serves the backlog for at least one slice, and while that is due until {@code limitNs}. */
  void continueService(long limitNs) {
    long nowNs = runner.readClockNs();
    serveMessages(
        backlogStartNs, Math.max(nowNs + getSliceNs(context), Math.min(serviceEndNs, limitNs)));
  }

  private void serveMessages(long periodStartNs, long endNs) {
    long nowNs = runner.getLastClockReadNs();
    int startOffset = headOffset;
    do {
      if (headOffset == prefetchedOffset) {
        prefetchGroup();
      }
      serveOldestMessage(nowNs);
      long startNs = nowNs;
      nowNs =
          runner.getLastClockReadNs() > startNs
              ? runner.getLastClockReadNs()
              : runner.readClockNs();
      saturation.recordService(lastPartitionId, nowNs - startNs);
    } while (hasBacklog() && nowNs < endNs);
    backlogStartNs = hasBacklog() ? nowNs : Long.MAX_VALUE;
    estimateDrainTime(nowNs - periodStartNs, headOffset - startOffset);
  }

  /** A message can take several duty cycles, which all count towards the one that ends it. */
  private void estimateDrainTime(long elapsedNs, int servedLength) {
    unmeasuredNs += elapsedNs;
    if (servedLength > 0) {
      drainTimeNs = unmeasuredNs * (tailOffset - headOffset) / servedLength;
      unmeasuredNs = 0;
    }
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
        MessageReader reader = wrapMessage(offset);
        byte type = reader.getByte();
        prefetcher.handleMessage(type, getMemberId(offset), reader.getPartitionId(), reader);
      } catch (MalformedMessageException _) {
        break; // It is reported when it is served.
      }
    }
    prefetchFinisher.run();
  }

  private void serveOldestMessage(long nowNs) {
    try {
      MessageReader reader = wrapMessage(headOffset);
      byte type = reader.getByte();
      lastPartitionId = reader.getPartitionId();
      if (leaseCheck.isAwaitingLease(lastPartitionId, nowNs)) {
        deferOldestMessage();
      } else if (!server.handleMessage(type, getMemberId(headOffset), lastPartitionId, reader)) {
        return;
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(getMemberId(headOffset), exception);
    }
    headOffset = getEndOffset(headOffset);
  }

  private int getEndOffset(int offset) {
    return offset + HEADER_LENGTH + messages.getInt(offset);
  }

  private void deferOldestMessage() {
    ByteArrayOutputStream deferred = deferredMessages.get(lastPartitionId);
    if (deferred == null) {
      deferred = new ByteArrayOutputStream();
      deferredMessages.put(lastPartitionId, deferred);
    }
    int length = getEndOffset(headOffset) - headOffset;
    deferred.write(messages.byteArray(), headOffset, length);
    deferredLength += length;
  }

  private void resumeDeferredMessages() {
    for (var entries = deferredMessages.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Integer, ByteArrayOutputStream> entry = entries.next();
      if (!leaseCheck.isAwaitingLease(entry.getKey(), context.getNowNs())) {
        deferredLength -= entry.getValue().size();
        insertAtHead(entry.getValue().toByteArray());
        entries.remove();
      }
    }
  }

  private void insertAtHead(byte[] bytes) {
    int shift = Math.max(0, bytes.length - headOffset);
    if (shift > 0) {
      messages.checkLimit(tailOffset + shift);
      byte[] array = messages.byteArray();
      System.arraycopy(array, headOffset, array, headOffset + shift, tailOffset - headOffset);
    }
    tailOffset += shift;
    headOffset += shift - bytes.length;
    prefetchedOffset = headOffset;
    messages.putBytes(headOffset, bytes);
  }

  private MessageReader wrapMessage(int offset) {
    return queuedReader.wrap(messages, offset + HEADER_LENGTH, messages.getInt(offset));
  }

  private long getMemberId(int offset) {
    return messages.getLong(offset + MEMBER_ID_OFFSET);
  }
}

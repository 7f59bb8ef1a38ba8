package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Holds requests and forwarded reads until the duty cycle serves them, for a limited time. Under
 * overload a primary thus keeps replicating, renewing leases and sending heartbeats at its usual
 * pace, so overload slows its callers but makes no copy stale and starts no failover.
 *
 * <p>Each partition has a queue, and they are served round-robin, so a hot one delays its
 * neighbours by one group. The rows of a group are loaded together first, so that the cache misses
 * of many requests overlap. Under a backlog a group has few partitions, and so becomes few, long
 * appends.
 *
 * <p>A partition that awaits a lease is skipped. A dropped request would cost its caller a timeout
 * and two more passes through this queue.
 */
final class AdmissionQueue {
  /** Over twice the send windows of all callers. A message that does not fit is retried. */
  private static final int MAX_CAPACITY = 16 << 20;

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

  /** The service rate is measured over up to this time, so that one stall hardly changes it. */
  private static final long RATE_INTERVAL_NS = 400_000_000;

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
  private final MessageQueue[] queues;

  // The partitions that have messages: those that can serve them, and those that await a lease.
  private final BitSet readyIds = new BitSet();
  private final BitSet deferredIds = new BitSet();

  // The partitions of the current group, and the bytes that each has left in it.
  private final int[] groupIds;
  private final int[] groupLengths;

  private int groupSize;
  private int groupIndex;
  private int nextPartitionId;
  private int queuedLength;
  private int deferredLength;
  private long serviceEndNs;
  private long measuredNs;
  private long measuredLength;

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
    int partitionCount = context.getConfig().getPartitionCount();
    queuedReader = new MessageReader(partitionCount);
    queues = new MessageQueue[partitionCount];
    Arrays.setAll(queues, _ -> new MessageQueue(MAX_CAPACITY / partitionCount));
    groupIds = new int[partitionCount];
    groupLengths = new int[partitionCount];
  }

  /** Returns for how long a duty cycle at least serves messages, and at most one message. */
  static long getSliceNs(MemberContext context) {
    return Math.max(MIN_SLICE_NS, context.getTickIntervalNs() / SLICES_PER_TICK);
  }

  /** Adds the whole message of {@code reader}. */
  void add(long memberId, int partitionId, MessageReader reader) {
    int length = MessageQueue.HEADER_LENGTH + reader.getBuffer().capacity();
    if (queuedLength + length > MAX_CAPACITY) {
      context.increment(Counter.REQUESTS_DROPPED);
      return;
    }
    queues[partitionId].addMessage(memberId, reader.getBuffer());
    queuedLength += length;
    if (deferredIds.get(partitionId)) {
      deferredLength += length;
    } else {
      readyIds.set(partitionId);
    }
  }

  /** Returns how long the messages that can be served will take at the recent rate. */
  long getDrainTimeNs() {
    return measuredLength == 0 ? 0 : measuredNs * (queuedLength - deferredLength) / measuredLength;
  }

  boolean hasBacklog() {
    return queuedLength > deferredLength;
  }

  /** Serves waiting messages for one slice. With a backlog, the next cycle must follow at once. */
  void doWork(boolean isTick) {
    if (deferredLength > 0) {
      resumeDeferredPartitions();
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
    int startLength = queuedLength;
    do {
      if (groupIndex == groupSize) {
        prefetchGroup();
      }
      int partitionId = groupIds[groupIndex];
      if (leaseCheck.isAwaitingLease(partitionId, nowNs)) {
        deferPartition(partitionId);
      } else {
        serveOldestMessage(partitionId);
      }
      long startNs = nowNs;
      nowNs =
          runner.getLastClockReadNs() > startNs
              ? runner.getLastClockReadNs()
              : runner.readClockNs();
      saturation.recordService(partitionId, nowNs - startNs);
    } while (hasBacklog() && nowNs < endNs);
    backlogStartNs = hasBacklog() ? nowNs : Long.MAX_VALUE;
    measureRate(nowNs - periodStartNs, startLength - queuedLength);
  }

  private void measureRate(long elapsedNs, int servedLength) {
    measuredNs += Math.min(elapsedNs, RATE_INTERVAL_NS);
    measuredLength += servedLength;
    if (measuredNs > RATE_INTERVAL_NS) {
      measuredNs /= 2;
      measuredLength = Math.ceilDiv(measuredLength, 2);
    }
  }

  /** Selects the next group, starting after the last partition of the previous one. */
  private void prefetchGroup() {
    groupIndex = 0;
    groupSize = 0;
    for (int remainingLength = GROUP_BYTES; remainingLength > 0; ) {
      int partitionId = readyIds.nextSetBit(nextPartitionId);
      partitionId = partitionId >= 0 ? partitionId : readyIds.nextSetBit(0);
      if (groupSize > 0 && partitionId == groupIds[0]) {
        break;
      }
      int length = prefetchMessages(partitionId);
      groupIds[groupSize] = partitionId;
      groupLengths[groupSize++] = length;
      remainingLength -= length;
      nextPartitionId = partitionId + 1;
    }
    prefetchFinisher.run();
  }

  /** Adds a partition's oldest messages to the group, and returns their length. */
  private int prefetchMessages(int partitionId) {
    MessageQueue queue = queues[partitionId];
    int offset = 0;
    for (;
        offset < Math.min(queue.getLength(), GROUP_BYTES);
        offset += queue.getMessageLength(offset)) {
      try {
        passMessage(queue, offset, prefetcher);
      } catch (MalformedMessageException _) {
        // It is reported when it is served.
      }
    }
    return offset;
  }

  private void serveOldestMessage(int partitionId) {
    MessageQueue queue = queues[partitionId];
    try {
      if (!passMessage(queue, 0, server)) {
        return;
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(queue.getMemberId(0), exception);
    }
    int length = queue.removeOldestMessage();
    queuedLength -= length;
    groupLengths[groupIndex] -= length;
    if (groupLengths[groupIndex] == 0) {
      groupIndex++;
      if (queue.getLength() == 0) {
        readyIds.clear(partitionId);
      }
    }
  }

  private boolean passMessage(MessageQueue queue, int offset, Handler handler) {
    MessageReader reader = queue.wrapMessage(offset, queuedReader);
    byte type = reader.getByte();
    return handler.handleMessage(type, queue.getMemberId(offset), reader.getPartitionId(), reader);
  }

  private void deferPartition(int partitionId) {
    groupIndex++;
    readyIds.clear(partitionId);
    deferredIds.set(partitionId);
    deferredLength += queues[partitionId].getLength();
  }

  private void resumeDeferredPartitions() {
    for (int id = deferredIds.nextSetBit(0); id >= 0; id = deferredIds.nextSetBit(id + 1)) {
      if (!leaseCheck.isAwaitingLease(id, context.getNowNs())) {
        deferredIds.clear(id);
        readyIds.set(id);
        deferredLength -= queues[id].getLength();
      }
    }
  }
}

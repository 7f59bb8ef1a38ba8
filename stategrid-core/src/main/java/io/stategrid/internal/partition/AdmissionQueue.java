package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MaxQueueWait;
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
 * neighbours by one turn. The rows of a group are loaded together first, so that the cache misses
 * of many requests overlap. Under a backlog a group has few partitions, and so becomes few, long
 * appends.
 *
 * <p>A partition that awaits a lease or a commit is skipped. A dropped request would cost its
 * caller a timeout and two more passes through this queue. A message is dropped once its caller
 * could no longer await the answer; to the protocol, that is a loss.
 */
final class AdmissionQueue {
  /**
   * Over twice the send windows of all callers. A partition holds no more than stays free, so it
   * cannot exclude the others. A message that does not fit is retried.
   */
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

  /** A partition's turn ends after its part of a group, or with the call that exceeds this time. */
  private static final long MAX_TURN_NS = 2_000_000;

  /** The service rate is measured over up to this time, so that one stall hardly changes it. */
  private static final long RATE_INTERVAL_NS = 400_000_000;

  /** Takes a message of a group, positioned after its {@link MaxQueueWait}. */
  interface Prefetcher {
    void addMessage(byte type, int partitionId, MessageReader reader);
  }

  /** Serves a message that is positioned after its {@link MaxQueueWait}. */
  interface Server {
    /** Returns 0, or else a {@code resumeSequence} with which to get the message again later. */
    long serveMessage(
        byte type, long memberId, int partitionId, MessageReader reader, long resumeSequence);
  }

  /** Tells which partitions cannot serve a message at {@code nowNs}, but are about to. */
  interface DeferralCheck {
    boolean isDeferring(int partitionId, long nowNs);
  }

  private final MemberContext context;
  private final SaturationMeter saturation;
  private final ProcessorRunner runner;
  private final Prefetcher prefetcher;
  private final Runnable prefetchFinisher;
  private final Server server;
  private final DeferralCheck deferralCheck;
  private final MessageReader queuedReader;
  private final PartitionQueue[] queues;

  // The partitions that have messages: those that can serve them, and those that must wait.
  private final BitSet readyIds = new BitSet();
  private final BitSet deferredIds = new BitSet();

  // The partitions of the current group, and the bytes that each has left in it.
  private final int[] groupIds;
  private final int[] groupLengths;

  private int groupSize;
  private int groupIndex;
  private long turnDurationNs;

  /** The sender of the last message that the current turn has served, or 0. */
  private long turnMemberId;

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
      Prefetcher prefetcher,
      Runnable prefetchFinisher,
      Server server,
      DeferralCheck deferralCheck) {
    this.deferralCheck = deferralCheck;
    this.context = context;
    this.saturation = saturation;
    this.runner = runner;
    this.prefetcher = prefetcher;
    this.prefetchFinisher = prefetchFinisher;
    this.server = server;
    int partitionCount = context.getConfig().getPartitionCount();
    queuedReader = new MessageReader(partitionCount);
    queues = new PartitionQueue[partitionCount];
    Arrays.setAll(queues, _ -> new PartitionQueue(MAX_CAPACITY / partitionCount));
    groupIds = new int[partitionCount];
    groupLengths = new int[partitionCount];
  }

  /** Returns for how long a duty cycle at least serves messages, and at most one message. */
  static long getSliceNs(MemberContext context) {
    return Math.max(MIN_SLICE_NS, context.getTickIntervalNs() / SLICES_PER_TICK);
  }

  /** Adds the whole message of {@code reader}, which is positioned after its partition id. */
  void add(long memberId, int partitionId, MessageReader reader) {
    int length = MessageQueue.HEADER_LENGTH + reader.getBuffer().capacity();
    long expiryTimeNs = context.getNowNs() + MaxQueueWait.readNs(reader);
    if (queues[partitionId].getLength() + length > MAX_CAPACITY - queuedLength - length) {
      context.increment(Counter.REQUESTS_DROPPED);
      return;
    }
    queues[partitionId].addMessage(memberId, expiryTimeNs, reader.getBuffer());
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
    resumeDeferredPartitions();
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
      if (deferralCheck.isDeferring(partitionId, nowNs)) {
        deferPartition(partitionId);
      } else {
        serveOldestMessage(partitionId, nowNs);
      }
      long startNs = nowNs;
      nowNs =
          runner.getLastClockReadNs() > startNs
              ? runner.getLastClockReadNs()
              : runner.readClockNs();
      saturation.recordService(partitionId, nowNs - startNs);
      turnDurationNs += nowNs - startNs;
      boolean isTurnExceeded = deferredIds.get(partitionId) || turnDurationNs > MAX_TURN_NS;
      if (isTurnExceeded && turnMemberId != 0) {
        queues[partitionId].isolateCaller(turnMemberId);
      }
      if (isTurnExceeded || groupLengths[groupIndex] == 0) {
        groupIndex++;
        turnDurationNs = 0;
        turnMemberId = 0;
      }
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
    MessageQueue queue = queues[partitionId].beginTurn();
    int offset = 0;
    for (;
        offset < Math.min(queue.getLength(), GROUP_BYTES);
        offset += queue.getMessageLength(offset)) {
      try {
        prefetcher.addMessage(wrapMessage(queue, offset), partitionId, queuedReader);
      } catch (MalformedMessageException _) {
        // It is reported when it is served.
      }
    }
    return offset;
  }

  private void serveOldestMessage(int partitionId, long nowNs) {
    MessageQueue queue = queues[partitionId].getCurrentQueue();
    turnMemberId = queue.getMemberId(0);
    try {
      if (nowNs > queue.getOldestExpiryTimeNs()) {
        context.increment(Counter.REQUESTS_EXPIRED);
      } else {
        queue.resumeSequence =
            server.serveMessage(
                wrapMessage(queue, 0),
                turnMemberId,
                partitionId,
                queuedReader,
                queue.resumeSequence);
        if (queue.resumeSequence != 0) {
          return;
        }
      }
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(turnMemberId, exception);
    }
    int length = queues[partitionId].removeOldestMessage();
    queuedLength -= length;
    groupLengths[groupIndex] -= length;
    if (queues[partitionId].getLength() == 0) {
      readyIds.clear(partitionId);
    }
  }

  /** Positions {@link #queuedReader} after a message's {@link MaxQueueWait}; returns its type. */
  private byte wrapMessage(MessageQueue queue, int offset) {
    byte type = queue.wrapMessage(offset, queuedReader).getByte();
    queuedReader.skip(Short.BYTES + MaxQueueWait.LENGTH);
    return type;
  }

  private void deferPartition(int partitionId) {
    readyIds.clear(partitionId);
    deferredIds.set(partitionId);
    deferredLength += queues[partitionId].getLength();
  }

  /** Makes the messages part of the backlog whose partitions no longer wait. */
  void resumeDeferredPartitions() {
    for (int id = deferredIds.nextSetBit(0); id >= 0; id = deferredIds.nextSetBit(id + 1)) {
      if (!deferralCheck.isDeferring(id, context.getNowNs())) {
        deferredIds.clear(id);
        readyIds.set(id);
        deferredLength -= queues[id].getLength();
      }
    }
  }
}

package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.memory.GrowthGate;
import io.stategrid.internal.partition.EarlyRequests.Source;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MaxQueueWait;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.replication.CallerTable;
import io.stategrid.internal.replication.CompletionRecords;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.ReplicaRows;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Runs each request of a caller once, in sequence order (I6). A repeated request gets the recorded
 * result. A message without requests frees the results that the caller has received.
 *
 * <pre>
 * REQUESTS:    partitionId u16, MaxQueueWait, callerId i32, lowestAwaitedSequence i64,
 *              firstSequence i64, then for each:
 *              processorId i32, routingKey i64, argumentsLength u16, arguments
 * </pre>
 */
final class RequestServer {
  private static final long MAX_SEQUENCE = 1L << 62;
  private static final int LOWEST_AWAITED_OFFSET =
      Byte.BYTES + Short.BYTES + MaxQueueWait.LENGTH + Integer.BYTES;

  private final MemberContext context;
  private final ProcessorRunner runner;
  private final LogMemory logMemory;
  private final GrowthGate growthGate;
  private final ReplicaStorage storage;
  private final ResultSender resultSender;
  private final UnsafeBuffer entry;
  private final EarlyRequests earlyRequests;
  private final MessageReader heldReader;

  /** Where the current message was interrupted, or 0. */
  private long interruptedSequence;

  RequestServer(
      PartitionServices services,
      ProcessorRunner runner,
      LogMemory logMemory,
      GrowthGate growthGate) {
    this.growthGate = growthGate;
    this.context = services.context();
    this.runner = runner;
    this.logMemory = logMemory;
    this.storage = services.storage();
    this.resultSender = services.resultSender();
    this.entry = services.entry();
    earlyRequests = new EarlyRequests(context);
    heldReader = new MessageReader(context.getConfig().getPartitionCount());
  }

  /**
   * Handles REQUESTS, from its {@code callerId} on. An early message is held; anything else that
   * cannot run now is dropped and retried. Returns 0, or the sequence at which the rest must wait
   * for the agent's other work or for a commit. That is the next call's {@code resumeSequence},
   * before which no request is a duplicate.
   */
  long onRequests(
      long memberId,
      Primary primary,
      ClusterState state,
      MessageReader reader,
      long resumeSequence) {
    interruptedSequence = 0;
    int callerId = reader.getInt();
    long lowestAwaited = reader.getLong();
    if (lowestAwaited < 1 || lowestAwaited > MAX_SEQUENCE) {
      throw new MalformedMessageException(
          "lowestAwaitedSequence=" + lowestAwaited + " is out of range");
    }
    if (runRequests(memberId, primary, state, callerId, lowestAwaited, resumeSequence, reader)
        && !earlyRequests.isEmpty()) {
      runHeldMessages(memberId, primary, state, callerId, lowestAwaited, resumeSequence);
    }
    return interruptedSequence;
  }

  /** Runs the caller's held messages that no gap precedes, for at most a slice. */
  private void runHeldMessages(
      long memberId,
      Primary primary,
      ClusterState state,
      int callerId,
      long lowestAwaited,
      long resumeSequence) {
    Source source = new Source(primary.getReplica().getPartitionId(), callerId);
    CallerTable callers = primary.getReplica().getState().getCallers();
    long sliceEndNs = runner.getLastClockReadNs() + AdmissionQueue.getSliceNs(context);
    while (true) {
      long expected = getExpectedSequence(callers.findRecords(callerId), lowestAwaited);
      EarlyRequests.Message held = earlyRequests.findRunnableMessage(source, expected);
      if (held == null) {
        return;
      }
      if (runner.getLastClockReadNs() > sliceEndNs) {
        interruptedSequence = expected;
        return;
      }
      heldReader.wrap(held.bytes, 0, held.bytes.capacity()).skip(LOWEST_AWAITED_OFFSET);
      long heldLowestAwaited = Math.max(lowestAwaited, heldReader.getLong());
      boolean isInterrupted = false;
      try {
        isInterrupted =
            !runRequests(
                memberId, primary, state, callerId, heldLowestAwaited, resumeSequence, heldReader);
      } finally {
        if (!isInterrupted) {
          earlyRequests.removeOldestMessage(source);
        }
      }
      if (isInterrupted) {
        return;
      }
    }
  }

  /** Asks callers for the requests that are missing before the held ones. Call it on each tick. */
  void reportGaps() {
    earlyRequests.reportGaps();
  }

  /**
   * The caller has given up the sequences below {@code lowestAwaited}, so missing ones never run.
   */
  private static long getExpectedSequence(@Nullable CompletionRecords records, long lowestAwaited) {
    return Math.max(lowestAwaited, records == null ? 1 : records.getLastSequence() + 1);
  }

  /** Runs a message from its {@code firstSequence} field on. Returns false if it is interrupted. */
  private boolean runRequests(
      long memberId,
      Primary primary,
      ClusterState state,
      int callerId,
      long lowestAwaited,
      long resumeSequence,
      MessageReader reader) {
    long sequence = reader.getLong();
    CallerTable callers = primary.getReplica().getState().getCallers();
    CompletionRecords records = callers.findRecords(callerId);
    boolean canExecute =
        primary.isWritable()
            && !logMemory.isExhausted()
            && !storage.isStalled()
            && (records != null
                || (state.version() >= callers.getExpiryStateVersion()
                    && state.findMemberByCallerId(callerId) != null));
    long expected = getExpectedSequence(records, lowestAwaited);
    if (reader.getRemainingLength() == 0) {
      if (canExecute && records != null && records.canRelease(lowestAwaited)) {
        primary.releaseResults(callerId, lowestAwaited);
      }
      return true;
    }
    ReplicaRows rows = primary.getReplica().getState().getRows();
    runner.beginBatch(memberId, reader.getBuffer(), entry);
    primary.recordTime(runner.getLastClockReadNs());
    long sliceEndNs = runner.getLastClockReadNs() + AdmissionQueue.getSliceNs(context);
    for (; reader.getRemainingLength() > 0; sequence++) {
      int processorId = reader.getInt();
      long routingKey = reader.getLong();
      int length = reader.getUnsignedShort();
      int offset = reader.skip(length);
      if (sequence < expected) {
        if (sequence >= resumeSequence) {
          repeatResult(primary, callerId, records, sequence);
        }
      } else if (runner.getLastClockReadNs() > sliceEndNs
          || primary.isDeferringCallers(runner.getLastClockReadNs())) {
        interruptedSequence = sequence;
        return false;
      } else if (!canExecute || !primary.hasLeaseAt(runner.getLastClockReadNs())) {
        // After a long call, the rest of the message may already be running on the next primary.
        context.increment(
            storage.isStalled() ? Counter.REQUESTS_STALLED_BY_DISK : Counter.REQUESTS_DROPPED);
        return true;
      } else if (sequence - lowestAwaited > LogEntry.MAX_AWAITED_DISTANCE) {
        throw new MalformedMessageException(
            "sequence=" + sequence + " is too far beyond lowestAwaitedSequence=" + lowestAwaited);
      } else if (sequence > expected) {
        Source source = new Source(primary.getReplica().getPartitionId(), callerId);
        long endSequence = sequence + 1 + skipRequests(reader);
        earlyRequests.holdMessage(
            memberId, source, expected, reader.getBuffer(), sequence, endSequence);
        return true;
      } else {
        int awaitedDistance = (int) (sequence - lowestAwaited);
        LogEntry.begin(entry, primary.getEpoch(), callerId, sequence, awaitedDistance, routingKey);
        runner.setRowMemoryLow(growthGate.hasLowOwner());
        if (!runner.tryExecute(primary, processorId, reader.getBuffer(), offset, length, entry)) {
          context.increment(Counter.REQUESTS_DROPPED);
          return true;
        }
        String refusal =
            growthGate.hasFullOwner() && !runner.ignoresMemoryLimit(processorId)
                ? growthGate.findRefusal(entry, rows, primary.getSet())
                : null;
        if (refusal != null) {
          runner.writeFailure(entry, refusal);
        }
        primary.recordTime(runner.getLastClockReadNs());
        primary.appendEntry(entry);
        primary.getTime().onUpdateAppended(runner.getLastClockReadNs());
        expected++;
      }
    }
    return true;
  }

  /** Consumes the remaining requests of a message, and returns their number. */
  private static int skipRequests(MessageReader reader) {
    int requestCount = 0;
    for (; reader.getRemainingLength() > 0; requestCount++) {
      reader.skip(Integer.BYTES + Long.BYTES);
      reader.skip(reader.getUnsignedShort());
    }
    return requestCount;
  }

  private void repeatResult(
      Primary primary, int callerId, @Nullable CompletionRecords records, long sequence) {
    context.increment(Counter.DUPLICATE_REQUESTS);
    if (records == null
        || !records.hasRecord(sequence)
        || records.getIndex(sequence) > primary.getPublishedIndex()) {
      return;
    }
    long index = records.getIndex(sequence);
    resultSender.addResult(
        callerId,
        primary.getReplica().getPartitionId(),
        primary.getEpoch(),
        primary.getReleaseTimeNs(index),
        sequence,
        index,
        records.getKind(sequence),
        records.getResultLength(sequence),
        records.getBuffer(sequence),
        records.getResultOffset(sequence),
        records.getResultLength(sequence));
  }
}

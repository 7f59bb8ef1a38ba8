package io.stategrid.internal.caller;

import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MaxQueueWait;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.transport.Transport;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Completes reads that the local copy refused. Each one is retried when the copy has reached the
 * time of its call. If the copy will not get there soon, the read is also sent to the primary, and
 * the first answer wins. A forwarded value never enters the copy. A read of copied tables that does
 * not fit one message only waits for the copy, and another thread than the agent then reads it.
 */
public final class ReadForwarder {
  private static final int MAX_ROW_COUNT = 200;
  private static final int MAX_HOLD_RETRY_TIMEOUTS = 8;

  /** Limits the unanswered reads of a partition, so that all copies cannot flood a slow primary. */
  private static final int MAX_SENT_PER_PARTITION = 16;

  /**
   * The limit for a read that has used half of its timeout. Under overload the oldest reads would
   * otherwise take the whole window, and expire in flight.
   */
  private static final int MAX_SENT_FOR_LATE_READ = MAX_SENT_PER_PARTITION / 4;

  /** A long duty cycle makes copies stale, and so causes more reads to come here. */
  private static final long TICK_NS_PER_ROW = 4_000;

  /** A wake-up costs about 13 us. See journal/decisions/stale-reads-and-idle-cost.md. */
  private static final long MIN_COPY_POLL_INTERVAL_NS = 500_000;

  private static final int MIN_ROWS_PER_DUTY_CYCLE = 32;

  /** Copying this many bytes takes less time than {@link #TICK_NS_PER_ROW}. */
  private static final int VALUE_BYTES_PER_ROW = 4096;

  private static final class PendingRead {
    final long routingKey;
    final Row<?>[] rows;
    final boolean areRowsCopied;
    final Executor oversizedReadExecutor;
    final CompletableFuture<ReadStatus> answer = new CompletableFuture<>();
    final long startNs;

    /** 0 until the read is first sent. */
    long readId;

    int sendEpoch;
    long resendRunTimeNs;
    int sendCount;

    /** The read counts towards {@link WaitingReads#sentCount}. */
    boolean isAwaitingPrimary;

    // The primary's answer, which is in the rows and waits for its release time.
    @Nullable ClockBounds bounds;
    int epoch;
    long releaseTimeNs;
    boolean isAnyPresent;

    /** The request or the answer does not fit one message. */
    boolean isOversized;

    PendingRead(
        long startNs,
        long routingKey,
        Row<?>[] rows,
        boolean areRowsCopied,
        Executor oversizedReadExecutor) {
      this.startNs = startNs;
      this.areRowsCopied = areRowsCopied;
      this.oversizedReadExecutor = oversizedReadExecutor;
      this.routingKey = routingKey;
      this.rows = rows;
      isOversized = rows.length > MAX_ROW_COUNT;
    }
  }

  /** The reads of one partition that have no answer. */
  private static final class WaitingReads {
    /** Answers arrive in about this order, so the search for an answered read is short. */
    final ArrayDeque<PendingRead> reads = new ArrayDeque<>();

    int epoch;
    long nextRetryRunTimeNs;
    int sentCount;
  }

  private final MemberContext context;
  private final PrimaryDirectory primaries;
  private final LocalReader localReader;

  private final int maxReadCount;
  private final long timeoutNs;
  private final SubmissionQueue<PendingRead> submissions;
  private final BlockingCallQueue<PendingRead> blockedReads =
      new BlockingCallQueue<>(read -> read.answer.isDone(), read -> refuseRead(read.answer));
  private final Consumer<PendingRead> submissionHandler = this::addRead;
  private final AtomicInteger readCount = new AtomicInteger();
  private final LongAdder refusedCount = new LongAdder();
  private final WaitingReads[] waitingReads;
  private final ArrayDeque<PendingRead> answeredReads = new ArrayDeque<>();
  private final Long2ObjectHashMap<PendingRead> sentReads = new Long2ObjectHashMap<>();

  /** Includes every partition that has waiting reads. */
  private final BitSet activePartitionIds = new BitSet();

  private long lastReadId;
  private int firstPartitionId;
  private final AtomicLong publishedRetryTimeoutNs = new AtomicLong();

  /** What is left of the rows that the current step of the duty cycle may read. */
  private long rowBudget;

  public ReadForwarder(MemberContext context, PrimaryDirectory primaries, LocalReader localReader) {
    this.context = context;
    this.primaries = primaries;
    this.localReader = localReader;
    waitingReads = new WaitingReads[context.getConfig().getPartitionCount()];
    Arrays.setAll(waitingReads, _ -> new WaitingReads());
    maxReadCount = context.getConfig().getMaxForwardedReads();
    timeoutNs = context.getConfig().getReadTimeout().toNanos();
    submissions =
        new SubmissionQueue<>(
            Math.max(2, maxReadCount),
            context.getWaker(),
            read -> completeRead(read, ReadStatus.UNAVAILABLE));
  }

  /**
   * Starts a read, from any thread. The agent writes to {@code rows} and completes the future,
   * unless the read is refused at once for exceeding the limit of reads in flight.
   *
   * @param oversizedReadExecutor does both instead of the agent if the rows exceed one message
   */
  public CompletableFuture<ReadStatus> submit(
      long routingKey, Row<?>[] rows, Executor oversizedReadExecutor) {
    PendingRead read = createRead(routingKey, rows, oversizedReadExecutor);
    if (!trySubmit(read)) {
      refuseRead(read.answer);
    }
    return read.answer;
  }

  /**
   * Starts a read as {@link #submit} does, for a thread that waits for the answer. At the limit of
   * reads in flight it is queued, so the caller must {@linkplain #refuseRead end it} at its
   * timeout.
   */
  public CompletableFuture<ReadStatus> submitBlocking(
      long routingKey, Row<?>[] rows, Executor oversizedReadExecutor) {
    PendingRead read = createRead(routingKey, rows, oversizedReadExecutor);
    if (maxReadCount == 0) {
      refuseRead(read.answer);
    } else if (!blockedReads.isEmpty() || !trySubmit(read)) {
      blockedReads.addCall(read);
      context.getWaker().wake();
    }
    return read.answer;
  }

  /**
   * Waits on the calling thread until the copy has reached the time of this call, and reads it,
   * which costs the agent nothing (I23). Returns STALE if the read must be submitted instead: at
   * once if the copy is a retry timeout behind, and after that timeout at the latest.
   *
   * @param sleeper sleeps for the given nanoseconds, and returns false to end the wait
   */
  public ReadStatus awaitLocalRead(long routingKey, Row<?>[] rows, LongPredicate sleeper) {
    if (maxReadCount == 0 || !areCopied(rows)) {
      return ReadStatus.STALE;
    }
    int partitionId = Partitioner.getPartitionId(routingKey, waitingReads.length);
    long maxWaitNs = Math.min(publishedRetryTimeoutNs.getOpaque(), timeoutNs / 2);
    long startNs = context.readClockNs();
    for (long nowNs = startNs; ; nowNs = context.readClockNs()) {
      if (localReader.isFresh(partitionId, startNs)) {
        ReadStatus status = localReader.readStartedAt(startNs, routingKey, rows);
        if (status != ReadStatus.STALE
            || !localReader.isReleaseUncertain(partitionId, startNs, nowNs)) {
          return status;
        }
      }
      long elapsedNs = nowNs - startNs;
      if (elapsedNs >= maxWaitNs
          || !localReader.isFresh(partitionId, nowNs - maxWaitNs)
          || !sleeper.test(Math.max(MIN_COPY_POLL_INTERVAL_NS, elapsedNs / 2))) {
        return ReadStatus.STALE;
      }
    }
  }

  private PendingRead createRead(long routingKey, Row<?>[] rows, Executor oversizedReadExecutor) {
    checkRowCount(rows);
    return new PendingRead(
        context.readClockNs(), routingKey, rows, areCopied(rows), oversizedReadExecutor);
  }

  private void checkRowCount(Row<?>[] rows) {
    if (rows.length == 0 || (rows.length > MAX_ROW_COUNT && !areCopied(rows))) {
      throw new IllegalArgumentException(
          "rowCount="
              + rows.length
              + " of a read without a local copy must be between 1 and "
              + MAX_ROW_COUNT);
    }
  }

  private boolean trySubmit(PendingRead read) {
    if (readCount.incrementAndGet() <= maxReadCount && submissions.offer(read)) {
      return true;
    }
    readCount.decrementAndGet();
    return false;
  }

  /** Counts a refused read and returns true at the limit of reads in flight. For any thread. */
  public boolean refuseReadIfFull(Row<?>[] rows) {
    if (readCount.get() < maxReadCount) {
      return false;
    }
    checkRowCount(rows);
    refusedCount.increment();
    return true;
  }

  /** Ends a read as UNAVAILABLE, unless it has ended. Any thread may call this. */
  public void refuseRead(CompletableFuture<ReadStatus> answer) {
    if (answer.complete(ReadStatus.UNAVAILABLE)) {
      refusedCount.increment();
    }
  }

  /** Handles READ_RESULT. */
  public void onResult(long memberId, MessageReader reader) {
    long readId = reader.getLong();
    int epoch = reader.getInt();
    long sendTimeNs = reader.getLong();
    long releaseTimeNs = reader.getLong();
    PendingRead read = sentReads.get(readId);
    if (read == null) {
      return;
    }
    int offset = skipRows(reader, read.rows.length);
    ClockBounds bounds = context.observeClock(memberId, sendTimeNs);
    if (bounds == null) {
      return;
    }
    DirectBuffer buffer = reader.getBuffer();
    read.isOversized = offset == buffer.capacity();
    if (read.isOversized && read.areRowsCopied) {
      stopAwaitingPrimary(read);
      return;
    }
    for (int i = 0; i < read.rows.length && !read.isOversized; i++) {
      RowData data = getData(read.rows[i]);
      data.setVersion(buffer.getLong(offset));
      offset = RowRecord.decode(buffer, offset + Long.BYTES, data);
      read.isAnyPresent |= data.isPresent();
    }
    getWaitingReads(read).reads.remove(read);
    removeSentRead(read);
    read.bounds = bounds;
    read.epoch = epoch;
    read.releaseTimeNs = releaseTimeNs;
    answeredReads.add(read);
  }

  /** Returns whether no read is submitted or waiting. */
  public boolean isIdle() {
    return readCount.get() == 0 && blockedReads.isEmpty();
  }

  public void doWork() {
    publishedRetryTimeoutNs.setOpaque(context.getRetryTimeoutNs());
    if (isIdle()) {
      return;
    }
    for (int count = answeredReads.size(); count > 0; count--) {
      PendingRead read = answeredReads.remove();
      if (!tryDeliverAnswer(read)) {
        answeredReads.add(read);
      }
    }
    rowBudget = Math.max(MIN_ROWS_PER_DUTY_CYCLE, context.getTickIntervalNs() / TICK_NS_PER_ROW);
    for (int count = activePartitionIds.cardinality(); count > 0 && rowBudget > 0; count--) {
      // The next duty cycle continues after the partition that has used up the budget.
      int partitionId = activePartitionIds.nextSetBit(firstPartitionId);
      if (partitionId < 0) {
        partitionId = activePartitionIds.nextSetBit(0);
      }
      retryReads(partitionId);
      activePartitionIds.set(partitionId, !waitingReads[partitionId].reads.isEmpty());
      firstPartitionId = partitionId + 1;
    }
    rowBudget = Math.max(MIN_ROWS_PER_DUTY_CYCLE, rowBudget);
    for (long count = rowBudget; count > 0 && rowBudget > 0; count--) {
      boolean isAdmitted = tryAdmitBlockedRead();
      if (submissions.drain(submissionHandler, 1) == 0 && !isAdmitted) {
        break;
      }
    }
  }

  public void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("reads_refused", refusedCount.sum());
  }

  /** Refuses every read, now and from now on. */
  public void close() {
    for (WaitingReads waiting : waitingReads) {
      answeredReads.addAll(waiting.reads);
      waiting.reads.clear();
    }
    sentReads.clear();
    answeredReads.forEach(read -> completeRead(read, ReadStatus.UNAVAILABLE));
    answeredReads.clear();
    submissions.close();
    blockedReads.close();
  }

  /** Validates that the rest of a result is {@code rowCount} rows or none; returns their offset. */
  private static int skipRows(MessageReader reader, int rowCount) {
    int length = reader.getRemainingLength();
    int offset = reader.skip(length);
    int end = offset;
    for (int i = 0; i < rowCount && length > 0 && end >= 0; i++) {
      end = RowRecord.skipChecked(reader.getBuffer(), end + Long.BYTES, offset + length);
    }
    if (end != offset + length) {
      throw new MalformedMessageException(
          "a read result of length=" + length + " does not hold rowCount=" + rowCount + " rows");
    }
    return offset;
  }

  private boolean tryAdmitBlockedRead() {
    if (blockedReads.isEmpty()) {
      return false;
    }
    PendingRead read = readCount.incrementAndGet() <= maxReadCount ? blockedReads.pollCall() : null;
    if (read == null) {
      readCount.decrementAndGet();
      return false;
    }
    addRead(read);
    return true;
  }

  private void addRead(PendingRead read) {
    retryRead(read, Partitioner.getPartitionId(read.routingKey, waitingReads.length));
  }

  private void retryReads(int partitionId) {
    WaitingReads waiting = waitingReads[partitionId];
    if (waiting.reads.isEmpty() || !isRetryDue(partitionId, waiting)) {
      return;
    }
    waiting.epoch = primaries.getEpoch(partitionId);
    waiting.nextRetryRunTimeNs = context.getRunTimeNs() + context.getRetryTimeoutNs();
    for (int count = waiting.reads.size(); count > 0; count--) {
      if (rowBudget <= 0) {
        waiting.nextRetryRunTimeNs = 0;
        return;
      }
      retryRead(waiting.reads.removeFirst(), partitionId);
    }
  }

  /** A stale partition costs one check per duty cycle, however many reads wait for it. */
  private boolean isRetryDue(int partitionId, WaitingReads waiting) {
    return context.getRunTimeNs() > waiting.nextRetryRunTimeNs
        || waiting.epoch != primaries.getEpoch(partitionId)
        || localReader.isFresh(partitionId, waiting.reads.getFirst().startNs);
  }

  /** Reads locally, or else asks the primary if that is due and lets the read wait again. */
  private void retryRead(PendingRead read, int partitionId) {
    boolean isExpired = context.getNowNs() - read.startNs > timeoutNs;
    boolean isReadable = read.areRowsCopied && localReader.isFresh(partitionId, read.startNs);
    if (read.isOversized && (isReadable || isExpired)) {
      removeSentRead(read);
      read.oversizedReadExecutor.execute(() -> readOversized(read, isExpired));
      return;
    }
    ReadStatus status = isReadable ? readWithinBudget(read) : ReadStatus.STALE;
    if (status != ReadStatus.STALE || isExpired) {
      removeSentRead(read);
      completeRead(read, status == ReadStatus.STALE ? ReadStatus.UNAVAILABLE : status);
      return;
    }
    long primaryMemberId = primaries.getReachablePrimaryId(partitionId);
    if (primaryMemberId != 0
        && !read.isOversized
        && !isWaitingFaster(read, partitionId)
        && (read.sendEpoch != primaries.getEpoch(partitionId)
            || context.getRunTimeNs() > read.resendRunTimeNs)) {
      sendRead(read, partitionId, primaryMemberId);
    }
    waitingReads[partitionId].reads.add(read);
    activePartitionIds.set(partitionId);
  }

  private ReadStatus readWithinBudget(PendingRead read) {
    ReadStatus status = localReader.readStartedAt(read.startNs, read.routingKey, read.rows);
    for (Row<?> row : read.rows) {
      rowBudget -= 1 + getData(row).getValueLength() / VALUE_BYTES_PER_ROW;
    }
    return status;
  }

  /** Runs on any thread, which owns the read until it completes it or returns it to the agent. */
  private void readOversized(PendingRead read, boolean isLastAttempt) {
    ReadStatus status = localReader.readStartedAt(read.startNs, read.routingKey, read.rows);
    if (status != ReadStatus.STALE) {
      completeRead(read, status);
    } else if (isLastAttempt || !submissions.offer(read)) {
      completeRead(read, ReadStatus.UNAVAILABLE);
    }
  }

  /**
   * A copy that is late but advancing answers sooner than the primary could over the same path, and
   * forwarding would add to the load that has made it late. If the copy's writer is punctual, a gap
   * between two frames shows a busy primary.
   */
  private boolean isWaitingFaster(PendingRead read, int partitionId) {
    if (!read.areRowsCopied) {
      return false;
    }
    boolean isLate = context.getNowNs() - read.startNs > timeoutNs / 2;
    int maxSentCount = isLate ? MAX_SENT_FOR_LATE_READ : MAX_SENT_PER_PARTITION;
    if (read.sendCount == 0 && waitingReads[partitionId].sentCount >= maxSentCount) {
      return true;
    }
    long retryTimeoutNs = context.getRetryTimeoutNs();
    long maxHoldNs = MAX_HOLD_RETRY_TIMEOUTS * retryTimeoutNs;
    long maxSilenceNs = localReader.isWriterLate(context.getNowNs()) ? retryTimeoutNs : maxHoldNs;
    return localReader.hasAdvancedSince(partitionId, context.getNowNs() - maxSilenceNs)
        && context.getNowNs() - read.startNs < maxHoldNs
        && (!localReader.isFresh(partitionId, read.startNs)
            || localReader.isReleaseUncertain(partitionId, read.startNs, context.getNowNs()));
  }

  private boolean areCopied(Row<?>[] rows) {
    for (Row<?> row : rows) {
      if (!context.getTableFilter().isCopied(getData(row).getTableId())) {
        return false;
      }
    }
    return true;
  }

  private void removeSentRead(PendingRead read) {
    if (read.sendCount > 0) {
      sentReads.remove(read.readId);
      stopAwaitingPrimary(read);
    }
  }

  private void stopAwaitingPrimary(PendingRead read) {
    WaitingReads waiting = getWaitingReads(read);
    if (read.isAwaitingPrimary && waiting.sentCount-- == MAX_SENT_PER_PARTITION) {
      waiting.nextRetryRunTimeNs = 0;
    }
    read.isAwaitingPrimary = false;
  }

  private WaitingReads getWaitingReads(PendingRead read) {
    return waitingReads[Partitioner.getPartitionId(read.routingKey, waitingReads.length)];
  }

  private boolean tryDeliverAnswer(PendingRead read) {
    if (read.isOversized) {
      readCount.decrementAndGet();
      RowBuffer.invalidateRows(read.rows);
      read.answer.completeExceptionally(
          new GridException(
              "the rows of one forwarded read exceed " + Transport.MAX_MESSAGE_LENGTH + " bytes"));
    } else if (Objects.requireNonNull(read.bounds).getLowNs(context.getNowNs())
        >= read.releaseTimeNs) {
      int partitionId = Partitioner.getPartitionId(read.routingKey, waitingReads.length);
      localReader.raiseMinimumReadTime(partitionId, read.epoch, read.releaseTimeNs);
      completeRead(read, read.isAnyPresent ? ReadStatus.PRESENT : ReadStatus.ABSENT);
    } else {
      return false;
    }
    return true;
  }

  private void sendRead(PendingRead read, int partitionId, long primaryMemberId) {
    if (read.sendCount == 0) {
      context.increment(Counter.READS_FORWARDED);
      read.readId = ++lastReadId;
      sentReads.put(read.readId, read);
    }
    if (!read.isAwaitingPrimary) {
      read.isAwaitingPrimary = true;
      waitingReads[partitionId].sentCount++;
    }
    read.sendEpoch = primaries.getEpoch(partitionId);
    read.resendRunTimeNs =
        context.getRunTimeNs() + (context.getRetryTimeoutNs() << Math.min(++read.sendCount, 5));
    MessageWriter writer = context.getWriter().begin(MessageType.READ, partitionId);
    MaxQueueWait.write(writer, read.startNs + timeoutNs - context.getNowNs());
    writer.putLong(read.readId).putLong(read.routingKey);
    for (Row<?> row : read.rows) {
      writer.setPosition(
          RowRecord.encodeKey(getData(row), writer.getBuffer(), writer.getPosition()));
    }
    writer.send(primaryMemberId);
  }

  private void completeRead(PendingRead read, ReadStatus status) {
    readCount.decrementAndGet();
    context.getSlowReadLatencies().recordLatency(context.getNowNs() - read.startNs);
    if (status == ReadStatus.UNAVAILABLE) {
      RowBuffer.invalidateRows(read.rows);
      refuseRead(read.answer);
    } else {
      read.answer.complete(status);
    }
  }

  private static RowData getData(Row<?> row) {
    return ((RowBuffer<?>) row).getData();
  }
}

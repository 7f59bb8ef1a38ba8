package io.stategrid.scenario.worker;

import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.workload.DataSet;
import io.stategrid.scenario.workload.Update;
import java.util.BitSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * The pass after the last fault. The auditor updates every book and then reads every key, and the
 * checker counts what it could not reach. Every other worker reads every position from its own copy
 * and must get an answer for the rows of every book.
 *
 * <p>Keys are numbered: the positions, then every exposure, then every limit counter.
 */
final class FinalCheck {
  /** Failed calls are retried until none has succeeded for this long. */
  private static final long PROGRESS_TIMEOUT_NS = 15_000_000_000L;

  private static final long POLL_INTERVAL_NS = 200_000;
  private static final int MAX_UPDATES_IN_FLIGHT = 1024;
  private static final int KEYS_PER_POLL = 256;

  private final Caller caller;
  private final DataSet dataSet;
  private final boolean isAuditor;
  private final Runnable completionPoller;
  private final Update update = new Update();
  private final BitSet pendingBooks = new BitSet();
  private final BitSet pendingKeys = new BitSet();

  /** Partitions with a failure in this round; their other calls wait for the next one. */
  private final BitSet failedPartitions = new BitSet();

  private long successCount;
  private long observedSuccessCount;
  private long deadlineNs;

  FinalCheck(Caller caller, boolean isAuditor) {
    this.caller = caller;
    this.isAuditor = isAuditor;
    dataSet = caller.dataSet();
    completionPoller =
        caller
            .updates()
            .createPoller((ended, _, outcome) ->
                recordResult(
                    pendingBooks,
                    ended.getBook(),
                    ended.getBook(),
                    UpdateSubmitter.isAcknowledged(outcome)));
  }

  void runCheck() {
    if (isAuditor) {
      caller.history().beginFinalCheck();
      pendingBooks.set(0, dataSet.getBookCount());
      retryUntilDone(pendingBooks, book -> book, this::updateBook);
    }
    pendingKeys.set(0, dataSet.getPositionCount() + 2 * dataSet.getBookCount());
    retryUntilDone(pendingKeys, this::getBook, this::readKey);
    int firstBookKey = pendingKeys.nextSetBit(dataSet.getPositionCount());
    if (!isAuditor && firstBookKey >= 0) {
      caller.history().recordUnavailable(getBook(firstBookKey));
    }
  }

  private void retryUntilDone(BitSet pending, IntUnaryOperator bookOfIndex, IntConsumer call) {
    deadlineNs = System.nanoTime() + PROGRESS_TIMEOUT_NS;
    while (!pending.isEmpty() && waitForCompletions()) {
      failedPartitions.clear();
      int callCount = 0;
      for (int index = pending.nextSetBit(0); index >= 0; index = pending.nextSetBit(index + 1)) {
        if (!failedPartitions.get(caller.grid().getPartitionId(bookOfIndex.applyAsInt(index)))) {
          call.accept(index);
        }
        if (++callCount % KEYS_PER_POLL == 0 && !pollCompletions()) {
          break;
        }
      }
      while (caller.getInFlightCount() > 0) {
        waitForCompletions();
      }
    }
  }

  private void updateBook(int book) {
    update.setReserve(book, 0);
    boolean isInTime = true;
    while (isInTime
        && (caller.updates().getInFlightCount() >= MAX_UPDATES_IN_FLIGHT
            || !caller.updates().trySubmit(update, 0))) {
      isInTime = waitForCompletions();
    }
  }

  private void readKey(int key) {
    ReadPool reads = caller.reads();
    boolean isInTime = true;
    while (isInTime && reads.isFull() && reads.getForwardedCount() > 0) {
      isInTime = waitForCompletions();
    }
    boolean isPosition = key < dataSet.getPositionCount();
    ReadKind bookKind =
        key < dataSet.getPositionCount() + dataSet.getBookCount()
            ? ReadKind.EXPOSURE
            : ReadKind.LIMIT;
    Read read = reads.getLocalRead();
    int position = isPosition ? key : 0;
    read.beginRead(
        isPosition ? ReadKind.POSITION : bookKind,
        getBook(key),
        position,
        dataSet.getInstrument(position));
    if (read.tryLocalRead()) {
      read.recordLocalAnswer();
      caller.history().checkLocalReads();
      recordResult(pendingKeys, key, read.getBook(), true);
    } else if (isPosition && !isAuditor) {
      // Forwarding every key from every process would overload the primaries.
      pendingKeys.clear(key);
    } else if (!reads.isFull()) {
      reads.forwardLocalRead(read, key, System.nanoTime());
    }
  }

  private int getBook(int key) {
    return key < dataSet.getPositionCount()
        ? dataSet.getBook(key)
        : (key - dataSet.getPositionCount()) % dataSet.getBookCount();
  }

  private void recordResult(BitSet pending, int index, int book, boolean isSuccess) {
    if (isSuccess) {
      pending.clear(index);
      successCount++;
    } else {
      failedPartitions.set(caller.grid().getPartitionId(book));
    }
  }

  private boolean waitForCompletions() {
    LockSupport.parkNanos(POLL_INTERVAL_NS);
    return pollCompletions();
  }

  /** Returns false once the progress timeout has passed. */
  private boolean pollCompletions() {
    long nowNs = System.nanoTime();
    caller.history().advanceTime(nowNs);
    completionPoller.run();
    caller
        .reads()
        .pollForwardedReads((read, isAnswered) ->
            recordResult(pendingKeys, (int) read.getTag(), read.getBook(), isAnswered));
    if (successCount > observedSuccessCount) {
      observedSuccessCount = successCount;
      deadlineNs = nowNs + PROGRESS_TIMEOUT_NS;
    }
    return nowNs < deadlineNs;
  }
}

package io.stategrid.internal.node;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.schema.DetachedRows;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Completes the application's reads that the local copy has refused. Thread-safe. */
final class ForwardedReads {
  /** Bounds the wake-ups of polling threads. Further threads wait for the agent, and wake once. */
  private static final int MAX_POLLING_THREAD_COUNT = 16;

  private final Semaphore pollingPermits = new Semaphore(MAX_POLLING_THREAD_COUNT);
  private final ReadForwarder forwarder;
  private final CallTracker calls;
  private final Executor callbacks;
  private final long timeoutNs;

  ForwardedReads(ReadForwarder forwarder, CallTracker calls, Executor callbacks, Duration timeout) {
    this.forwarder = forwarder;
    this.calls = calls;
    this.callbacks = callbacks;
    timeoutNs = timeout.toNanos();
  }

  /** Waits for the answer, and copies it to {@code rows} on this thread. */
  ReadStatus read(long routingKey, Row<?>[] rows) {
    DetachedRows detached = new DetachedRows(rows, false);
    long startNs = System.nanoTime();
    ReadStatus status = awaitLocalRead(routingKey, detached.getCopies());
    if (status == ReadStatus.STALE) {
      status =
          calls.await(
              createCall(
                  forwarder.submitBlocking(routingKey, detached.getCopies(), callbacks), startNs));
    }
    detached.copyBack(status);
    return status;
  }

  /** Starts a read without ever waiting. A callback thread copies its answer to {@code rows}. */
  CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>[] rows) {
    if (forwarder.refuseReadIfFull(rows)) {
      return CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE);
    }
    DetachedRows detached = new DetachedRows(rows, true);
    Call<ReadStatus> call =
        createCall(
            forwarder.submit(routingKey, detached.getCopies(), callbacks), System.nanoTime());
    ReadFuture future = new ReadFuture(call, detached);
    if (call.answer().isDone() || !calls.tryTrack(future)) {
      forwarder.refuseRead(call.answer());
      return call.answer().thenApply(future::deliverRows);
    }
    var _ = call.answer().whenComplete((_, _) -> future.scheduleCompletion());
    return future;
  }

  private ReadStatus awaitLocalRead(long routingKey, Row<?>[] rows) {
    if (!pollingPermits.tryAcquire()) {
      return ReadStatus.STALE;
    }
    try {
      return forwarder.awaitLocalRead(routingKey, rows, ForwardedReads::trySleep);
    } finally {
      pollingPermits.release();
    }
  }

  /** A fork-join pool replaces a thread that waits for a future, but not one that sleeps. */
  private static boolean trySleep(long durationNs) {
    if (ForkJoinTask.inForkJoinPool()) {
      return false;
    }
    LockSupport.parkNanos(durationNs);
    return !Thread.currentThread().isInterrupted();
  }

  private Call<ReadStatus> createCall(CompletableFuture<ReadStatus> answer, long startNs) {
    long deadlineNs = startNs + timeoutNs;
    return new Call<>(
        answer, deadlineNs, "read_timeout has passed", _ -> forwarder.refuseRead(answer));
  }
}

package io.stategrid.internal.node;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.schema.DetachedRows;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Completes the application's reads that the local copy has refused. Thread-safe. */
final class ForwardedReads {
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
    ReadStatus status =
        calls.await(
            createCall(forwarder.submitBlocking(routingKey, detached.getCopies(), callbacks)));
    detached.copyBack(status);
    return status;
  }

  /** Starts a read without ever waiting. A callback thread copies its answer to {@code rows}. */
  CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>[] rows) {
    if (forwarder.refuseReadIfFull(rows)) {
      return CompletableFuture.completedFuture(ReadStatus.UNAVAILABLE);
    }
    DetachedRows detached = new DetachedRows(rows, true);
    ReadFuture future = new ReadFuture(detached);
    Call<ReadStatus> call =
        createCall(forwarder.submit(routingKey, detached.getCopies(), callbacks));
    Semaphore permits = calls.getFuturePermits();
    if (call.answer().isDone() || !permits.tryAcquire()) {
      forwarder.refuseRead(call.answer());
      return call.answer().thenApply(future::deliverRows);
    }
    calls.track(call, permits, future, future::deliverRows);
    return future;
  }

  private Call<ReadStatus> createCall(CompletableFuture<ReadStatus> answer) {
    long deadlineNs = System.nanoTime() + timeoutNs;
    return new Call<>(
        answer, deadlineNs, "read_timeout has passed", _ -> forwarder.refuseRead(answer));
  }
}

package io.stategrid.internal.runtime;

import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.caller.PendingUpdate;
import io.stategrid.internal.caller.SubmissionQueue;
import io.stategrid.internal.caller.UpdateAgent;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Submits the updates of the convenient API, with back pressure. Thread-safe. */
final class UpdateSubmitter {
  /** Above this, a submission waits. It leaves room in the agent's queue for sessions. */
  private static final int MAX_IN_FLIGHT = 16_384;

  /** A submission at a limit has milliseconds of work ahead of it, so it can afford to poll. */
  private static final long MIN_RETRY_INTERVAL_NS = 100_000;

  /** Also how often a blocking update checks whether the member has stopped. */
  private static final long MAX_RETRY_INTERVAL_NS = 20_000_000;

  private static final String TIMEOUT_ERROR = "no result arrived within update_timeout";
  private static final String IN_FLIGHT_ERROR =
      MAX_IN_FLIGHT + " updates stayed in flight until update_timeout";
  private static final String CALLBACK_ERROR =
      "too many futures or their callbacks stayed unfinished until update_timeout";

  /** The agent wakes its thread directly. */
  private final class BlockingUpdate<R> extends RecordUpdate<R> {
    private final Thread waiter = Thread.currentThread();

    BlockingUpdate(@Nullable Schema<R> resultSchema) {
      super(resultSchema);
    }

    @Override
    protected void onDelivery() {
      inFlightLimit.recordDelivery();
      LockSupport.unpark(waiter);
    }
  }

  private final class AsyncUpdate<R> extends RecordUpdate<R> {
    private final UpdateFuture<R> future;

    AsyncUpdate(@Nullable Schema<R> resultSchema) {
      super(resultSchema);
      future = new UpdateFuture<>(this, System.nanoTime() + timeoutNs);
    }

    @Override
    protected void onDelivery() {
      inFlightLimit.recordDelivery();
      callbacks.execute(future);
    }
  }

  private static final class UpdateFuture<R> extends TrackedFuture<UpdateResult<R>> {
    /** Null after the decoding, since the application may keep this future. */
    private @Nullable RecordUpdate<R> update;

    UpdateFuture(RecordUpdate<R> update, long deadlineNs) {
      super(deadlineNs);
      this.update = update;
    }

    @Override
    String getTimeoutError() {
      return TIMEOUT_ERROR;
    }

    @Override
    void abortCall(String error) {
      RecordUpdate<R> current = update;
      if (current != null) {
        current.abort(error);
      }
    }

    @Override
    UpdateResult<R> createResult() {
      UpdateResult<R> result = Objects.requireNonNull(update).createResult();
      update = null;
      return result;
    }
  }

  private final UpdateAgent agent;
  private final SubmissionQueue<PendingUpdate> submissions;
  private final CallbackExecutor callbacks;
  private final CallTracker calls;
  private final long timeoutNs;
  private final InFlightLimit inFlightLimit = new InFlightLimit(MAX_IN_FLIGHT);

  UpdateSubmitter(
      UpdateAgent agent, CallbackExecutor callbacks, CallTracker calls, Duration timeout) {
    this.agent = agent;
    this.callbacks = callbacks;
    this.calls = calls;
    submissions = agent.getSubmissionQueue();
    timeoutNs = timeout.toNanos();
  }

  /** Submits a call and waits for its result. */
  <A, R> UpdateResult<R> runCall(Processor<A, R> processor, long routingKey, A arguments) {
    BlockingUpdate<R> update = new BlockingUpdate<>(processor.getResultSchema());
    update.setCall(processor, routingKey, arguments);
    return runUpdate(update);
  }

  /** Submits a call. It waits only for back pressure. */
  <A, R> CompletableFuture<UpdateResult<R>> startCall(
      Processor<A, R> processor, long routingKey, A arguments) {
    AsyncUpdate<R> update = new AsyncUpdate<>(processor.getResultSchema());
    update.setCall(processor, routingKey, arguments);
    return startUpdate(update);
  }

  /** Writes {@code row}, or deletes it if it does not exist, and waits for the result. */
  UpdateResult<Void> runWrite(long routingKey, Row<?> row) {
    return runUpdate(setWrite(new BlockingUpdate<Void>(null), routingKey, row));
  }

  CompletableFuture<UpdateResult<Void>> startWrite(long routingKey, Row<?> row) {
    return startUpdate(setWrite(new AsyncUpdate<Void>(null), routingKey, row));
  }

  private <U extends PendingUpdate> U setWrite(U update, long routingKey, Row<?> row) {
    agent.requireDeclared(row);
    update.setWrite(routingKey, row, 0, new UnsafeBuffer());
    return update;
  }

  private <R> UpdateResult<R> runUpdate(BlockingUpdate<R> update) {
    GuardedThread.checkCallingThread();
    long deadlineNs = System.nanoTime() + timeoutNs;
    String error =
        Thread.currentThread().isInterrupted()
            ? CallTracker.INTERRUPT_ERROR
            : submitUpdate(update, deadlineNs);
    while (error == null && !update.isDelivered()) {
      LockSupport.parkNanos(update, MAX_RETRY_INTERVAL_NS);
      error = findAbortError(deadlineNs + CallTracker.GRACE_NS, TIMEOUT_ERROR);
    }
    if (error != null) {
      update.abort(error);
    }
    return update.createResult();
  }

  private <R> CompletableFuture<UpdateResult<R>> startUpdate(AsyncUpdate<R> update) {
    GuardedThread.checkCallingThread();
    UpdateFuture<R> future = update.future;
    long deadlineNs = future.getDeadlineNs();
    for (int retryCount = 0; !calls.tryTrack(future); retryCount++) {
      String error = awaitRetry(retryCount, deadlineNs, CALLBACK_ERROR);
      if (error != null) {
        update.abort(error);
        return CompletableFuture.completedFuture(update.createResult());
      }
    }
    String error = submitUpdate(update, deadlineNs);
    if (error != null) {
      future.abort(error);
    }
    return future;
  }

  /** Queues the update and returns null, or else returns why it must be aborted. */
  private @Nullable String submitUpdate(RecordUpdate<?> update, long deadlineNs) {
    String error = calls.getStopError();
    for (int retryCount = 0; error == null; retryCount++) {
      boolean isBelowLimit = inFlightLimit.tryAcquire();
      if (isBelowLimit) {
        if (submissions.offer(update)) {
          return null;
        }
        inFlightLimit.cancelAcquisition();
      }
      error = awaitRetry(retryCount, deadlineNs, isBelowLimit ? TIMEOUT_ERROR : IN_FLIGHT_ERROR);
    }
    return error;
  }

  /** Waits for an interval that grows with {@code retryCount}. Returns why to abort, or null. */
  private @Nullable String awaitRetry(int retryCount, long deadlineNs, String timeoutError) {
    LockSupport.parkNanos(
        this, Math.min(MAX_RETRY_INTERVAL_NS, MIN_RETRY_INTERVAL_NS * (retryCount + 1L)));
    return findAbortError(deadlineNs, timeoutError);
  }

  private @Nullable String findAbortError(long deadlineNs, String timeoutError) {
    if (Thread.currentThread().isInterrupted()) {
      return CallTracker.INTERRUPT_ERROR;
    }
    return System.nanoTime() - deadlineNs > 0 ? timeoutError : calls.getStopError();
  }
}

package io.stategrid.internal.node;

import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.node.FutureUpdates.Delivery;
import io.stategrid.internal.node.FutureUpdates.Update;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Submits the updates of the convenient API, with back pressure. Thread-safe. */
final class UpdateSubmitter {
  /** Bounds the heap of the arguments in flight. Above this, a submission waits. */
  private static final int BUDGET_BYTES = 32 << 20;

  /** Limits short updates to a number that leaves room in the agent's queue for sessions. */
  private static final int MIN_CHARGE_BYTES = 2048;

  /** A submission at a limit has milliseconds of work ahead of it, so it can afford to poll. */
  private static final long MIN_RETRY_INTERVAL_NS = 100_000;

  private static final long MAX_RETRY_INTERVAL_NS = 20_000_000;

  private static final long MAX_LOW_PRIORITY_WAIT_NS = 1_000_000_000;
  private static final String LOW_PRIORITY_ERROR =
      "too many updates stayed in flight for 1 s, and the processor has a low priority";
  private static final String TIMEOUT_ERROR = "no result arrived within update_timeout";
  private static final String IN_FLIGHT_ERROR =
      "%d updates, or fewer with %d MiB of arguments, stayed in flight until update_timeout"
          .formatted(BUDGET_BYTES / MIN_CHARGE_BYTES, BUDGET_BYTES >> 20);
  private static final String CALLBACK_ERROR =
      "too many futures or their callbacks stayed unfinished until update_timeout";
  private static final UpdateResult<?> OUT_OF_MEMORY_RESULT =
      new UpdateResult<>(
          Outcome.UNKNOWN, null, 0, "the heap had no room for the result until update_timeout");

  private static final class UpdateFuture<R> extends TrackedFuture<UpdateResult<R>> {
    /** Null after the decoding, since the application may keep this future. */
    private @Nullable Update<R> update;

    UpdateFuture(Update<R> update, long deadlineNs) {
      super(deadlineNs);
      this.update = update;
    }

    @Override
    String getTimeoutError() {
      return TIMEOUT_ERROR;
    }

    @Override
    void abortCall(String error) {
      Update<R> current = update;
      if (current != null) {
        current.abort(error);
      }
    }

    @Override
    UpdateResult<R> createResult() {
      return Objects.requireNonNull(update).createResult();
    }

    @Override
    @SuppressWarnings("unchecked") // It has no value.
    UpdateResult<R> getOutOfMemoryResult() {
      return (UpdateResult<R>) OUT_OF_MEMORY_RESULT;
    }

    @Override
    void releaseCall() {
      update = null;
    }
  }

  private final CallTracker calls;
  private final long timeoutNs;
  private final Budget budget = new Budget(BUDGET_BYTES);
  private final IntConsumer releaser = capacity -> budget.release(computeCharge(capacity));
  private final Delivery blockingDelivery = new Delivery(releaser, Runnable::run);
  private final Delivery futureDelivery;

  UpdateSubmitter(CallTracker calls, Duration timeout) {
    this.calls = calls;
    timeoutNs = timeout.toNanos();
    futureDelivery = new Delivery(releaser, calls.getCallbackExecutor());
  }

  /** Submits the update and waits. The agent wakes this thread directly. */
  <R> UpdateResult<R> run(Update<R> update) {
    GuardedThread.checkCallingThread();
    long deadlineNs = System.nanoTime() + timeoutNs;
    CompletableFuture<Update<R>> answer = new CompletableFuture<>();
    String error =
        Thread.currentThread().isInterrupted()
            ? CallTracker.INTERRUPT_ERROR
            : submit(update, deadlineNs, blockingDelivery, () -> answer.complete(update));
    if (error != null) {
      update.abort(error);
      return update.createResult();
    }
    Call<Update<R>> call =
        new Call<>(
            answer,
            deadlineNs,
            TIMEOUT_ERROR,
            abortError -> {
              update.abort(abortError);
              answer.complete(update);
            });
    return calls.await(call).createResult();
  }

  /** Submits the update. It waits only for back pressure. */
  <R> CompletableFuture<UpdateResult<R>> start(Update<R> update) {
    GuardedThread.checkCallingThread();
    long deadlineNs = System.nanoTime() + timeoutNs;
    UpdateFuture<R> future = new UpdateFuture<>(update, deadlineNs);
    for (int retryCount = 0; !calls.tryTrack(future); retryCount++) {
      String error = awaitRetry(update, retryCount, deadlineNs, CALLBACK_ERROR);
      if (error != null) {
        update.abort(error);
        return CompletableFuture.completedFuture(update.createResult());
      }
    }
    String error = submit(update, deadlineNs, futureDelivery, future);
    if (error != null) {
      future.abort(error);
    }
    return future;
  }

  /** Queues the update and returns null, or else returns why it must be aborted. */
  private @Nullable String submit(
      Update<?> update, long deadlineNs, Delivery delivery, Runnable completionTask) {
    int chargeBytes = computeCharge(update.getPayloadCapacity());
    String error = calls.getStopError();
    for (int retryCount = 0; error == null; retryCount++) {
      boolean isAdmitted = budget.tryAcquire(chargeBytes);
      if (isAdmitted) {
        if (update.trySubmit(delivery, completionTask)) {
          return null;
        }
        budget.release(chargeBytes);
      }
      error =
          awaitRetry(update, retryCount, deadlineNs, isAdmitted ? TIMEOUT_ERROR : IN_FLIGHT_ERROR);
    }
    return error;
  }

  private static int computeCharge(int payloadCapacity) {
    return Math.max(MIN_CHARGE_BYTES, payloadCapacity);
  }

  /** Waits for an interval that grows with {@code retryCount}. Returns why to abort, or null. */
  private @Nullable String awaitRetry(
      Update<?> update, int retryCount, long deadlineNs, String timeoutError) {
    LockSupport.parkNanos(
        this, Math.min(MAX_RETRY_INTERVAL_NS, MIN_RETRY_INTERVAL_NS * (retryCount + 1L)));
    long remainingNs = deadlineNs - System.nanoTime();
    if (Thread.currentThread().isInterrupted()) {
      return CallTracker.INTERRUPT_ERROR;
    } else if (remainingNs < 0) {
      return timeoutError;
    } else if (update.isRefusedForOverload()) {
      return UpdateAgent.OVERLOAD_ERROR;
    } else if (update.isLowPriority() && timeoutNs - remainingNs > MAX_LOW_PRIORITY_WAIT_NS) {
      return LOW_PRIORITY_ERROR;
    }
    return calls.getStopError();
  }
}

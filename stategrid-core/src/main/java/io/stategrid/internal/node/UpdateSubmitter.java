package io.stategrid.internal.node;

import io.stategrid.UpdateResult;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.node.CallTracker.Call;
import io.stategrid.internal.node.FutureUpdates.Update;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Submits the updates of the convenient API, with back pressure. Thread-safe. */
final class UpdateSubmitter {
  /** Above this, a submission waits. It leaves room in the agent's queue for sessions. */
  private static final int MAX_IN_FLIGHT = 16_384;

  /**
   * Longer updates also have a lower limit, which bounds their heap. Permits by length would let
   * short updates starve long ones.
   */
  private static final int MAX_SHORT_LENGTH = 2048;

  private static final int MAX_LONG_IN_FLIGHT = 2048;

  private static final long QUEUE_RETRY_NS = 100_000;
  private static final long PERMIT_RETRY_MS = 20;

  private static final long MAX_LOW_PRIORITY_WAIT_NS = 1_000_000_000;
  private static final String LOW_PRIORITY_ERROR =
      "too many updates stayed in flight for 1 s, and the processor has a low priority";
  private static final String TIMEOUT_ERROR = "no result arrived within update_timeout";
  private static final String IN_FLIGHT_ERROR =
      MAX_IN_FLIGHT + " updates stayed in flight until update_timeout";
  private static final String LONG_IN_FLIGHT_ERROR =
      "%d updates of over %d bytes stayed in flight until update_timeout"
          .formatted(MAX_LONG_IN_FLIGHT, MAX_SHORT_LENGTH);
  private static final String CALLBACK_ERROR =
      "too many futures or their callbacks stayed unfinished until update_timeout";

  private final CallTracker calls;
  private final long timeoutNs;
  private final Semaphore inFlightPermits = new Semaphore(MAX_IN_FLIGHT);
  private final Runnable permitReleaser = inFlightPermits::release;
  private final Semaphore longPermits = new Semaphore(MAX_LONG_IN_FLIGHT);
  private final Runnable longPermitReleaser =
      () -> {
        inFlightPermits.release();
        longPermits.release();
      };

  UpdateSubmitter(CallTracker calls, Duration timeout) {
    this.calls = calls;
    timeoutNs = timeout.toNanos();
  }

  /** Submits the update and waits. The agent wakes this thread directly. */
  <R> UpdateResult<R> run(Update<R> update) {
    Call<Supplier<UpdateResult<R>>> call = createCall(update);
    if (Thread.currentThread().isInterrupted()) {
      update.abort(CallTracker.INTERRUPT_ERROR);
    } else {
      submit(update, call);
    }
    return calls.await(call).get();
  }

  /** Submits the update. It waits only for back pressure. */
  <R> CompletableFuture<UpdateResult<R>> start(Update<R> update) {
    Call<Supplier<UpdateResult<R>>> call = createCall(update);
    Semaphore futurePermits = calls.getFuturePermits();
    if (!acquirePermit(futurePermits, update, call, CALLBACK_ERROR)) {
      return CompletableFuture.completedFuture(call.answer().join().get());
    }
    CompletableFuture<UpdateResult<R>> future = new CompletableFuture<>();
    calls.track(call, futurePermits, future, Supplier::get);
    submit(update, call);
    return future;
  }

  private <R> Call<Supplier<UpdateResult<R>>> createCall(Update<R> update) {
    GuardedThread.checkCallingThread();
    return new Call<>(
        update.getAnswer(), System.nanoTime() + timeoutNs, TIMEOUT_ERROR, update::abort);
  }

  /** Queues the update, or else aborts its call. */
  private void submit(Update<?> update, Call<?> call) {
    boolean isLong = update.getPayloadLength() > MAX_SHORT_LENGTH;
    if (abortIfStopped(call)
        || (isLong && !acquirePermit(longPermits, update, call, LONG_IN_FLIGHT_ERROR))) {
      return;
    }
    if (!acquirePermit(inFlightPermits, update, call, IN_FLIGHT_ERROR)) {
      if (isLong) {
        longPermits.release();
      }
      return;
    }
    Runnable releaser = isLong ? longPermitReleaser : permitReleaser;
    while (!update.trySubmit(releaser)) {
      if (abortIfDue(update, call, TIMEOUT_ERROR)) {
        releaser.run();
        return;
      }
      LockSupport.parkNanos(QUEUE_RETRY_NS); // The agent empties its queue in each duty cycle.
    }
  }

  /** Returns false after it has aborted the call. */
  private boolean acquirePermit(
      Semaphore permits, Update<?> update, Call<?> call, String timeoutError) {
    if (permits.tryAcquire()) {
      return true;
    }
    while (!abortIfDue(update, call, timeoutError)) {
      try {
        if (permits.tryAcquire(PERMIT_RETRY_MS, TimeUnit.MILLISECONDS)) {
          return true;
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    return false;
  }

  private boolean abortIfDue(Update<?> update, Call<?> call, String timeoutError) {
    if (Thread.currentThread().isInterrupted()) {
      call.abort().accept(CallTracker.INTERRUPT_ERROR);
    } else if (System.nanoTime() - call.deadlineNs() > 0) {
      call.abort().accept(timeoutError);
    } else if (update.isRefusedForOverload()) {
      call.abort().accept(UpdateAgent.OVERLOAD_ERROR);
    } else if (update.isLowPriority()
        && System.nanoTime() - call.deadlineNs() + timeoutNs > MAX_LOW_PRIORITY_WAIT_NS) {
      call.abort().accept(LOW_PRIORITY_ERROR);
    }
    return abortIfStopped(call);
  }

  /** Returns whether the call has ended, now or earlier. */
  private boolean abortIfStopped(Call<?> call) {
    String error = calls.getStopError();
    if (error != null) {
      call.abort().accept(error);
    }
    return call.answer().isDone();
  }
}

package io.stategrid.internal.node;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A future of the application, which is also the task that completes it on a callback thread. It
 * stays in its {@link FutureTable} until its callbacks have returned, so a task that an {@link
 * OutOfMemoryError} has lost is repeated.
 */
abstract class TrackedFuture<T> extends CompletableFuture<T> implements Runnable {
  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicIntegerFieldUpdater<TrackedFuture> START_COUNT =
      AtomicIntegerFieldUpdater.newUpdater(TrackedFuture.class, "startCount");

  private final long deadlineNs;
  private @Nullable FutureTable table;
  private int slotIndex;
  private volatile int startCount;

  /** Creates a future whose deadline is on the clock of {@link System#nanoTime}. */
  TrackedFuture(long deadlineNs) {
    this.deadlineNs = deadlineNs;
  }

  abstract String getTimeoutError();

  /** Ends the call without the agent, unless it has ended. Any thread may call this, repeatedly. */
  abstract void abortCall(String error);

  /** Returns the result of the ended call. */
  abstract T createResult();

  /** Returns a result that is true of any call, without an allocation. */
  abstract T getOutOfMemoryResult();

  /** Drops the references to the call, because the application may keep this future. */
  abstract void releaseCall();

  final long getDeadlineNs() {
    return deadlineNs;
  }

  /** Records where the future is about to be stored. */
  final void setSlot(FutureTable table, int slotIndex) {
    this.table = table;
    this.slotIndex = slotIndex;
  }

  /** Has a callback thread complete this future, whose call has ended. */
  final void scheduleCompletion() {
    Objects.requireNonNull(table).getCallbackExecutor().execute(this);
  }

  final void abort(String error) {
    if (startCount == 0) {
      abortCall(error);
      scheduleCompletion();
    }
  }

  @Override
  public final void run() {
    if (!START_COUNT.compareAndSet(this, 0, 1)) {
      return;
    }
    try {
      completeWithResult();
    } catch (OutOfMemoryError _) {
      if (!isDone()) {
        startCount = 0;
        return;
      }
    }
    releaseCall();
    Objects.requireNonNull(table).remove(slotIndex);
  }

  private void completeWithResult() {
    T value;
    try {
      value = createResult();
    } catch (OutOfMemoryError failure) {
      if (System.nanoTime() - deadlineNs < 0) {
        throw failure; // The outcome is kept for another attempt.
      }
      value = getOutOfMemoryResult();
    } catch (RuntimeException | Error failure) {
      completeExceptionally(failure);
      return;
    }
    complete(value);
  }
}

package io.stategrid.internal.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Knows every call that waits for the agent, and ends it at its deadline, at an interrupt, or when
 * the member stops. It does not depend on the agent, which may be blocked or dead. Thread-safe.
 */
final class CallTracker {
  static final String INTERRUPT_ERROR = "the calling thread was interrupted";

  /** The agent has the same timeouts and knows more about a call, so it may answer first. */
  private static final long GRACE_NS = 100_000_000;

  /** Bounds the futures that are outstanding, or whose callbacks are queued or running. */
  private static final int MAX_FUTURE_COUNT = 32_768;

  /**
   * A wait for the agent.
   *
   * @param answer what the agent completes; no application code depends on it directly
   * @param deadlineNs on the clock of {@link System#nanoTime}
   * @param timeoutError the error after the deadline
   * @param abort completes {@code answer} without the agent, given an error; idempotent
   */
  record Call<S extends @Nullable Object>(
      CompletableFuture<S> answer, long deadlineNs, String timeoutError, Consumer<String> abort) {}

  private static class Entry<S extends @Nullable Object> {
    final Call<S> call;

    Entry(Call<S> call) {
      this.call = call;
    }

    void abort(String error) {
      call.abort().accept(error);
    }
  }

  /** It stays registered until its future has a result, so a task that was lost is repeated. */
  private final class FutureEntry<S, T> extends Entry<S> implements Runnable {
    private final Semaphore permits;
    private final CompletableFuture<T> future;
    private final Function<S, T> decoder;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    FutureEntry(
        Call<S> call, Semaphore permits, CompletableFuture<T> future, Function<S, T> decoder) {
      super(call);
      this.permits = permits;
      this.future = future;
      this.decoder = decoder;
    }

    @Override
    void abort(String error) {
      if (!call.answer().isDone()) {
        super.abort(error);
      } else if (!isStarted.get()) {
        callbacks.execute(this);
      }
    }

    @Override
    public void run() {
      if (!isStarted.compareAndSet(false, true)) {
        return;
      }
      try {
        completeFuture();
      } catch (OutOfMemoryError _) {
        if (!future.isDone()) {
          isStarted.set(false);
          return;
        }
      }
      entries.remove(this);
      permits.release();
    }

    private void completeFuture() {
      T result;
      try {
        result = decoder.apply(getAnswer(call));
      } catch (RuntimeException | Error failure) {
        future.completeExceptionally(failure);
        return;
      }
      future.complete(result);
    }
  }

  private final Executor callbacks;
  private final Set<Entry<?>> entries = ConcurrentHashMap.newKeySet();
  private final Semaphore futurePermits = new Semaphore(MAX_FUTURE_COUNT);

  /** For the calls of callbacks, which would wait for themselves if they shared the others'. */
  private final Semaphore nestedFuturePermits = new Semaphore(MAX_FUTURE_COUNT);

  private volatile @Nullable String stopError;

  CallTracker(Executor callbacks) {
    this.callbacks = callbacks;
  }

  /** Returns why every call now ends at once, or null while the member runs. */
  @Nullable String getStopError() {
    return stopError;
  }

  /** Returns the semaphore of which the current thread needs a permit for {@link #track}. */
  Semaphore getFuturePermits() {
    return CallbackExecutor.isInCallback() ? nestedFuturePermits : futurePermits;
  }

  /** Waits for the answer. After an interrupt, the thread's flag stays set. */
  <S extends @Nullable Object> S await(Call<S> call) {
    Entry<S> entry = new Entry<>(call);
    try {
      register(entry);
      call.answer().get(call.deadlineNs() + GRACE_NS - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      entry.abort(INTERRUPT_ERROR);
    } catch (TimeoutException _) {
      entry.abort(call.timeoutError());
    } catch (ExecutionException _) {
      // getAnswer throws its cause.
    } finally {
      entries.remove(entry);
    }
    return getAnswer(call);
  }

  /**
   * Completes {@code future} with the decoded answer, on a callback thread. Releases one of {@code
   * permits} after the future's callbacks have returned.
   */
  <S, T> void track(
      Call<S> call, Semaphore permits, CompletableFuture<T> future, Function<S, T> decoder) {
    FutureEntry<S, T> entry = new FutureEntry<>(call, permits, future, decoder);
    var _ = call.answer().whenComplete((_, _) -> callbacks.execute(entry));
    register(entry);
    if (future.isDone()) {
      entries.remove(entry); // Its task has overtaken the registration.
    }
  }

  /** Ends the calls whose deadline has passed. */
  void abortOverdueCalls() {
    long nowNs = System.nanoTime();
    for (Entry<?> entry : entries) {
      if (nowNs - entry.call.deadlineNs() > GRACE_NS) {
        entry.abort(entry.call.timeoutError());
      }
    }
  }

  /** Ends every call, now and from now on. */
  void abortAllCalls(String error) {
    stopError = error;
    for (Entry<?> entry : entries) {
      entry.abort(error);
    }
  }

  /** Returns whether a future still has to be completed. */
  boolean hasIncompleteFutures() {
    for (Entry<?> entry : entries) {
      if (entry instanceof FutureEntry<?, ?> futureEntry && !futureEntry.future.isDone()) {
        return true;
      }
    }
    return false;
  }

  private void register(Entry<?> entry) {
    entries.add(entry);
    String error = stopError;
    if (error != null) {
      entry.abort(error);
    }
  }

  private static <S extends @Nullable Object> S getAnswer(Call<S> call) {
    try {
      return call.answer().join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}

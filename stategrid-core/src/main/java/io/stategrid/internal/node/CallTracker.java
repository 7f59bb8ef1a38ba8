package io.stategrid.internal.node;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows every call that waits for the agent, and ends it at its deadline, at an interrupt, or when
 * the member stops. It does not depend on the agent, which may be blocked or dead. Thread-safe.
 */
final class CallTracker {
  static final String INTERRUPT_ERROR = "the calling thread was interrupted";

  /** The agent has the same timeouts and knows more about a call, so it may answer first. */
  private static final long GRACE_NS = 100_000_000;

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

  private final Set<Call<?>> blockingCalls = ConcurrentHashMap.newKeySet();
  private final Executor callbacks;
  private final FutureTable futures;

  /** For the calls of callbacks, which would wait for themselves if they shared the others'. */
  private final FutureTable nestedFutures;

  private volatile @Nullable String stopError;

  CallTracker(Executor callbacks) {
    this.callbacks = callbacks;
    futures = new FutureTable(callbacks);
    nestedFutures = new FutureTable(callbacks);
  }

  Executor getCallbackExecutor() {
    return callbacks;
  }

  /** Returns why every call now ends at once, or null while the member runs. */
  @Nullable String getStopError() {
    return stopError;
  }

  /** Waits for the answer. After an interrupt, the thread's flag stays set. */
  <S extends @Nullable Object> S await(Call<S> call) {
    try {
      blockingCalls.add(call);
      String error = stopError;
      if (error != null) {
        call.abort().accept(error);
      }
      call.answer().get(call.deadlineNs() + GRACE_NS - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      call.abort().accept(INTERRUPT_ERROR);
    } catch (TimeoutException _) {
      call.abort().accept(call.timeoutError());
    } catch (ExecutionException _) {
      // getAnswer throws its cause.
    } finally {
      blockingCalls.remove(call);
    }
    return getAnswer(call);
  }

  /**
   * Tracks {@code future} until its callbacks have returned. Returns false if too many futures are
   * tracked.
   */
  boolean tryTrack(TrackedFuture<?> future) {
    if (!(CallbackExecutor.isInCallback() ? nestedFutures : futures).tryAdd(future)) {
      return false;
    }
    String error = stopError;
    if (error != null) {
      future.abort(error);
    }
    return true;
  }

  /** Ends the futures whose deadline has passed. A blocking call has a timed wait instead. */
  void abortOverdueCalls() {
    long nowNs = System.nanoTime();
    forEachFuture(future -> {
      if (nowNs - future.getDeadlineNs() > GRACE_NS) {
        future.abort(future.getTimeoutError());
      }
    });
  }

  /** Ends every call, now and from now on. */
  void abortAllCalls(String error) {
    stopError = error;
    blockingCalls.forEach(call -> call.abort().accept(error));
    forEachFuture(future -> future.abort(error));
  }

  /** Returns whether a future still has to be completed. */
  boolean hasIncompleteFutures() {
    return futures.hasIncompleteFutures() || nestedFutures.hasIncompleteFutures();
  }

  private void forEachFuture(Consumer<TrackedFuture<?>> action) {
    futures.forEach(action);
    nestedFutures.forEach(action);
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

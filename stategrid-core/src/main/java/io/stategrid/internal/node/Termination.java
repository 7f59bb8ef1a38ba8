package io.stategrid.internal.node;

import io.stategrid.TerminationCause;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The end of a member, and the futures that wait for it. Thread-safe. */
final class Termination {
  /** Beyond this, callers share a future, so that a loop that polls a new one needs no memory. */
  private static final int MAX_FUTURE_COUNT = 1024;

  private final Executor callbacks;
  private final List<CompletableFuture<TerminationCause>> futures = new ArrayList<>();
  private final CountDownLatch latch = new CountDownLatch(1);
  private volatile @Nullable TerminationCause cause;

  Termination(Executor callbacks) {
    this.callbacks = callbacks;
  }

  boolean isDone() {
    return cause != null;
  }

  synchronized CompletableFuture<TerminationCause> createFuture() {
    if (cause != null) {
      return CompletableFuture.completedFuture(cause);
    }
    if (futures.size() == MAX_FUTURE_COUNT && !futures.removeIf(CompletableFuture::isDone)) {
      return futures.getLast();
    }
    futures.add(new CompletableFuture<>());
    return futures.getLast();
  }

  /** Sets the cause, unless there is one. It can be repeated after an {@link OutOfMemoryError}. */
  synchronized void complete(TerminationCause newCause) {
    TerminationCause firstCause = cause == null ? newCause : cause;
    cause = firstCause;
    int futureCount = futures.size();
    if (futureCount > 0) {
      Semaphore completed = new Semaphore(0);
      for (CompletableFuture<TerminationCause> future : futures) {
        callbacks.execute(() -> {
          try {
            future.complete(firstCause);
          } finally {
            completed.release();
          }
        });
      }
      // The callbacks run on daemon threads. This one keeps the JVM alive until they have returned.
      Thread.ofPlatform()
          .name("stategrid-termination")
          .daemon(false)
          .start(() -> completed.acquireUninterruptibly(futureCount));
      futures.clear();
    }
    latch.countDown();
  }

  /** Waits for {@link #complete}. An interrupt does not end the wait, and its flag stays set. */
  void awaitUninterruptibly(long timeoutNs) {
    long deadlineNs = System.nanoTime() + timeoutNs;
    boolean isInterrupted = false;
    while (true) {
      try {
        var _ = latch.await(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        break;
      } catch (InterruptedException _) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}

package io.stategrid.internal.failure;

import org.jspecify.annotations.Nullable;

/**
 * Holds the first fatal error of one member, which then ends as {@code FAILED}. Thread-safe. It
 * allocates nothing, so it also works while the heap is exhausted.
 *
 * <p>Install it as the uncaught exception handler of every thread that the member starts. Code on
 * the agent thread can simply throw.
 */
public final class FailureLatch implements Thread.UncaughtExceptionHandler {
  private volatile @Nullable Throwable failure;

  /** Stops the member because of {@code cause}, unless an earlier error has. It does not wait. */
  public synchronized void report(Throwable cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  /** Returns the first reported error, or null. */
  public @Nullable Throwable getFailure() {
    return failure;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable cause) {
    report(cause);
  }
}

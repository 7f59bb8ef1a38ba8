package io.stategrid.internal.storage;

import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.logging.LogQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Runs a {@link DiskTask} on a daemon thread of its own. */
final class ThreadWorker implements DiskWorker {
  private final DiskTask task;
  private final Runnable saveListener;
  private final Thread thread;

  /** Not the thread's permit, which any lock that the task waits for may consume. */
  private final AtomicBoolean isWoken = new AtomicBoolean();

  private volatile boolean isStopped;

  ThreadWorker(
      String threadName,
      DiskTask task,
      Runnable saveListener,
      FailureLatch failureLatch,
      LogQueue logQueue) {
    this.task = task;
    this.saveListener = saveListener;
    this.thread =
        Thread.ofPlatform()
            .name(threadName)
            .daemon()
            .uncaughtExceptionHandler(failureLatch)
            .unstarted(() -> runSteps(logQueue));
  }

  void start() {
    thread.start();
  }

  @Override
  public void wake() {
    if (!isWoken.getAndSet(true)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void stop() {
    isStopped = true;
    wake();
    boolean isInterrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSteps(LogQueue logQueue) {
    logQueue.bindCurrentThread();
    while (!isStopped) {
      var _ = Thread.interrupted(); // The flag would close the next file channel that is used.
      long delayNs = task.runStep(System.nanoTime(), saveListener);
      if (!isWoken.get()) {
        LockSupport.parkNanos(delayNs);
      }
      isWoken.set(false);
    }
  }
}

package io.stategrid.internal.node;

import io.stategrid.internal.caller.GuardedThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Completes futures off the agent thread, so that no callback can delay it. The agent hands over
 * one batch per duty cycle, because waking a thread costs more than a completion does.
 */
final class CallbackExecutor implements Executor {
  private static final int THREAD_COUNT = 2;
  private static final int MAX_THREAD_COUNT = 0x7FFF;
  private static final long KEEP_ALIVE_DAYS = 365;

  /** It adds threads for callbacks that wait for a future. */
  private volatile ForkJoinPool pool = createPool();

  private List<Runnable> batch = new ArrayList<>();

  /**
   * Starts the threads. One that the agent started would cost it milliseconds, and would inherit
   * its core and its priority.
   */
  void start() {
    startThreads(pool);
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread() instanceof GuardedThread) {
      batch.add(task);
      return;
    }
    try {
      submitTask(task);
    } catch (RejectedExecutionException _) {
      task.run(); // The member has closed, so this is not its agent.
    }
  }

  /** Starts the tasks of this duty cycle. Agent thread only. */
  void flush() {
    if (!batch.isEmpty()) {
      List<Runnable> tasks = batch;
      batch = new ArrayList<>();
      submitTask(() -> tasks.forEach(this::execute));
    }
  }

  /**
   * Replaces an idle pool that has grown. A short keep-alive time would also end the core threads,
   * which the agent would then have to start. Not for the agent thread.
   */
  synchronized void releaseExtraThreads() {
    ForkJoinPool oldPool = pool;
    if (oldPool.getPoolSize() > THREAD_COUNT && oldPool.isQuiescent() && !oldPool.isShutdown()) {
      ForkJoinPool newPool = createPool();
      startThreads(newPool);
      pool = newPool;
      oldPool.shutdown();
    }
  }

  /** Starts the last tasks, after which the threads end. Agent thread only. */
  synchronized void close() {
    flush();
    pool.shutdown();
  }

  private void submitTask(Runnable task) {
    try {
      pool.execute(task);
    } catch (RejectedExecutionException _) {
      pool.execute(task); // The first pool may have just been replaced.
    }
  }

  private static ForkJoinPool createPool() {
    return new ForkJoinPool(
        THREAD_COUNT,
        ForkJoinPool.defaultForkJoinWorkerThreadFactory,
        null,
        true,
        THREAD_COUNT,
        MAX_THREAD_COUNT,
        1,
        null,
        KEEP_ALIVE_DAYS,
        TimeUnit.DAYS);
  }

  private static void startThreads(ForkJoinPool pool) {
    // A Phaser would make the pool add a thread for the blocked ones.
    Semaphore started = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    for (int i = 0; i < THREAD_COUNT; i++) {
      pool.execute(() -> {
        started.release();
        released.acquireUninterruptibly();
      });
    }
    started.acquireUninterruptibly(THREAD_COUNT);
    released.release(THREAD_COUNT);
  }
}

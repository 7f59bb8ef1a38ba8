package io.stategrid.internal.node;

import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.failure.FailureLatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Completes futures off the agent thread, so that no callback can delay it. The agent hands over
 * one batch per duty cycle, because waking a thread costs more than a completion does.
 *
 * <p>Callbacks may block, also on each other. The pool adds a few threads for them, and tasks that
 * still wait too long get a virtual thread each. See journal/decisions/callback-threads.md.
 */
final class CallbackExecutor implements Executor {
  static final int MAX_THREAD_COUNT = 16;

  private static final int THREAD_COUNT = 2;
  private static final String THREAD_NAME = "stategrid-callback";

  /** An idle thread that ended would have to be replaced by the agent. */
  private static final long KEEP_ALIVE_DAYS = 365;

  private static final ScopedValue<Boolean> IN_CALLBACK = ScopedValue.newInstance();

  private final class Pool extends ForkJoinPool {
    Pool(FailureLatch failureLatch) {
      super(
          THREAD_COUNT,
          CallbackExecutor.this::createWorker,
          failureLatch,
          true,
          THREAD_COUNT,
          MAX_THREAD_COUNT,
          1,
          _ -> true,
          KEEP_ALIVE_DAYS,
          TimeUnit.DAYS);
    }

    List<ForkJoinTask<?>> removeQueuedTasks() {
      List<ForkJoinTask<?>> tasks = new ArrayList<>();
      drainTasksTo(tasks);
      return tasks;
    }
  }

  private final @Nullable ClassLoader contextClassLoader =
      Thread.currentThread().getContextClassLoader();
  private final Pool pool;
  private final AtomicLong submittedCount = new AtomicLong();
  private final AtomicLong startedCount = new AtomicLong();
  private List<Runnable> batch = new ArrayList<>();
  private long checkedSubmittedCount;

  /** Creates an executor whose threads have the context class loader of the current thread. */
  CallbackExecutor(FailureLatch failureLatch) {
    pool = new Pool(failureLatch);
  }

  /** Returns whether the current thread is running a task of any member's executor. */
  static boolean isInCallback() {
    return IN_CALLBACK.isBound();
  }

  /**
   * Starts the threads. One that the agent started would cost it milliseconds, and would inherit
   * its core and its priority.
   */
  void start() {
    // A Phaser would make the pool add a thread for the blocked ones.
    Semaphore started = new Semaphore(0);
    Semaphore released = new Semaphore(0);
    try {
      for (int i = 0; i < THREAD_COUNT; i++) {
        pool.execute(() -> {
          started.release();
          released.acquireUninterruptibly();
        });
      }
      started.acquireUninterruptibly(THREAD_COUNT);
    } finally {
      released.release(THREAD_COUNT);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread() instanceof GuardedThread) {
      batch.add(task);
    } else {
      submitTask(task);
    }
  }

  /** Starts the tasks of this duty cycle. Agent thread only. */
  void flush() {
    if (!batch.isEmpty()) {
      List<Runnable> tasks = batch;
      batch = new ArrayList<>();
      submitTask(() -> tasks.forEach(this::distributeTask));
    }
  }

  /** Starts all queued tasks if one has been waiting since the last call. For one thread. */
  void startDelayedTasks() {
    if (startedCount.get() < checkedSubmittedCount) {
      pool.removeQueuedTasks().forEach(task -> startVirtualThread(task::quietlyInvoke));
    }
    checkedSubmittedCount = submittedCount.get();
  }

  boolean hasQueuedTasks() {
    return pool.hasQueuedSubmissions() || pool.getQueuedTaskCount() > 0;
  }

  /** Lets the threads end once their tasks have. */
  void close() {
    pool.shutdown();
  }

  private void distributeTask(Runnable task) {
    if (Thread.currentThread().isVirtual()) {
      startVirtualThread(() -> runTask(task)); // The pool is blocked.
    } else {
      submitTask(task);
    }
  }

  private void submitTask(Runnable task) {
    try {
      pool.execute(() -> {
        startedCount.incrementAndGet();
        runTask(task);
      });
      submittedCount.incrementAndGet();
    } catch (RejectedExecutionException _) {
      task.run(); // The member has terminated, so it has no agent that this could delay.
    }
  }

  private static void runTask(Runnable task) {
    var _ = Thread.interrupted(); // The previous callback may have set the flag.
    ScopedValue.where(IN_CALLBACK, true).run(task);
  }

  private void startVirtualThread(Runnable task) {
    Thread thread = Thread.ofVirtual().name(THREAD_NAME).unstarted(task);
    thread.setContextClassLoader(contextClassLoader);
    thread.start();
  }

  private ForkJoinWorkerThread createWorker(ForkJoinPool owner) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(owner);
    thread.setName(THREAD_NAME);
    thread.setContextClassLoader(contextClassLoader);
    return thread;
  }
}

package io.stategrid.internal.node;

import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.failure.FailureLatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Completes futures off the agent thread, so that no callback can delay it. The agent hands over
 * one batch per duty cycle, and one thread runs all of it, because waking a thread costs more than
 * ten completions do.
 *
 * <p>Callbacks may block, also on each other. While a task waits behind a running one, a supervisor
 * thread therefore checks the queue. It adds a few threads, and tasks that still wait too long get
 * a virtual thread each. A thread that the agent or the application started would inherit their
 * cores and priority. See journal/decisions/callback-threads.md.
 */
final class CallbackExecutor implements Executor {
  static final int MAX_THREAD_COUNT = 16;

  /** Further threads are only for callbacks that block: on saturated cores, they would not help. */
  private static final int PARALLEL_THREAD_COUNT = 2;

  private static final String THREAD_NAME = "stategrid-callback";
  private static final long SUPERVISION_INTERVAL_NS = 2_500_000;

  /** A supervision that ended at once would cost a second wake-up for each batch. */
  private static final int EMPTY_CHECKS_PER_SUPERVISION = 8;

  /** After this delay, a task gets another thread. */
  private static final long SHORT_DELAY_NS = 1_000_000;

  /** After this delay, threads count as blocked in any state, since native calls are RUNNABLE. */
  private static final long LONG_DELAY_NS = 50_000_000;

  private static final ScopedValue<Boolean> IN_CALLBACK = ScopedValue.newInstance();

  private final class Worker implements Runnable {
    private static final int WAKING = 0;
    private static final int RUNNING = 1;
    private static final int IDLE = 2;

    final AtomicInteger state = new AtomicInteger(WAKING);
    final Thread thread = createThread(threadFactory, this);

    @Override
    public void run() {
      while (true) {
        boolean wasClosed = isClosed;
        state.set(RUNNING);
        runQueuedTasks();
        state.set(IDLE);
        if (wasClosed) {
          return;
        }
        while (state.get() == IDLE && queue.isEmpty() && !isClosed) {
          var _ = Thread.interrupted();
          LockSupport.park(this);
        }
      }
    }

    /** Returns whether the thread is neither idle nor waiting inside a callback. */
    boolean isActive() {
      int current = state.get();
      return current == WAKING
          || (current == RUNNING && thread.getState() == Thread.State.RUNNABLE);
    }

    boolean tryWake() {
      boolean wasIdle = state.compareAndSet(IDLE, WAKING);
      if (wasIdle) {
        LockSupport.unpark(thread);
      }
      return wasIdle;
    }

    private void runQueuedTasks() {
      for (Runnable task; (task = queue.poll()) != null; ) {
        if (!isSupervised && !queue.isEmpty()) {
          requestSupervision();
        }
        var _ = Thread.interrupted(); // The previous callback may have set the flag.
        task.run();
      }
    }
  }

  private final @Nullable ClassLoader contextClassLoader =
      Thread.currentThread().getContextClassLoader();
  private final ThreadFactory threadFactory =
      Thread.ofPlatform().name(THREAD_NAME).daemon().factory();
  private final FailureLatch failureLatch;
  private final TaskQueue queue = new TaskQueue();
  private final List<Runnable> batch = new ArrayList<>();
  private volatile Worker[] workers = {};
  private final Thread supervisor;
  private volatile boolean isSupervised;
  private volatile boolean isClosed;
  private int emptyCheckCount;

  /** Creates an executor whose threads have the context class loader of the current thread. */
  CallbackExecutor(FailureLatch failureLatch) {
    this.failureLatch = failureLatch;
    supervisor = createThread(threadFactory, this::runSupervisor);
  }

  /** Returns whether the current thread is running a task of any member's executor. */
  static boolean isInCallback() {
    return IN_CALLBACK.isBound();
  }

  /** Starts the supervisor and the first thread. */
  void start() {
    Worker worker = new Worker();
    workers = new Worker[] {worker};
    worker.thread.start();
    supervisor.start();
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread() instanceof GuardedThread) {
      batch.add(task);
    } else {
      submitBatch(new Object[] {task});
    }
  }

  /** Starts the tasks of this duty cycle. Agent thread only. */
  void flush() {
    if (!batch.isEmpty()) {
      Object[] tasks = batch.toArray();
      batch.clear();
      submitBatch(tasks);
    }
  }

  /** Finds threads for delayed tasks. Returns the time until the next call. */
  private long superviseTasks() {
    if (queue.isEmpty()) {
      return isSupervised && !tryEndSupervision() ? SUPERVISION_INTERVAL_NS : Long.MAX_VALUE;
    }
    long delayNs = queue.getDelayNs();
    boolean isLongDelay = delayNs >= LONG_DELAY_NS;
    boolean isBlocked = isLongDelay || findActiveWorker() == null;
    if ((isBlocked || delayNs >= SHORT_DELAY_NS)
        && !tryWakeWorker()
        && !tryStartWorker(isBlocked ? MAX_THREAD_COUNT : PARALLEL_THREAD_COUNT)
        && isLongDelay) {
      for (Runnable task; (task = queue.poll()) != null; ) {
        createThread(Thread.ofVirtual().name(THREAD_NAME).factory(), task).start();
      }
    }
    return SUPERVISION_INTERVAL_NS;
  }

  boolean hasQueuedTasks() {
    return !queue.isEmpty();
  }

  /** Lets the threads end once their tasks have. Later tasks run on the submitting thread. */
  void close() {
    isClosed = true;
    LockSupport.unpark(supervisor);
    for (Worker worker : workers) {
      LockSupport.unpark(worker.thread);
    }
    runRemainingTasks();
  }

  private void runSupervisor() {
    while (!isClosed) {
      long intervalNs = SUPERVISION_INTERVAL_NS;
      try {
        intervalNs = superviseTasks();
      } catch (OutOfMemoryError _) {
        // The watchdog repeats the completion of a future whose task is lost.
      }
      var _ = Thread.interrupted();
      LockSupport.parkNanos(this, intervalNs);
    }
  }

  private void submitBatch(Object[] tasks) {
    queue.addBatch(tasks);
    if (isClosed) {
      runRemainingTasks(); // The member has terminated, so it has no agent that this could delay.
      return;
    }
    Worker active = findActiveWorker();
    // A thread that is still waking will see the tasks before it starts one that may block.
    boolean isAssigned = active == null ? tryWakeWorker() : active.state.get() == Worker.WAKING;
    if (!isAssigned && !isSupervised) {
      requestSupervision();
    }
  }

  private void runRemainingTasks() {
    for (Runnable task; (task = queue.poll()) != null; ) {
      task.run();
    }
  }

  private boolean tryEndSupervision() {
    if (++emptyCheckCount % EMPTY_CHECKS_PER_SUPERVISION != 0) {
      return false;
    }
    isSupervised = false;
    return queue.isEmpty(); // A task that is added later requests the supervision again.
  }

  private void requestSupervision() {
    isSupervised = true;
    LockSupport.unpark(supervisor);
  }

  private @Nullable Worker findActiveWorker() {
    for (Worker worker : workers) {
      if (worker.isActive()) {
        return worker;
      }
    }
    return null;
  }

  private boolean tryWakeWorker() {
    for (Worker worker : workers) {
      if (worker.tryWake()) {
        return true;
      }
    }
    return false;
  }

  private boolean tryStartWorker(int maxThreadCount) {
    if (workers.length >= maxThreadCount) {
      return false;
    }
    try {
      Worker[] grown = Arrays.copyOf(workers, workers.length + 1);
      Worker worker = new Worker();
      grown[grown.length - 1] = worker;
      worker.thread.start();
      workers = grown;
      return true;
    } catch (OutOfMemoryError _) { // The process can start no more threads.
      return false;
    }
  }

  private Thread createThread(ThreadFactory factory, Runnable task) {
    Thread thread = factory.newThread(() -> ScopedValue.where(IN_CALLBACK, true).run(task));
    thread.setUncaughtExceptionHandler(failureLatch);
    thread.setContextClassLoader(contextClassLoader);
    return thread;
  }
}

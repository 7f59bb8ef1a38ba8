package io.stategrid.internal.execution;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells the watchdog thread which processor call the agent is in, and lets it act in the agent's
 * stead meanwhile. While the watchdog has locked a call, the agent cannot return from it, and so
 * touches nothing but the rows.
 */
final class RunningCall {
  static final long NONE = 0;
  private static final long LOCKED = -1;
  private static final long ABANDONED = -2;

  /** NONE, LOCKED, ABANDONED or the number of the running call. */
  private final AtomicLong state = new AtomicLong();

  private long callNumber;

  /** Publishes everything that the agent has written so far. Agent only. */
  void begin() {
    state.setRelease(++callNumber);
  }

  /**
   * Waits for as long as the call is locked. Agent only.
   *
   * @throws IllegalStateException if the call was abandoned, to unwind the agent's stack
   */
  @SuppressWarnings("ThreadPriorityCheck") // The watchdog may need this core to finish its send.
  void end() {
    while (!state.compareAndSet(callNumber, NONE)) {
      if (state.get() == ABANDONED) {
        throw new IllegalStateException("a processor has returned after its member had failed");
      }
      Thread.yield();
    }
  }

  /** Returns the number of the running call, or NONE. Watchdog only. */
  long getCallNumber() {
    return Math.max(NONE, state.getAcquire());
  }

  /** Returns false if that call has ended. Otherwise {@link #unlock} must follow. Watchdog only. */
  boolean tryLock(long expectedCallNumber) {
    return state.compareAndSet(expectedCallNumber, LOCKED);
  }

  /** Keeps the agent from ever returning to its duty cycle, if it is in a call. Watchdog only. */
  boolean tryAbandon() {
    long number = getCallNumber();
    return number != NONE && state.compareAndSet(number, ABANDONED);
  }

  /** Returns whether the agent is in a call. Any thread may call this. */
  boolean isRunning() {
    return state.getAcquire() != NONE;
  }

  void unlock(long lockedCallNumber) {
    state.set(lockedCallNumber);
  }
}

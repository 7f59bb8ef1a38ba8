package io.stategrid.internal.platform;

/** Lets the agent thread sleep until a datagram arrives or another thread has work for it. */
public interface Waker extends AutoCloseable {
  /**
   * Makes the agent run a duty cycle that sees everything that the calling thread has written. Any
   * thread may call this, also after the close. It makes a system call only if the agent sleeps.
   */
  void wake();

  /** Forgets the earlier calls of {@link #wake}. The agent calls this before each duty cycle. */
  void reset();

  /**
   * Waits until {@link #wake} has been called since the reset, a datagram is waiting, or {@code
   * timeoutNs} has passed. It can return earlier. Agent thread only.
   */
  void awaitEvent(long timeoutNs);

  @Override
  void close();
}

package io.stategrid.internal.platform;

/** Lets the agent thread sleep until a datagram arrives or another thread has work for it. */
public interface Waker {
  /** For a component whose duty cycles are run by a test or a benchmark. It never waits. */
  Waker NONE =
      new Waker() {
        @Override
        public void wake() {}

        @Override
        public void reset() {}

        @Override
        public void awaitEvent(long timeoutNs) {}
      };

  /**
   * Makes the agent run a duty cycle that sees everything that the calling thread has written. Any
   * thread may call this, also after the member has closed. It makes a system call only if the
   * agent is in {@link #awaitEvent}.
   */
  void wake();

  /** Discards the earlier calls of {@link #wake}. The agent calls this before each duty cycle. */
  void reset();

  /**
   * Waits until {@link #wake} has been called since the reset, a datagram is waiting, or {@code
   * timeoutNs} has passed. It can return earlier. Agent thread only.
   */
  void awaitEvent(long timeoutNs);
}

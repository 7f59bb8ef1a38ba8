package io.stategrid.internal.copy;

/**
 * Lasts from a failure to create or extend a shared copy until another copy fits. The free space is
 * polled, because a failed attempt would take the space that the leader needs to grow.
 */
final class SharedMemoryShortage {
  private static final long POLL_INTERVAL_NS = 1_000_000_000;

  /** Limits the attempts if they fail although there is space, as at a limit of descriptors. */
  private static final long MAX_BACKOFF_NS = 64 * POLL_INTERVAL_NS;

  private final CopyDirectory directory;
  private boolean isActive;
  private long backoffNs;
  private long nextPollNs = Long.MIN_VALUE;

  SharedMemoryShortage(CopyDirectory directory) {
    this.directory = directory;
  }

  boolean isActive() {
    return isActive;
  }

  void recordFailure(long nowNs) {
    boolean isRepeated = nextPollNs > nowNs - MAX_BACKOFF_NS;
    backoffNs = isRepeated ? Math.min(2 * backoffNs, MAX_BACKOFF_NS) : POLL_INTERVAL_NS;
    nextPollNs = nowNs + backoffNs;
    isActive = true;
  }

  /** Returns true once when the shortage ends. */
  boolean pollEnd(long nowNs) {
    if (!isActive || nowNs < nextPollNs) {
      return false;
    }
    nextPollNs = nowNs + POLL_INTERVAL_NS;
    // Without the extra quarter, the space that a failed copy has freed would end the shortage.
    isActive = directory.readAvailableLength() <= directory.estimateCopyLength() / 4 * 5;
    return !isActive;
  }
}

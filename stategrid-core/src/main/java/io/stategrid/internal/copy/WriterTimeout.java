package io.stategrid.internal.copy;

/**
 * The silence after which a running writer is replaced. On a host that is short of CPU time, each
 * successor falls silent too, and a second copy makes the shortage worse. So each expiry doubles
 * the timeout, until a writer keeps up again. A writer's exit is detected without it. See
 * journal/decisions/starvation.md.
 */
final class WriterTimeout {
  private static final long MAX_TIMEOUT_NS = 8_000_000_000L;

  /** The shortage has ended once neither the writer nor this process has paused for this long. */
  private static final long RECOVERY_DURATION_NS = 500_000_000;

  private long timeoutNs = KnownCopy.PAUSE_TIMEOUT_NS;
  private long punctualDurationNs;

  long getTimeoutNs() {
    return timeoutNs;
  }

  void recordExpiry() {
    timeoutNs = Math.min(2 * timeoutNs, MAX_TIMEOUT_NS);
    punctualDurationNs = 0;
  }

  void recordInterval(boolean isPunctual, long durationNs) {
    punctualDurationNs = isPunctual ? punctualDurationNs + durationNs : 0;
    timeoutNs = punctualDurationNs >= RECOVERY_DURATION_NS ? KnownCopy.PAUSE_TIMEOUT_NS : timeoutNs;
  }
}

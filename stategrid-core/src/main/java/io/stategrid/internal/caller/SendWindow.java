package io.stategrid.internal.caller;

/**
 * Limits what this process has sent to one primary without a result, so that all callers together
 * fit that primary's socket buffer. Overload then waits at the callers, where it is back pressure.
 *
 * <p>While the network to the primary or behind it is congested, the limit halves in each round
 * trip. It grows again with each result.
 */
final class SendWindow {
  private static final int CLUSTER_BUDGET_BYTES = 3 << 20;
  private static final int MIN_LIMIT_BYTES = 32 << 10;
  private static final int MAX_LIMIT_BYTES = 256 << 10;

  private static final int MIN_CONGESTED_LIMIT_BYTES = 2 << 10;

  /** A request also costs its primary a log entry to replicate and broadcast. */
  private static final int REQUEST_OVERHEAD_BYTES = 96;

  private static final long MAX_LATENCY_NS = 100_000_000;

  final long primaryMemberId;
  private int maxLimitBytes;
  private int limitBytes = MAX_LIMIT_BYTES;
  private long nextReductionRunTimeNs;
  private int usedBytes;
  private long smoothedLatencyNs;

  SendWindow(long primaryMemberId, int memberCount) {
    this.primaryMemberId = primaryMemberId;
    setMemberCount(memberCount);
  }

  void setMemberCount(int memberCount) {
    maxLimitBytes =
        Math.clamp(
            CLUSTER_BUDGET_BYTES / Math.max(1, memberCount), MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
    limitBytes = Math.min(limitBytes, maxLimitBytes);
  }

  void recordCongestion(long runTimeNs) {
    if (runTimeNs >= nextReductionRunTimeNs) {
      nextReductionRunTimeNs = runTimeNs + smoothedLatencyNs;
      limitBytes = Math.max(MIN_CONGESTED_LIMIT_BYTES, Math.min(limitBytes, usedBytes) / 2);
    }
  }

  /** Returns the recent time from sending a request to its result, queueing included. */
  long getLatencyNs() {
    return smoothedLatencyNs;
  }

  void recordLatency(long latencyNs) {
    smoothedLatencyNs += (Math.min(latencyNs, MAX_LATENCY_NS) - smoothedLatencyNs) / 16;
  }

  /** Charges {@code update} to this window unless it is full. Returns whether it may be sent. */
  boolean tryAcquire(PendingUpdate update, boolean isForced, long runTimeNs) {
    if (update.window != this) {
      if (usedBytes >= limitBytes && !isForced) {
        return false;
      }
      release(update);
      update.window = this;
      update.sendRunTimeNs = runTimeNs;
      usedBytes += REQUEST_OVERHEAD_BYTES + update.getPayloadLength();
    }
    return true;
  }

  /** Returns the charge of {@code update}, whose payload is still its arguments. */
  static void release(PendingUpdate update) {
    SendWindow window = update.window;
    if (window != null) {
      int charge = REQUEST_OVERHEAD_BYTES + update.getPayloadLength();
      window.usedBytes -= charge;
      window.limitBytes = Math.min(window.limitBytes + charge / 4, window.maxLimitBytes);
      update.window = null;
    }
  }
}

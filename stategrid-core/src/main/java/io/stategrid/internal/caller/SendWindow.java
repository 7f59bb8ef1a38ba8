package io.stategrid.internal.caller;

import io.stategrid.internal.protocol.ResultRecord;

/**
 * Limits what this process has sent to one primary without a result, so that all callers together
 * fit that primary's socket buffer, and their entries fit those of its backups. Overload then waits
 * at the callers, where it is back pressure.
 *
 * <p>Each caller may use an equal part of the primary's budget, or the part that it has recently
 * had of that primary's results. The few callers of a hot routing key thus get nearly all of it.
 */
final class SendWindow {
  private static final int CLUSTER_BUDGET_BYTES = 3 << 20;
  private static final int MIN_LIMIT_BYTES = 32 << 10;
  private static final int MAX_LIMIT_BYTES = 256 << 10;

  /** A request also costs its primary a log entry to replicate and broadcast. */
  private static final int REQUEST_OVERHEAD_BYTES = 96;

  /** One partition may use the limit. This fraction of it is added for the primary's others. */
  private static final int RESERVE_DIVISOR = 8;

  private static final long MAX_LATENCY_NS = 100_000_000;

  /** Otherwise callers that were busy at different times could all send a large burst together. */
  private static final long SHARE_LIFETIME_NS = 2 * MAX_LATENCY_NS;

  final long primaryMemberId;

  /** Knows the latest overload of any partition that uses this window. */
  final OverloadDetector overloadDetector = new OverloadDetector();

  /** How many partitions of this window have a long backlog of normal priorities. */
  private volatile int congestedPartitionCount;

  private int limitBytes;
  private int shareBytes;
  private int scale = ResultRecord.WHOLE_SHARE;
  private long shareEndRunTimeNs;
  private int usedBytes;
  private long smoothedLatencyNs;

  SendWindow(long primaryMemberId, int memberCount) {
    this.primaryMemberId = primaryMemberId;
    setMemberCount(memberCount);
  }

  void setMemberCount(int memberCount) {
    limitBytes =
        Math.clamp(
            CLUSTER_BUDGET_BYTES / Math.max(1, memberCount), MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
  }

  /** Takes the {@code share} of a RESULTS message. */
  void recordShare(int share, long runTimeNs) {
    shareBytes = Math.min(MAX_LIMIT_BYTES, CLUSTER_BUDGET_BYTES / ResultRecord.WHOLE_SHARE * share);
    shareEndRunTimeNs = runTimeNs + SHARE_LIFETIME_NS;
  }

  /**
   * Takes the {@code windowScale} of the same message. It outlasts the share while requests are in
   * flight: the longer the primary's queue is, the rarer are its results.
   */
  void setScale(int scale) {
    this.scale = scale;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the agent writes it.
  void addCongestedPartitions(int count) {
    congestedPartitionCount += count;
  }

  /** Returns whether all low priorities must yield to a partition. Any thread may call this. */
  boolean isCongested() {
    return congestedPartitionCount > 0;
  }

  /** Returns the recent time from sending a request to its result, queueing included. */
  long getLatencyNs() {
    return smoothedLatencyNs;
  }

  void recordLatency(long latencyNs) {
    smoothedLatencyNs += (Math.min(latencyNs, MAX_LATENCY_NS) - smoothedLatencyNs) / 16;
  }

  /**
   * Charges {@code update} to this window unless it is full, and returns whether it may be sent.
   * The more requests of its partition precede it without a result, the earlier the window counts
   * as full, so a hot partition leaves room for the others. The oldest request is always admitted.
   */
  boolean tryAcquire(PendingUpdate update, long precedingCount, long runTimeNs) {
    if (update.window != this) {
      int chargeBytes = computeCharge(update);
      long partitionBytes = Math.min(precedingCount * chargeBytes, usedBytes);
      if (usedBytes == 0 && runTimeNs > shareEndRunTimeNs) {
        scale = ResultRecord.WHOLE_SHARE;
      }
      int currentLimitBytes = getLimitBytes(runTimeNs);
      if (precedingCount > 0
          && usedBytes
              >= currentLimitBytes + (currentLimitBytes - partitionBytes) / RESERVE_DIVISOR) {
        return false;
      }
      release(update);
      update.window = this;
      update.sendRunTimeNs = runTimeNs;
      update.chargedBytes = chargeBytes;
      usedBytes += update.chargedBytes;
    }
    return true;
  }

  /** Returns the charge of {@code update}. */
  static void release(PendingUpdate update) {
    if (update.window != null) {
      update.window.usedBytes -= update.chargedBytes;
      update.window = null;
    }
  }

  /**
   * Makes a repetition of {@code update} wait for the window if its entry is now expected to be
   * much longer. The repeated results would otherwise be lost in one burst, like the first ones.
   */
  static void releaseIfUndercharged(PendingUpdate update) {
    if (update.window != null && computeCharge(update) > 2 * update.chargedBytes) {
      release(update);
    }
  }

  private int getLimitBytes(long runTimeNs) {
    int wholeBytes = runTimeNs > shareEndRunTimeNs ? limitBytes : Math.max(limitBytes, shareBytes);
    return wholeBytes * scale / ResultRecord.WHOLE_SHARE;
  }

  private static int computeCharge(PendingUpdate update) {
    int entryBytes = update.entryEstimate == null ? 0 : update.entryEstimate.getChargeBytes();
    return REQUEST_OVERHEAD_BYTES + update.getPayloadLength() + entryBytes;
  }
}

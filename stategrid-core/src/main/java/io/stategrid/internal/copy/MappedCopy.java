package io.stategrid.internal.copy;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.platform.PreemptionPoint;
import io.stategrid.internal.store.CopyReader;
import java.lang.ref.Reference;
import org.agrona.UnsafeApi;

/**
 * Read-only access to one copy, in the format of {@link CopyLayout}, for any thread. Its writer may
 * be this process or another, and may be running, paused or dead. A value from a view counts only
 * if {@link #getViewId} is the same before and after it.
 */
final class MappedCopy {
  final CopyReader rows;

  private final CopyLayout layout;
  private final PreemptionPoint preemptionPoint;
  private final long controlAddress;
  private final long viewsAddress;

  MappedCopy(CopyReader rows, CopyLayout layout) {
    this.rows = rows;
    this.layout = layout;
    preemptionPoint = rows.getPreemptionPoint();
    controlAddress = rows.getControlAddress();
    viewsAddress = controlAddress + layout.getViewOffset(0);
  }

  /** Returns the word at {@code field}, which is in the header or the heartbeat. */
  long getHeaderWord(int field) {
    return rows.getControlWord(field);
  }

  /** Returns whether the writer has missed a duty cycle that was due by {@code nowNs}. */
  boolean isLate(long nowNs) {
    return nowNs > getHeaderWord(CopyLayout.HEARTBEAT_DEADLINE);
  }

  /** Returns the id of a partition's view, or 0 while it has none. */
  long getViewId(int partitionId) {
    preemptionPoint.allowPreemption();
    return getViewWord(partitionId, CopyLayout.VIEW_ID);
  }

  long getViewWord(int partitionId, int field) {
    return loadWord(viewsAddress + (long) partitionId * CopyLayout.LINE_LENGTH + field);
  }

  long getProgressWord(int partitionId, int field) {
    return rows.getControlWord(layout.getProgressOffset(partitionId) + field);
  }

  long getClosedTimestampNs(int partitionId) {
    preemptionPoint.allowPreemption();
    return loadWord(controlAddress + CopyLayout.getClosedOffset(partitionId));
  }

  /** Returns the lower bound of the primary's clock, as {@link ClockBounds#getLowNs} does. */
  long getLowNs(int partitionId, long viewId, long localNs) {
    return ClockBounds.computeLowNs(
        localNs,
        CopyLayout.getDriftFactor(viewId),
        getViewWord(partitionId, CopyLayout.LOW_OFFSET));
  }

  /** Returns the upper bound of the primary's clock, as {@link ClockBounds#getHighNs} does. */
  long getHighNs(int partitionId, long viewId, long localNs) {
    return ClockBounds.computeHighNs(
        localNs,
        CopyLayout.getDriftFactor(viewId),
        getViewWord(partitionId, CopyLayout.HIGH_OFFSET),
        getViewWord(partitionId, CopyLayout.HIGH_SAMPLE_TIME));
  }

  /** Returns whether a partition has a view whose closed timestamp rose after a local time. */
  boolean hasAdvancedSince(int partitionId, long timeNs) {
    return getViewId(partitionId) != 0
        && getProgressWord(partitionId, CopyLayout.CLOSE_TIME) > timeNs;
  }

  /** Returns the number of partitions for which {@link #hasAdvancedSince} is true. */
  int countAdvancedSince(long timeNs) {
    int count = 0;
    for (int partitionId = 0; partitionId < layout.getPartitionCount(); partitionId++) {
      count += hasAdvancedSince(partitionId, timeNs) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether most partitions have closed a later time than in {@code other}. */
  boolean isAheadOf(MappedCopy other) {
    int aheadCount = 0;
    for (int partitionId = 0; partitionId < layout.getPartitionCount(); partitionId++) {
      int epochOrder =
          CopyLayout.getEpoch(getViewId(partitionId))
              - CopyLayout.getEpoch(other.getViewId(partitionId));
      boolean isLater = getClosedTimestampNs(partitionId) > other.getClosedTimestampNs(partitionId);
      aheadCount += epochOrder > 0 || (epochOrder == 0 && isLater) ? 1 : 0;
    }
    return 2 * aheadCount > layout.getPartitionCount();
  }

  /** Returns the primary of {@code epoch}, or 0 if the writer follows another epoch. */
  long findPrimaryId(int partitionId, int epoch) {
    long memberId = getProgressWord(partitionId, CopyLayout.PRIMARY_ID);
    return getProgressWord(partitionId, CopyLayout.EPOCH) == epoch ? memberId : 0;
  }

  @SuppressWarnings("ReachabilityFenceUsage") // No load follows an exception.
  private long loadWord(long address) {
    long word = UnsafeApi.getLongAcquire(null, address);
    Reference.reachabilityFence(this);
    return word;
  }
}

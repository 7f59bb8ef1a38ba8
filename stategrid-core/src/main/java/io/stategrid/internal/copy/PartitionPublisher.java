package io.stategrid.internal.copy;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.store.CopyMemory;
import java.lang.invoke.VarHandle;

/** Stores one partition's words of {@link CopyLayout}, in the order that readers rely on. */
final class PartitionPublisher {
  /**
   * Bounds are published again once they are this much tighter. Drift makes nearly every sample a
   * little tighter than the last, and each store costs every reading core a cache miss.
   */
  private static final long MIN_TIGHTENING_NS = 4_000;

  private final CopyMemory memory;
  private final int closedOffset;
  private final int viewOffset;
  private final int progressOffset;
  private int installCount;
  private boolean hasView;
  private long lowOffsetNs;
  private long highOffsetNs;

  PartitionPublisher(CopyMemory memory, CopyLayout layout, int partitionId) {
    this.memory = memory;
    closedOffset = CopyLayout.getClosedOffset(partitionId);
    viewOffset = layout.getViewOffset(partitionId);
    progressOffset = layout.getProgressOffset(partitionId);
  }

  boolean hasView() {
    return hasView;
  }

  /** Lets readers see the rows at {@code root}. The epoch has a closed timestamp. */
  void installView(int epoch, long root, long baseVersion, long openTimeNs, ClockBounds bounds) {
    setViewWord(CopyLayout.ROOT, root);
    setViewWord(CopyLayout.BASE_VERSION, baseVersion);
    setViewWord(CopyLayout.OPEN_TIME, openTimeNs);
    setViewWord(CopyLayout.PURGE_TIME, Long.MIN_VALUE);
    publishBounds(bounds);
    setViewWord(
        CopyLayout.VIEW_ID, CopyLayout.encodeViewId(epoch, ++installCount, bounds.isExact()));
    hasView = true;
  }

  /** Makes every read of the partition stale. Later stores are ordered after this one. */
  void withdrawView() {
    if (hasView) {
      hasView = false;
      setViewWord(CopyLayout.VIEW_ID, 0);
      VarHandle.storeStoreFence();
    }
  }

  /** Announces that deletes up to {@code timeNs} may be forgotten from now on. */
  void publishPurgeTime(long timeNs) {
    setViewWord(CopyLayout.PURGE_TIME, timeNs);
    VarHandle.storeStoreFence();
  }

  void publishEpoch(int epoch, long primaryMemberId) {
    setProgressWord(CopyLayout.EPOCH, 0);
    setProgressWord(CopyLayout.PRIMARY_ID, primaryMemberId);
    setProgressWord(CopyLayout.EPOCH, epoch);
    long changeCount = memory.getReader().getControlWord(CopyLayout.EPOCH_CHANGE_COUNT);
    memory.setControlWord(CopyLayout.EPOCH_CHANGE_COUNT, changeCount + 1);
  }

  void publishFrameTime(long nowNs) {
    setProgressWord(CopyLayout.FRAME_TIME, nowNs);
  }

  /** Announces that the rows may hold writes of the entries up to {@code index} from now on. */
  void publishWrittenIndex(long index) {
    setProgressWord(CopyLayout.WRITTEN_INDEX, index);
    VarHandle.storeStoreFence();
  }

  /** Announces that the rows hold every write up to {@code index}. */
  void publishAppliedIndex(long index, long releaseTimeNs) {
    setProgressWord(CopyLayout.APPLIED_RELEASE_TIME, releaseTimeNs);
    setProgressWord(CopyLayout.APPLIED_INDEX, index);
  }

  /** Publishes a closed timestamp, after the rows that it covers. */
  void publishClosedTimestamp(long closedNs, ClockBounds bounds, long nowNs) {
    if (hasView
        && (hasMoved(lowOffsetNs, bounds.getLowOffsetNs())
            || hasMoved(bounds.getHighOffsetNs(), highOffsetNs))) {
      publishBounds(bounds);
    }
    memory.setControlWord(closedOffset, closedNs);
    setProgressWord(CopyLayout.CLOSE_TIME, nowNs);
  }

  /**
   * True for a bound that is much tighter, and for one that has become unknown or wider, after
   * contradicting samples.
   */
  private static boolean hasMoved(long lowerOffsetNs, long higherOffsetNs) {
    return Long.compareUnsigned(higherOffsetNs - lowerOffsetNs, MIN_TIGHTENING_NS) > 0;
  }

  private void publishBounds(ClockBounds bounds) {
    lowOffsetNs = bounds.getLowOffsetNs();
    highOffsetNs = bounds.getHighOffsetNs();
    setViewWord(CopyLayout.LOW_OFFSET, lowOffsetNs);
    setViewWord(CopyLayout.HIGH_SAMPLE_TIME, bounds.getHighSampleLocalNs());
    setViewWord(CopyLayout.HIGH_OFFSET, highOffsetNs);
  }

  private void setViewWord(int field, long word) {
    memory.setControlWord(viewOffset + field, word);
  }

  private void setProgressWord(int field, long word) {
    memory.setControlWord(progressOffset + field, word);
  }
}

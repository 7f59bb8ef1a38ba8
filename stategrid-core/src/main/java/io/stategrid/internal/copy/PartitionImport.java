package io.stategrid.internal.copy;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowImport;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Copies one partition from another copy, whose writer may be running, paused or dead. The result
 * has every write up to {@link #appliedIndex}, and some up to {@link #writtenIndex}. All of those
 * are committed entries of one epoch, because the source's view is the same before and after.
 */
final class PartitionImport {
  final int epoch;
  final long primaryMemberId;
  final long baseVersion;
  final long appliedIndex;
  final long appliedReleaseTimeNs;
  final long frameTimeNs;

  // These are known once the import is complete.
  long writtenIndex;
  long openTimeNs;

  /**
   * For this long, a read of a row that has just changed may need a version that was not copied.
   */
  long unreleasedDurationNs;

  private final MappedCopy source;
  private final int partitionId;
  private final long viewId;
  private final RowImport rowImport;

  private PartitionImport(MappedCopy source, int partitionId, long viewId, CopyRows target) {
    this.source = source;
    this.partitionId = partitionId;
    this.viewId = viewId;
    epoch = CopyLayout.getEpoch(viewId);
    primaryMemberId = source.findPrimaryId(partitionId, epoch);
    baseVersion = source.getViewWord(partitionId, CopyLayout.BASE_VERSION);
    appliedIndex = source.getProgressWord(partitionId, CopyLayout.APPLIED_INDEX);
    appliedReleaseTimeNs = source.getProgressWord(partitionId, CopyLayout.APPLIED_RELEASE_TIME);
    frameTimeNs = source.getProgressWord(partitionId, CopyLayout.FRAME_TIME);
    rowImport =
        new RowImport(source.rows, source.getViewWord(partitionId, CopyLayout.ROOT), target);
  }

  /** Prepares to fill the empty {@code target}; returns null if no source has a view. */
  static @Nullable PartitionImport openNewest(
      Iterable<MappedCopy> sources, int partitionId, CopyRows target) {
    MappedCopy newest = null;
    long newestViewId = 0;
    long newestIndex = 0;
    for (MappedCopy source : sources) {
      long viewId = source.getViewId(partitionId);
      long index = source.getProgressWord(partitionId, CopyLayout.APPLIED_INDEX);
      int epochOrder = CopyLayout.getEpoch(viewId) - CopyLayout.getEpoch(newestViewId);
      if (viewId != 0 && (epochOrder > 0 || (epochOrder == 0 && index > newestIndex))) {
        newest = source;
        newestViewId = viewId;
        newestIndex = index;
      }
    }
    return newest == null ? null : new PartitionImport(newest, partitionId, newestViewId, target);
  }

  /** Copies about {@code byteBudget} bytes. */
  RowImport.Status copyRows(int byteBudget, long nowNs) {
    RowImport.Status status = rowImport.copyRows(byteBudget);
    if (status == RowImport.Status.COMPLETE) {
      VarHandle.acquireFence(); // The row loads precede these.
      writtenIndex = source.getProgressWord(partitionId, CopyLayout.WRITTEN_INDEX);
      openTimeNs =
          Math.max(
              source.getViewWord(partitionId, CopyLayout.OPEN_TIME),
              source.getViewWord(partitionId, CopyLayout.PURGE_TIME));
      long lowNs = source.getLowNs(partitionId, viewId, nowNs);
      unreleasedDurationNs =
          lowNs == ClockBounds.UNKNOWN_LOW_NS
              ? 0
              : source.getClosedTimestampNs(partitionId) - lowNs;
    }
    return source.getViewId(partitionId) == viewId ? status : RowImport.Status.FAILED;
  }
}

package io.stategrid.internal.listener;

import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowVisitor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Attempts to scan one partition's copy, on any one thread and without the copy's writer.
 *
 * <p>An exact attempt reads as of {@code min(low, closed)}, so no later read sees older rows. The
 * copy keeps old versions only briefly, so it can fail on a large, busy partition. A fuzzy attempt
 * reads each row's newest version and may take any time; a {@link PendingSnapshot} completes it.
 *
 * <p>The required read time stands still, so repeated attempts succeed on a copy that always lags.
 */
final class CopyScan {
  /** The number of rows between two calls of the progress handler. */
  private static final int PROGRESS_INTERVAL = 256;

  private final Supplier<@Nullable PartitionView> viewSource;
  private final Selection selection;
  private final boolean mustBeFresh;

  // The lowest read time that a read could use during an attempt in this epoch.
  private int freshEpoch = -1;
  private long freshTimeNs;

  private int minEpoch;
  private long minReadTimeNs = Long.MIN_VALUE;
  private boolean isLapped;
  private int passCount;
  private long rowCount;

  /** With {@code mustBeFresh}, the rows are as fresh as a read during the first attempt. */
  CopyScan(Supplier<@Nullable PartitionView> viewSource, Selection selection, boolean mustBeFresh) {
    this.viewSource = viewSource;
    this.selection = selection;
    this.mustBeFresh = mustBeFresh;
  }

  /** Makes later attempts include what {@code epoch} has released by {@code timeNs}. */
  void setMinReadTime(int epoch, long timeNs) {
    minEpoch = epoch;
    minReadTimeNs = timeNs;
  }

  /** Returns whether an exact attempt has needed a version that the copy no longer had. */
  boolean isLapped() {
    return isLapped;
  }

  /** Returns the number of attempts that found the copy recent enough, and started on its rows. */
  int getPassCount() {
    return passCount;
  }

  boolean isCopyReadable() {
    return viewSource.get() != null;
  }

  /**
   * Makes an exact attempt, or a fuzzy one if {@link #isLapped}. Returns null if it fails.
   *
   * @param progressHandler is called at short intervals while rows are being copied
   */
  @Nullable CopySnapshot tryScan(Runnable progressHandler) {
    PartitionView view = viewSource.get();
    if (view == null) {
      return null;
    }
    long releasedTimeNs = view.getReleasedTimeNs();
    if (mustBeFresh) {
      // Earlier reads may have used releasedTimeNs, which the next copy may not have reached.
      long timeNs = Math.max(view.getMinReadTimeNs(), releasedTimeNs);
      if (!view.isValid()) {
        return null;
      }
      freshTimeNs = view.getEpoch() == freshEpoch ? Math.min(freshTimeNs, timeNs) : timeNs;
      freshEpoch = view.getEpoch();
    }
    if ((mustBeFresh && releasedTimeNs < freshTimeNs)
        || view.getEpoch() < minEpoch
        || (view.getEpoch() == minEpoch && releasedTimeNs < minReadTimeNs)) {
      return null;
    }
    passCount++;
    CopySnapshot snapshot =
        copyRows(view, isLapped ? Long.MAX_VALUE : releasedTimeNs, progressHandler);
    if (!view.isValid()) {
      return null;
    }
    isLapped |= snapshot == null;
    return snapshot;
  }

  private @Nullable CopySnapshot copyRows(
      PartitionView view, long readTimeNs, Runnable progressHandler) {
    CopySnapshot snapshot = new CopySnapshot(selection.tables);
    RowVisitor visitor =
        new RowVisitor() {
          @Override
          public void onRow(long routingKey, RowData row) {
            snapshot.addRow(routingKey, row);
            if (++rowCount % PROGRESS_INTERVAL == 0) {
              progressHandler.run();
            }
          }

          @Override
          public void onSegment() {
            progressHandler.run();
          }
        };
    for (int tableId : selection.tableIds) {
      long version = view.scan(tableId, selection.routingKey, readTimeNs, visitor);
      if (version < 0) {
        return null;
      }
      snapshot.raiseVersion(version);
    }
    return snapshot;
  }
}

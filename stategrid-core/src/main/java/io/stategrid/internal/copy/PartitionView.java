package io.stategrid.internal.copy;

import io.stategrid.internal.store.RowVisitor;
import java.util.OptionalLong;

/**
 * Read-only access to one partition of one copy during one epoch, for any one thread. Times are on
 * the clock of that epoch's primary. A result counts only if {@link #isValid} is true after it.
 */
public interface PartitionView {
  int getEpoch();

  /** Returns {@code min(low, closed)}. No later read of this process has a lower read time. */
  long getReleasedTimeNs();

  /**
   * Returns the lowest read time that a read which starts now may use, or Long.MAX_VALUE if this
   * process needs a higher epoch.
   */
  long getMinReadTimeNs();

  /** Returns the index of a committed entry up to which the copy has applied the log. */
  long getAppliedIndex();

  /**
   * Returns a read time at which each earlier result of {@link #getAppliedIndex} is visible, which
   * is Long.MIN_VALUE if it is visible at any time.
   */
  long getAppliedReleaseTimeNs();

  /** Scans as {@link io.stategrid.internal.store.CopyReader#scan} does. */
  long scan(int tableId, OptionalLong routingKey, long readTimeNs, RowVisitor visitor);

  /** Returns whether the copy has been readable in this epoch since this view was opened. */
  boolean isValid();
}

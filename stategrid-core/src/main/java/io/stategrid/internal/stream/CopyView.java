package io.stategrid.internal.stream;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.store.CopyRows;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A partition's copy as readers see it during one epoch. A view that has been withdrawn is never
 * installed again, so a reader that finds the same view after its read has read valid rows.
 */
final class CopyView {
  final int epoch;
  final CopyRows rows;
  final ClockBounds bounds;

  /** Keeps the rows mapped for a reader that is overtaken by the close of the member. */
  @SuppressWarnings("UnusedVariable")
  private final Object mapping;

  /** Versions up to this one are visible at any read time. */
  final long baseVersion;

  /** The minimum read time (I10). The agent and the readers raise it. */
  private final AtomicLong floorNs;

  /** Deletes up to this time may have been forgotten, so an earlier read time has no answer. */
  volatile long purgedUntilNs = Long.MIN_VALUE;

  volatile long appliedIndex;
  volatile long appliedReleaseTimeNs;

  CopyView(
      int epoch,
      CopyRows rows,
      Object mapping,
      ClockBounds bounds,
      long baseVersion,
      long floorNs) {
    this.epoch = epoch;
    this.rows = rows;
    this.mapping = mapping;
    this.bounds = bounds;
    this.baseVersion = baseVersion;
    this.floorNs = new AtomicLong(floorNs);
  }

  long getFloorNs() {
    return floorNs.get();
  }

  void raiseFloor(long timeNs) {
    floorNs.accumulateAndGet(timeNs, Math::max);
  }

  /** Publishes the last entry whose rows are complete. */
  void setPosition(long index, long releaseTimeNs) {
    if (index != appliedIndex) {
      appliedReleaseTimeNs = index <= baseVersion ? Long.MIN_VALUE : releaseTimeNs;
      appliedIndex = index;
    }
  }
}

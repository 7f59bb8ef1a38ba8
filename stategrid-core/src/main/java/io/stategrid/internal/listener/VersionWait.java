package io.stategrid.internal.listener;

import io.stategrid.GridConfig;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.stream.CopyPosition;
import io.stategrid.internal.stream.PartitionCopy;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until every read of a partition in this process includes a version. */
final class VersionWait {
  private final PartitionCopy copy;
  private final long version;
  private final long deadlineNs;

  /** Version 0 orders nothing, so its wait lasts until the staleness bound has done that. */
  private final long earliestEndNs;

  private final CompletableFuture<Boolean> future;

  /** The copy's first position at or after the version. Newer ones may never be released yet. */
  private @Nullable CopyPosition position;

  VersionWait(
      MemberContext context, PartitionCopy copy, long version, CompletableFuture<Boolean> future) {
    GridConfig config = context.getConfig();
    long nowNs = context.readClockNs();
    long maxLagNs = config.getMaxStaleness().plus(config.getMaxReadLead()).toNanos();
    long maxDriftNs = Math.ceilDiv(maxLagNs * ClockBounds.MAX_DRIFT_PPM, 1_000_000);
    earliestEndNs = version == 0 ? nowNs + maxLagNs + maxDriftNs : Long.MIN_VALUE;
    deadlineNs = nowNs + config.getReadTimeout().toNanos();
    this.copy = copy;
    this.version = version;
    this.future = future;
  }

  /** Completes the future if the version is visible or the deadline has passed. */
  boolean tryComplete(long nowNs) {
    if (position == null || position.version() < version) {
      position = copy.getPosition();
    }
    boolean isVisible =
        nowNs > earliestEndNs
            && position != null
            && position.version() >= version
            && copy.isReleased(position.version(), position.releaseTimeNs());
    if (isVisible || nowNs > deadlineNs) {
      future.complete(isVisible);
    }
    return future.isDone();
  }

  boolean isDone() {
    return future.isDone();
  }

  void cancel() {
    future.complete(false);
  }
}

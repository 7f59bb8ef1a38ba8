package io.stategrid.internal.listener;

import io.stategrid.internal.stream.CopyPosition;
import io.stategrid.internal.stream.PartitionCopy;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until every read of a partition in this process includes a version. */
final class VersionWait {
  private final PartitionCopy copy;
  private final long version;
  private final long deadlineNs;
  private final CompletableFuture<Boolean> future;

  /** The copy's first position at or after the version. Newer ones may never be released yet. */
  private @Nullable CopyPosition position;

  VersionWait(
      PartitionCopy copy, long version, long deadlineNs, CompletableFuture<Boolean> future) {
    this.copy = copy;
    this.version = version;
    this.deadlineNs = deadlineNs;
    this.future = future;
  }

  /** Completes the future if the version is visible or the deadline has passed. */
  boolean tryComplete(long nowNs) {
    if (position == null || position.version() < version) {
      position = copy.getPosition();
    }
    boolean isVisible =
        position != null
            && position.version() >= version
            && copy.isReleased(position.version(), position.releaseTimeNs());
    if (isVisible || nowNs > deadlineNs) {
      future.complete(isVisible);
    }
    return future.isDone();
  }

  void cancel() {
    future.complete(false);
  }
}

package io.stategrid.internal.caller;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether low-priority updates to one partition are refused. They yield first to the other
 * updates of their own partition. If those stay backlogged nevertheless, the low priorities of all
 * partitions of that primary yield too.
 */
final class OverloadState {
  /** Well above the wait that refusing a partition's own low priorities leaves. */
  private static final long CONGESTION_WAIT_NS = 25_000_000;

  private final OverloadDetector detector = new OverloadDetector();
  private volatile boolean isOverloaded;
  private volatile @Nullable SendWindow window;
  private boolean isCongested;

  /** Returns whether a new low-priority update must be refused. Any thread may call this. */
  boolean isRefusing() {
    SendWindow currentWindow = window;
    return isOverloaded || (currentWindow != null && currentWindow.isCongested());
  }

  /** Returns whether a request was waiting at the last {@link #recordWait}. */
  boolean hasBacklog() {
    return detector.hasBacklog();
  }

  /** Sets the window of the partition's primary, or null if no primary is reachable. */
  void setWindow(@Nullable SendWindow newWindow) {
    if (newWindow != window) {
      setCongested(false);
      window = newWindow;
    }
  }

  /** As {@link OverloadDetector#recordWait}. */
  boolean recordWait(long waitNs, long nowNs) {
    SendWindow currentWindow = window;
    if (waitNs > 0 && currentWindow != null) {
      detector.shareBacklog(currentWindow.overloadDetector, nowNs);
    }
    boolean hasLastingBacklog = detector.recordWait(waitNs, nowNs);
    if (hasLastingBacklog != isOverloaded) {
      isOverloaded = hasLastingBacklog;
    }
    setCongested(hasLastingBacklog && waitNs > CONGESTION_WAIT_NS);
    return hasLastingBacklog;
  }

  private void setCongested(boolean isNowCongested) {
    SendWindow currentWindow = window;
    if (isNowCongested != isCongested && currentWindow != null) {
      isCongested = isNowCongested;
      currentWindow.addCongestedPartitions(isCongested ? 1 : -1);
    }
  }
}

package io.stategrid.internal.listener;

import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PartitionView;

/**
 * Tells when every read of a partition in this process includes a version. It only reads the copy,
 * on any one thread.
 */
public final class VersionWait {
  private static final int NO_EPOCH = -1;

  private final LocalReader reader;
  private final int partitionId;
  private final long version;

  // The release of the first applied index that was seen at or after the version. It stands still,
  // because the newest entry of a busy partition is never released yet.
  private int epoch = NO_EPOCH;
  private long releaseTimeNs;

  VersionWait(LocalReader reader, int partitionId, long version) {
    this.reader = reader;
    this.partitionId = partitionId;
    this.version = version;
  }

  public boolean isVisible() {
    PartitionView view = reader.openView(partitionId);
    if (view == null || view.getAppliedIndex() < version) {
      return false;
    }
    long timeNs = view.getEpoch() == epoch ? releaseTimeNs : view.getAppliedReleaseTimeNs();
    boolean isReleased = timeNs <= view.getReleasedTimeNs();
    if (!view.isValid()) {
      return false;
    }
    epoch = view.getEpoch();
    releaseTimeNs = timeNs;
    return isReleased;
  }
}

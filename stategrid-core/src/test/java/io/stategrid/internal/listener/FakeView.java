package io.stategrid.internal.listener;

import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.store.RowVisitor;
import java.util.OptionalLong;

/** An empty partition. */
final class FakeView implements PartitionView {
  private final int epoch;
  private final long releasedTimeNs;
  private final long minReadTimeNs;
  private boolean isValid = true;
  boolean endsDuringScan;

  /** If it is not 0, only a fuzzy scan succeeds, and sees this version. */
  long fuzzyVersion;

  FakeView(int epoch, long releasedTimeNs, long minReadTimeNs) {
    this.epoch = epoch;
    this.releasedTimeNs = releasedTimeNs;
    this.minReadTimeNs = minReadTimeNs;
  }

  @Override
  public int getEpoch() {
    return epoch;
  }

  @Override
  public long getReleasedTimeNs() {
    return releasedTimeNs;
  }

  @Override
  public long getMinReadTimeNs() {
    return minReadTimeNs;
  }

  @Override
  public long getAppliedIndex() {
    return 0;
  }

  @Override
  public long getAppliedReleaseTimeNs() {
    return Long.MIN_VALUE;
  }

  @Override
  public long scan(int tableId, OptionalLong routingKey, long readTimeNs, RowVisitor visitor) {
    isValid = !endsDuringScan;
    return isValid && (fuzzyVersion == 0 || readTimeNs == Long.MAX_VALUE) ? fuzzyVersion : -1;
  }

  @Override
  public boolean isValid() {
    return isValid;
  }
}

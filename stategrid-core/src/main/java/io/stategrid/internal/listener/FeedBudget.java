package io.stategrid.internal.listener;

/** The heap that the {@link PartitionFeed}s of one member take together. */
final class FeedBudget {
  private static final long MAX_BYTE_COUNT = 32 << 20;

  private long byteCount;

  /** Records that a feed has grown, or shrunk if {@code addedCount} is negative. */
  void addBytes(int addedCount) {
    byteCount += addedCount;
  }

  boolean isHalfUsed() {
    return byteCount > MAX_BYTE_COUNT / 2;
  }

  boolean isExceeded() {
    return byteCount > MAX_BYTE_COUNT;
  }
}

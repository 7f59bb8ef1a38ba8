package io.stategrid.internal.copy;

import io.stategrid.internal.clock.ClockBounds;
import org.agrona.BitUtil;

/**
 * The control area of a copy's mapping. Every field is a long that only the writer stores.
 *
 * <pre>
 * header     changes when a role, an epoch or the cluster state does
 * heartbeat  changes in each duty cycle of the writer; a read that succeeds never loads it
 * closed     one word for each partition; dense, because each tick invalidates all of it
 * views      one cache line for each partition, with all else that a read needs; rarely changes
 * progress   one cache line for each partition; changes with each frame, and no read loads it
 * </pre>
 *
 * <p>A view is a seqlock whose sequence is its id: 0 while it is withdrawn, and never reused.
 */
final class CopyLayout {
  /** Is part of each mapping's key, so that builds with different layouts share no copy. */
  static final int VERSION = 2;

  // The header. The key is stored last.
  static final int KEY = 0;
  static final int WRITER_ID = 8;
  static final int TERM = 16;
  static final int STATE = 24;
  static final int SUCCESSOR_ID = 32;
  static final int IS_HANDING_OVER = 40;
  static final int EPOCH_CHANGE_COUNT = 48;
  static final int IS_CATCHING_UP = 56;

  // The writer's committed cluster state.
  static final int STATE_TERM_ID = 64;
  static final int STATE_VERSION = 72;

  // The heartbeat.
  static final int HEARTBEAT_DEADLINE = 128;
  static final int ALLOCATED_BYTES = 136;

  // The values of STATE.
  static final long LOADING = 1;
  static final long READY = 2;
  static final long RETIRED = 3;

  // A view. Its id is: epoch i32, install count u31, whether the primary has this host's clock u1.
  static final int VIEW_ID = 0;
  static final int ROOT = 8;
  static final int BASE_VERSION = 16;
  static final int OPEN_TIME = 24;
  static final int PURGE_TIME = 32;
  static final int LOW_OFFSET = 40;
  static final int HIGH_OFFSET = 48;
  static final int HIGH_SAMPLE_TIME = 56;

  // The progress of a partition. FRAME_TIME and CLOSE_TIME are on this host's clock.
  static final int EPOCH = 0;
  static final int PRIMARY_ID = 8;
  static final int APPLIED_INDEX = 16;
  static final int APPLIED_RELEASE_TIME = 24;
  static final int WRITTEN_INDEX = 32;
  static final int FRAME_TIME = 40;
  static final int CLOSE_TIME = 48;

  static final int LINE_LENGTH = 64;

  private static final int CLOSED_OFFSET = 256;

  private final int partitionCount;
  private final int viewsOffset;
  private final int progressOffset;

  CopyLayout(int partitionCount) {
    this.partitionCount = partitionCount;
    // A core fetches cache lines in pairs.
    viewsOffset = BitUtil.align(getClosedOffset(partitionCount), 2 * LINE_LENGTH);
    progressOffset = BitUtil.align(getViewOffset(partitionCount), 2 * LINE_LENGTH);
  }

  static int getClosedOffset(int partitionId) {
    return CLOSED_OFFSET + partitionId * Long.BYTES;
  }

  static long encodeViewId(int epoch, int installCount, boolean isLocalClock) {
    return (long) epoch << Integer.SIZE
        | Integer.toUnsignedLong(installCount << 1)
        | (isLocalClock ? 1 : 0);
  }

  static int getEpoch(long viewId) {
    return (int) (viewId >>> Integer.SIZE);
  }

  /** Returns the drift factor of the primary's clock. A branch would depend on the partition. */
  static long getDriftFactor(long viewId) {
    return ClockBounds.DRIFT_FACTOR & (viewId & 1) - 1;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  int getViewOffset(int partitionId) {
    return viewsOffset + partitionId * LINE_LENGTH;
  }

  int getProgressOffset(int partitionId) {
    return progressOffset + partitionId * LINE_LENGTH;
  }

  int getLength() {
    return getProgressOffset(partitionCount);
  }
}

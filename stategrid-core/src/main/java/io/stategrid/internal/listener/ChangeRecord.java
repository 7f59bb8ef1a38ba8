package io.stategrid.internal.listener;

/**
 * The layout of one update's writes in a feed and in a subscription's ring. It never leaves the
 * process. The other two message types of a ring consist of the partition id alone.
 *
 * <pre>
 *  0 partitionId i32
 *  4 epoch i32          the copy's when it applied the entry; the release time is on its clock
 *  8 version i64
 * 16 releaseTimeNs i64
 * 24 routingKey i64
 * 32 RowRecords
 * </pre>
 */
final class ChangeRecord {
  static final int CHANGE_TYPE = 1;

  /** Every change that is released from here on follows, so the subscriber may scan. */
  static final int SNAPSHOT_TYPE = 2;

  static final int OVERFLOW_TYPE = 3;

  static final int EPOCH_OFFSET = 4;
  static final int VERSION_OFFSET = 8;
  static final int RELEASE_TIME_OFFSET = 16;
  static final int ROUTING_KEY_OFFSET = 24;
  static final int HEADER_LENGTH = 32;

  private ChangeRecord() {}
}

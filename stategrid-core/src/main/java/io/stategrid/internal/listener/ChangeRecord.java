package io.stategrid.internal.listener;

/**
 * The layout of the messages in a subscription's ring. They never leave the process.
 *
 * <pre>
 *                     CHANGE         SNAPSHOT       PROGRESS       OVERFLOW
 *  0 i32              partitionId    partitionId    partitionId    partitionId
 *  4 i32                             epoch
 *  8 i64              version        version        version
 * 16 i64              routingKey     readTimeNs
 * 24                  RowRecords
 * </pre>
 */
final class ChangeRecord {
  /** The selected writes of one update. */
  static final int CHANGE_TYPE = 1;

  /** Every change after the version follows. A scan as of the read time has all earlier ones. */
  static final int SNAPSHOT_TYPE = 2;

  /** The version is released, and every change up to it has preceded this message. */
  static final int PROGRESS_TYPE = 3;

  static final int OVERFLOW_TYPE = 4;

  static final int EPOCH_OFFSET = 4;
  static final int VERSION_OFFSET = 8;
  static final int ROUTING_KEY_OFFSET = 16;
  static final int READ_TIME_OFFSET = 16;
  static final int HEADER_LENGTH = 24;

  private ChangeRecord() {}
}

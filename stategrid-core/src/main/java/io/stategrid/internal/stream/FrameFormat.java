package io.stategrid.internal.stream;

/**
 * The layout of a change stream's frame. The section of an idle partition has 6 bytes.
 *
 * <pre>
 * FRAME:   sendTimeNs i64, isHeartbeat u8 (every open partition has a section), sections
 * section: head u16             the partition id and the flags below
 *          epoch i32            if HAS_EPOCH; else that of the previous section, or 0
 *          closedOffsetNs i32   if HAS_CLOSED_OFFSET; else that of the previous section, or NOT_CLOSED
 *          previousEpoch i32    if HAS_PREVIOUS_EPOCH; else the epoch
 *          previousIndex        i64 if HAS_LONG_INDEX; else i32
 *          length u16, batches  if HAS_BATCHES: ChangeBatches, compressed unless IS_PLAIN
 * </pre>
 */
public final class FrameFormat {
  /** The closed offset of a section that more entries with the same release time follow. */
  public static final int NOT_CLOSED = Integer.MIN_VALUE;

  public static final int PARTITION_ID_MASK = 0x3FF;
  public static final int HAS_EPOCH = 1 << 10;
  public static final int HAS_CLOSED_OFFSET = 1 << 11;
  public static final int HAS_PREVIOUS_EPOCH = 1 << 12;
  public static final int HAS_LONG_INDEX = 1 << 13;
  public static final int HAS_BATCHES = 1 << 14;
  public static final int IS_PLAIN = 1 << 15;

  public static final int MAX_SECTION_HEADER_LENGTH = 24;

  private FrameFormat() {}
}

package io.stategrid.internal.stream;

import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * Broadcasts the committed writes and closed timestamps of all partitions of a primary.
 *
 * <pre>
 * FRAME: sendTimeNs i64, isHeartbeat u8 (every open partition has a section), then sections:
 *        partitionId u16, epoch i32, closedOffsetNs i32, previousEpoch i32, previousIndex i64,
 *        length u16, ChangeBatches
 * </pre>
 *
 * <p>A section stands alone. It promises that every entry of that epoch after the section's end has
 * a release time above {@code sendTimeNs + closedOffsetNs}. Losing, repeating, delaying or
 * reordering frames therefore cannot make a copy look fresh (I12).
 */
public final class FramePublisher {
  /** The closed offset of a section that more entries with the same release time follow. */
  static final int NOT_CLOSED = Integer.MIN_VALUE;

  static final int FRAME_HEADER_LENGTH = 9;
  static final int SECTION_HEADER_LENGTH = 24;

  private final MemberContext context;
  private final MessageWriter writer;
  private final LogRange range = new LogRange();
  private final ChangeEncoder encoder = new ChangeEncoder();
  private final ConflationPolicy conflation;
  private final FramePacker packer = new FramePacker();

  private boolean isHeartbeat;
  private boolean hasSections;
  private int resentLength;

  public FramePublisher(MemberContext context, ConflationPolicy conflation) {
    this.context = context;
    this.conflation = conflation;
    this.writer = new MessageWriter(context.getTransport());
  }

  public void beginFrame(boolean isHeartbeat) {
    this.isHeartbeat = isHeartbeat;
    hasSections = false;
    writer.begin(MessageType.FRAME).putLong(context.getNowNs()).putBoolean(isHeartbeat);
  }

  /** Adds the entries after {@code previousIndex} up to {@code lastIndex}, which may be none. */
  public void publish(
      int partitionId,
      int epoch,
      LogTail log,
      long previousIndex,
      long lastIndex,
      long closedTimestampNs) {
    long index = previousIndex;
    do {
      log.read(index, lastIndex, range);
      if (SECTION_HEADER_LENGTH + ChangeEncoder.getMinSpace(range) > writer.getRemainingLength()) {
        endFrame();
        beginFrame(isHeartbeat);
      }
      int closedField = writer.putShort(partitionId).putInt(epoch).getPosition();
      index = encoder.writeSection(range, writer.putInt(NOT_CLOSED), conflation.mayConflate());
      context.add(Counter.WRITES_CONFLATED, encoder.getConflatedCount());
      if (index == lastIndex) {
        writer
            .getBuffer()
            .putInt(closedField, Math.toIntExact(closedTimestampNs - context.getNowNs()));
      }
      hasSections = true;
    } while (index < lastIndex);
  }

  public void endFrame() {
    if (hasSections) {
      packer.pack(writer);
      writer.broadcast();
    }
  }

  /**
   * Sends one frame of entries that were published in {@code epoch} to the members of one host, and
   * returns its last index. It closes no timestamp. No other frame may be in progress.
   */
  long resendToHost(
      long memberId, int partitionId, int epoch, LogTail log, long previousIndex, long limit) {
    beginFrame(false);
    log.read(previousIndex, limit, range);
    writer.putShort(partitionId).putInt(epoch).putInt(NOT_CLOSED);
    long lastIndex = encoder.writeSection(range, writer, false);
    resentLength = writer.getPosition();
    packer.pack(writer);
    writer.sendToHost(memberId);
    return lastIndex;
  }

  /** Returns the length of the last frame of {@link #resendToHost}, before it was packed. */
  int getResentLength() {
    return resentLength;
  }
}

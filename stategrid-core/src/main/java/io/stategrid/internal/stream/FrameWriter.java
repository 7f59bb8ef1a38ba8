package io.stategrid.internal.stream;

import io.stategrid.internal.log.ChangeCompressor;
import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.transport.Transport;

/** Encodes one frame at a time, in the layout of {@link FrameFormat}. */
final class FrameWriter {
  private final MessageWriter writer;
  private final ChangeEncoder encoder;
  private final ChangeCompressor compressor = new ChangeCompressor();

  /** The length that the frame would have without compression, which must fit a message too. */
  private int plainLength;

  private int lastEpoch;
  private int lastClosedOffsetNs;

  FrameWriter(MessageWriter writer, ChangeEncoder encoder) {
    this.writer = writer;
    this.encoder = encoder;
  }

  void beginFrame(long sendTimeNs, boolean isHeartbeat) {
    plainLength =
        writer.begin(MessageType.FRAME).putLong(sendTimeNs).putBoolean(isHeartbeat).getPosition();
    compressor.beginFrame(sendTimeNs);
    lastEpoch = 0;
    lastClosedOffsetNs = FrameFormat.NOT_CLOSED;
  }

  int getPlainLength() {
    return plainLength;
  }

  /** Returns whether a section with the first of {@code entries}, if any, fits the frame. */
  boolean hasSpace(LogRange entries) {
    return plainLength + FrameFormat.MAX_SECTION_HEADER_LENGTH + ChangeEncoder.getMinSpace(entries)
        <= Transport.MAX_MESSAGE_LENGTH;
  }

  /**
   * Adds a section with as many of {@code entries} as fit, and returns its last index. It has
   * {@code closedOffsetNs} only if that index is {@code closedIndex}.
   */
  long writeSection(
      int partitionId,
      int epoch,
      LogRange entries,
      boolean mayConflate,
      long closedIndex,
      int closedOffsetNs) {
    int start = plainLength + FrameFormat.MAX_SECTION_HEADER_LENGTH;
    long lastIndex = encoder.writeBatches(entries, compressor.getInput(), start, mayConflate);
    plainLength = encoder.getEndOffset();
    int headOffset = writer.getPosition();
    writer.putShort(0);
    int flags =
        writeHeaderFields(
            epoch, lastIndex == closedIndex ? closedOffsetNs : FrameFormat.NOT_CLOSED, entries);
    if (plainLength > start) {
      flags |= writeBatches(start, epoch);
    }
    writer.getBuffer().putChar(headOffset, (char) (partitionId | flags));
    return lastIndex;
  }

  /** Returns the flags of the fields that it has written. */
  private int writeHeaderFields(int epoch, int closedOffsetNs, LogRange entries) {
    int flags =
        writeIfChanged(epoch, lastEpoch, FrameFormat.HAS_EPOCH)
            | writeIfChanged(closedOffsetNs, lastClosedOffsetNs, FrameFormat.HAS_CLOSED_OFFSET)
            | writeIfChanged(entries.getPreviousEpoch(), epoch, FrameFormat.HAS_PREVIOUS_EPOCH);
    lastEpoch = epoch;
    lastClosedOffsetNs = closedOffsetNs;
    long previousIndex = entries.getPreviousIndex();
    if (previousIndex == (int) previousIndex) {
      writer.putInt((int) previousIndex);
      return flags;
    }
    writer.putLong(previousIndex);
    return flags | FrameFormat.HAS_LONG_INDEX;
  }

  private int writeIfChanged(int value, int defaultValue, int flag) {
    if (value == defaultValue) {
      return 0;
    }
    writer.putInt(value);
    return flag;
  }

  /** Returns the flags that describe the batches. */
  private int writeBatches(int start, int epoch) {
    int length = compressor.compressBatches(start, plainLength, epoch);
    if (length >= 0) {
      writer.putShort(length).putBytes(compressor.getOutput(), 0, length);
      return FrameFormat.HAS_BATCHES;
    }
    writer
        .putShort(plainLength - start)
        .putBytes(compressor.getInput(), start, plainLength - start);
    return FrameFormat.HAS_BATCHES | FrameFormat.IS_PLAIN;
  }
}

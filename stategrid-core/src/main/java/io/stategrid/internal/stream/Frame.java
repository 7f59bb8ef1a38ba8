package io.stategrid.internal.stream;

import io.stategrid.internal.log.ChangeDecompressor;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.protocol.MessageReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A reusable decoded frame, in the layout of {@link FrameFormat}. Valid as long as its message, and
 * until the next one.
 */
public final class Frame {
  /** The entries and the closed timestamp of one partition. */
  public static final class Section {
    public final LogRange range = new LogRange(true);
    public int partitionId;
    public int epoch;

    /** Long.MIN_VALUE if the section closes nothing. */
    public long closedNs;

    /** For the copy that applies the frame. */
    public boolean isApplied;
  }

  private final List<Section> sections = new ArrayList<>();
  private final ChangeDecompressor decompressor = new ChangeDecompressor();
  private int sectionCount;
  private long sendTimeNs;
  private boolean isHeartbeat;

  /** Decodes and validates a whole FRAME, after its type. */
  public Frame readFrom(MessageReader message) {
    sendTimeNs = message.getLong();
    isHeartbeat = message.getBoolean();
    decompressor.beginFrame(sendTimeNs);
    int epoch = 0;
    long closedNs = Long.MIN_VALUE;
    for (sectionCount = 0; message.getRemainingLength() > 0; sectionCount++) {
      if (sectionCount == sections.size()) {
        sections.add(new Section());
      }
      Section section = sections.get(sectionCount);
      int head = message.getUnsignedShort();
      section.partitionId = message.checkPartitionId(head & FrameFormat.PARTITION_ID_MASK);
      if ((head & FrameFormat.HAS_EPOCH) != 0) {
        epoch = message.getInt();
      }
      if ((head & FrameFormat.HAS_CLOSED_OFFSET) != 0) {
        int offsetNs = message.getInt();
        closedNs = offsetNs == FrameFormat.NOT_CLOSED ? Long.MIN_VALUE : sendTimeNs + offsetNs;
      }
      section.epoch = epoch;
      section.closedNs = closedNs;
      readRange(message, head, section);
    }
    return this;
  }

  private void readRange(MessageReader message, int head, Section section) {
    section.range.setPosition(
        (head & FrameFormat.HAS_PREVIOUS_EPOCH) != 0 ? message.getInt() : section.epoch,
        (head & FrameFormat.HAS_LONG_INDEX) != 0 ? message.getLong() : message.getInt());
    if ((head & FrameFormat.HAS_BATCHES) == 0) {
      return;
    }
    int length = message.getUnsignedShort();
    if ((head & FrameFormat.IS_PLAIN) != 0) {
      decompressor.readPlainBatches(message, length, section.range);
    } else {
      decompressor.readBatches(message, length, section.epoch, section.range);
    }
  }

  public long getSendTimeNs() {
    return sendTimeNs;
  }

  public boolean isHeartbeat() {
    return isHeartbeat;
  }

  public int getSectionCount() {
    return sectionCount;
  }

  public Section getSection(int index) {
    return sections.get(index);
  }
}

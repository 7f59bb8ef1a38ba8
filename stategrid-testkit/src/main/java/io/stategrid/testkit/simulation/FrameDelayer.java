package io.stategrid.testkit.simulation;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.transport.MessageHandler;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one frame reach a process after its own retransmission. It holds back the first long frame,
 * and drops all but one of the later frames of that primary that have entries.
 */
public final class FrameDelayer implements MessageHandler {
  /** A frame with this length of entries has several sections. */
  private static final int MIN_HELD_FRAME_LENGTH = 3_000;

  private final Frame frame = new Frame();
  private final MessageReader reader = new MessageReader(Capacities.MAX_PARTITION_COUNT);
  private final Node node;
  private final int deliveredFrameIndex;
  private byte @Nullable [] heldFrame;
  private long sourceId;
  private int laterFrameCount;

  /**
   * Creates a handler for {@link SimulatedProcess#interceptMessages}.
   *
   * @param deliveredFrameIndex selects the later frame that is delivered, counted from 0
   */
  public FrameDelayer(Node node, int deliveredFrameIndex) {
    this.node = node;
    this.deliveredFrameIndex = deliveredFrameIndex;
  }

  public boolean isHoldingFrame() {
    return heldFrame != null;
  }

  /** Returns whether the selected frame has overtaken the held one. */
  public boolean hasDeliveredLaterFrame() {
    return laterFrameCount > deliveredFrameIndex;
  }

  /** Passes the held frame to the node, whose agent must be between two duty cycles. */
  public void deliverHeldFrame() {
    byte[] bytes = Objects.requireNonNull(heldFrame);
    node.onMessage(sourceId, new UnsafeBuffer(bytes), 0, bytes.length);
  }

  @Override
  public void onMessage(long memberId, DirectBuffer buffer, int offset, int length) {
    int entriesLength = getEntriesLength(buffer, offset, length);
    boolean hasEntries = entriesLength > 0;
    if (heldFrame == null && entriesLength >= MIN_HELD_FRAME_LENGTH) {
      heldFrame = new byte[length];
      buffer.getBytes(offset, heldFrame);
      sourceId = memberId;
    } else if (!hasEntries || memberId != sourceId || laterFrameCount++ == deliveredFrameIndex) {
      node.onMessage(memberId, buffer, offset, length);
    }
  }

  /** Returns the decompressed length of a frame's entries, or 0 for another message. */
  private int getEntriesLength(DirectBuffer buffer, int offset, int length) {
    if (length == 0 || reader.wrap(buffer, offset, length).getByte() != MessageType.FRAME) {
      return 0;
    }
    frame.readFrom(reader);
    int entriesLength = 0;
    for (int index = 0; index < frame.getSectionCount(); index++) {
      entriesLength += frame.getSection(index).range.getLength();
    }
    return entriesLength;
  }
}

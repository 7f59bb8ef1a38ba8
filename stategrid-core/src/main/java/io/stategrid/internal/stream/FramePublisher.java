package io.stategrid.internal.stream;

import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * Broadcasts the committed writes and closed timestamps of all partitions of a primary.
 *
 * <p>A section stands alone. It promises that every entry of that epoch after the section's end has
 * a release time above {@code sendTimeNs + closedOffsetNs}. Losing, repeating, delaying or
 * reordering frames therefore cannot make a copy look fresh (I12).
 */
public final class FramePublisher {
  private final MemberContext context;
  private final MessageWriter writer;
  private final LogRange range = new LogRange();
  private final ChangeEncoder encoder;
  private final ConflationPolicy conflation;
  private final FrameWriter frameWriter;

  private boolean isHeartbeat;
  private boolean hasSections;
  private long targetMemberId;

  public FramePublisher(MemberContext context, ConflationPolicy conflation) {
    this.context = context;
    this.conflation = conflation;
    writer = new MessageWriter(context.getTransport());
    encoder = new ChangeEncoder(conflation::needsEveryChange);
    frameWriter = new FrameWriter(writer, encoder);
  }

  public void beginFrame(boolean isHeartbeat) {
    this.isHeartbeat = isHeartbeat;
    targetMemberId = 0;
    startFrame();
  }

  /** Adds the entries after {@code previousIndex} up to {@code lastIndex}, which may be none. */
  public void publish(
      int partitionId,
      int epoch,
      LogTail log,
      long previousIndex,
      long lastIndex,
      long closedTimestampNs) {
    int closedOffsetNs =
        Math.toIntExact(Math.max(FrameFormat.NOT_CLOSED, closedTimestampNs - context.getNowNs()));
    long index = previousIndex;
    do {
      log.read(index, lastIndex, range);
      if (!frameWriter.hasSpace(range)) {
        endFrame();
        startFrame();
      }
      index =
          frameWriter.writeSection(
              partitionId, epoch, range, conflation.mayConflate(), lastIndex, closedOffsetNs);
      context.add(Counter.WRITES_CONFLATED, encoder.getConflatedCount());
      hasSections = true;
    } while (index < lastIndex);
  }

  public void endFrame() {
    if (hasSections && targetMemberId == 0) {
      writer.broadcast();
    } else if (hasSections) {
      writer.routeToHost(targetMemberId);
    }
  }

  /**
   * Sends the sections that follow only to the host of {@code memberId}, or with 0 to all hosts. It
   * takes the route of that member's results, and so precedes them.
   */
  public void setTarget(long memberId) {
    if (memberId != targetMemberId) {
      endFrame();
      targetMemberId = memberId;
      startFrame();
    }
  }

  private void startFrame() {
    hasSections = false;
    frameWriter.beginFrame(context.getNowNs(), isHeartbeat);
  }

  /**
   * Sends one frame of entries that were published in {@code epoch} to the members of one host, and
   * returns its last index. It closes no timestamp. No other frame may be in progress.
   */
  long resendToHost(
      long memberId, int partitionId, int epoch, LogTail log, long previousIndex, long limit) {
    beginFrame(false);
    log.read(previousIndex, limit, range);
    long lastIndex =
        frameWriter.writeSection(partitionId, epoch, range, false, limit, FrameFormat.NOT_CLOSED);
    writer.sendToHost(memberId);
    return lastIndex;
  }

  /** Returns the length of the last frame of {@link #resendToHost}, without compression. */
  int getResentLength() {
    return frameWriter.getPlainLength();
  }
}

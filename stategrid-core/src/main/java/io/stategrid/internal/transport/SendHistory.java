package io.stategrid.internal.transport;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The frames that were sent in the latest ticks. A new route begins with those that the old one may
 * still hold, so that its target sees no gap.
 */
final class SendHistory {
  private static final int INTERVAL_COUNT = 16;

  /** With a short tick, the history still covers several timeouts of {@link LatenessMonitor}. */
  private static final long MIN_INTERVAL_NS = 3_000_000;

  private final FrameBuffer[] intervals = new FrameBuffer[INTERVAL_COUNT];

  /** When the last frames of each interval were sent; Long.MAX_VALUE for the current one. */
  private final long[] endTimesNs = new long[INTERVAL_COUNT];

  private int currentIndex;
  private long currentStartNs;

  SendHistory() {
    Arrays.setAll(intervals, _ -> new FrameBuffer(PacketFormat.MAX_FRAMES_LENGTH));
    endTimesNs[currentIndex] = Long.MAX_VALUE;
  }

  /** Keeps a frame if its interval has room. Otherwise its target may have to ask for it. */
  void addFrame(int kind, long source, long target, DirectBuffer buffer, int offset, int length) {
    if (intervals[currentIndex].hasRoom(length)) {
      intervals[currentIndex].add(kind, source, target, buffer, offset, length);
    }
  }

  /** Records that the packets of a tick, which carry all waiting frames, are sent from now on. */
  void endTick(long nowNs) {
    if (nowNs - currentStartNs >= MIN_INTERVAL_NS) {
      currentStartNs = nowNs;
      endTimesNs[currentIndex] = nowNs;
      currentIndex = (currentIndex + 1) % INTERVAL_COUNT;
      intervals[currentIndex].clear();
      endTimesNs[currentIndex] = Long.MAX_VALUE;
    }
  }

  /** Passes the frames that may have been sent after {@code sendTimeNs}, the oldest first. */
  void readFramesAfter(long sendTimeNs, FrameBuffer.FrameHandler handler) {
    for (int step = 1; step <= INTERVAL_COUNT; step++) {
      int index = (currentIndex + step) % INTERVAL_COUNT;
      if (endTimesNs[index] > sendTimeNs) {
        FrameBuffer frames = intervals[index];
        FrameBuffer.readFrames(frames.getBuffer(), 0, frames.getLength(), handler);
      }
    }
  }
}

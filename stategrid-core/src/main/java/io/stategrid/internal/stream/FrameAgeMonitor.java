package io.stategrid.internal.stream;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import java.util.Arrays;

/**
 * Measures how old one primary's newest heartbeat gets in this process, and tells the primary which
 * release delay would cover that. It takes the greatest age in each short window and a high
 * quantile over the recent windows, so a single pause of either side has no effect.
 *
 * <pre>
 * FRAME_AGE: neededDelayNs i64
 * </pre>
 */
public final class FrameAgeMonitor {
  static final long REPORT_INTERVAL_NS = 200_000_000;

  private static final int WINDOWS_PER_REPORT = 4;
  private static final long WINDOW_NS = REPORT_INTERVAL_NS / WINDOWS_PER_REPORT;
  private static final int WINDOW_COUNT = 32;
  private static final int QUANTILE_PERCENT = 85;

  private final MemberContext context;
  private final long primaryMemberId;
  private final long stalenessNs;
  private final long[] windowAgesNs = new long[WINDOW_COUNT];
  private final long[] sortedAgesNs = new long[WINDOW_COUNT];
  private long completedWindowCount;
  private long windowEndNs;
  private long greatestAgeNs;
  private long lastSendTimeNs;

  public FrameAgeMonitor(MemberContext context, long primaryMemberId, long stalenessNs) {
    this.context = context;
    this.primaryMemberId = primaryMemberId;
    this.stalenessNs = stalenessNs;
    this.windowEndNs = context.getNowNs() + WINDOW_NS;
  }

  /** Records that a heartbeat has just been applied. */
  public void onHeartbeat(long sendTimeNs, ClockBounds bounds) {
    if (sendTimeNs <= lastSendTimeNs || !bounds.isKnown()) {
      return;
    }
    long nowNs = context.readClockNs();
    if (lastSendTimeNs != 0) {
      greatestAgeNs = Math.max(greatestAgeNs, bounds.getHighNs(nowNs) - lastSendTimeNs);
    }
    lastSendTimeNs = sendTimeNs;
    if (nowNs > windowEndNs) {
      windowAgesNs[(int) (completedWindowCount++ % WINDOW_COUNT)] = greatestAgeNs;
      greatestAgeNs = 0;
      windowEndNs = Math.max(windowEndNs + WINDOW_NS, nowNs);
      if (completedWindowCount % WINDOWS_PER_REPORT == 0) {
        sendReport();
      }
    }
  }

  private void sendReport() {
    int count = (int) Math.min(completedWindowCount, WINDOW_COUNT);
    System.arraycopy(windowAgesNs, 0, sortedAgesNs, 0, count);
    Arrays.sort(sortedAgesNs, 0, count);
    long neededDelayNs = sortedAgesNs[(count - 1) * QUANTILE_PERCENT / 100] - stalenessNs;
    context.getWriter().begin(MessageType.FRAME_AGE).putLong(neededDelayNs).send(primaryMemberId);
  }
}

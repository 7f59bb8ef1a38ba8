package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;
import org.agrona.collections.Long2LongHashMap;

/**
 * Measures by how much frames have lately been overtaken by later ones of the same primary. A gap
 * that is younger may close without a repair. Where no frame is reordered, every gap is a loss.
 */
public final class ReorderMeter {
  private static final long PERIOD_NS = 1_000_000_000;

  private final MemberContext context;

  /** By member id, the highest send time of this period. */
  private final Long2LongHashMap sendTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

  private long periodEndNs;
  private long latenessNs;
  private long previousLatenessNs;

  public ReorderMeter(MemberContext context) {
    this.context = context;
  }

  public void onFrame(long memberId, long sendTimeNs) {
    if (context.getRunTimeNs() > periodEndNs) {
      periodEndNs = context.getRunTimeNs() + PERIOD_NS;
      previousLatenessNs = latenessNs;
      latenessNs = 0;
      sendTimesNs.clear();
    }
    long highestTimeNs = sendTimesNs.get(memberId);
    if (sendTimeNs > highestTimeNs) {
      sendTimesNs.put(memberId, sendTimeNs);
    } else {
      latenessNs = Math.max(latenessNs, highestTimeNs - sendTimeNs);
    }
  }

  /** Returns how long a gap should wait for its request. That costs at most half a retry. */
  public long getHoldTimeNs() {
    return Math.min(Math.max(latenessNs, previousLatenessNs), context.getRetryTimeoutNs() / 2);
  }
}

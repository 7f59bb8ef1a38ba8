package io.stategrid.internal.transport;

/**
 * How far one neighbour's acknowledgements are behind those of the others. A pause, a shortage of
 * CPU time, a long delay and a cut in either direction all show in this one figure. A pause of the
 * local process, or a slow local link, delays all acknowledgements and so does not.
 */
final class LinkLateness {
  private static final double TIME_CONSTANT_NS = 2e9;

  /** A longer interval between two packets is not the neighbour's lateness. */
  private static final long MAX_SEND_INTERVAL_NS = 3 * LinkHealth.HEARTBEAT_INTERVAL_NS / 2;

  private long acknowledgedNs;
  private long lastSendNs;

  // The send times before and after the latest long interval between two packets.
  private long gapStartNs;
  private long gapEndNs;

  private double lateShare;
  private boolean isLate;
  private boolean isOftenLate;

  /** Treats the packets before {@code nowNs} as acknowledged. */
  void restart(long nowNs) {
    observeAcknowledgement(nowNs);
    isLate = false;
  }

  void observeSend(long sendTimeNs) {
    if (sendTimeNs - lastSendNs > MAX_SEND_INTERVAL_NS) {
      gapStartNs = lastSendNs;
      gapEndNs = sendTimeNs;
    }
    lastSendNs = sendTimeNs;
  }

  long getLastSendNs() {
    return lastSendNs;
  }

  void observeAcknowledgement(long sendTimeNs) {
    acknowledgedNs = Math.max(acknowledgedNs, sendTimeNs);
  }

  /** Returns the send time of the newest packet that the neighbour has handled and forwarded. */
  long getAcknowledgedNs() {
    return acknowledgedNs;
  }

  /** Returns whether a packet from about {@code sendTimeNs} or earlier is unacknowledged. */
  boolean hasPendingPacketBefore(long sendTimeNs) {
    long pendingNs =
        acknowledgedNs >= gapStartNs ? Math.max(acknowledgedNs, gapEndNs) : acknowledgedNs;
    return acknowledgedNs < lastSendNs && pendingNs < sendTimeNs;
  }

  /** Returns the recent share of the time in which it was late, from 0 to 1. */
  double getLateShare() {
    return lateShare;
  }

  boolean isLate() {
    return isLate;
  }

  /** Returns whether its late share has exceeded the limit, and not fallen to half of it since. */
  boolean isOftenLate() {
    return isOftenLate;
  }

  /**
   * Returns whether {@link #isLate} or {@link #isOftenLate} has changed.
   *
   * @param dueSendTimeNs the neighbour is late unless it has acknowledged the packets before this
   * @param timeoutNs how long a stall has lasted when it is detected
   * @param elapsedNs the time since the previous call
   */
  boolean updateState(long dueSendTimeNs, long timeoutNs, long elapsedNs, double maxLateShare) {
    boolean wasLate = isLate;
    boolean wasOftenLate = isOftenLate;
    isLate = hasPendingPacketBefore(dueSendTimeNs);
    long lateNs = !isLate ? 0 : wasLate ? elapsedNs : timeoutNs;
    lateShare += (lateNs - lateShare * elapsedNs) / TIME_CONSTANT_NS;
    isOftenLate = lateShare > (wasOftenLate ? maxLateShare / 2 : maxLateShare);
    return isLate != wasLate || isOftenLate != wasOftenLate;
  }
}

package io.stategrid.internal.transport;

import java.util.Arrays;
import java.util.List;

/** Compares the {@link LinkLateness} of each neighbour with the median of all. */
final class LatenessMonitor {
  /** Three heartbeats of an idle link. */
  private static final long MIN_TIMEOUT_NS = 3 * LinkHealth.HEARTBEAT_INTERVAL_NS;

  private static final long MIN_UPDATE_INTERVAL_NS = 900_000;

  /** Below this share, a detour during each stall costs less than a lasting one. */
  private static final double MIN_OFTEN_LATE_SHARE = 0.02;

  /** If all hosts are short of CPU time, only the outliers stop forwarding. */
  private static final int OUTLIER_FACTOR = 3;

  private long[] acknowledgedTimesNs = {};
  private double[] lateShares = {};
  private long timeoutNs = MIN_TIMEOUT_NS;
  private long lastUpdateNs;

  /** A punctual acknowledgement may wait for a local tick, the forwarding and the next packet. */
  void setTickIntervalNs(long tickIntervalNs) {
    timeoutNs = Math.max(MIN_TIMEOUT_NS, 3 * tickIntervalNs + LinkHealth.HEARTBEAT_INTERVAL_NS);
  }

  /** Returns by how much a neighbour may be behind the median. */
  long getTimeoutNs() {
    return timeoutNs;
  }

  /** Returns whether the state of any neighbour has changed. */
  boolean updateStates(List<RemoteHost> neighbours, long nowNs) {
    int count = neighbours.size();
    if (count == 0 || nowNs - lastUpdateNs < MIN_UPDATE_INTERVAL_NS) {
      return false;
    }
    long elapsedNs = Math.min(nowNs - lastUpdateNs, timeoutNs);
    lastUpdateNs = nowNs;
    if (lateShares.length < count) {
      acknowledgedTimesNs = new long[count];
      lateShares = new double[count];
    }
    for (int index = 0; index < count; index++) {
      acknowledgedTimesNs[index] = neighbours.get(index).health.lateness.getAcknowledgedNs();
      lateShares[index] = neighbours.get(index).health.lateness.getLateShare();
    }
    Arrays.sort(acknowledgedTimesNs, 0, count);
    Arrays.sort(lateShares, 0, count);
    long dueSendTimeNs = acknowledgedTimesNs[count / 2] - timeoutNs;
    double maxLateShare =
        Math.max(MIN_OFTEN_LATE_SHARE, OUTLIER_FACTOR * lateShares[(count - 1) / 2]);
    boolean isChanged = false;
    for (int index = 0; index < count; index++) {
      isChanged |=
          neighbours
              .get(index)
              .health
              .lateness
              .updateState(dueSendTimeNs, timeoutNs, elapsedNs, maxLateShare);
    }
    return isChanged;
  }
}

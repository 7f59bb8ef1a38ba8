package io.stategrid.internal.cluster;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The operator's requests that this member repeats in its heartbeats. Each expires after 5 s of
 * active time. Any thread may add one; the other methods belong to the agent thread.
 */
final class OperatorRequests {
  private static final long DURATION_NS = 5_000_000_000L;

  private static final class ExpiringRequest {
    final AtomicBoolean isNew = new AtomicBoolean();
    long endNs;

    boolean pollActive(long nowNs) {
      if (isNew.get() && isNew.getAndSet(false)) {
        endNs = nowNs + DURATION_NS;
      }
      return nowNs < endNs;
    }
  }

  private final ExpiringRequest clusterStop = new ExpiringRequest();
  private final ExpiringRequest lossAcceptance = new ExpiringRequest();

  void addCommand(OperatorCommand command) {
    switch (command) {
      case GET_STATUS -> {}
      case ACCEPT_LOSS -> lossAcceptance.isNew.set(true);
      case STOP_CLUSTER -> clusterStop.isNew.set(true);
    }
  }

  /** Returns the {@link Heartbeat} flags of the requests that have not expired. */
  int pollFlags(long nowNs) {
    return (clusterStop.pollActive(nowNs) ? Heartbeat.STOP_CLUSTER : 0)
        | (lossAcceptance.pollActive(nowNs) ? Heartbeat.ACCEPT_LOSS : 0);
  }
}

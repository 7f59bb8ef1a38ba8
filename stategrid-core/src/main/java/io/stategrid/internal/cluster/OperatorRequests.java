package io.stategrid.internal.cluster;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The operator's requests that this member repeats in its heartbeats. Each expires after 5 s, also
 * during a pause of this process. Any thread may add one; the other methods belong to the agent
 * thread.
 */
final class OperatorRequests {
  private static final long DURATION_NS = 5_000_000_000L;

  private static final class ExpiringRequest<T> {
    final AtomicReference<@Nullable T> added = new AtomicReference<>();
    @Nullable T current;
    long endNs;

    /**
     * {@code previousNs} precedes the arrival of a new request, which a pause may have followed.
     */
    @Nullable T pollRequest(long previousNs, long nowNs) {
      if (added.get() != null) {
        current = added.getAndSet(null);
        endNs = previousNs + DURATION_NS;
      }
      return nowNs < endNs ? current : null;
    }

    void clear() {
      added.set(null);
      current = null;
    }
  }

  private final ExpiringRequest<OperatorCommand> clusterStop = new ExpiringRequest<>();
  private final ExpiringRequest<LossAcceptance> lossAcceptance = new ExpiringRequest<>();
  private int callerId;

  void addStop() {
    clusterStop.added.set(OperatorCommand.STOP_CLUSTER);
  }

  void addLossAcceptance(LossAcceptance acceptance) {
    lossAcceptance.added.set(acceptance);
  }

  /** Drops the requests when this member has expired: the cluster has moved on since. */
  void onState(ClusterState state, long memberId) {
    Member self = state.findMember(memberId);
    int newCallerId = self == null ? 0 : self.callerId();
    if (callerId != 0 && newCallerId != callerId) {
      clusterStop.clear();
      lossAcceptance.clear();
    }
    callerId = newCallerId;
    if (lossAcceptance.current != null && lossAcceptance.current.isComplete(state)) {
      lossAcceptance.current = null;
    }
  }

  boolean pollStop(long previousNs, long nowNs) {
    return clusterStop.pollRequest(previousNs, nowNs) != null;
  }

  @Nullable LossAcceptance pollLossAcceptance(long previousNs, long nowNs) {
    return lossAcceptance.pollRequest(previousNs, nowNs);
  }
}

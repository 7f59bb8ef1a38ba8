package io.stategrid.internal.copy;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.protocol.MemberContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows each partition's newest open epoch and its primary, without receiving frames. The local
 * copy is the first to show a new epoch; the cluster state shows it even if that copy is stale or
 * absent. Agent thread only.
 */
public final class PrimaryDirectory {
  /** Callers stop sending to a primary whose frames have been missing for this long. */
  static final long SILENCE_TIMEOUT_NS = 250_000_000;

  /** Each check loads cache lines that the copy's writer changes with every frame. */
  private static final long CHECK_INTERVAL_NS = 10_000_000;

  /** What the local copy has seen of the primaries. */
  public interface FrameMonitor {
    /** Returns for how long the copy has had no frame of {@code epoch}, or -1 if it cannot tell. */
    long measureSilenceNs(int partitionId, int epoch);
  }

  private static final class Entry {
    int epoch;
    long primaryMemberId;
    long reachableUntilNs = Long.MIN_VALUE;
  }

  private final MemberContext context;
  private final FrameMonitor frameMonitor;
  private final Entry[] entries;
  private IntConsumer listener = _ -> {};
  private @Nullable ClusterState state;

  public PrimaryDirectory(MemberContext context, FrameMonitor frameMonitor) {
    this.context = context;
    this.frameMonitor = frameMonitor;
    entries = new Entry[context.getConfig().getPartitionCount()];
    Arrays.setAll(entries, _ -> new Entry());
  }

  /** Passes each partition whose epoch rises to {@code listener}. */
  public void setListener(IntConsumer listener) {
    this.listener = listener;
  }

  public void onClusterState(ClusterState newState) {
    state = newState;
    List<Assignment> assignments = newState.assignments();
    for (int id = 0; id < Math.min(entries.length, assignments.size()); id++) {
      ReplicaSet active = assignments.get(id).active();
      if (active != null) {
        observePrimary(id, active.epoch(), active.primary().memberId());
      }
    }
  }

  /** Returns the newest state that the member has applied, or null. */
  public @Nullable ClusterState getClusterState() {
    return state;
  }

  /** Records that {@code memberId} has opened {@code epoch}. */
  void observePrimary(int partitionId, int epoch, long memberId) {
    Entry entry = entries[partitionId];
    if (epoch > entry.epoch) {
      entry.epoch = epoch;
      entry.primaryMemberId = memberId;
      entry.reachableUntilNs = Long.MIN_VALUE;
      listener.accept(partitionId);
    }
  }

  /** Returns the highest epoch that is known to have opened. */
  public int getEpoch(int partitionId) {
    return entries[partitionId].epoch;
  }

  /** Returns the primary of that epoch, or 0 if it is unknown, silent or down. */
  public long getReachablePrimaryId(int partitionId) {
    Entry entry = entries[partitionId];
    if (context.getNowNs() > entry.reachableUntilNs) {
      if (!isReachable(partitionId, entry)) {
        return 0;
      }
      entry.reachableUntilNs = context.getNowNs() + CHECK_INTERVAL_NS;
    }
    return entry.primaryMemberId;
  }

  private boolean isReachable(int partitionId, Entry entry) {
    long silenceNs = frameMonitor.measureSilenceNs(partitionId, entry.epoch);
    if (silenceNs >= 0) {
      return silenceNs < SILENCE_TIMEOUT_NS;
    }
    Member primary = state == null ? null : state.findMember(entry.primaryMemberId);
    return primary != null && primary.isRunning();
  }
}

package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides from fence replies whether every older replica set can commit nothing more, and when its
 * timestamps end (invariants I3, I5, I13 and I14). A set is fenced by any of:
 *
 * <ul>
 *   <li>its primary, or N - A + 1 of its backups, in the very processes that the set names;
 *   <li>a cold start: replicas with complete logs that remain such a quorum without any one
 *       restarted replica, whose disk may be old. At most one of them may have moved, since a copy
 *       stops nothing at its original;
 *   <li>a log that ends in the set's seal;
 *   <li>a log with an entry of a later epoch, whose primary must have fenced the set and adopted
 *       its log. How long the set's lease had left is then unknown.
 * </ul>
 */
final class FenceTally {
  /** The open time while some set is not fenced. */
  static final long NEVER = Long.MAX_VALUE;

  private final List<FenceReply> replies = new ArrayList<>();
  private final List<ReplicaSet> olderSets;
  private final int activeEpoch;
  private long lastReplyTimeNs;

  /** Creates the tally for the newest set of {@code assignment}. */
  FenceTally(Assignment assignment) {
    List<ReplicaSet> sets = assignment.getSets();
    olderSets = sets.subList(0, sets.size() - 1);
    activeEpoch = assignment.active() == null ? 0 : assignment.active().epoch();
  }

  private FenceTally(FenceTally original) {
    olderSets = original.olderSets;
    activeEpoch = original.activeEpoch;
    replies.addAll(original.replies);
  }

  /** Adds a member's first reply. {@code nowNs} must have been read after it arrived. */
  void add(FenceReply reply, long nowNs) {
    if (findReply(reply.memberId()) == null) {
      lastReplyTimeNs = nowNs;
      replies.add(reply);
    }
  }

  /** Returns the reply with the best log; of equal ones, the earliest. */
  FenceReply getBestReply() {
    FenceReply best = replies.getFirst();
    for (FenceReply reply : replies) {
      best = reply.hasBetterLogThan(best) ? reply : best;
    }
    return best;
  }

  /** Returns the time after which the new epoch may open, or {@link #NEVER}. */
  long getOpenTimeNs() {
    if (getBestReply().lastEpoch() < activeEpoch) {
      return NEVER; // The active epoch has committed an entry that no responder holds.
    }
    long timeNs = 0;
    for (ReplicaSet set : olderSets) {
      long setTimeNs = Math.min(getLiveFenceTimeNs(set), getRestartFenceTimeNs(set));
      if (setTimeNs == NEVER && set.epoch() < getBestReply().lastEpoch()) {
        setTimeNs = lastReplyTimeNs + LeasePolicy.addDrift(LeasePolicy.MAX_LEASE_NS);
      }
      timeNs = Math.max(timeNs, setTimeNs);
    }
    return timeNs;
  }

  /** Returns whether the proof depends on a restarted replica. */
  boolean isColdStart() {
    return olderSets.stream().anyMatch(set -> getLiveFenceTimeNs(set) == NEVER);
  }

  /** Returns whether running replicas fence every older set without {@code reply}. */
  boolean isFencedWithout(FenceReply reply) {
    FenceTally others = new FenceTally(this);
    others.replies.remove(reply);
    return !others.isColdStart() && others.getOpenTimeNs() != NEVER;
  }

  private long getLiveFenceTimeNs(ReplicaSet set) {
    FenceReply primary = findReply(set.primary().memberId());
    int backupCount = 0;
    long grantedUntilNs = 0;
    for (ReplicaId backup : set.backups()) {
      FenceReply reply = findReply(backup.memberId());
      if (reply != null) {
        backupCount++;
        grantedUntilNs = Math.max(grantedUntilNs, reply.grantedUntilNs());
      }
    }
    return Math.min(
        primary == null ? NEVER : primary.issuedUntilNs(),
        backupCount < set.getFenceQuorumSize() ? NEVER : grantedUntilNs);
  }

  private long getRestartFenceTimeNs(ReplicaSet set) {
    long timeNs = getRestartFenceTimeNs(set, null);
    for (FenceReply reply : replies) {
      if (reply.formerNodeId() != 0
          && set.getReplicas().stream().noneMatch(id -> id.nodeId() == reply.nodeId())) {
        timeNs = Math.min(timeNs, getRestartFenceTimeNs(set, reply));
      }
    }
    return timeNs;
  }

  private long getRestartFenceTimeNs(ReplicaSet set, @Nullable FenceReply moved) {
    boolean hasRestartedPrimary = false;
    boolean hasRestartedBackup = false;
    boolean isSealed = false;
    int backupCount = 0;
    long timeNs = 0;
    for (ReplicaId replica : set.getReplicas()) {
      FenceReply live = findReply(replica.memberId());
      FenceReply reply = live != null ? live : findRestartedReply(replica.nodeId());
      boolean isMoved = reply == null && moved != null && moved.formerNodeId() == replica.nodeId();
      reply = isMoved ? moved : reply;
      if (reply == null) {
        continue;
      }
      timeNs = Math.max(timeNs, live != null ? reply.grantedUntilNs() : reply.restartedUntilNs());
      isSealed |= live == null && reply.isSealed() && reply.lastEpoch() == set.epoch();
      // Without a required backup, the original of a moved primary can go on alone.
      if ((live == null && !reply.isComplete()) || (isMoved && set.requiredAcks() == 0)) {
        continue;
      }
      if (replica.equals(set.primary())) {
        hasRestartedPrimary = live == null;
      } else {
        backupCount++;
        hasRestartedBackup |= live == null;
      }
    }
    // Without a required backup, only the primary is sure to hold an entry: its disk is trusted.
    int quorumSize = set.requiredAcks() == 0 ? 0 : set.getFenceQuorumSize();
    boolean toleratesOldDisk =
        backupCount >= quorumSize + (hasRestartedPrimary ? 0 : 1)
            && (hasRestartedPrimary || (hasRestartedBackup && quorumSize > 0));
    return isSealed || toleratesOldDisk ? timeNs : NEVER;
  }

  @Nullable FenceReply findReply(long memberId) {
    for (FenceReply reply : replies) {
      if (reply.memberId() == memberId) {
        return reply;
      }
    }
    return null;
  }

  boolean hasReplyFromNode(long nodeId) {
    return findRestartedReply(nodeId) != null;
  }

  private @Nullable FenceReply findRestartedReply(long nodeId) {
    for (FenceReply reply : replies.reversed()) {
      if (reply.nodeId() == nodeId) {
        return reply;
      }
    }
    return null;
  }
}

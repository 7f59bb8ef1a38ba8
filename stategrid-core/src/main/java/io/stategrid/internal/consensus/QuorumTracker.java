package io.stategrid.internal.consensus;

import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds each node's latest reply in the current round, and decides whether they form a quorum.
 *
 * <p>One rule serves elections and commits (I16). A node id belongs to one address, so a reply
 * under a voter's node id comes from its recorded address, and a majority must reply that way:
 * copies that run elsewhere never form a quorum. A process that the configuration does not name may
 * have an old disk. If one replies, there must be {@link #getRestartQuorumSize} replies in all, so
 * that any two quorums share a voter besides that one. A moved directory counts towards that total.
 *
 * <p>A group of 2 has no such majority if one has moved. Its witness then replies at its own
 * address, as the third voter would have: it cannot side with two different copies.
 */
public final class QuorumTracker {
  /** A node's latest reply and when it arrived. */
  record Reply(ConsensusMessage message, long timeNs) {
    boolean hasSynced(Proposal proposal) {
      return message.ballot().equals(proposal.ballot());
    }
  }

  private final Long2ObjectHashMap<Reply> repliesByNodeId = new Long2ObjectHashMap<>();
  private final boolean isSoleVoterTrusted;

  QuorumTracker(boolean isSoleVoterTrusted) {
    this.isSoleVoterTrusted = isSoleVoterTrusted;
  }

  /** Returns how many of {@code voterCount} voters must reply if any replier has restarted. */
  public static int getRestartQuorumSize(int voterCount) {
    return Math.ceilDiv(voterCount, 2) + 1;
  }

  void clearReplies() {
    repliesByNodeId.clear();
  }

  void addReply(ConsensusMessage message, long nowNs) {
    repliesByNodeId.put(message.sender().nodeId(), new Reply(message, nowNs));
  }

  @Nullable Reply findReply(long nodeId) {
    return repliesByNodeId.get(nodeId);
  }

  /** Returns whether the replies that pass {@code filter} are a quorum of each configuration. */
  boolean hasQuorum(Proposal proposal, Predicate<Reply> filter) {
    return hasQuorumOf(proposal.voters(), proposal.witness(), filter)
        && (!proposal.isJoint()
            || hasQuorumOf(proposal.previousVoters(), proposal.witness(), filter));
  }

  /** Returns whether the replies that pass {@code filter} would be a quorum but for a restart. */
  boolean isAwaitingRestartQuorum(Proposal proposal, Predicate<Reply> filter) {
    return hasMajorityOf(proposal.voters(), filter)
        && (!proposal.isJoint() || hasMajorityOf(proposal.previousVoters(), filter))
        && !hasQuorum(proposal, filter);
  }

  /** Returns whether a majority of all its voters has synced {@code proposal}, restarted or not. */
  boolean hasMajoritySynced(Proposal proposal) {
    return hasMajorityOf(proposal.getAllVoters(), reply -> reply.hasSynced(proposal));
  }

  private boolean hasMajorityOf(List<Voter> voters, Predicate<Reply> filter) {
    long replyCount =
        voters.stream()
            .map(voter -> findReply(voter.nodeId()))
            .filter(reply -> reply != null && filter.test(reply))
            .count();
    return replyCount > voters.size() / 2;
  }

  private boolean hasQuorumOf(
      List<Voter> voters, @Nullable Voter witness, Predicate<Reply> filter) {
    int recordedCount = 0;
    int restartedCount = 0;
    int movedCount = 0;
    for (Voter voter : voters) {
      Reply reply = repliesByNodeId.get(voter.nodeId());
      if (reply != null && filter.test(reply)) {
        recordedCount++;
        restartedCount += reply.message().sender().memberId() == voter.memberId() ? 0 : 1;
      } else if (hasMovedReply(voter, voters, filter)) {
        movedCount++;
      }
    }
    if (voters.size() == Proposal.WITNESSED_GROUP_SIZE && recordedCount == 1 && movedCount == 1) {
      Reply reply = witness == null ? null : repliesByNodeId.get(witness.nodeId());
      return reply != null
          && filter.test(reply)
          && Proposal.findIndex(voters, reply.message().sender().nodeId()) < 0
          && Proposal.findIndex(voters, reply.message().formerNodeId()) < 0;
    }
    return recordedCount - restartedCount > voters.size() / 2
        || (recordedCount > voters.size() / 2
            && (recordedCount + movedCount >= getRestartQuorumSize(voters.size())
                || (isSoleVoterTrusted && voters.size() == 1)));
  }

  /** A directory counts once, so one whose new node id is among {@code voters} is not moved. */
  private boolean hasMovedReply(Voter voter, List<Voter> voters, Predicate<Reply> filter) {
    for (Reply reply : repliesByNodeId.values()) {
      ConsensusMessage message = reply.message();
      if (message.formerNodeId() == voter.nodeId()
          && Proposal.findIndex(voters, message.sender().nodeId()) < 0
          && filter.test(reply)) {
        return true;
      }
    }
    return false;
  }
}

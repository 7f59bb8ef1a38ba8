package io.stategrid.internal.consensus;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds each voter's latest reply in the current round, and decides whether they form a quorum.
 *
 * <p>One rule serves elections and commits. A reply from the member id that the configuration names
 * is trusted. A reply from a later start on the same directory may rest on an old disk, so the
 * replies must still be a majority after any one such reply is removed. There are three exceptions:
 * every voter has replied; at least two repliers directly follow a clean stop of their named
 * member; or an operator has accepted a loss.
 */
final class QuorumTracker {
  /** A voter's latest reply and when it arrived. */
  record Reply(ConsensusMessage message, long timeNs) {
    boolean hasSynced(Proposal proposal) {
      return message.ballot().equals(proposal.ballot());
    }
  }

  private final Long2ObjectHashMap<Reply> repliesByNodeId = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<InetSocketAddress> addressesByNodeId =
      new Long2ObjectHashMap<>();
  private boolean isLossAccepted;

  void clearReplies() {
    repliesByNodeId.clear();
  }

  void addReply(ConsensusMessage message, long nowNs) {
    repliesByNodeId.put(message.sender().nodeId(), new Reply(message, nowNs));
  }

  @Nullable Reply findReply(long nodeId) {
    return repliesByNodeId.get(nodeId);
  }

  void setLossAccepted(boolean isLossAccepted) {
    this.isLossAccepted = isLossAccepted;
  }

  boolean isLossAccepted() {
    return isLossAccepted;
  }

  /** Records where a node runs, if it is one of {@code voters} or has taken the address of one. */
  void observeNode(long nodeId, InetSocketAddress address, List<Voter> voters) {
    for (Voter voter : voters) {
      if (voter.nodeId() == nodeId || voter.address().equals(address)) {
        addressesByNodeId.values().removeIf(address::equals);
        addressesByNodeId.put(nodeId, address);
        return;
      }
    }
  }

  /** Returns where {@code voter}'s directory was last seen running. */
  InetSocketAddress getAddress(Voter voter) {
    InetSocketAddress observed = addressesByNodeId.get(voter.nodeId());
    return observed == null ? voter.address() : observed;
  }

  /** Returns whether the replies that pass {@code filter} are a quorum of each configuration. */
  boolean hasQuorum(Proposal proposal, Predicate<Reply> filter) {
    Proposal remaining = removeLostConfiguration(proposal);
    return hasQuorumOf(remaining.voters(), filter)
        && (!remaining.isJoint() || hasQuorumOf(remaining.previousVoters(), filter));
  }

  /**
   * While a loss is accepted, drops the half of a joint configuration that has no directory left.
   */
  Proposal removeLostConfiguration(Proposal proposal) {
    if (!isLossAccepted || !proposal.isJoint()) {
      return proposal;
    }
    if (proposal.previousVoters().stream().allMatch(this::isReplaced)) {
      return new Proposal(proposal.ballot(), proposal.voters(), List.of(), proposal.value());
    }
    return proposal.voters().stream().allMatch(this::isReplaced)
        ? new Proposal(proposal.ballot(), proposal.previousVoters(), List.of(), proposal.value())
        : proposal;
  }

  private boolean hasQuorumOf(List<Voter> voters, Predicate<Reply> filter) {
    int replyCount = 0;
    int cleanRestartCount = 0;
    int otherRestartCount = 0;
    int replacedCount = 0;
    for (Voter voter : voters) {
      Reply reply = repliesByNodeId.get(voter.nodeId());
      if (reply == null || !filter.test(reply)) {
        replacedCount += isReplaced(voter) ? 1 : 0;
        continue;
      }
      replyCount++;
      if (reply.message().predecessorMemberId() == voter.memberId()) {
        cleanRestartCount++;
      } else if (reply.message().sender().memberId() != voter.memberId()) {
        otherRestartCount++;
      }
    }
    if (isLossAccepted) {
      return replyCount > (voters.size() - replacedCount) / 2;
    }
    int untrustedCount = otherRestartCount > 0 || cleanRestartCount == 1 ? 1 : 0;
    return replyCount - untrustedCount > voters.size() / 2
        || (replyCount > 0 && replyCount == voters.size());
  }

  /** Returns whether another directory runs at {@code voter}'s address: the voter's is gone. */
  private boolean isReplaced(Voter voter) {
    return !addressesByNodeId.containsKey(voter.nodeId())
        && addressesByNodeId.containsValue(voter.address());
  }
}

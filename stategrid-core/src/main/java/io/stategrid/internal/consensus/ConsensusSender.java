package io.stategrid.internal.consensus;

import io.stategrid.internal.consensus.ConsensusMessage.MessageKind;
import io.stategrid.internal.consensus.QuorumTracker.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Builds and sends one voter's messages. A request states the accepted proposal, and a reply only
 * the synced one, because a quorum of replies must survive a power loss.
 */
final class ConsensusSender {
  /** A longer value can take several round trips, so it does not serve as the heartbeat. */
  private static final int LONG_VALUE_LENGTH = 64 << 10;

  private final Voter self;
  private final VoterStorage storage;
  private final QuorumTracker quorum;
  private final VoterLocations locations = new VoterLocations();
  private final ReplicatedRegister.Listener channel;
  private long formerNodeId;

  ConsensusSender(
      Voter self, VoterStorage storage, QuorumTracker quorum, ReplicatedRegister.Listener channel) {
    this.self = self;
    this.storage = storage;
    this.quorum = quorum;
    this.channel = channel;
  }

  long getFormerNodeId() {
    return formerNodeId;
  }

  void setFormerNodeId(long formerNodeId) {
    this.formerNodeId = formerNodeId;
  }

  void observeNode(NodeLocation location) {
    locations.observeNode(location, storage.getAccepted());
  }

  /**
   * Sends a leader's heartbeats, with the accepted proposal for each voter that may lack it.
   *
   * @param isIndispensable whether this leader was elected again after its proposal had timed out,
   *     so that no other voter can win without its value
   */
  void sendAcceptRequests(boolean isIndispensable) {
    Proposal accepted = storage.getAccepted();
    // After a restart a majority is no quorum. It does show that this leader's link is not at
    // fault.
    boolean needsShortPackets =
        !storage.isCommitted() && (isIndispensable || quorum.hasMajoritySynced(accepted));
    for (NodeLocation voter : locations.listReceivers(accepted, formerNodeId)) {
      Reply reply = quorum.findReply(voter.nodeId());
      boolean isPayloadNeeded =
          storage.isCommitted()
              ? reply != null && !reply.message().isPositive()
              : reply == null || !reply.hasSynced(accepted);
      if (!isPayloadNeeded || accepted.value().length > LONG_VALUE_LENGTH) {
        sendRequest(voter, MessageKind.ACCEPT_REQUEST, storage.getTerm(), null);
      }
      if (isPayloadNeeded) {
        sendRequest(voter, MessageKind.ACCEPT_REQUEST, storage.getTerm(), accepted);
      }
      if (isPayloadNeeded && needsShortPackets && voter.nodeId() != self.nodeId()) {
        channel.sendInShortPackets(
            voter.address(),
            createRequest(MessageKind.ACCEPT_REQUEST, storage.getTerm(), accepted));
      }
    }
  }

  /** Asks each voter that has not replied for its vote or its pre-vote. */
  void sendVoteRequests(MessageKind kind, long term) {
    for (NodeLocation voter : locations.listReceivers(storage.getAccepted(), formerNodeId)) {
      if (quorum.findReply(voter.nodeId()) == null) {
        sendRequest(voter, kind, term, null);
      }
    }
  }

  /** Sends a reply in the current term. */
  void sendReply(Voter receiver, MessageKind kind, boolean isPositive) {
    sendReply(receiver, kind, storage.getTerm(), isPositive);
  }

  void sendReply(Voter receiver, MessageKind kind, long term, boolean isPositive) {
    channel.send(receiver.address(), createReply(kind, term, isPositive));
  }

  /** Repeats the rejection of a pre-vote, with the accepted proposal that the candidate lacks. */
  void sendRejectionWithProposal(Voter candidate) {
    Proposal accepted = storage.getAccepted();
    channel.send(
        candidate.address(),
        new ConsensusMessage(
            MessageKind.PRE_VOTE_REPLY,
            self,
            formerNodeId,
            storage.getTerm(),
            accepted.ballot(),
            false,
            accepted));
  }

  /** Returns the positive reply with which this voter counts itself in the current term. */
  ConsensusMessage createOwnReply(MessageKind kind) {
    return createReply(kind, storage.getTerm(), true);
  }

  private void sendRequest(
      NodeLocation voter, MessageKind kind, long term, @Nullable Proposal proposal) {
    if (voter.nodeId() != self.nodeId()) {
      channel.send(voter.address(), createRequest(kind, term, proposal));
    }
  }

  private ConsensusMessage createRequest(MessageKind kind, long term, @Nullable Proposal proposal) {
    Ballot ballot = storage.getAccepted().ballot();
    return new ConsensusMessage(
        kind, self, formerNodeId, term, ballot, storage.isCommitted(), proposal);
  }

  private ConsensusMessage createReply(MessageKind kind, long term, boolean isPositive) {
    return new ConsensusMessage(
        kind, self, formerNodeId, term, storage.getSyncedBallot(), isPositive, null);
  }
}

package io.stategrid.internal.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any message between voters. It is encoded in the order of its components.
 *
 * @param kind what the message asks or answers
 * @param sender also the address for the reply
 * @param formerNodeId the id for which the sender's moved directory also answers, or 0
 * @param term the sender's term; in a pre-vote request and its grant, the term to be started
 * @param ballot the sender's accepted ballot; in an accept reply, its synced one
 * @param isPositive in a vote reply, whether it is granted; in an accept request, whether {@code
 *     ballot} is committed; in an accept reply, whether the request's ballot has been received
 * @param proposal in an accept request, unless the receiver is known to have it; in a rejected
 *     pre-vote, if the candidate should catch up
 */
public record ConsensusMessage(
    MessageKind kind,
    Voter sender,
    long formerNodeId,
    long term,
    Ballot ballot,
    boolean isPositive,
    @Nullable Proposal proposal) {

  /** The kinds of message. */
  public enum MessageKind {
    PRE_VOTE_REQUEST,
    PRE_VOTE_REPLY,
    VOTE_REQUEST,
    VOTE_REPLY,
    ACCEPT_REQUEST,
    ACCEPT_REPLY,
    /** A resigning leader asks its successor to start an election at once. */
    TIMEOUT_NOW
  }

  private static final List<MessageKind> KINDS = List.of(MessageKind.values());

  /** Returns where the sender runs. */
  public NodeLocation getSenderLocation() {
    return new NodeLocation(sender.nodeId(), formerNodeId, sender.address());
  }

  /** Appends this message. */
  public void write(WireWriter writer) {
    writer.writeVarint(KINDS.indexOf(kind));
    sender.write(writer);
    writer.writeVarint(formerNodeId).writeVarint(term);
    ballot.write(writer);
    writer.writeBoolean(isPositive).writeBoolean(proposal != null);
    if (proposal != null) {
      proposal.write(writer);
    }
  }

  /** Reads what {@link #write} wrote. */
  public static ConsensusMessage read(WireReader reader) {
    return new ConsensusMessage(
        reader.readChoice(KINDS),
        Voter.read(reader),
        reader.readVarint(),
        reader.readVarint(),
        Ballot.read(reader),
        reader.readBoolean(),
        reader.readBoolean() ? Proposal.read(reader) : null);
  }
}

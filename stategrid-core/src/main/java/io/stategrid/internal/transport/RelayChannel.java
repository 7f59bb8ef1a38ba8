package io.stategrid.internal.transport;

import io.stategrid.internal.transport.TransportCounters.Counter;
import org.agrona.DirectBuffer;

/**
 * Passes the local member's messages for other hosts to the relay, which may be this process. A new
 * relay first gets those that the previous one may still hold. It would otherwise overtake them,
 * and every other host would ask for a repair.
 */
final class RelayChannel {
  private final SendHistory history = new SendHistory();
  private final ResendBudget budget = new ResendBudget();
  private final FrameBuffer.FrameHandler resendHandler = this::resendMessage;
  private final TransportContext context;
  private final PeerTable peers;
  private final SiblingRings rings;
  private final RelayElection election;
  private final Outbox outbox;
  private long relayMemberId;
  private long sentUntilNs;
  private boolean isWithinBudget;

  RelayChannel(
      TransportContext context,
      PeerTable peers,
      SiblingRings rings,
      RelayElection election,
      Outbox outbox) {
    this.context = context;
    this.peers = peers;
    this.rings = rings;
    this.election = election;
    this.outbox = outbox;
    relayMemberId = election.getRelayMemberId();
  }

  /**
   * Sends a message.
   *
   * @param type one of the outbound record types of {@link SiblingRings}
   * @param memberId the target, or for a broadcast the local member
   */
  void sendMessage(int type, long memberId, DirectBuffer buffer, int offset, int length) {
    if (election.hasSiblings() && !peers.getHosts().isEmpty()) {
      history.addFrame(type, 0, memberId, buffer, offset, length);
    }
    passToRelay(type, memberId, buffer, offset, length);
  }

  /** Follows each election. */
  void resendIfRelayChanged(long nowNs) {
    if (election.getRelayMemberId() != relayMemberId) {
      relayMemberId = election.getRelayMemberId();
      isWithinBudget = budget.tryCharge(nowNs);
      history.readFramesAfter(sentUntilNs, resendHandler);
    } else {
      sentUntilNs = election.estimateSentUntilNs();
    }
  }

  void endTick(long nowNs) {
    history.endTick(nowNs);
  }

  /** A gap in a broadcast costs a repair for every host, so those are always resent. */
  private void resendMessage(
      int type, long source, long memberId, DirectBuffer buffer, int offset, int length) {
    if (isWithinBudget || type == SiblingRings.OUTBOUND_BROADCAST) {
      context.counters().increment(Counter.MESSAGES_RESENT);
      passToRelay(type, memberId, buffer, offset, length);
    }
  }

  private void passToRelay(int type, long memberId, DirectBuffer buffer, int offset, int length) {
    if (!election.isRelay()) {
      rings.write(type, memberId, election.getRelayMemberId(), buffer, offset, length);
    } else if (type == SiblingRings.OUTBOUND_BROADCAST) {
      outbox.addBroadcast(memberId, buffer, offset, length);
    } else {
      outbox.routeRecord(type, context.memberId(), memberId, buffer, offset, length);
    }
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.OperatorMessages.Reply;
import io.stategrid.internal.cluster.OperatorMessages.Request;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one operator command to the given members from outside the cluster, until one answers. It
 * never blocks: the caller polls it and decides when to give up.
 */
public final class OperatorClient {
  private static final long RETRY_INTERVAL_NS = 100_000_000;

  private final Transport transport;
  private final ControlChannel channel;
  private final List<InetSocketAddress> addresses;
  private final Request request;
  private long nextSendNs = Long.MIN_VALUE;
  private @Nullable OperatorView view;
  private @Nullable InetSocketAddress responderAddress;

  /** Creates a client whose {@code requestId} differs from earlier ones on {@code transport}. */
  public OperatorClient(
      Transport transport,
      List<InetSocketAddress> addresses,
      OperatorCommand command,
      long requestId) {
    this(transport, addresses, new Request(requestId, command, null));
  }

  /** Creates a client that sends {@link OperatorCommand#ACCEPT_LOSS}. */
  public OperatorClient(
      Transport transport,
      List<InetSocketAddress> addresses,
      LossAcceptance acceptance,
      long requestId) {
    this(transport, addresses, new Request(requestId, OperatorCommand.ACCEPT_LOSS, acceptance));
  }

  private OperatorClient(Transport transport, List<InetSocketAddress> addresses, Request request) {
    this.transport = transport;
    this.addresses = List.copyOf(addresses);
    channel = new ControlChannel(transport);
    this.request = request;
  }

  /**
   * Sends and receives, and returns the best answer so far, from before the command took effect.
   * The command is repeated until a member that has a coordinator answers.
   */
  public @Nullable OperatorView pollView(long nowNs) {
    channel.pollReplies(MessageType.OPERATOR_REPLY, message -> onReply(Reply.read(message.body())));
    if (nowNs >= nextSendNs && (view == null || !view.hasCoordinator())) {
      nextSendNs = nowNs + RETRY_INTERVAL_NS;
      addresses.forEach(
          address -> channel.send(address, MessageType.OPERATOR_REQUEST, request::write));
    }
    transport.flush();
    return view;
  }

  /** Returns the address that the last answering member advertises, or null before any answer. */
  public @Nullable InetSocketAddress getResponderAddress() {
    return responderAddress;
  }

  private void onReply(Reply reply) {
    if (reply.requestId() != request.requestId() || (view != null && view.hasCoordinator())) {
      return;
    }
    responderAddress = reply.advertisedAddress();
    Proposal committed = reply.committed();
    if (committed != null) {
      if (view != null
          && reply.coordinatorMemberId() == 0
          && committed.ballot().version() < view.version()) {
        return;
      }
      ClusterRecord record = ClusterRecord.decode(committed);
      ClusterState state = record.state();
      view =
          new OperatorView(
              Availability.createStatus(
                  reply.memberId(), reply.coordinatorMemberId(), state, committed),
              state.requiredBackups(),
              record.clusterId(),
              committed.ballot().version(),
              state.isStopping(),
              Stream.of(committed.voters(), committed.previousVoters())
                  .filter(voters -> !voters.isEmpty())
                  .map(voters -> voters.stream().map(Voter::memberId).toList())
                  .toList(),
              state.catalog(),
              LossAcceptance.listLogHolders(state),
              record.slowHosts());
    } else if (view == null) {
      view =
          new OperatorView(
              new ClusterStatus(reply.memberId(), 0, List.of(), List.of()),
              0,
              0,
              0,
              false,
              List.of(),
              Catalog.EMPTY,
              List.of(),
              List.of());
    }
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** Answers the requests of operator commands, which run outside the cluster. */
final class OperatorServer {
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final LocalView view;
  private final HeartbeatSender heartbeats;
  private final OperatorRequests operatorRequests;
  private final Supplier<Coordinator> localCoordinator;

  OperatorServer(
      ControlChannel channel,
      ReplicatedRegister register,
      LocalView view,
      HeartbeatSender heartbeats,
      OperatorRequests operatorRequests,
      Supplier<Coordinator> localCoordinator) {
    this.channel = channel;
    this.register = register;
    this.view = view;
    this.heartbeats = heartbeats;
    this.operatorRequests = operatorRequests;
    this.localCoordinator = localCoordinator;
  }

  /** A state that is withheld from members is withheld from commands, which would follow it too. */
  void onOperatorRequest(OperatorMessages.Request request, InetSocketAddress source) {
    if (request.command() == OperatorCommand.STOP_CLUSTER) {
      operatorRequests.addStop();
    }
    if (request.acceptance() != null) {
      operatorRequests.addLossAcceptance(request.acceptance());
    }
    OperatorMessages.Reply reply =
        new OperatorMessages.Reply(
            request.requestId(),
            heartbeats.getSender().memberId(),
            view.getCoordinatorMemberId(),
            heartbeats.getSender().address(),
            heartbeats.hasState() ? register.getCommitted() : null);
    channel.send(source, MessageType.OPERATOR_REPLY, reply::write);
  }

  void onCatalogRequest(CatalogRequest request, InetSocketAddress source, long nowNs) {
    Voter leader = heartbeats.getCoordinator(nowNs);
    if (leader == null) {
      return;
    }
    ClusterRecord record = register.canPropose() ? view.getRecord() : null;
    if (record != null && request.change() != null) {
      localCoordinator.get().onCatalogRequest(request, nowNs);
    }
    if (request.requestId() == CatalogRequest.MEMBER_REQUEST_ID) {
      return;
    }
    CatalogRequest.Reply reply =
        new CatalogRequest.Reply(
            request.requestId(),
            leader.address(),
            record == null ? null : record.state().catalog());
    channel.send(source, MessageType.CATALOG_REPLY, reply::write);
  }
}

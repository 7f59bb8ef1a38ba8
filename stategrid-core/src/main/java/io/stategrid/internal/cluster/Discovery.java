package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.ControlChannel.Message;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The exchange of heartbeats and replies between any two processes. Through it they find the
 * coordinator and newer states, detect a foreign cluster, and agree on who creates a new one.
 */
final class Discovery {
  private final GridConfig config;
  private final Member self;
  private final RandomGenerator random;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final LocalView view;
  private final HeartbeatSender heartbeats;
  private final StateDisseminator disseminator;
  private final Consumer<Heartbeat> localCoordinator;
  private final SeedPoll seedPoll;
  private boolean isResuming;
  private long answeredClusterId;

  Discovery(
      GridConfig config,
      Member self,
      RandomGenerator random,
      ControlChannel channel,
      ReplicatedRegister register,
      LocalView view,
      HeartbeatSender heartbeats,
      StateDisseminator disseminator,
      Consumer<Heartbeat> localCoordinator) {
    this.config = config;
    this.self = self;
    this.random = random;
    this.channel = channel;
    this.register = register;
    this.view = view;
    this.heartbeats = heartbeats;
    this.disseminator = disseminator;
    this.localCoordinator = localCoordinator;
    seedPoll = new SeedPoll(config, self);
    isResuming = register.getAccepted() != null;
  }

  boolean isRequestingCreation(long nowNs) {
    return channel.getClusterId() == 0 && seedPoll.isRequestingCreation(nowNs);
  }

  /**
   * Handles a voter's message to a member that knows no cluster. Its directory may be a voter's,
   * from before the first saved state, and a cold start needs its vote before any state can be
   * committed and sent to it. It takes {@code clusterId} if a member that it asked has the same.
   */
  void adoptClusterId(long clusterId) {
    if (channel.getClusterId() == 0 && clusterId == answeredClusterId) {
      channel.setClusterId(clusterId);
    }
  }

  /**
   * Applies an operator's request. An ordinary election in progress is no reason to weaken the
   * quorum rule.
   */
  void acceptLossOfVoters(long nowNs) {
    if (heartbeats.isCoordinatorSilent(nowNs)) {
      register.acceptLoss();
    }
  }

  /** Creates the cluster, or lets a restarted sole voter resume it, once the seeds allow that. */
  void doWork(boolean isDeparting, long nowNs) {
    if (isResuming) {
      isResuming = !view.wasAdmitted();
      register.setSoleVoterBlocked(isResuming && !seedPoll.canResumeAlone(nowNs));
    } else if (channel.getClusterId() == 0 && !isDeparting && seedPoll.canCreateCluster(nowNs)) {
      channel.setClusterId(random.nextLong() | 1);
      List<Assignment> table =
          Collections.nCopies(config.getPartitionCount(), Assignment.UNASSIGNED);
      ClusterState state =
          new ClusterState(
              0, config.getRequiredBackups(), false, 1, List.of(), table, Catalog.EMPTY);
      register.createGroup(
          new ClusterRecord(channel.getClusterId(), state, false, 0, List.of()).encode());
    }
  }

  /** Answers any process, and passes a compatible one's heartbeat on to the coordinator. */
  void onHeartbeat(Message message, Heartbeat heartbeat, long nowNs) {
    Member sender = heartbeat.sender();
    long clusterId = channel.getClusterId();
    Voter leader = register.getLeader();
    boolean isCompatible =
        (message.clusterId() == 0 || message.clusterId() == clusterId)
            && heartbeat.partitionCount() == config.getPartitionCount()
            && heartbeat.requiredBackups() == config.getRequiredBackups();
    if (clusterId == 0 && message.clusterId() != 0) {
      seedPoll.onClusterSeen(nowNs);
    }
    if (isCompatible) {
      register.observeNode(sender.nodeId(), sender.address());
      if (heartbeat.hasFlag(Heartbeat.ACCEPT_LOSS)) {
        acceptLossOfVoters(nowNs);
      }
      if (heartbeat.hasFlag(Heartbeat.NEEDS_STATE)
          && heartbeat.version() < register.getCommittedVersion()) {
        disseminator.sendLatest(sender.address(), nowNs);
      }
      if (register.isLeader()) {
        localCoordinator.accept(heartbeat);
      } else if (leader != null && message.type() == MessageType.HEARTBEAT) {
        channel.send(leader.address(), MessageType.FORWARDED_HEARTBEAT, heartbeat::write);
      }
      if (message.clusterId() != 0) {
        heartbeats.observeVersion(heartbeat.version());
      }
    }
    long creatorMemberId = clusterId == 0 ? seedPoll.chooseCreator(heartbeat, nowNs) : 0;
    if (creatorMemberId == sender.memberId()
        || (isCompatible && heartbeat.version() > register.getCommittedVersion())) {
      heartbeats.setHint(sender.address());
    }
    HeartbeatReply reply =
        new HeartbeatReply(
            self.toVoter(),
            sender.memberId(),
            heartbeat.sequence(),
            config.getPartitionCount(),
            config.getRequiredBackups(),
            register.getCommittedVersion(),
            register.getAcceptedVersion(),
            leader != null ? register.getTerm() : heartbeats.getCoordinatorTerm(),
            creatorMemberId,
            leader != null ? leader : heartbeats.getConfirmedCoordinator(nowNs));
    channel.send(sender.address(), MessageType.HEARTBEAT_REPLY, reply::write);
  }

  void onHeartbeatReply(long clusterId, HeartbeatReply reply, long nowNs) {
    if (reply.receiverMemberId() != self.memberId()) {
      return;
    }
    InetSocketAddress address = reply.sender().address();
    if (clusterId != 0) {
      seedPoll.onClusterSeen(nowNs);
      if (!view.checkClusterId(channel.getClusterId(), clusterId, address)
          || !view.checkSettings(reply.partitionCount(), reply.requiredBackups(), "the cluster")) {
        return;
      }
    }
    if (clusterId != 0) {
      answeredClusterId = clusterId;
    }
    view.onAnswer();
    register.observeNode(reply.sender().nodeId(), address);
    seedPoll.onReply(reply, register.getAcceptedVersion(), nowNs);
    heartbeats.onReply(reply, nowNs);
  }
}

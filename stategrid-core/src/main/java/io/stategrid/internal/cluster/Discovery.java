package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.ControlChannel.Message;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.SplitBrainGuard.Verdict;
import io.stategrid.internal.consensus.NodeLocation;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;

/**
 * The exchange of heartbeats and replies between any two processes. Through it they find the
 * coordinator and newer states, and detect a foreign cluster.
 */
final class Discovery {
  private final GridConfig config;
  private final Member self;
  private final Bootstrap bootstrap;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final LocalView view;
  private final HeartbeatSender heartbeats;
  private final StateDisseminator disseminator;
  private final Consumer<Heartbeat> localCoordinator;
  private final Sightings sightings;
  private final Runnable contactListener;

  /** {@code contactListener} runs when a member that has a state of this cluster answers. */
  Discovery(
      GridConfig config,
      Member self,
      Bootstrap bootstrap,
      ControlChannel channel,
      ReplicatedRegister register,
      LocalView view,
      HeartbeatSender heartbeats,
      StateDisseminator disseminator,
      Consumer<Heartbeat> localCoordinator,
      Sightings sightings,
      Runnable contactListener) {
    this.config = config;
    this.self = self;
    this.bootstrap = bootstrap;
    this.channel = channel;
    this.register = register;
    this.view = view;
    this.heartbeats = heartbeats;
    this.disseminator = disseminator;
    this.localCoordinator = localCoordinator;
    this.sightings = sightings;
    this.contactListener = contactListener;
  }

  /** Answers any process, and passes a compatible one's heartbeat on to the coordinator. */
  void onHeartbeat(Message message, Heartbeat heartbeat, long nowNs) {
    Member sender = heartbeat.sender();
    long clusterId = channel.getClusterId();
    Voter leader = register.getLeader();
    if (heartbeat.replacedClusterId() != 0) {
      ClusterRecord record = view.getRecord();
      if (heartbeat.replacedClusterId() == clusterId
          && record != null
          && !record.descendsFrom(heartbeat)) {
        localCoordinator.accept(heartbeat);
      }
      return;
    }
    boolean isOwnCluster = clusterId != 0 && message.clusterId() == clusterId;
    if (isOwnCluster && expelIfDiverged(heartbeat)) {
      return;
    }
    if (!isOwnCluster && isUnlistedInFormerCluster(message.clusterId(), sender)) {
      // SplitBrainGuard knows no address of it, and ends it once it answers.
      channel.send(sender.address(), MessageType.CLUSTER_CHECK, _ -> {});
    }
    String refusal = isOwnCluster ? findRefusal(sender) : "";
    boolean isCompatible =
        isOwnCluster
            && refusal.isEmpty()
            && heartbeat.partitionCount() == config.getPartitionCount()
            && heartbeat.requiredBackups() == config.getRequiredBackups();
    if (message.clusterId() == 0) {
      bootstrap.observeWaitingMember(sender);
    }
    if (isCompatible || message.clusterId() == 0) {
      observeNode(sender.toLocation(), nowNs);
    }
    if (isCompatible) {
      if (heartbeat.hasFlag(Heartbeat.RESTARTED_VOTER)) {
        sightings.markVoter(sender.toLocation());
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
      heartbeats.observeReportedVersion(heartbeat.version(), nowNs);
      // A moved directory follows no process that it has not been led to by its seeds.
      boolean isWithheld = register.getAccepted() != null && !heartbeats.hasState();
      if (!isWithheld && heartbeat.version() > register.getCommittedVersion()) {
        heartbeats.setHint(sender.address());
      }
    }
    HeartbeatReply reply =
        new HeartbeatReply(
            self.toVoter(),
            heartbeats.getSender().formerNodeId(),
            sender.memberId(),
            heartbeat.sequence(),
            config.getPartitionCount(),
            config.getRequiredBackups(),
            register.getCommittedVersion(),
            heartbeats.hasState(),
            !isOwnCluster && isFormerCluster(message.clusterId(), sender) ? message.clusterId() : 0,
            leader != null ? register.getTerm() : heartbeats.getCoordinatorTerm(),
            refusal,
            leader != null ? leader : heartbeats.getConfirmedCoordinator(nowNs),
            sightings.listVoters(register.getAccepted(), nowNs));
    channel.send(sender.address(), MessageType.HEARTBEAT_REPLY, reply::write);
  }

  /** With {@code isServing}, this member ends instead of joining a recovery of its cluster. */
  void onHeartbeatReply(long clusterId, HeartbeatReply reply, boolean isServing, long nowNs) {
    if (reply.receiverMemberId() != self.memberId()) {
      return;
    }
    InetSocketAddress address = reply.sender().address();
    view.onAnswer();
    if (reply.formerClusterId() != 0 && reply.formerClusterId() == channel.getClusterId()) {
      if (isServing) {
        view.expelMember(
            SplitBrainGuard.describeReplacement(
                channel.getClusterId(), "clusterId=%x".formatted(clusterId)));
        return;
      }
      channel.setClusterId(clusterId);
      heartbeats.setHint(address);
    }
    if (revealRestore(clusterId, reply, nowNs)) {
      return;
    }
    if (clusterId != 0
        && (!view.checkClusterId(channel.getClusterId(), clusterId, address)
            || !view.checkSettings(
                reply.partitionCount(), reply.requiredBackups(), "the cluster"))) {
      return;
    }
    if (!reply.refusal().isEmpty()) {
      view.refuseJoin(reply.refusal());
      return;
    }
    if (clusterId != 0 && reply.hasState()) {
      contactListener.run();
    }
    reply.voterLocations().forEach(register::observeNode);
    observeNode(new NodeLocation(reply.sender().nodeId(), reply.formerNodeId(), address), nowNs);
    heartbeats.onReply(reply, nowNs);
  }

  /**
   * Shows this member's state to the coordinator of a cluster that its own has replaced, and
   * returns whether the reply is from one. While its own cluster has a coordinator, {@link
   * SplitBrainGuard} ends that one.
   */
  private boolean revealRestore(long clusterId, HeartbeatReply reply, long nowNs) {
    Proposal committed = register.getCommitted();
    Voter coordinator = reply.coordinator();
    if ((view.wasAdmitted() && heartbeats.getConfirmedCoordinator(nowNs) != null)
        || clusterId == channel.getClusterId()
        || coordinator == null
        || committed == null
        || !heartbeats.hasState()) {
      return false;
    }
    ClusterRecord record = view.decodeRecord(committed);
    if (!record.listReplacedClusterIds().contains(clusterId)) {
      return false;
    }
    view.onReplacedCluster(clusterId, coordinator.address());
    Heartbeat heartbeat =
        new Heartbeat(
            self,
            config.getPartitionCount(),
            config.getRequiredBackups(),
            0,
            committed.ballot().version(),
            record.lineage().getHead(),
            0,
            0,
            0,
            0,
            List.of(),
            null,
            null,
            clusterId,
            0,
            0,
            committed.ballot().version());
    channel.send(coordinator.address(), MessageType.HEARTBEAT, heartbeat::write);
    return true;
  }

  private boolean isFormerCluster(long clusterId, Member sender) {
    Proposal accepted = register.getAccepted();
    return accepted != null
        && heartbeats.hasState()
        && view.decodeRecord(accepted).formerClusters().stream()
            .anyMatch(former -> former.includes(clusterId, sender.nodeId()));
  }

  private boolean isUnlistedInFormerCluster(long clusterId, Member sender) {
    ClusterRecord record = view.getRecord();
    return record != null
        && record.formerClusters().stream().anyMatch(former -> former.clusterId() == clusterId)
        && !isFormerCluster(clusterId, sender);
  }

  private void observeNode(NodeLocation location, long nowNs) {
    register.observeNode(location);
    if (heartbeats.getCoordinator(nowNs) == null) {
      sightings.addSighting(location, nowNs);
    }
  }

  /** Ends the sender, and returns true, if it belongs to a history that a rollback has dropped. */
  private boolean expelIfDiverged(Heartbeat heartbeat) {
    ClusterRecord record = view.getRecord();
    if (record != null && record.hasUndoneRollbackOf(heartbeat)) {
      sendVerdict(
          heartbeat,
          "this member last ran while the cluster was on old copies of its directories, and the"
              + " cluster has returned to its current ones. Empty this member's data directory");
      return true;
    }
    if (record == null
        || heartbeat.lineageHead().rollbackCount() >= record.lineage().rollbackCount()
        || record.descendsFrom(heartbeat)) {
      return false;
    }
    sendVerdict(
        heartbeat,
        "the cluster was restarted on old copies of its directories, and this member's data"
            + " directory is newer. To keep the later updates, restart the cluster on its"
            + " current directories. To give them up, run 'stategrid accept-loss' and empty"
            + " this directory");
    return true;
  }

  private void sendVerdict(Heartbeat heartbeat, String reason) {
    Verdict verdict = new Verdict(channel.getClusterId(), reason);
    channel.send(heartbeat.sender().address(), MessageType.CLUSTER_VERDICT, verdict::write);
  }

  /**
   * The single voter of a development cluster restarts by itself, even from an old copy of its
   * directory. A member on another host could outlive that, and hold a second history.
   */
  private String findRefusal(Member sender) {
    Proposal accepted = register.getAccepted();
    if (config.getRequiredBackups() > 0
        || config.getSeeds().size() > 1
        || accepted == null
        || !accepted.hasSoleVoter()
        || sender.isOnHostOf(self)
        || view.decodeRecord(accepted).state().members().stream().anyMatch(sender::isOnHostOf)) {
      return "";
    }
    return ("it is a development cluster (one seed, required_backups=0) on host_name=%s, and admits"
            + " no member with host_name=%s. Several hosts need a cluster that is created with two"
            + " or more seeds, or with required_backups=1")
        .formatted(self.hostName(), sender.hostName());
  }
}

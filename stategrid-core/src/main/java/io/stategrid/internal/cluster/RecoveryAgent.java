package io.stategrid.internal.cluster;

import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.NodeLocation;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A member's side of a {@link VoterRecovery}, and its account of the voters that it waits for. */
final class RecoveryAgent {
  private static final System.Logger LOGGER = MemberLogger.of(RecoveryAgent.class);

  /** Exceeds the time from a report until the order that rests on it has taken effect. */
  private static final long REPORT_MEMORY_NS = 10_000_000_000L;

  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final HeartbeatSender heartbeats;
  private final Sightings sightings;
  private final DataPlane dataPlane;
  private long reportExpiryNs;

  RecoveryAgent(
      ControlChannel channel,
      ReplicatedRegister register,
      HeartbeatSender heartbeats,
      Sightings sightings,
      DataPlane dataPlane) {
    this.dataPlane = dataPlane;
    this.channel = channel;
    this.register = register;
    this.heartbeats = heartbeats;
    this.sightings = sightings;
  }

  /** Returns whether a recovery that takes effect now may list this member. */
  boolean hasRecentReport(long nowNs) {
    return nowNs < reportExpiryNs;
  }

  RecoveryReport createReport(long nowNs) {
    reportExpiryNs = nowNs + REPORT_MEMORY_NS;
    Set<InetSocketAddress> contacts = new LinkedHashSet<>(heartbeats.getContacts());
    sightings.listNodes(nowNs).forEach(node -> contacts.add(node.address()));
    return new RecoveryReport(
        heartbeats.getSender(),
        channel.getClusterId(),
        register.getTerm(),
        heartbeats.getCoordinator(nowNs) != null,
        register.getAccepted(),
        List.copyOf(contacts),
        dataPlane.findIncompletePartitionIds(),
        heartbeats.getStartVersion(),
        register.getCommittedVersion());
  }

  /** Takes the order's state as committed, if the order is meant for this process as it is now. */
  void applyOrder(RecoveryOrder order, long nowNs) {
    if (order.appliesTo(createReport(nowNs))) {
      long clusterId = channel.getClusterId();
      register.learn(order.proposal());
      LOGGER.log(
          Level.WARNING,
          "an operator has replaced the voters; clusterId=%x continues as clusterId=%x"
              .formatted(clusterId, channel.getClusterId()));
    }
  }

  /** Returns what a member that has a saved state and no coordinator waits for. */
  String describeWait(NodeIdentity identity, long nowNs) {
    Proposal accepted = register.getAccepted();
    if (accepted == null) {
      return "a coordinator needs a quorum of the voters";
    }
    if (!heartbeats.hasState() && identity.isFormerAddressUnknown()) {
      return "this member had left its cluster before the upgrade. Start the members that stayed;"
          + " they contact it if it is one of their seeds";
    }
    if (!heartbeats.hasState()) {
      return ("the data directory was moved or copied from address=%s, and no seed is a member that"
              + " has not moved. If the cluster runs elsewhere, correct seeds. If all its addresses"
              + " have changed, or these copies are to become a separate cluster, run 'stategrid"
              + " accept-loss'")
          .formatted(identity.getFormerAddress());
    }
    Proposal latest = heartbeats.findLatestState(accepted);
    List<NodeLocation> nodes = new ArrayList<>(sightings.listNodes(nowNs));
    nodes.add(heartbeats.getSender().toLocation());
    List<String> absentVoters = new ArrayList<>();
    for (Voter voter : latest.getAllVoters()) {
      if (nodes.stream().noneMatch(node -> node.nodeId() == voter.nodeId())) {
        boolean isMoved = nodes.stream().anyMatch(node -> node.formerNodeId() == voter.nodeId());
        absentVoters.add(
            SettingParser.formatAddress(voter.address()) + (isMoved ? " (moved)" : ""));
      }
    }
    return (identity.isRestored()
            ? "the data directory was restored from a copy, and counts as moved; "
            : "")
        + OperatorView.describeQuorum(latest.voters().size())
        + (absentVoters.isEmpty()
            ? ""
            : ". The voters' directories at %s do not answer. Start them or, if they are lost, run 'stategrid accept-loss'"
                .formatted(absentVoters))
        + (heartbeats.getHighestReportedVersion() > accepted.ballot().version()
            ? ". Run 'stategrid status' first: another member has a later state than this member's version=%d, so the voters may have changed"
                .formatted(accepted.ballot().version())
            : "");
  }
}

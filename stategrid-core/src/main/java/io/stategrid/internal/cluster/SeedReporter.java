package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.CreationMessages.Query;
import io.stategrid.internal.cluster.CreationMessages.SeedAddresses;
import io.stategrid.internal.cluster.CreationMessages.SeedReport;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells other processes what this member knows of any cluster, and saves a creation record. */
final class SeedReporter {
  private final GridConfig config;
  private final Member self;
  private final SeedList seeds;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final LocalView view;
  private final Runnable stateLoader;
  private long contactClusterId;
  private boolean hasSeveralContactClusters;
  private String contactEvidence = "";
  private boolean hasSyncedState;

  /** {@code stateLoader} makes the member use the register's state, once that is synced. */
  SeedReporter(
      GridConfig config,
      Member self,
      SeedList seeds,
      ControlChannel channel,
      ReplicatedRegister register,
      LocalView view,
      Runnable stateLoader) {
    this.config = config;
    this.self = self;
    this.seeds = seeds;
    this.channel = channel;
    this.register = register;
    this.view = view;
    this.stateLoader = stateLoader;
    hasSyncedState = register.hasSyncedProposal();
    if (config.getClusterId() != null) {
      contactEvidence = "is configured with cluster_id=" + config.getClusterId();
    }
  }

  /**
   * Records a message of a cluster's member. It is never forgotten, because a cluster that falls
   * silent may only be cut off.
   */
  void addContact(long clusterId, InetSocketAddress address) {
    if (contactClusterId == 0) {
      contactClusterId = clusterId;
      contactEvidence =
          "has been contacted by a member of clusterId=%x at %s"
              .formatted(clusterId, SettingParser.formatAddress(address));
    }
    hasSeveralContactClusters |= clusterId != contactClusterId;
  }

  boolean wasContacted() {
    return contactClusterId != 0;
  }

  boolean hasSyncedState() {
    return hasSyncedState;
  }

  /**
   * Starts to use a creation record once it is synced. If its id were sent earlier and lost in a
   * crash, the other seeds would know a cluster that does not exist.
   */
  void doWork() {
    if (!hasSyncedState && register.hasSyncedProposal()) {
      hasSyncedState = true;
      Proposal accepted = register.getAccepted();
      if (accepted != null && accepted.isCreationRecord()) {
        stateLoader.run();
      }
    }
  }

  /** Accepts {@code record} if it names this directory, and no other cluster is known. */
  void offerCreationRecord(Proposal record) {
    long clusterId = view.decodeRecord(record).clusterId();
    if (register.getAccepted() == null
        && record.isCreationRecord()
        && record.hasNode(self.nodeId())
        && contactClusterId == clusterId
        && !hasSeveralContactClusters) {
      register.acceptCreationRecord(record);
    }
  }

  SeedReport createReport(Query query, long nowNs) {
    Proposal accepted = register.getAccepted();
    return new SeedReport(
        new Query(query.creatorMemberId(), query.timeNs(), query.target(), null),
        self.toVoter(),
        SeedAddresses.copyFrom(seeds),
        config.getPartitionCount(),
        config.getRequiredBackups(),
        nowNs,
        hasSyncedState ? channel.getClusterId() : 0,
        accepted != null && !accepted.isCreationRecord(),
        accepted == null
            ? contactEvidence
            : "has clusterId=%x in data_directory=%s"
                .formatted(view.decodeRecord(accepted).clusterId(), config.getDataDirectory()));
  }

  /** Returns those {@code addresses} that belong to this member's seeds or to its cluster. */
  List<InetSocketAddress> findRecognizedAddresses(List<InetSocketAddress> addresses) {
    Proposal accepted = register.getAccepted();
    if (addresses.isEmpty() || accepted == null) {
      return List.of();
    }
    Set<InetSocketAddress> known = new HashSet<>(seeds.getAddresses());
    accepted.getAllVoters().forEach(voter -> known.add(voter.address()));
    view.decodeRecord(accepted).state().members().forEach(member -> known.add(member.address()));
    return addresses.stream().filter(known::contains).toList();
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.PartitionInfo;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.transport.Peer;
import io.stategrid.internal.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes committed states to the transport and the data plane, and publishes the status and the
 * join's progress to other threads.
 *
 * <p>Nothing is delivered before a state names this member. Such a state was committed after this
 * process started, whereas an earlier one might come from an old disk.
 */
final class LocalView {
  private static final System.Logger LOGGER = MemberLogger.of(LocalView.class);
  private static final long FIRST_WAIT_LOG_NS = 2_000_000_000;
  private static final long WAIT_LOG_INTERVAL_NS = 30_000_000_000L;

  private record Snapshot(ClusterRecord record, Proposal proposal) {}

  private record CachedStatus(long version, ClusterStatus status) {}

  private final GridConfig config;
  private final Member self;
  private final Transport transport;
  private final DataPlane dataPlane;
  private final StateChangeLog changeLog = new StateChangeLog();
  private volatile @Nullable Snapshot committed;
  private volatile @Nullable CachedStatus cachedStatus;
  private volatile @Nullable String joinError;
  private volatile @Nullable String transportRefusal;
  private volatile @Nullable String bootstrapProgress;
  private volatile @Nullable String foreignContact;
  private volatile @Nullable String replacedClusterContact;
  private volatile String quorumProgress = "";
  private volatile long coordinatorMemberId;
  private volatile boolean wasAdmitted;
  private volatile boolean wasAnswered;
  private volatile boolean isReplaced;
  private @Nullable Snapshot lastDecoded;
  private @Nullable ClusterState delivered;
  private List<Peer> peers = List.of();
  private long nextWaitLogNs = FIRST_WAIT_LOG_NS;

  LocalView(GridConfig config, Member self, Transport transport, DataPlane dataPlane) {
    this.config = config;
    this.self = self;
    this.transport = transport;
    this.dataPlane = dataPlane;
  }

  /** Returns the last record that was committed or learned since this process started. */
  @Nullable ClusterRecord getRecord() {
    Snapshot snapshot = committed;
    return snapshot == null ? null : snapshot.record();
  }

  /** Decodes {@code proposal}; one that is validated and then committed is decoded only once. */
  ClusterRecord decodeRecord(Proposal proposal) {
    if (lastDecoded == null || !lastDecoded.proposal().equals(proposal)) {
      Catalog known = lastDecoded == null ? Catalog.EMPTY : lastDecoded.record().state().catalog();
      lastDecoded = new Snapshot(ClusterRecord.decode(proposal, known), proposal);
    }
    return lastDecoded.record();
  }

  /** Publishes a committed record, and gives its members to the transport. */
  void updateRecord(ClusterRecord record, Proposal proposal) {
    ClusterState state = record.state();
    committed = new Snapshot(record, proposal);
    Member admitted = state.findMember(self.memberId());
    if (admitted != null) {
      if (!wasAdmitted && !admitted.hostName().equals(self.hostName())) {
        LOGGER.log(
            System.Logger.Level.WARNING,
            "host_name is not set, and this process ({0}) shares its machine with host_name={1}:"
                + " they count as that one host",
            self.hostName(),
            admitted.hostName());
      }
      wasAdmitted = true;
    }
    if (!wasAdmitted) {
      return;
    }
    Member onOwnNode = state.findMemberByNodeId(self.nodeId());
    isReplaced =
        onOwnNode != null && onOwnNode.memberId() != self.memberId() && onOwnNode.isRunning();
    List<Peer> newPeers = new ArrayList<>();
    for (Member member : state.members()) {
      if (member.hasCallerId()) {
        newPeers.add(
            new Peer(
                member.memberId(),
                member.hostInstanceId(),
                member.address(),
                member.isRunning(),
                member.ownPartitions()
                    || !member.hostName().startsWith(Peer.COMMAND_HOST_NAME_PREFIX)));
      }
    }
    if (!newPeers.equals(peers)) {
      peers = newPeers;
      transport.setPeers(newPeers);
    }
  }

  /** Gives the latest state to the data plane, and returns true, if its content is new. */
  boolean deliverState() {
    ClusterRecord record = getRecord();
    if (wasAdmitted
        && record != null
        && (delivered == null || !delivered.hasSameContent(record.state()))) {
      changeLog.recordChanges(delivered, record.state());
      delivered = record.state();
      dataPlane.onClusterState(delivered);
      return true;
    }
    return false;
  }

  boolean wasAdmitted() {
    return wasAdmitted;
  }

  /** Returns whether another running process has this member's node id: a copied directory. */
  boolean isReplaced() {
    return isReplaced;
  }

  boolean isRefused() {
    return joinError != null;
  }

  void onAnswer() {
    wasAnswered = true;
  }

  boolean wasAnswered() {
    return wasAnswered;
  }

  /** Sets why this member is not in a cluster that has opened, or null if it is. */
  void setBootstrapProgress(@Nullable String progress) {
    bootstrapProgress = progress;
  }

  /** Sets which voters this member waits for. */
  void setQuorumProgress(String progress) {
    quorumProgress = progress;
  }

  /** Logs now and then why this member is not admitted yet. */
  void logWait(long nowNs) {
    if (!wasAdmitted && nowNs >= nextWaitLogNs) {
      nextWaitLogNs = nowNs + Math.min(nowNs, WAIT_LOG_INTERVAL_NS);
      LOGGER.log(System.Logger.Level.WARNING, "waiting to join: " + describeAdmissionProgress());
    }
  }

  long getCoordinatorMemberId() {
    return coordinatorMemberId;
  }

  void setCoordinatorMemberId(long memberId) {
    if (coordinatorMemberId != memberId) {
      coordinatorMemberId = memberId;
    }
    if (!wasAdmitted) {
      transportRefusal = transport.getLastRefusal();
    }
  }

  /** Returns whether {@code source}'s settings equal this member's; if not, refuses the join. */
  boolean checkSettings(int partitionCount, int requiredBackups, String source) {
    return checkSetting("partitionCount", config.getPartitionCount(), partitionCount, source)
        && checkSetting("requiredBackups", config.getRequiredBackups(), requiredBackups, source);
  }

  /**
   * Returns whether a remote cluster is this member's. Another one is no reason to give up: it may
   * have taken the address of a seed or a voter, and the own cluster may answer elsewhere.
   */
  boolean checkClusterId(long localId, long remoteId, InetSocketAddress address) {
    if (localId == remoteId) {
      return true;
    }
    if (localId != 0 && !wasAdmitted) {
      foreignContact =
          "dataDirectory=%s belongs to clusterId=%x, but the member at %s has clusterId=%x"
              .formatted(
                  config.getDataDirectory(),
                  localId,
                  SettingParser.formatAddress(address),
                  remoteId);
    }
    return false;
  }

  /** Notes a running cluster that a recovery has replaced by this member's. */
  void onReplacedCluster(long clusterId, InetSocketAddress address) {
    replacedClusterContact =
        "the cluster at %s runs on directories from before 'stategrid accept-loss' (clusterId=%x), and dataDirectory=%s is newer. Keep this directory, and restart the cluster on its current ones. To give the later updates up, run 'stategrid accept-loss' and only then empty it"
            .formatted(SettingParser.formatAddress(address), clusterId, config.getDataDirectory());
  }

  @Nullable String getJoinError() {
    return isReplaced
        ? "another running member uses a copy of dataDirectory=" + config.getDataDirectory()
        : joinError;
  }

  /** Returns the same object until the committed state or the coordinator changes. */
  ClusterStatus getStatus() {
    Snapshot snapshot = committed;
    long version = snapshot == null ? 0 : snapshot.proposal().ballot().version();
    long coordinatorId = coordinatorMemberId;
    CachedStatus cached = cachedStatus;
    if (cached != null
        && cached.version() == version
        && cached.status().coordinatorMemberId() == coordinatorId) {
      return cached.status();
    }
    ClusterStatus status =
        snapshot == null
            ? new ClusterStatus(self.memberId(), coordinatorId, List.of(), List.of())
            : Availability.createStatus(
                self.memberId(), coordinatorId, snapshot.record().state(), snapshot.proposal());
    cachedStatus = new CachedStatus(version, status);
    return status;
  }

  String describeJoinProgress() {
    if (!wasAdmitted) {
      return describeAdmissionProgress();
    }
    List<PartitionInfo> partitions = getStatus().partitions();
    for (PartitionInfo partition : partitions) {
      if (partition.unavailableReason() != null) {
        return "partitionId="
            + partition.partitionId()
            + " is unavailable: "
            + partition.unavailableReason();
      }
    }
    long activeCount = partitions.stream().filter(PartitionInfo::isActive).count();
    return "admitted; " + activeCount + " of " + partitions.size() + " partitions are active";
  }

  int countJoinSteps() {
    int stepCount = (wasAnswered ? 1 : 0) + (coordinatorMemberId == 0 ? 0 : 1);
    ClusterRecord record = getRecord();
    if (record != null) {
      stepCount += record.state().members().size();
      for (Assignment assignment : record.state().assignments()) {
        stepCount += assignment.active() == null ? 0 : 1;
      }
    }
    return stepCount;
  }

  void collectCounters(ObjLongConsumer<String> consumer) {
    changeLog.collectCounters(consumer);
  }

  private String describeAdmissionProgress() {
    if (coordinatorMemberId != 0) {
      return "waiting for admission by coordinatorMemberId=" + coordinatorMemberId;
    }
    String refusal = transportRefusal;
    if (refusal != null) {
      return "refused by a member: " + refusal;
    }
    String progress = bootstrapProgress;
    if (progress == null) {
      progress =
          (wasAnswered ? "no member knows a coordinator" : "no member has answered")
              + " (seeds=%s); %s"
                  .formatted(SeedList.describeAddresses(config.getSeeds()), quorumProgress);
    }
    String replaced = replacedClusterContact;
    if (replaced != null) {
      return replaced + "; " + progress;
    }
    String foreign = foreignContact;
    return foreign == null
        ? progress
        : foreign
            + " (if an operator has recovered this cluster under that id, erase this directory); "
            + progress;
  }

  private boolean checkSetting(String name, int localValue, int clusterValue, String source) {
    if (localValue != clusterValue) {
      refuseJoin(
          "%s=%d differs from %s=%d in %s".formatted(name, localValue, name, clusterValue, source));
    }
    return localValue == clusterValue;
  }

  /** An admitted member ignores a foreign process, which may have reused a member's address. */
  void refuseJoin(String reason) {
    if (!wasAdmitted) {
      joinError = reason;
    }
  }

  /** Refuses the join, or ends this member if it has been admitted. */
  void expelMember(String reason) {
    joinError = reason;
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.GridException;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans how a cluster without a quorum of its voters continues, from the reports of the processes
 * that run (I16). The newest state among them goes on, with new voters.
 *
 * <p>The cluster gets a new id, so that two recoveries from one state never mix their histories.
 * Absent directories may take that id only if a majority of the voters runs at its recorded
 * addresses, since they can then form no quorum unless one of those is an old copy. Equal reports
 * give equal orders, so two operators do not create two clusters.
 */
public final class VoterRecovery {
  private final List<RecoveryReport> reports;
  private final Proposal base;
  private final ClusterRecord record;
  private final List<Member> members;
  private final List<Member> newVoters = new ArrayList<>();
  private final boolean hasVoterMajority;

  /**
   * Plans a recovery.
   *
   * @throws GridException if {@code allReports} allow none; the message says why
   */
  public VoterRecovery(Collection<RecoveryReport> allReports) {
    reports =
        allReports.stream()
            .sorted(Comparator.comparing(report -> describeMember(report.sender())))
            .toList();
    checkReports();
    base = Objects.requireNonNull(findNewestState(reports));
    record = ClusterRecord.decode(base);
    checkHistories();
    checkVersionLimit();
    members = reports.stream().map(RecoveryReport::sender).toList();
    hasVoterMajority =
        hasMajority(base.voters()) && (!base.isJoint() || hasMajority(base.previousVoters()));
    chooseVoters();
  }

  /** Returns the state with the newest ballot in {@code reports}, or null if none has a state. */
  public static @Nullable Proposal findNewestState(List<RecoveryReport> reports) {
    Proposal newest = null;
    for (RecoveryReport report : reports) {
      if (newest == null || report.getBallot().isAfter(newest.ballot())) {
        newest = report.accepted();
      }
    }
    return newest;
  }

  /** Returns the node ids of the members that continue. */
  public List<Long> listNodeIds() {
    return members.stream().map(Member::nodeId).toList();
  }

  /**
   * Returns the hosts that could continue the old cluster beside the recovered one: without a
   * majority, each host with a voter or an owner at whose recorded address no member answers. A
   * voter that is no longer a member is named by its address.
   */
  public List<String> listHostsToFence() {
    if (hasVoterMajority) {
      return List.of();
    }
    Map<InetSocketAddress, String> namesByAddress = new HashMap<>();
    for (Voter voter : base.getAllVoters()) {
      namesByAddress.put(voter.address(), SettingParser.formatAddress(voter.address()));
    }
    for (Member member : record.state().members()) {
      if (member.ownership() != Ownership.NONE || base.hasNode(member.nodeId())) {
        namesByAddress.put(member.address(), member.hostName());
      }
    }
    members.forEach(member -> namesByAddress.remove(member.address()));
    return namesByAddress.values().stream().distinct().sorted().toList();
  }

  /**
   * Returns the order that carries out this recovery.
   *
   * @throws GridException unless {@code fencedHosts} has each of {@link #listHostsToFence}
   */
  public RecoveryOrder createOrder(Collection<String> fencedHosts) {
    List<String> unfencedHosts =
        listHostsToFence().stream().filter(host -> !fencedHosts.contains(host)).toList();
    if (!unfencedHosts.isEmpty()) {
      throw new GridException(
          ("nothing has changed: hosts=%s may still run the cluster behind a network partition."
                  + " Power them off or stop their members, and then name each in --fenced")
              .formatted(unfencedHosts));
    }
    List<Long> memberIds = members.stream().map(Member::memberId).toList();
    long term = reports.stream().mapToLong(RecoveryReport::term).max().orElseThrow();
    Ballot ballot = ReplicatedRegister.createBallotAfterLoss(base.ballot(), term);
    List<FormerCluster> formerClusters = new ArrayList<>();
    ClusterState state = record.state();
    List<InetSocketAddress> addresses = listRecordedAddresses();
    if (hasVoterMajority) {
      formerClusters.addAll(record.formerClusters());
      formerClusters.add(new FormerCluster(record.clusterId(), List.of(), addresses));
    } else {
      // A listed member that misses the order must still be able to follow.
      List<Long> nodeIds = listNodeIds();
      if (!addresses.isEmpty()) {
        record
            .formerClusters()
            .forEach(former ->
                formerClusters.add(
                    new FormerCluster(former.clusterId(), nodeIds, former.addresses())));
      }
      formerClusters.add(new FormerCluster(record.clusterId(), nodeIds, addresses));
      // If this is a copy, the recorded addresses belong to the original and must get no packet.
      state =
          state.withMembers(
              state.members().stream()
                  .filter(member -> memberIds.contains(member.memberId()))
                  .toList());
    }
    long seed = memberIds.stream().reduce(record.clusterId(), Long::sum);
    ClusterRecord next =
        new ClusterRecord(
            new SplittableRandom(seed).nextLong() | 1,
            formerClusters,
            state.withNewLossEpoch(seed),
            record.isStopped(),
            0,
            List.of(),
            record
                .lineage()
                .withUnknownTermsAfter(record.findCommittedState(base.ballot(), 0).version())
                .withTerm(seed, ballot.version()));
    List<Voter> voters = newVoters.stream().map(Member::toVoter).toList();
    return new RecoveryOrder(
        memberIds, base.ballot(), new Proposal(ballot, voters, List.of(), next.encode()));
  }

  /**
   * Returns what the recovery gives up, in lines. It changes only with the directories that run.
   */
  public List<String> describeLoss() {
    List<String> lines = new ArrayList<>();
    lines.add("The cluster has no coordinator. These members run, and would continue:");
    members.forEach(member -> lines.add("  " + describeDirectory(member)));
    List<String> absentVoters =
        base.getAllVoters().stream()
            .filter(voter -> !isDirectoryRunning(voter.nodeId()))
            .map(voter -> SettingParser.formatAddress(voter.address()))
            .toList();
    if (!absentVoters.isEmpty()) {
      lines.add(
          "The voters' directories at %s are absent. They may hold later ownership changes, and so later updates."
              .formatted(absentVoters));
    }
    Map<String, List<Integer>> partitionIdsByLoss = new TreeMap<>();
    List<Assignment> assignments = record.state().assignments();
    for (int partitionId = 0; partitionId < assignments.size(); partitionId++) {
      Assignment assignment = assignments.get(partitionId);
      if (!hasCompleteLogs(partitionId, assignment)) {
        boolean hasReplica = assignment.hasRows(id -> isDirectoryRunning(id.nodeId()));
        partitionIdsByLoss
            .computeIfAbsent(
                hasReplica ? "The latest acknowledged updates" : "All rows", _ -> new ArrayList<>())
            .add(partitionId);
      }
    }
    partitionIdsByLoss.forEach(
        (loss, ids) -> lines.add("%s may be missing in partitionIds=%s.".formatted(loss, ids)));
    List<String> damagedMembers =
        reports.stream()
            .filter(
                report -> report.accepted() != null && !report.incompletePartitionIds().isEmpty())
            .map(report -> describeMember(report.sender()))
            .toList();
    if (!partitionIdsByLoss.isEmpty() && !damagedMembers.isEmpty()) {
      lines.add(
          "The logs of %s are damaged, or were not synced before a power loss."
              .formatted(damagedMembers));
    }
    if (members.stream().anyMatch(member -> member.formerNodeId() != 0)) {
      lines.add("A copied or restored directory lacks every update since its copy was made.");
    }
    if (record.state().isRolledBack()) {
      lines.add(
          "The cluster was restarted on old copies of its directories, as %s has revealed. Every update since those copies is given up."
              .formatted(record.state().rollbackSource()));
    } else if (absentVoters.isEmpty() && partitionIdsByLoss.isEmpty()) {
      lines.add("Every voter's and replica's directory runs, so nothing in them is lost.");
    }
    lines.add(
        hasVoterMajority
            ? "A majority of the voters runs, so absent members can join later. Start them only"
                + " while they can reach this cluster."
            : "No majority of the voters runs at its recorded addresses, so this becomes a separate"
                + " cluster with a new id. No directory that is not listed can join it. Erase"
                + " those, unless they are the originals of these copies: the old cluster can"
                + " resume from them while it cannot reach this one.");
    if (!listHostsToFence().isEmpty()) {
      lines.add(
          "If absent members still serve your applications, both clusters accept updates. Make sure"
              + " that they cannot, and confirm that with --fenced "
              + String.join(",", listHostsToFence()));
    }
    if (!allowsRecovery(ReplicatedRegister.createBallotAfterLoss(base.ballot(), 0))) {
      lines.add(
          "The cluster's epochs allow no further recovery of the voters. After this one, export its"
              + " rows into a new cluster.");
    }
    return lines;
  }

  private void checkReports() {
    for (RecoveryReport report : reports) {
      if (report.hasCoordinator()) {
        throw new GridException(
            "the member %s has a coordinator, so the voters need no recovery"
                .formatted(describeMember(report.sender())));
      }
    }
    Map<String, List<String>> membersByClusterId =
        reports.stream()
            .filter(report -> report.accepted() != null)
            .collect(
                Collectors.groupingBy(
                    report -> Long.toHexString(report.clusterId()),
                    TreeMap::new,
                    Collectors.mapping(
                        report -> describeMember(report.sender()), Collectors.toList())));
    if (membersByClusterId.isEmpty()) {
      throw new GridException(
          "no running member has a data directory of a cluster; start the members whose directories"
              + " survive");
    }
    if (membersByClusterId.size() > 1) {
      throw new GridException(
          "the members belong to different clusters, by clusterId: %s. Stop those that do not belong here"
              .formatted(membersByClusterId));
    }
  }

  /** Two histories use the same versions and epochs, so neither states nor logs can be ranked. */
  private void checkHistories() {
    Map<Boolean, List<String>> membersByAncestry =
        reports.stream()
            .filter(report -> report.accepted() != null)
            .collect(
                Collectors.partitioningBy(
                    this::isAncestorOfBase,
                    Collectors.mapping(
                        report -> describeMember(report.sender()), Collectors.toList())));
    if (!membersByAncestry.getOrDefault(false, List.of()).isEmpty()) {
      throw new GridException(
          ("the directories of %s and those of %s are from two histories of the cluster, which was"
                  + " once restarted on old copies of its directories. Stop the members that last"
                  + " ran in the history that you give up, and empty their directories")
              .formatted(membersByAncestry.get(true), membersByAncestry.get(false)));
    }
  }

  private void checkVersionLimit() {
    if (!allowsRecovery(base.ballot())) {
      throw new GridException(
          ("the voters cannot be replaced again: at version=%d, the cluster's 32-bit epochs would"
                  + " overflow. Nothing was changed. Start the absent voters, or import the last"
                  + " export into a new cluster")
              .formatted(base.ballot().version()));
    }
  }

  /**
   * Epochs follow the version ({@link ClusterState#skipLostIds}), which must still be able to rise.
   */
  private static boolean allowsRecovery(Ballot ballot) {
    return ReplicatedRegister.createBallotAfterLoss(ballot, 0).version()
        <= Integer.MAX_VALUE - ReplicatedRegister.MAX_LOST_VERSION_COUNT;
  }

  private boolean isAncestorOfBase(RecoveryReport report) {
    Proposal accepted = Objects.requireNonNull(report.accepted());
    Lineage.StateId committed =
        ClusterRecord.decode(accepted)
            .findCommittedState(accepted.ballot(), report.committedVersion());
    return record
        .lineage()
        .includes(committed.termId(), committed.version(), base.ballot().version());
  }

  /**
   * Returns none unless a directory runs at its recorded address, which shows that it is no copy.
   */
  private List<InetSocketAddress> listRecordedAddresses() {
    List<Voter> recorded = base.getAllVoters();
    record.state().members().forEach(member -> recorded.add(member.toVoter()));
    boolean isOriginal =
        recorded.stream()
            .anyMatch(node ->
                members.stream()
                    .anyMatch(each ->
                        each.answersFor(node.nodeId()) && each.address().equals(node.address())));
    return isOriginal ? recorded.stream().map(Voter::address).distinct().toList() : List.of();
  }

  private boolean hasMajority(List<Voter> voters) {
    long runningCount =
        voters.stream()
            .filter(voter -> members.stream().anyMatch(each -> each.nodeId() == voter.nodeId()))
            .count();
    return runningCount > voters.size() / 2;
  }

  /** The old voters that run all stay, so that no commit precedes their knowledge of the order. */
  private void chooseVoters() {
    members.stream().filter(member -> base.hasNode(member.nodeId())).forEach(newVoters::add);
    int minSize = base.hasSoleVoter() ? 1 : VoterPlanner.MIN_GROUP_SIZE;
    List<Member> candidates = members.stream().filter(Member::ownPartitions).toList();
    candidates.forEach(
        member -> ReplicaSet.addOnNewHost(newVoters, member, VoterPlanner.MIN_GROUP_SIZE));
    for (Member candidate : candidates) {
      if (newVoters.size() < minSize && !newVoters.contains(candidate)) {
        newVoters.add(candidate);
      }
    }
    if (newVoters.size() < minSize) {
      throw new GridException(
          ("a recovery needs memberCount=%d with own_partitions=true, but %d run. Start another on"
                  + " a second host; its data directory may be empty")
              .formatted(minSize, newVoters.size()));
    }
  }

  private boolean hasCompleteLogs(int partitionId, Assignment assignment) {
    List<Member> holders =
        reports.stream()
            .filter(report -> !report.incompletePartitionIds().contains(partitionId))
            .map(RecoveryReport::sender)
            .toList();
    return assignment.getSetReplicas().stream()
            .allMatch(id -> holders.stream().anyMatch(holder -> holder.answersFor(id.nodeId())))
        && !OldDirectoryCheck.areAllReplicasOld(assignment, this::hasOldDirectory);
  }

  private boolean hasOldDirectory(ReplicaId replica) {
    return record.lineage().restoredMemberIds().contains(replica.memberId())
        || reports.stream()
            .anyMatch(report ->
                report.sender().answersFor(replica.nodeId())
                    && report.sender().memberId() != replica.memberId()
                    && record.lineage().isOldCopy(report.startVersion()));
  }

  private boolean isDirectoryRunning(long nodeId) {
    return members.stream().anyMatch(member -> member.answersFor(nodeId));
  }

  private String describeDirectory(Member member) {
    String description = describeMember(member);
    if (member.formerNodeId() != 0) {
      return description + " (moved or copied directory)";
    }
    boolean isRecorded =
        base.hasNode(member.nodeId()) || record.state().findMemberByNodeId(member.nodeId()) != null;
    return isRecorded ? description : description + " (new directory)";
  }

  private static String describeMember(Member member) {
    return member.hostName() + " at " + SettingParser.formatAddress(member.address());
  }
}

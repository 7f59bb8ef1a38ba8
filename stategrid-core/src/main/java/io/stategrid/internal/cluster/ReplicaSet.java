package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The replicas of one partition in one ownership epoch.
 *
 * @param epoch counted per partition, from 1
 * @param primary orders the updates
 * @param backups on other hosts than the primary; at least {@code requiredAcks} of them
 * @param requiredAcks the number of backups that must hold an entry before it commits
 * @param acceptLoss an operator allows the primary to open with a log that is not proven complete
 * @param awaitedNodeIds with {@code acceptLoss}, the replicas' directories that ran when it was
 *     proposed. Their logs are not given up.
 */
public record ReplicaSet(
    int epoch,
    ReplicaId primary,
    List<ReplicaId> backups,
    int requiredAcks,
    boolean acceptLoss,
    List<Long> awaitedNodeIds) {

  /** Copies {@code backups}. */
  public ReplicaSet {
    backups = List.copyOf(backups);
  }

  /** Creates a set that awaits no directory. */
  public ReplicaSet(
      int epoch, ReplicaId primary, List<ReplicaId> backups, int requiredAcks, boolean acceptLoss) {
    this(epoch, primary, backups, requiredAcks, acceptLoss, List.of());
  }

  ReplicaSet withAwaitedNodes(List<Long> nodeIds) {
    return new ReplicaSet(epoch, primary, backups, requiredAcks, acceptLoss, nodeIds);
  }

  /** Returns the set whose primary is the first of {@code replicas}. */
  static ReplicaSet create(int epoch, List<Member> replicas, int requiredAcks, boolean acceptLoss) {
    List<ReplicaId> ids = replicas.stream().map(Member::toReplicaId).toList();
    return new ReplicaSet(
        epoch, ids.getFirst(), ids.subList(1, ids.size()), requiredAcks, acceptLoss);
  }

  /** Appends {@code member} unless {@code replicas} is full or has a member of the same host. */
  static void addOnNewHost(List<Member> replicas, Member member, int maxReplicaCount) {
    if (replicas.size() < maxReplicaCount
        && replicas.stream().noneMatch(replica -> replica.hostName().equals(member.hostName()))) {
      replicas.add(member);
    }
  }

  static boolean hasDistinctHosts(List<Member> replicas) {
    return replicas.stream().map(Member::hostName).distinct().count() == replicas.size();
  }

  /** Returns the primary followed by the backups, in a new list. */
  public List<ReplicaId> getReplicas() {
    List<ReplicaId> replicas = new ArrayList<>(backups.size() + 1);
    replicas.add(primary);
    replicas.addAll(backups);
    return replicas;
  }

  /** Returns the number of backups that fence this set without its primary: N - A + 1. */
  public int getFenceQuorumSize() {
    return backups.size() - requiredAcks + 1;
  }

  /** Returns whether {@code memberId} is one of the backups. */
  public boolean hasBackup(long memberId) {
    for (int i = 0; i < backups.size(); i++) {
      if (backups.get(i).memberId() == memberId) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code memberId} is the primary or a backup. */
  public boolean hasMember(long memberId) {
    return primary.memberId() == memberId || hasBackup(memberId);
  }
}

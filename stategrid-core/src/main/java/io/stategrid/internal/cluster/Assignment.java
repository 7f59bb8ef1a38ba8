package io.stategrid.internal.cluster;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row of the partition table.
 *
 * @param active the last activated set; null before the first activation
 * @param proposed every set proposed since {@code active}, oldest first
 * @param learners members that catch up from the newest set's primary. They count in no quorum,
 *     unless they are also its backups: a backup stays a learner until it has loaded its replica.
 * @param unprovenLog the best log found, while the newest primary cannot prove it complete
 * @param isRepairDeferred the next epoch only waits for restarts: a running replica can prove the
 *     log complete, or has yet to report its log. It decides nothing but the status.
 */
public record Assignment(
    @Nullable ReplicaSet active,
    List<ReplicaSet> proposed,
    List<ReplicaId> learners,
    @Nullable LogPosition unprovenLog,
    boolean isRepairDeferred) {

  /** The epoch and the index of a log's last entry. */
  public record LogPosition(long epoch, long index) {}

  /** The row of a partition that has never had a replica. */
  public static final Assignment UNASSIGNED = new Assignment(null, List.of(), List.of());

  /** Copies the lists. */
  public Assignment {
    proposed = List.copyOf(proposed);
    learners = List.copyOf(learners);
  }

  /** Creates a row whose log is not in doubt. */
  public Assignment(
      @Nullable ReplicaSet active, List<ReplicaSet> proposed, List<ReplicaId> learners) {
    this(active, proposed, learners, null, false);
  }

  /** Returns the set with the highest epoch, or null if the partition is unassigned. */
  public @Nullable ReplicaSet getNewest() {
    return proposed.isEmpty() ? active : proposed.getLast();
  }

  /** Returns the active set, if any, followed by the proposed sets, in a new list. */
  public List<ReplicaSet> getSets() {
    List<ReplicaSet> sets = new ArrayList<>(proposed.size() + 1);
    if (active != null) {
      sets.add(active);
    }
    sets.addAll(proposed);
    return sets;
  }

  /** Returns the replicas of every set, in a new list that may have duplicates. */
  public List<ReplicaId> getSetReplicas() {
    List<ReplicaId> replicas = new ArrayList<>();
    for (ReplicaSet set : getSets()) {
      replicas.add(set.primary());
      replicas.addAll(set.backups());
    }
    return replicas;
  }

  /** Returns the replicas of every set and the learners, in a new list that may have duplicates. */
  public List<ReplicaId> getAllReplicas() {
    List<ReplicaId> replicas = getSetReplicas();
    replicas.addAll(learners);
    return replicas;
  }

  /** Returns whether a set or the learner list names {@code nodeId}: it must keep its replica. */
  public boolean hasNode(long nodeId) {
    return getAllReplicas().stream().anyMatch(replica -> replica.nodeId() == nodeId);
  }

  /** Returns whether this row names the directory of {@code member}, or a set its former id. */
  boolean hasDirectoryOf(Member member) {
    return hasNode(member.nodeId())
        || getSetReplicas().stream().anyMatch(replica -> replica.nodeId() == member.formerNodeId());
  }

  /** Returns this row with {@code isRepairDeferred} set to {@code isDeferred}. */
  Assignment withRepairDeferred(boolean isDeferred) {
    return isDeferred == isRepairDeferred
        ? this
        : new Assignment(active, proposed, learners, unprovenLog, isDeferred);
  }

  /**
   * Returns whether a present replica is known to hold rows. Any but the active ones may be empty.
   */
  boolean hasRows(Predicate<ReplicaId> isPresent) {
    return active != null && active.getReplicas().stream().anyMatch(isPresent);
  }

  /** Returns the backups of the newest set that are not known to have loaded their replicas. */
  List<ReplicaId> getLoadingBackups() {
    ReplicaSet newest = getNewest();
    return newest == null || learners.isEmpty()
        ? List.of()
        : learners.stream().filter(newest.backups()::contains).toList();
  }

  /** Returns this row without the loading backups that {@code hasLoaded} as learners. */
  Assignment withLoadedBackups(Predicate<ReplicaId> hasLoaded) {
    List<ReplicaId> loadingBackups = getLoadingBackups();
    if (loadingBackups.isEmpty()) {
      return this;
    }
    List<ReplicaId> remainingLearners = new ArrayList<>(learners);
    remainingLearners.removeIf(hasLoaded.and(loadingBackups::contains));
    return new Assignment(active, proposed, remainingLearners, unprovenLog, isRepairDeferred);
  }

  /**
   * Returns this row with a new epoch. Of its members, only the backups that may have to load are
   * learners.
   */
  Assignment withProposal(ReplicaSet set, List<ReplicaId> newLearners) {
    List<ReplicaSet> newProposed = new ArrayList<>(proposed);
    newProposed.add(set);
    List<ReplicaId> remainingLearners = new ArrayList<>(newLearners);
    remainingLearners.removeAll(set.getReplicas());
    for (ReplicaId backup : set.backups()) {
      if (active != null && (!active.hasMember(backup.memberId()) || learners.contains(backup))) {
        remainingLearners.add(backup);
      }
    }
    return new Assignment(active, newProposed, remainingLearners);
  }

  /**
   * Drops each proposed set, except the last {@code retainedCount}, that a later one repeats: the
   * same directories in the same roles, and the same processes as far as they are still members.
   * The replies that fence the later set also fence the earlier. The newest set is not fenced by
   * its own primary, and so stands for no other.
   */
  Assignment withoutRedundantSets(ClusterState state, int retainedCount) {
    UnaryOperator<ReplicaId> normalizer =
        id -> state.findMember(id.memberId()) == null ? new ReplicaId(0, id.nodeId()) : id;
    Set<Map.Entry<ReplicaId, Set<ReplicaId>>> laterRoles = new HashSet<>();
    List<ReplicaSet> kept = new ArrayList<>(List.of(proposed.getLast()));
    for (ReplicaSet set : proposed.subList(0, proposed.size() - 1).reversed()) {
      Set<ReplicaId> backups = set.backups().stream().map(normalizer).collect(Collectors.toSet());
      if (laterRoles.add(Map.entry(normalizer.apply(set.primary()), backups))
          || kept.size() < retainedCount) {
        kept.add(set);
      }
    }
    return new Assignment(active, kept.reversed(), learners, unprovenLog, isRepairDeferred);
  }
}

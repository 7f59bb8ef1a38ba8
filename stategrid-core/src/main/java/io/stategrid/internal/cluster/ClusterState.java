package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.consensus.ReplicatedRegister;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the member list, the partition table and the catalog. Lookups do not
 * allocate.
 */
public final class ClusterState {
  private final long version;
  private final int requiredBackups;
  private final boolean isStopping;
  private final int nextCallerId;
  private final List<Member> members;
  private final List<Assignment> assignments;
  private final Catalog catalog;
  private final String rollbackSource;
  private final long lossEpoch;
  private final Long2ObjectHashMap<Member> membersById = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Member> membersByNodeId = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Member> movedMembersByFormerId = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<Member> membersByCallerId = new Int2ObjectHashMap<>();

  /** Creates a state. No two {@code members} share a member id or a node id. */
  public ClusterState(
      long version,
      int requiredBackups,
      boolean isStopping,
      int nextCallerId,
      List<Member> members,
      List<Assignment> assignments,
      Catalog catalog) {
    this(version, requiredBackups, isStopping, nextCallerId, members, assignments, catalog, "", 0);
  }

  ClusterState(
      long version,
      int requiredBackups,
      boolean isStopping,
      int nextCallerId,
      List<Member> members,
      List<Assignment> assignments,
      Catalog catalog,
      String rollbackSource,
      long lossEpoch) {
    this.lossEpoch = lossEpoch;
    this.rollbackSource = rollbackSource;
    this.version = version;
    this.requiredBackups = requiredBackups;
    this.isStopping = isStopping;
    this.nextCallerId = nextCallerId;
    this.members = List.copyOf(members);
    this.assignments = List.copyOf(assignments);
    this.catalog = catalog;
    for (Member member : members) {
      membersById.put(member.memberId(), member);
      membersByNodeId.put(member.nodeId(), member);
      if (member.formerNodeId() != 0 && member.isRunning()) {
        movedMembersByFormerId.put(member.formerNodeId(), member);
      }
      if (member.hasCallerId()) {
        membersByCallerId.put(member.callerId(), member);
      }
    }
  }

  /** Returns a number that rises with each committed state, not necessarily by one. */
  public long version() {
    return version;
  }

  /** Returns the number of backups that must hold an update before it commits. */
  public int requiredBackups() {
    return requiredBackups;
  }

  /** Returns whether the whole cluster is stopping: primaries seal their logs. */
  public boolean isStopping() {
    return isStopping;
  }

  /** Returns the lowest unassigned caller id. A lower id that no member has is expired forever. */
  public int nextCallerId() {
    return nextCallerId;
  }

  /** Returns the members in order of admission. */
  public List<Member> members() {
    return members;
  }

  /** Returns the partition table, indexed by partition id. */
  public List<Assignment> assignments() {
    return assignments;
  }

  /** Returns the declarations of all members that have ever been admitted. */
  public Catalog catalog() {
    return catalog;
  }

  /**
   * Returns whether the cluster runs on old directories: no primary serves until that is accepted.
   */
  public boolean isRolledBack() {
    return !rollbackSource.isEmpty();
  }

  /** Returns the member that has revealed the rollback, or an empty text. */
  String rollbackSource() {
    return rollbackSource;
  }

  /** Returns a random value that each accepted loss replaces, or 0 before the first one. */
  public long lossEpoch() {
    return lossEpoch;
  }

  /** Returns the member with {@code memberId}; null if it was removed or has restarted. */
  public @Nullable Member findMember(long memberId) {
    return membersById.get(memberId);
  }

  /** Returns the latest member that was started on the data directory {@code nodeId}. */
  public @Nullable Member findMemberByNodeId(long nodeId) {
    return membersByNodeId.get(nodeId);
  }

  /** Returns the member of {@code nodeId} or, unless that runs, the one that has moved from it. */
  public @Nullable Member findHolder(long nodeId) {
    Member member = membersByNodeId.get(nodeId);
    Member moved = movedMembersByFormerId.get(nodeId);
    return moved == null || (member != null && member.isRunning()) ? member : moved;
  }

  /**
   * Returns whether {@code member} may own partitions, or has a directory that a partition names.
   */
  public boolean mayHoldLog(Member member) {
    return member.ownPartitions()
        || assignments.stream()
            .anyMatch(row -> row.hasNode(member.nodeId()) || row.hasNode(member.formerNodeId()));
  }

  /** Returns the member that holds {@code callerId}; null if that id is expired or unassigned. */
  public @Nullable Member findMemberByCallerId(int callerId) {
    return membersByCallerId.get(callerId);
  }

  /**
   * Returns the caller id or epoch to assign when {@code next} is the lowest that this state has
   * not used. Replicas may hold higher ones, from states that an accepted loss has dropped. Such a
   * loss raises the version, and both numbers rise more slowly than it does.
   */
  int skipLostIds(int next) {
    return Math.max(
        next, Math.toIntExact(version - version % ReplicatedRegister.MAX_LOST_VERSION_COUNT));
  }

  /** Returns false if a member that has not expired is up, or is down and may be only paused. */
  boolean areAllMembersLeaving() {
    return members.stream()
        .allMatch(member -> !member.hasCallerId() || member.state() == MemberState.LEAVING);
  }

  Member getMemberByNodeId(long nodeId) {
    return Objects.requireNonNull(membersByNodeId.get(nodeId));
  }

  ClusterState withTable(List<Assignment> newAssignments, boolean isNowStopping) {
    return isNowStopping == isStopping && newAssignments.equals(assignments)
        ? this
        : new ClusterState(
            version,
            requiredBackups,
            isNowStopping,
            nextCallerId,
            members,
            newAssignments,
            catalog,
            rollbackSource,
            lossEpoch);
  }

  ClusterState withMembers(List<Member> newMembers) {
    return new ClusterState(
        version,
        requiredBackups,
        isStopping,
        nextCallerId,
        newMembers,
        assignments,
        catalog,
        rollbackSource,
        lossEpoch);
  }

  ClusterState withRollbackSource(String source) {
    return new ClusterState(
        version,
        requiredBackups,
        isStopping,
        nextCallerId,
        members,
        assignments,
        catalog,
        source,
        lossEpoch);
  }

  /** Records an accepted loss. No other loss, in any history, may have the same {@code seed}. */
  ClusterState withNewLossEpoch(long seed) {
    return new ClusterState(
        version,
        requiredBackups,
        isStopping,
        nextCallerId,
        members,
        assignments,
        catalog,
        rollbackSource,
        new SplittableRandom(seed).nextLong(1, Long.MAX_VALUE));
  }

  /** Returns whether everything but the version is equal. */
  boolean hasSameContent(ClusterState other) {
    return requiredBackups == other.requiredBackups
        && isStopping == other.isStopping
        && nextCallerId == other.nextCallerId
        && members.equals(other.members)
        && assignments.equals(other.assignments)
        && catalog.equals(other.catalog)
        && rollbackSource.equals(other.rollbackSource)
        && lossEpoch == other.lossEpoch;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof ClusterState other
        && version == other.version
        && hasSameContent(other);
  }

  @Override
  public int hashCode() {
    return Objects.hash(version, nextCallerId);
  }

  @Override
  public String toString() {
    return "ClusterState[version=%d, isStopping=%b, members=%s, assignments=%s]"
        .formatted(version, isStopping, members, assignments);
  }
}

package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.Placement;
import io.stategrid.internal.cluster.Placement.Owner;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members are owners, and their order in the ring of hosts.
 *
 * <p>An absent owner keeps its position for {@code rebuild_delay}, so that a restart copies no
 * replica. A successor inherits the position, so that only the lost replicas are copied.
 */
final class OwnerRoster {
  /**
   * The next owners.
   *
   * @param successorIds the node id that has replaced each former owner's, if one has
   */
  record Result(List<Owner> owners, Map<Long, Long> successorIds) {}

  private final FailureDetector detector;
  private final int ownersPerHost;
  private final long rebuildDelayNs;

  /** An absence ends only when the owner is back in all its sets, which covers a crash loop. */
  private final Map<Long, Long> absenceStartsNs = new HashMap<>();

  OwnerRoster(FailureDetector detector, int ownersPerHost, long rebuildDelayNs) {
    this.detector = detector;
    this.ownersPerHost = ownersPerHost;
    this.rebuildDelayNs = rebuildDelayNs;
  }

  /** Returns the owners that follow those of {@code previous}. */
  Result planOwners(Placement previous, ClusterState state, List<Voter> voters) {
    List<Owner> owners = new ArrayList<>();
    for (Owner owner : previous.owners()) {
      Member member = state.findMemberByNodeId(owner.nodeId());
      Owner current = member == null ? owner : Owner.of(member);
      if (countOnHost(owners, current.hostName()) < ownersPerHost) {
        owners.add(current);
      }
    }
    List<Member> candidates = findCandidates(owners, state, voters);
    Set<Long> incompleteNodeIds = findIncompleteNodeIds(previous, state);
    Map<Long, Long> successorIds = new HashMap<>();
    for (Owner owner : List.copyOf(owners)) {
      Member member = state.findMemberByNodeId(owner.nodeId());
      if (!updateAbsence(owner, member, incompleteNodeIds.contains(owner.nodeId()))) {
        continue;
      }
      boolean isOverdue = isOverdue(owner, member);
      Member successor = findSuccessor(owner, isOverdue, owners, candidates);
      if (successor != null) {
        candidates.remove(successor);
        owners.set(owners.indexOf(owner), Owner.of(successor));
        successorIds.put(owner.nodeId(), successor.nodeId());
      } else if (isOverdue && canOthersReplace(owner, owners, state)) {
        owners.remove(owner);
      }
    }
    for (Member candidate : candidates) {
      if (countOnHost(owners, candidate.hostName()) < ownersPerHost) {
        owners.add(findRingIndex(owners, candidate, state), Owner.of(candidate));
      }
    }
    absenceStartsNs.keySet().retainAll(owners.stream().map(Owner::nodeId).toList());
    return new Result(owners, successorIds);
  }

  /** Returns whether {@code owner} cannot hold its replicas now, and times that. */
  private boolean updateAbsence(Owner owner, @Nullable Member member, boolean isIncomplete) {
    boolean isAbsent =
        member == null
            || !Roles.canHoldReplicas(member, detector)
            || (isIncomplete && Roles.hasImpairedHost(member, detector));
    if (isAbsent) {
      absenceStartsNs.putIfAbsent(owner.nodeId(), detector.getTimeNs());
    } else if (!isIncomplete) {
      absenceStartsNs.remove(owner.nodeId());
    }
    return isAbsent;
  }

  private boolean isOverdue(Owner owner, @Nullable Member member) {
    long nowNs = detector.getTimeNs();
    return (member != null && !member.ownPartitions())
        || nowNs - absenceStartsNs.getOrDefault(owner.nodeId(), nowNs) >= rebuildDelayNs;
  }

  /**
   * A member at the owner's address, or on its moved directory, shows that the owner will not
   * return. A new host must load replicas anyway, so it loads the missing ones.
   */
  private @Nullable Member findSuccessor(
      Owner owner, boolean isOverdue, List<Owner> owners, List<Member> candidates) {
    Predicate<Member> isOnSameHost = member -> member.hostName().equals(owner.hostName());
    Predicate<Member> isOnNewHost = member -> countOnHost(owners, member.hostName()) == 0;
    for (Member member : candidates) {
      if ((member.address().equals(owner.address()) || member.formerNodeId() == owner.nodeId())
          && isOnSameHost.or(isOnNewHost).test(member)) {
        return member;
      }
    }
    boolean hasSibling = candidates.stream().anyMatch(isOnSameHost);
    if (hasSibling ? !isOverdue : countOnHost(owners, owner.hostName()) > 1) {
      return null;
    }
    return candidates.stream()
        .filter(hasSibling ? isOnSameHost : isOnNewHost)
        .findFirst()
        .orElse(null);
  }

  /** While every host holds every partition, giving up a position would restore no backup. */
  private static boolean canOthersReplace(Owner owner, List<Owner> owners, ClusterState state) {
    return countOnHost(owners, owner.hostName()) > 1
        || owners.stream().map(Owner::hostName).distinct().count() > state.getMaxReplicaCount();
  }

  /** Returns the members that could become owners: holders of replicas first, and voters last. */
  private List<Member> findCandidates(List<Owner> owners, ClusterState state, List<Voter> voters) {
    Long2LongCounterMap scores = new Long2LongCounterMap(0);
    for (Assignment assignment : state.getAssignments()) {
      assignment.getAllReplicas().forEach(replica -> scores.addAndGet(replica.nodeId(), 2));
    }
    voters.forEach(voter -> scores.decrementAndGet(voter.nodeId()));
    Set<Long> ownerNodeIds = new HashSet<>();
    owners.forEach(owner -> ownerNodeIds.add(owner.nodeId()));
    List<Member> candidates = new ArrayList<>();
    for (Member member : state.getMembers()) {
      if (!ownerNodeIds.contains(member.nodeId())
          && Roles.canHoldReplicas(member, detector)
          && !Roles.hasImpairedHost(member, detector)) {
        candidates.add(member);
      }
    }
    candidates.sort(Comparator.comparingLong(member -> -scores.get(member.nodeId())));
    return candidates;
  }

  /** Returns the owners that are missing from the active set of one of their partitions. */
  private static Set<Long> findIncompleteNodeIds(Placement placement, ClusterState state) {
    Set<Long> nodeIds = new HashSet<>();
    for (int partitionId = 0; partitionId < state.getAssignments().size(); partitionId++) {
      ReplicaSet active = state.getAssignments().get(partitionId).active();
      for (Long nodeId : placement.getNodeIds(partitionId)) {
        Member member = state.findMemberByNodeId(nodeId);
        if (active == null || member == null || !active.hasMember(member.memberId())) {
          nodeIds.add(nodeId);
        }
      }
    }
    return nodeIds;
  }

  /** Hosts with adjacent instance ids are nearly always neighbours for the transport. */
  private static int findRingIndex(List<Owner> owners, Member added, ClusterState state) {
    for (int index = owners.size() - 1; index >= 0; index--) {
      if (owners.get(index).hostName().equals(added.hostName())) {
        return index + 1;
      }
    }
    for (int index = 0; index < owners.size(); index++) {
      Member member = state.findMemberByNodeId(owners.get(index).nodeId());
      if (member != null && member.hostInstanceId() > added.hostInstanceId()) {
        return index;
      }
    }
    return owners.size();
  }

  private static int countOnHost(List<Owner> owners, String hostName) {
    int count = 0;
    for (Owner owner : owners) {
      count += owner.hostName().equals(hostName) ? 1 : 0;
    }
    return count;
  }
}

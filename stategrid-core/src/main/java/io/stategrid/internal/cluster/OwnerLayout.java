package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * Everything that the target placement depends on, apart from where the replicas are now.
 *
 * @param ownersByHost the node ids of each host's owners. The hosts form a ring in the order of
 *     their instance ids, in which adjacent hosts are nearly always neighbours for the transport.
 * @param cutLinks pairs of running owners that cannot reach each other
 */
record OwnerLayout(List<List<Long>> ownersByHost, Set<Link> cutLinks) {

  /** An unordered pair of node ids. */
  record Link(long lowNodeId, long highNodeId) {
    static Link between(long nodeId, long otherNodeId) {
      return new Link(Math.min(nodeId, otherNodeId), Math.max(nodeId, otherNodeId));
    }
  }

  /**
   * Chooses each host's owners: those that hold the most replicas, so the role is sticky. A further
   * one should write no copy, which a sibling would have to import, and then should have no vote.
   */
  static List<List<Long>> chooseOwners(
      ClusterState state, List<Voter> voters, FailureDetector detector, int ownersPerHost) {
    Long2LongHashMap scores = new Long2LongHashMap(0);
    for (Assignment assignment : state.assignments()) {
      for (ReplicaId replica : assignment.getAllReplicas()) {
        scores.put(replica.nodeId(), scores.get(replica.nodeId()) + 2);
      }
    }
    boolean isAssigned = !scores.isEmpty();
    for (Member member : state.members()) {
      if (isAssigned
          && scores.get(member.nodeId()) == 0
          && detector.isWritingCopy(member.memberId())) {
        scores.put(member.nodeId(), -2);
      }
    }
    voters.forEach(voter -> scores.put(voter.nodeId(), scores.get(voter.nodeId()) - 1));
    Map<String, List<Member>> membersByHost = new LinkedHashMap<>();
    for (Member member : state.members()) {
      if (mayOwn(member, detector)
          && !detector.isReplaceable(member.memberId())
          && (member.isRunning() || scores.get(member.nodeId()) > 0)) {
        membersByHost.computeIfAbsent(member.hostName(), _ -> new ArrayList<>()).add(member);
      }
    }
    List<List<Member>> hosts = new ArrayList<>(membersByHost.values());
    for (List<Member> members : hosts) {
      members.sort(Comparator.comparingLong(member -> -scores.get(member.nodeId())));
      members.subList(Math.min(ownersPerHost, members.size()), members.size()).clear();
    }
    // A host's owners may have different instance ids, and a move must not reorder the ring.
    hosts.sort(
        Comparator.comparingLong(
            members -> members.stream().mapToLong(Member::hostInstanceId).min().orElseThrow()));
    return hosts.stream()
        .map(members -> members.stream().map(Member::nodeId).sorted().toList())
        .toList();
  }

  /** Returns whether {@code member} may hold replicas as soon as it answers. */
  static boolean mayOwn(Member member, FailureDetector detector) {
    long memberId = member.memberId();
    return member.ownPartitions()
        && member.hasCallerId()
        && member.state() != MemberState.LEAVING
        && detector.getLeaveDurationNs(memberId) < 0
        && !detector.isImpaired(memberId);
  }

  /**
   * Returns, for each owner, its node id followed by those of its backups. Every host's first owner
   * precedes any second one, so that few partitions still spread over all hosts.
   */
  List<List<Long>> createReplicaGroups(int backupCount) {
    List<List<Long>> groups = new ArrayList<>();
    int hostCount = ownersByHost.size();
    int maxOwnerCount = ownersByHost.stream().mapToInt(List::size).max().orElse(0);
    for (int ownerIndex = 0; ownerIndex < maxOwnerCount; ownerIndex++) {
      for (int hostIndex = 0; hostIndex < hostCount; hostIndex++) {
        List<Long> owners = ownersByHost.get(hostIndex);
        if (ownerIndex >= owners.size()) {
          continue;
        }
        long primary = owners.get(ownerIndex);
        List<Long> group = new ArrayList<>(List.of(primary));
        List<Long> unreachable = new ArrayList<>();
        for (int step = 1; step < hostCount && group.size() <= backupCount; step++) {
          List<Long> next = ownersByHost.get((hostIndex + step) % hostCount);
          long backup = next.get(ownerIndex % next.size());
          (cutLinks.contains(Link.between(primary, backup)) ? unreachable : group).add(backup);
        }
        group.addAll(unreachable);
        groups.add(List.copyOf(group.subList(0, backupCount + 1)));
      }
    }
    return groups;
  }
}

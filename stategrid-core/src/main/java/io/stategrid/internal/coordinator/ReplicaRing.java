package io.stategrid.internal.coordinator;

import io.stategrid.internal.cluster.Availability;
import io.stategrid.internal.cluster.Placement.Owner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gives all partitions of an owner the same backups, the owners of the next hosts, so that their
 * entries share packets.
 *
 * @param owners in the order of the ring
 * @param cutLinks pairs of running owners that cannot reach each other
 */
record ReplicaRing(List<Owner> owners, Set<Link> cutLinks) {
  /** An unordered pair of node ids. */
  record Link(long lowNodeId, long highNodeId) {
    static Link between(long nodeId, long otherNodeId) {
      return new Link(Math.min(nodeId, otherNodeId), Math.max(nodeId, otherNodeId));
    }
  }

  /**
   * Returns, for each owner, its node id followed by those of its backups; or an empty list if
   * there are too few hosts for {@code requiredBackups}. Every host's first owner precedes any
   * second one, so that few partitions still spread over all hosts.
   */
  List<List<Long>> createReplicaGroups(int requiredBackups) {
    Map<String, List<Long>> nodeIdsByHost = new LinkedHashMap<>();
    for (Owner owner : owners) {
      nodeIdsByHost.computeIfAbsent(owner.hostName(), _ -> new ArrayList<>()).add(owner.nodeId());
    }
    List<List<Long>> hosts = List.copyOf(nodeIdsByHost.values());
    int backupCount = Availability.getTargetBackupCount(requiredBackups, hosts.size());
    List<List<Long>> groups = new ArrayList<>();
    for (int ownerIndex = 0;
        backupCount >= requiredBackups && groups.size() < owners.size();
        ownerIndex++) {
      for (int hostIndex = 0; hostIndex < hosts.size(); hostIndex++) {
        if (ownerIndex < hosts.get(hostIndex).size()) {
          groups.add(createGroup(hosts, hostIndex, ownerIndex, backupCount));
        }
      }
    }
    return groups;
  }

  private List<Long> createGroup(
      List<List<Long>> hosts, int hostIndex, int ownerIndex, int backupCount) {
    long primary = hosts.get(hostIndex).get(ownerIndex);
    List<Long> group = new ArrayList<>(List.of(primary));
    List<Long> unreachable = new ArrayList<>();
    for (int step = 1; step < hosts.size() && group.size() <= backupCount; step++) {
      List<Long> next = hosts.get((hostIndex + step) % hosts.size());
      long backup = next.get(ownerIndex % next.size());
      (cutLinks.contains(Link.between(primary, backup)) ? unreachable : group).add(backup);
    }
    group.addAll(unreachable);
    return List.copyOf(group.subList(0, backupCount + 1));
  }
}

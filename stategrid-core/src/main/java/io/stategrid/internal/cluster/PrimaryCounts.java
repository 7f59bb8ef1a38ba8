package io.stategrid.internal.cluster;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** Counts each node's primary roles, so that one plan spreads new ones over the candidates. */
final class PrimaryCounts {
  private final Long2LongHashMap countsByNodeId = new Long2LongHashMap(0);

  /** Starts with the primaries of the newest sets of {@code assignments}. */
  PrimaryCounts(List<Assignment> assignments) {
    for (Assignment assignment : assignments) {
      ReplicaSet newest = assignment.getNewest();
      if (newest != null) {
        addRole(newest.primary().nodeId());
      }
    }
  }

  long getCount(long nodeId) {
    return countsByNodeId.get(nodeId);
  }

  void addRole(long nodeId) {
    countsByNodeId.put(nodeId, getCount(nodeId) + 1);
  }
}

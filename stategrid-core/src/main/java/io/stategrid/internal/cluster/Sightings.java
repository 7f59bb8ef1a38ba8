package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.NodeLocation;
import io.stategrid.internal.consensus.Proposal;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The processes that have contacted this one lately, while there was no coordinator. Through the
 * seeds' sightings, voters whose addresses have changed find each other, and an operator finds
 * every member.
 */
final class Sightings {
  private static final long RETENTION_NS = 5_000_000_000L;
  private static final int MAX_COUNT = 4096;

  /** The oldest comes first. */
  private final SequencedMap<NodeLocation, Long> timesNs = new LinkedHashMap<>();

  /**
   * The sightings that call themselves voters, which this member's state may be too old to show.
   */
  private final Set<NodeLocation> markedVoters = new HashSet<>();

  void addSighting(NodeLocation location, long nowNs) {
    timesNs.putLast(location, nowNs);
    if (timesNs.size() > MAX_COUNT) {
      timesNs.pollFirstEntry();
    }
  }

  void markVoter(NodeLocation location) {
    markedVoters.add(location);
    markedVoters.retainAll(timesNs.keySet());
  }

  /** Returns the recent sightings, oldest first. */
  List<NodeLocation> listNodes(long nowNs) {
    timesNs.values().removeIf(timeNs -> nowNs - timeNs > RETENTION_NS);
    return List.copyOf(timesNs.keySet());
  }

  /** Returns the sightings, oldest first, of the marked voters and those of {@code proposal}. */
  List<NodeLocation> listVoters(@Nullable Proposal proposal, long nowNs) {
    return proposal == null || timesNs.isEmpty()
        ? List.of()
        : listNodes(nowNs).stream()
            .filter(node ->
                markedVoters.contains(node)
                    || proposal.hasNode(node.nodeId())
                    || proposal.hasNode(node.formerNodeId()))
            .toList();
  }
}

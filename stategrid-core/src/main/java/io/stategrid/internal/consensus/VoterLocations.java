package io.stategrid.internal.consensus;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/** Where requests must go: to each voter's current address, and to its moved directory. */
final class VoterLocations {
  private final Long2ObjectHashMap<NodeLocation> locationsByNodeId = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<NodeLocation> locationsByFormerId = new Long2ObjectHashMap<>();

  /** Keeps {@code location} if it concerns a voter of {@code proposal}. */
  void observeNode(NodeLocation location, Proposal proposal) {
    Voter witness = proposal.witness();
    if (proposal.hasNode(location.nodeId())
        || (witness != null && witness.nodeId() == location.nodeId())) {
      locationsByNodeId.put(location.nodeId(), location);
    }
    if (!locationsByFormerId.isEmpty()) {
      locationsByFormerId.values().removeIf(moved -> moved.nodeId() == location.nodeId());
    }
    if (proposal.hasNode(location.formerNodeId())) {
      locationsByFormerId.put(location.formerNodeId(), location);
    }
  }

  /** Returns every node that may reply for a voter of {@code proposal}. */
  List<NodeLocation> listReceivers(Proposal proposal, long ownFormerNodeId) {
    List<NodeLocation> receivers = new ArrayList<>();
    boolean hasMovedVoter = proposal.hasNode(ownFormerNodeId);
    for (Voter voter : proposal.getAllVoters()) {
      receivers.add(getLocation(voter));
      NodeLocation moved = locationsByFormerId.get(voter.nodeId());
      if (moved != null && !proposal.hasNode(moved.nodeId())) {
        receivers.add(moved);
      }
      hasMovedVoter |= moved != null;
    }
    Voter witness = proposal.witness();
    if (hasMovedVoter && witness != null && !proposal.hasNode(witness.nodeId())) {
      receivers.add(getLocation(witness));
    }
    return receivers;
  }

  private NodeLocation getLocation(Voter voter) {
    NodeLocation observed = locationsByNodeId.get(voter.nodeId());
    return observed != null ? observed : new NodeLocation(voter.nodeId(), 0, voter.address());
  }
}

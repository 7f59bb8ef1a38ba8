package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads the voter state of format version 1, which has no {@link NodeIdentity}. */
final class ClusterStateMigration {
  private final byte[] savedValue;
  private final Proposal accepted;

  ClusterStateMigration(byte[] savedValue) {
    this.savedValue = savedValue;
    accepted = ReplicatedRegister.readAccepted(savedValue);
  }

  /**
   * Returns the recorded address of {@code nodeId}; for a member that had left, none that is valid.
   */
  InetSocketAddress getAddress(long nodeId) {
    List<Voter> nodes = new ArrayList<>();
    if (!accepted.voters().isEmpty()) {
      ClusterRecord.decode(accepted).state().members().forEach(each -> nodes.add(each.toVoter()));
    }
    nodes.addAll(accepted.getAllVoters());
    return nodes.stream()
        .filter(node -> node.nodeId() == nodeId)
        .map(Voter::address)
        .findFirst()
        .orElse(new InetSocketAddress(0));
  }

  /**
   * Returns the voter state to continue with. In version 1, members that closed one by one left a
   * single voter, which no longer restarts alone. The holders of the replicas, which a restart
   * needs anyway, become its fellow voters. They refuse their vote if they know a later state.
   */
  byte[] getVoterState() {
    if (!accepted.hasSoleVoter()) {
      return savedValue;
    }
    ClusterState state = ClusterRecord.decode(accepted).state();
    Set<Voter> voters = new LinkedHashSet<>(accepted.voters());
    for (Assignment assignment : state.assignments()) {
      for (ReplicaId replica : assignment.getSetReplicas()) {
        if (!accepted.hasNode(replica.nodeId())) {
          voters.add(state.getMemberByNodeId(replica.nodeId()).toVoter());
        }
      }
    }
    return ReplicatedRegister.replaceVoters(savedValue, List.copyOf(voters));
  }
}

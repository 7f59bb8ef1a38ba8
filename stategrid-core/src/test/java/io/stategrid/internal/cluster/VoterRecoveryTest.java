package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VoterRecoveryTest {
  @Test
  void lastPossibleRecoveryIsAnnouncedAndTheNextIsRefused() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    applyRecoveries(cluster, 1_022);

    restartWithoutQuorum(cluster);
    String description = cluster.recoverVoters(cluster.seeds);
    assertTrue(description.contains("no further recovery"), description);
    cluster.startAll();

    restartWithoutQuorum(cluster);
    String refusal =
        assertThrows(GridException.class, () -> cluster.recoverVoters(cluster.seeds)).getMessage();
    assertTrue(refusal.contains("epochs would overflow"), refusal);

    cluster.startAll();
    assertEquals(3, cluster.getVoters().size());
  }

  private static void restartWithoutQuorum(FakeCluster cluster) {
    cluster.processes.forEach(Node::kill);
    cluster.processes.subList(0, 2).forEach(Node::start);
    cluster.runFor(2_000);
  }

  /** Applies one recovery that skips as many versions as {@code recoveryCount} would. */
  private static void applyRecoveries(FakeCluster cluster, int recoveryCount) {
    restartWithoutQuorum(cluster);
    List<ClusterAgent> agents = cluster.getRunning().stream().map(node -> node.agent).toList();
    RecoveryOrder order =
        new VoterRecovery(agents.stream().map(ClusterAgent::createRecoveryReport).toList())
            .createOrder(List.of());
    Proposal planned = order.proposal();
    Ballot ballot = planned.ballot();
    for (int count = 1; count < recoveryCount; count++) {
      ballot = ReplicatedRegister.createBallotAfterLoss(ballot, ballot.term());
    }
    Proposal proposal = new Proposal(ballot, planned.voters(), List.of(), planned.value());
    for (ClusterAgent agent : agents) {
      agent.applyRecoveryOrder(new RecoveryOrder(order.memberIds(), order.baseBallot(), proposal));
    }
    cluster.runFor(1_000);
    cluster.startAll();
  }
}

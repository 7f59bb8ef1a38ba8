package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.GridConfig;
import io.stategrid.internal.catalog.Declarations;
import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The remaining cases of bugs in a leave and in a full restart. */
final class OpenRestartIssuesTest {
  @Test
  @ExpectedToFail(
      value = "Bug 251: a leave ends after 1 s without a majority of the voters.",
      withExceptions = AssertionFailedError.class)
  void pauseOfBothOtherVotersDoesNotEndHandover() {
    FakeCluster cluster = FakeCluster.startCluster(3, 1);
    Node leaver = cluster.processes.getFirst();
    for (Node other : cluster.processes.subList(1, 3)) {
      other.pauseEndMs = (int) (cluster.getTimeNs() / 1_000_000) + 2_000;
    }
    leaver.agent.requestLeave();
    cluster.waitUntil(() -> leaver.agent == null, 60_000);

    assertEquals(0, cluster.countReplicas(leaver));
  }

  @Test
  @ExpectedToFail(
      value = "Bug 258: until an owner is proposed, a sealed log counts as unproven.",
      withExceptions = AssertionFailedError.class)
  void statusReportsNoLossWhileUpgradeAwaitsAbsentOwner() {
    CatalogFixture fixture = new CatalogFixture(1, 4, registerVersion(1));
    FakeCluster cluster = fixture.cluster;
    cluster.startAll();
    List<Node> started = cluster.getVoters();
    fixture.stopCluster();
    fixture.setDeclarations(registerVersion(2));
    started.forEach(Node::start);
    long stoppedVersion = cluster.getState().version();

    cluster.waitUntil(
        () -> {
          ClusterState state = cluster.getState();
          for (Assignment assignment : state.assignments()) {
            String loss = Availability.describePossibleLoss(state, assignment);
            boolean haveAllJoined =
                state.version() > stoppedVersion
                    && started.stream().allMatch(node -> state.findMember(node.memberId) != null);
            assertFalse(haveAllJoined && loss != null, loss);
          }
          return cluster.isServing();
        },
        15_000);
  }

  private static Consumer<GridConfig.Builder> registerVersion(int version) {
    return builder -> builder.addProcessor(Declarations.createProcessor("book", version));
  }
}

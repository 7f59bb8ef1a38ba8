package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.MemberProblem;
import io.stategrid.Outcome;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.testkit.simulation.CounterCluster.Ending;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpdateTimeoutProblemTest {
  private boolean dropsResults = true;

  @Test
  void memberReportsProblemWhileItsUpdatesKeepTimingOut() {
    CounterCluster grid =
        new CounterCluster(1, 4, builder -> builder.setUpdateTimeout(Duration.ofMillis(800)));
    SimulatedProcess caller = grid.getNonReplicas().getFirst();
    Node node = caller.getNode();
    caller.interceptMessages((sourceId, buffer, offset, length) -> {
      if (!dropsResults || buffer.getByte(offset) != MessageType.RESULTS) {
        node.onMessage(sourceId, buffer, offset, length);
      }
    });
    for (int count = 0; count < 3; count++) {
      assertEquals(List.of(), node.getStatistics().problems());
      assertEquals(
          Outcome.UNKNOWN, grid.cluster.awaitResult(grid.submit(caller, Ending.RETURN)).outcome());
    }
    String message =
        "its updates to 1 partitions keep ending without a result after update_timeout=800ms, first"
            + " partitionId="
            + grid.getPartition().partitionId();
    assertEquals(
        List.of(MemberProblem.createFailure(MemberProblem.Kind.UPDATES_TIME_OUT, message)),
        node.getStatistics().problems());

    dropsResults = false;
    grid.assertIncrementReturns(caller, 4);
    assertEquals(List.of(), node.getStatistics().problems());
  }
}

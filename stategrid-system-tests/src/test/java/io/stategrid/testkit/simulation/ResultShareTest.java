package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.ResultRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A primary divides its budget of send windows by its callers' recent use. */
class ResultShareTest {
  private static final int SHARE_OFFSET = Byte.BYTES + Integer.BYTES + Long.BYTES;

  private final Map<SimulatedProcess, Integer> lastShares = new HashMap<>();

  @Test
  void sharesFollowTheCallersLoad() {
    try (CounterCluster grid = new CounterCluster(5)) {
      SimulatedProcess first = grid.getNonReplicas().getFirst();
      SimulatedProcess second = grid.getNonReplicas().getLast();
      recordShares(first);
      recordShares(second);

      grid.assertAppliedInOrder(grid.submitIncrements(first, 200), 1);
      grid.assertIncrementReturns(second, 201);
      assertEquals(ResultRecord.WHOLE_SHARE, lastShares.get(first));
      assertTrue(lastShares.get(second) < 10, lastShares::toString);

      grid.cluster.runFor(Duration.ofSeconds(1));
      grid.assertIncrementReturns(second, 202);
      assertEquals(ResultRecord.WHOLE_SHARE, lastShares.get(second));
    }
  }

  private void recordShares(SimulatedProcess caller) {
    caller.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) == MessageType.RESULTS) {
        lastShares.put(caller, Byte.toUnsignedInt(buffer.getByte(offset + SHARE_OFFSET)));
      }
      caller.getNode().onMessage(sourceId, buffer, offset, length);
    });
  }
}

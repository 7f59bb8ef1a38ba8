package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateFrameTest {
  private static final long[] ROW_KEYS = {
    1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 10, 10, 11, 12, 13, 14, 15
  };
  private static final String PADDING = "x".repeat(400);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void frameAfterPartialRetransmissionLeavesEveryRowIntact(int deliveredFrameIndex) {
    try (CounterCluster grid = new CounterCluster(4)) {
      grid.cluster.runFor(Duration.ofSeconds(1)); // A new primary does not conflate.
      SimulatedProcess reader = grid.getNonReplicas().getFirst();
      FrameDelayer delayer = new FrameDelayer(reader.getNode(), deliveredFrameIndex);
      reader.interceptMessages(delayer);
      for (long key : ROW_KEYS) {
        grid.submitWrite(grid.getPrimary(), key, new CounterCluster.Counter(key, PADDING));
      }
      grid.cluster.runUntil(delayer::isHoldingFrame, CounterCluster.TIMEOUT);
      reader
          .getNode()
          .getListenerAgent()
          .subscribe(CounterCluster.COUNTERS, OptionalLong.empty(), 1 << 20);
      grid.cluster.runUntil(delayer::hasDeliveredLaterFrame, CounterCluster.TIMEOUT);

      delayer.deliverHeldFrame();
      reader.interceptMessages(reader.getNode());
      grid.cluster.runFor(Duration.ofSeconds(1));

      assertTrue(CounterCluster.getStatistic(grid.getPrimary(), "writes_conflated") > 0);
      for (long key : ROW_KEYS) {
        Row<CounterCluster.Counter> row = CounterCluster.COUNTERS.newRow().setKey(key);
        assertEquals(ReadStatus.PRESENT, reader.getClient().tryRead(CounterCluster.KEY, row));
        assertEquals(new CounterCluster.Counter(key, PADDING), row.get());
      }
    }
  }
}

package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.stategrid.ChangeListener;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConflationTest {
  private static final int BURST_LENGTH = 20;

  private final List<Long> changedValues = new ArrayList<>();
  private final ChangeListener<CounterCluster.Counter> listener =
      new ChangeListener<>() {
        @Override
        public void onSnapshotRow(long routingKey, Row<CounterCluster.Counter> row) {
          fail("the table was empty");
        }

        @Override
        public void onChange(long routingKey, Row<CounterCluster.Counter> row) {
          changedValues.add(row.get().value());
        }

        @Override
        public void onOverflow(int partitionId) {
          fail("partitionId=" + partitionId + " overflowed");
        }
      };

  @Test
  void framesOmitReplacedWritesOnlyWhileNobodySubscribes() {
    try (CounterCluster grid = new CounterCluster(4)) {
      Subscription<CounterCluster.Counter> subscription = subscribe(grid);
      assertEquals(0, runBurst(grid, 1));
      assertEveryChangeArrives(grid, subscription);

      subscription.close();
      grid.cluster.runFor(Duration.ofSeconds(3));
      assertTrue(runBurst(grid, BURST_LENGTH + 1) > 0);
    }
  }

  @Test
  void subscriberWhoseAnnouncementsAreLostFetchesEveryChange() {
    try (CounterCluster grid = new CounterCluster(4)) {
      Node primary = grid.getPrimary().getNode();
      grid.getPrimary()
          .interceptMessages((sourceId, buffer, offset, length) -> {
            if (buffer.getByte(offset) != MessageType.EVERY_CHANGE) {
              primary.onMessage(sourceId, buffer, offset, length);
            }
          });
      Subscription<CounterCluster.Counter> subscription = subscribe(grid);
      assertTrue(runBurst(grid, 1) > 0);
      assertEveryChangeArrives(grid, subscription);
    }
  }

  private Subscription<CounterCluster.Counter> subscribe(CounterCluster grid) {
    Subscription<CounterCluster.Counter> subscription =
        grid.getNonReplicas()
            .getFirst()
            .getNode()
            .getListenerAgent()
            .subscribe(CounterCluster.COUNTERS, OptionalLong.of(CounterCluster.KEY), 1 << 20);
    grid.cluster.runFor(Duration.ofSeconds(3));
    subscription.poll(listener);
    return subscription;
  }

  /** Increments the counter several times at once, and returns the number of omitted writes. */
  private static long runBurst(CounterCluster grid, long firstValue) {
    long previousCount = CounterCluster.getStatistic(grid.getPrimary(), "writes_conflated");
    grid.assertAppliedInOrder(grid.submitIncrements(grid.getPrimary(), BURST_LENGTH), firstValue);
    grid.assertEveryCopyHolds(firstValue + BURST_LENGTH - 1);
    return CounterCluster.getStatistic(grid.getPrimary(), "writes_conflated") - previousCount;
  }

  private void assertEveryChangeArrives(
      CounterCluster grid, Subscription<CounterCluster.Counter> subscription) {
    grid.cluster.runFor(Duration.ofMillis(20));
    subscription.poll(listener);
    assertEquals(LongStream.rangeClosed(1, BURST_LENGTH).boxed().toList(), changedValues);
  }
}

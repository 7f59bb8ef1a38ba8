package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.ChangeListener;
import io.stategrid.Row;
import io.stategrid.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Records the events of a subscription to the table of a {@link CounterCluster}. */
final class CounterListener implements ChangeListener<CounterCluster.Counter> {
  final List<Long> snapshotValues = new ArrayList<>();
  final List<Long> changedValues = new ArrayList<>();
  int overflowCount;

  /** Subscribes to the counter's routing key, and waits for the snapshot. */
  Subscription<CounterCluster.Counter> subscribe(CounterCluster grid, SimulatedProcess process) {
    Subscription<CounterCluster.Counter> subscription =
        process
            .getNode()
            .getListenerAgent()
            .subscribe(
                CounterCluster.COUNTERS,
                OptionalLong.of(CounterCluster.KEY),
                Subscription.MIN_BUFFER_SIZE);
    pollFor(grid, subscription, Duration.ofMillis(100));
    assertTrue(subscription.hasAllSnapshots());
    return subscription;
  }

  /** Runs the cluster, and polls every millisecond. */
  void pollFor(
      CounterCluster grid, Subscription<CounterCluster.Counter> subscription, Duration duration) {
    for (long count = duration.toMillis(); count > 0; count--) {
      grid.cluster.runFor(Duration.ofMillis(1));
      subscription.poll(this);
    }
  }

  @Override
  public void onSnapshotRow(long routingKey, Row<CounterCluster.Counter> row) {
    snapshotValues.add(row.get().value());
  }

  @Override
  public void onChange(long routingKey, Row<CounterCluster.Counter> row) {
    changedValues.add(row.get().value());
  }

  @Override
  public void onOverflow(int partitionId) {
    overflowCount++;
  }
}

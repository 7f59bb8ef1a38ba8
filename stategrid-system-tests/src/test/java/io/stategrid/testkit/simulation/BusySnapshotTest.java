package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Subscription;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusySnapshotTest {
  /** The writes of one release delay exceed the old versions that a copy keeps. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void snapshotOfOneRowArrivesOnceItsVersionIsReleased(long seed) {
    try (CounterCluster grid =
        new CounterCluster(seed, 4, builder -> builder.setReleaseDelay(Duration.ofMillis(100)))) {
      SimulatedProcess writer = grid.getPrimary();
      CounterCluster.Counter largeRow = new CounterCluster.Counter(-1, "x".repeat(4000));
      writer.startThread(() -> {
        var _ = grid.submit(writer, CounterCluster.Ending.RETURN);
        grid.submitWrite(writer, 2, largeRow);
        return 1_500_000;
      });
      grid.cluster.runFor(Duration.ofMillis(500));
      CounterListener listener = new CounterListener();
      Subscription<CounterCluster.Counter> subscription =
          grid.getNonReplicas()
              .getFirst()
              .getNode()
              .getListenerAgent()
              .subscribe(CounterCluster.COUNTERS, OptionalLong.empty(), 1 << 20);

      listener.pollFor(grid, subscription, Duration.ofSeconds(1));

      assertTrue(subscription.hasAllSnapshots());
      assertEquals(0, listener.overflowCount);
      long snapshotValue = Collections.max(listener.snapshotValues);
      List<Long> counts = listener.changedValues.stream().filter(value -> value > 0).toList();
      assertTrue(counts.size() > 100, "changeCount=" + counts.size());
      assertEquals(
          LongStream.rangeClosed(snapshotValue + 1, counts.getLast()).boxed().toList(), counts);
    }
  }
}

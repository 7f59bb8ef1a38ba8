package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.Table;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three hosts on Ethernet, one of which writes 6 MB/s, while the network is congested or lossy. */
class CongestionTest {
  private static final int UPDATES_PER_MS = 3;
  private static final int VALUE_LENGTH = 2000;

  @SuppressWarnings("ArrayRecordComponent")
  public record Value(byte[] bytes) {}

  private static final Table<Value> VALUES = Table.of("values", Value.class);
  private static final Processor<Value, Value> PUT =
      Processor.of(
          "put",
          1,
          Value.class,
          Value.class,
          (context, arguments, _) -> context.getRow(VALUES, 1).set(arguments.get()));

  @AutoClose
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, (_, builder) -> builder.addTable(VALUES).addProcessor(PUT).setPartitionCount(12));

  private final SplittableRandom random = new SplittableRandom(1);
  private int inFlightCount;
  private int appliedCount;
  private int failedCount;

  @ParameterizedTest
  @ValueSource(ints = {10, 40})
  void usesACongestedLinkWithoutAFailoverAndThenReturnsToTheFullRate(int megabitsPerSecond) {
    startCluster();
    int epochSum = sumEpochs();
    cluster.getNetwork().setBandwidth(new Bandwidth(megabitsPerSecond * 1_000_000L, 128 << 10));
    int congestedCount = runLoad(2000);
    long overflowCount = cluster.getNetwork().getOverflowCount();
    cluster.getNetwork().setBandwidth(Bandwidth.UNLIMITED);
    runLoad(500);

    assertTrue(overflowCount > 0);
    assertEquals(200 * UPDATES_PER_MS, runLoad(200), 30);
    assertEquals(0, failedCount);
    assertEquals(epochSum, sumEpochs());
    // A port carries a third of the requests, and two thirds of the appends and of the frames.
    // Headers, the first lost window and the updates still in flight take part of that.
    int maxCount = 2 * megabitsPerSecond * 125_000 / (VALUE_LENGTH * 5 / 3);
    assertTrue(congestedCount > maxCount / 4, congestedCount + " of " + maxCount);
  }

  @Test
  void keepsTheFullRateAtFivePercentRandomLoss() {
    startCluster();
    cluster.getNetwork().setConditions(new NetworkConditions(30_000, 20_000, 0.05, 0, 0, 0));

    assertEquals(1000 * UPDATES_PER_MS, runLoad(1000), 30);
    assertEquals(0, failedCount);
  }

  private void startCluster() {
    cluster.getNetwork().setMtu(1500);
    IntStream.range(0, 3).forEach(_ -> cluster.addHost(1));
    cluster.startAll();
    runLoad(200);
  }

  /** Offers the load as far as the caller admits it, and returns how many updates were applied. */
  private int runLoad(int durationMs) {
    SimulatedClient client = cluster.getProcesses().getFirst().getClient();
    appliedCount = 0;
    for (int timeMs = 0; timeMs < durationMs; timeMs++) {
      for (int index = 0;
          index < UPDATES_PER_MS && inFlightCount < SimulatedClient.MAX_IN_FLIGHT;
          index++) {
        byte[] bytes = new byte[VALUE_LENGTH];
        random.nextBytes(bytes);
        inFlightCount++;
        var _ =
            client
                .updateAsync(PUT, random.nextInt(500), new Value(bytes))
                .thenAccept(result -> recordOutcome(result.outcome()));
      }
      cluster.runFor(Duration.ofMillis(1));
    }
    return appliedCount;
  }

  private void recordOutcome(Outcome outcome) {
    inFlightCount--;
    appliedCount += outcome == Outcome.APPLIED ? 1 : 0;
    failedCount += outcome == Outcome.APPLIED ? 0 : 1;
  }

  private int sumEpochs() {
    return cluster.getProcesses().getFirst().getClusterStatus().partitions().stream()
        .mapToInt(PartitionInfo::epoch)
        .sum();
  }
}

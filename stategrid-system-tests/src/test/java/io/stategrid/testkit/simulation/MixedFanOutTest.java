package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.FanOut;
import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The members of one host can differ in {@code fan_out}, as during a rolling change. */
class MixedFanOutTest {
  @Test
  void framesOfTwoHopOwnerBesideDirectRelayReachEveryHost() {
    try (SimulatedCluster cluster =
        new SimulatedCluster(
            1,
            (process, config) -> {
              boolean isOwner = process.getHost().getProcesses().getFirst().equals(process);
              boolean hasRelay = process.getHost().getProcesses().size() > 1;
              config
                  .addTable(CounterCluster.COUNTERS)
                  .setOwnPartitions(isOwner)
                  .setFanOut(isOwner && hasRelay ? FanOut.TWO_HOP : FanOut.DIRECT);
            })) {
      cluster.addHost(2);
      IntStream.range(0, 3).forEach(_ -> cluster.addHost(1));
      cluster.startAll();
      cluster.runFor(Duration.ofSeconds(3));

      for (SimulatedProcess process : cluster.getProcesses()) {
        for (long key = 0; key < 50; key++) {
          assertEquals(
              ReadStatus.ABSENT,
              process.getClient().read(key, CounterCluster.newRow()),
              process + " key=" + key);
        }
      }
    }
  }
}

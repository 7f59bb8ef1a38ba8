package io.stategrid.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A late frame needs no repair, and a lost one needs one (I23). */
class FrameReorderingTest {
  @AutoClose
  private final CounterCluster grid =
      new CounterCluster(
          1, 4, builder -> builder.setPartitionCount(1).setDurability(Durability.PROCESS_CRASH));

  private final SimulatedProcess primary = grid.getPrimary();
  private final SimulatedProcess reader = grid.getNonReplicas().getFirst();

  @Test
  void reorderedFramesAreRarelyRepaired() {
    int[] packetCount = {0};
    grid.cluster
        .getNetwork()
        .delayPackets(
            packet ->
                primary.equals(packet.source())
                    && reader.equals(packet.target())
                    && ++packetCount[0] % 20 == 0,
            3_000_000);

    for (int count = 0; count < 2000; count++) {
      var _ = grid.submit(primary, CounterCluster.Ending.RETURN);
      grid.cluster.runFor(Duration.ofNanos(250_000));
    }

    grid.assertIncrementReturns(primary, 2001);
    grid.assertEveryCopyHolds(2001);
    assertTrue(packetCount[0] > 400, "packetCount=" + packetCount[0]);
    long repairCount = CounterCluster.getStatistic(reader, "copy_repairs");
    assertTrue(repairCount <= 2, "repairCount=" + repairCount);
  }

  @Test
  void oneLossIsRepairedOnce() {
    CounterCluster.dropFrames(reader);
    grid.assertIncrementReturns(primary, 1);
    reader.interceptMessages(reader.getNode());

    grid.cluster.runFor(Duration.ofMillis(100));

    grid.assertEveryCopyHolds(1);
    assertEquals(1, CounterCluster.getStatistic(reader, "copy_repairs"));
  }
}

package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberInfo;
import io.stategrid.ReadStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The extremes of the timing settings that {@code GridConfig} accepts. */
class TickLimitsTest {
  @ParameterizedTest
  @CsvSource({
    "20ms, adaptive, adaptive",
    "20ms, 100ms, adaptive",
    "20ms, adaptive, 100ms",
    "5ms, adaptive, 25ms",
    "automatic, adaptive, 25ms",
    "100us, 0, 1ms"
  })
  void clusterIsStableAndRemovesDeadMemberInTime(String tick, String releaseDelay, String lease) {
    try (CounterCluster grid =
        new CounterCluster(
            1,
            4,
            config ->
                config
                    .set("tick_interval", tick)
                    .set("release_delay", releaseDelay)
                    .set("lease_duration", lease))) {
      // The voter roles move to processes that are not relays, and so run only once per tick.
      List<SimulatedProcess> callers = grid.addVoterProcesses();
      grid.cluster.runFor(Duration.ofSeconds(2));
      int epoch = grid.getPartition().epoch();
      long expiredLeaseCount = getStatistic(grid.getPrimary(), "leases_expired");
      for (int value = 1; value <= 10; value++) {
        grid.assertIncrementReturns(callers.get(value % callers.size()), value);
        grid.cluster.runFor(Duration.ofMillis(200));
        assertTrue(
            callers.getFirst().getClusterStatus().members().stream().allMatch(MemberInfo::isUp));
      }
      assertEquals(epoch, grid.getPartition().epoch());
      assertEquals(expiredLeaseCount, getStatistic(grid.getPrimary(), "leases_expired"));

      grid.getPrimary().kill();
      SimulatedProcess caller = grid.cluster.getRunningProcesses().getLast();
      grid.cluster.runUntil(
          () -> caller.getClusterStatus().members().size() == 7, Duration.ofSeconds(6));
      grid.assertIncrementReturns(caller, 11);
      assertEquals(ReadStatus.PRESENT, caller.getClient().read(KEY, CounterCluster.newRow()));
    }
  }
}

package io.stategrid.testkit.simulation.seeded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.testkit.simulation.seeded.SimulationOptions.FaultProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeededSimulationTest {
  private static final int SEED_COUNT = 200;

  private static final List<String> RARE_PATH_COUNTERS =
      List.of(
          "fault.close_during_pause",
          "fault.exchanged_host_names",
          "fault.failed_join",
          "fault.lasting_one_way_isolation",
          "fault.late_frame",
          "fault.renamed_host",
          "fault.repeated_joins",
          "fault.restart_after_failed_sync",
          "node.callers_expired",
          "node.cancelled_processor_calls",
          "node.cold_starts",
          "node.copy_repairs",
          "node.copy_snapshots",
          "node.writes_conflated",
          "node.duplicate_requests",
          "node.leases_expired",
          "node.logs_adopted",
          "node.recoveries_superseded",
          "node.replica_snapshots",
          "node.request_gaps",
          "node.row_memory_rejections",
          "node.saturated_windows",
          "node.sealed_starts",
          "node.stale_epoch_appends",
          "node.tails_truncated",
          "node.replica_patches",
          "node.transport_relay_takeovers",
          "oracle.compared_copy_rows",
          "oracle.discarded_executions",
          "oracle.forwarded_reads",
          "oracle.local_reads",
          "oracle.outcome_not_applied",
          "oracle.outcome_unknown");

  @Test
  void keepsEveryPromiseAndReachesRarePathsInFixedSeeds() {
    SeedRangeRunner.Summary summary =
        SeedRangeRunner.runSeeds(1, SEED_COUNT, 2, SimulationOptions.DEFAULT, _ -> {});

    assertEquals(
        List.of(),
        summary.failures().stream().map(run -> run.seed() + ": " + run.failure()).toList(),
        "replay with ./stategrid simulate --trace --seed SEED");
    assertEquals(
        List.of(),
        RARE_PATH_COUNTERS.stream()
            .filter(name -> summary.counterTotals().getOrDefault(name, 0L) == 0)
            .toList(),
        "counters that stayed at zero");
  }

  /** Only a few of the random seeds reach these paths. */
  @ParameterizedTest
  @CsvSource({
    "ERASED_HOSTS, run.unavailable_beyond_fault_model, 8",
    "SLOW_AGENT, node.saturated_windows, 8",
    // Only 4 of these seeds cancel the call.
    "BLOCKED_CALL, node.cancelled_processor_calls, 1"
  })
  void keepsEveryPromiseAndReachesRarePathUnderScriptedFault(
      ScriptedFault fault, String counterName, int minSeedCount) {
    int seedCount = 0;
    for (long seed = 1; seed <= 8; seed++) {
      SeedResult result = SeededSimulation.runSeedWithFault(seed, fault);

      assertNull(result.failure(), "seed=" + seed);
      assertEquals(
          fault == ScriptedFault.ERASED_HOSTS, result.counters().containsKey("run.loss_accepted"));
      seedCount += Long.signum(result.counters().getOrDefault(counterName, 0L));
    }
    assertTrue(seedCount >= minSeedCount, "seedCount=" + seedCount);
  }

  @Test
  void boundsLatencyOfOtherHostsBesideSlowHost() {
    SimulationOptions options = new SimulationOptions(0, 1, FaultProfile.SLOW_HOST);
    assertEquals(List.of(), SeedRangeRunner.runSeeds(1, 10, 2, options, _ -> {}).failures());
  }

  @Test
  void keepsEveryPromiseAndCountsTrafficAtFixedSize() {
    SeedResult result =
        SeededSimulation.runSeed(1, new SimulationOptions(9, 2, FaultProfile.RESTARTS));

    assertNull(result.failure());
    SortedMap<String, Long> counters = result.counters();
    assertTrue(
        counters.get("traffic.steady.control_messages.coordinator")
            > counters.get("traffic.steady.control_messages.mean"));
    // Each of the 9 owners publishes one frame per tick of a little over 4 ms.
    assertEquals(9 * 244, counters.get("traffic.steady.frames.mean"), 200);
  }

  @Test
  void replaysSeedExactlyWithAndWithoutTrace() {
    List<SeedResult> results = new ArrayList<>();
    SeedRangeRunner.runSeeds(1_000, 8, 2, SimulationOptions.DEFAULT, results::add);

    for (SeedResult expected : results) {
      List<String> trace = new ArrayList<>();
      assertEquals(
          expected,
          SeededSimulation.traceSeed(expected.seed(), SimulationOptions.DEFAULT, trace::add));
      assertTrue(trace.stream().anyMatch(line -> line.contains("all faults end")));
    }
    assertNotEquals(results.getFirst().trafficHash(), results.getLast().trafficHash());
  }
}

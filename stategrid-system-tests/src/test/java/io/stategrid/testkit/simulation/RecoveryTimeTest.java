package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.UpdateResult;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the time for which any partition is unwritable or unreadable after a fault. */
class RecoveryTimeTest {
  private static final int PARTITION_COUNT = 8;
  private static final Duration FAULT_DURATION = Duration.ofMillis(300);

  enum Fault {
    PAUSE,
    KILL,
    ISOLATION,
    LEAVE
  }

  /** Updates and reads one partition, and measures the longest time without a success. */
  private static final class PartitionLoad {
    private final CounterCluster grid;
    private final SimulatedProcess caller;
    private final long routingKey;
    private final ArrayDeque<CompletableFuture<UpdateResult<Counter>>> futures = new ArrayDeque<>();
    private int unwritableMs;
    private int unreadableMs;
    private int maxOutageMs;

    PartitionLoad(CounterCluster grid, SimulatedProcess caller, int partitionId) {
      this.grid = grid;
      this.caller = caller;
      routingKey =
          LongStream.iterate(1, key -> key + 1)
              .filter(key -> caller.getClient().getPartitionId(key) == partitionId)
              .findFirst()
              .orElseThrow();
    }

    void runMillisecond(boolean isUpdateDue) {
      unwritableMs += futures.isEmpty() ? 0 : 1;
      while (!futures.isEmpty() && futures.getFirst().isDone()) {
        assertEquals(Outcome.APPLIED, futures.removeFirst().join().outcome());
        unwritableMs = 0;
      }
      if (isUpdateDue) {
        futures.add(
            caller.getClient().updateAsync(grid.increment, routingKey, new Counter(1, "RETURN")));
      }
      ReadStatus status = caller.getClient().tryRead(routingKey, CounterCluster.newRow());
      unreadableMs = status == ReadStatus.STALE ? unreadableMs + 1 : 0;
      maxOutageMs = Math.max(maxOutageMs, Math.max(unwritableMs, unreadableMs));
    }
  }

  /** The 2 s after the fault include the return of the member, and of its roles. */
  @ParameterizedTest
  @CsvSource({
    "PAUSE, false, 70",
    "KILL, false, 70",
    "ISOLATION, false, 70",
    "LEAVE, false, 25",
    "KILL, true, 120",
    "LEAVE, true, 25"
  })
  void outageOfEveryPartitionIsBounded(Fault fault, boolean isCoordinator, int maxOutageMs) {
    try (CounterCluster grid =
        new CounterCluster(1, 4, config -> config.setPartitionCount(PARTITION_COUNT))) {
      grid.cluster.runFor(Duration.ofSeconds(4));
      long coordinatorId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
      SimulatedProcess coordinator =
          Objects.requireNonNull(grid.cluster.findProcess(coordinatorId));
      List<SimulatedProcess> others =
          grid.cluster.getProcesses().stream().filter(each -> !each.equals(coordinator)).toList();
      SimulatedProcess victim = isCoordinator ? coordinator : others.getFirst();
      List<PartitionLoad> loads =
          LongStream.range(0, PARTITION_COUNT)
              .mapToObj(id -> new PartitionLoad(grid, others.getLast(), (int) id))
              .toList();
      runLoad(grid, loads, Duration.ofMillis(50));

      Runnable recovery = startFault(grid, fault, victim);
      runLoad(grid, loads, FAULT_DURATION);
      recovery.run();
      runLoad(grid, loads, Duration.ofSeconds(2));

      int outageMs = loads.stream().mapToInt(load -> load.maxOutageMs).max().orElseThrow();
      assertTrue(outageMs <= maxOutageMs, "outageMs=" + outageMs);
    }
  }

  @Test
  void changeOfBackupsRepeatsNoQueuedRequest() {
    try (CounterCluster grid = new CounterCluster(1, 4, config -> config.setPartitionCount(1))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      setCallDuration(grid, Duration.ofMillis(2));
      long epoch = grid.getPartition().epoch();
      var futures = grid.submitIncrements(caller, 250);
      grid.cluster.runFor(Duration.ofMillis(100));

      grid.getReplicas().getLast().kill();
      grid.assertAppliedInOrder(futures, 1);

      assertTrue(grid.getPartition().epoch() > epoch);
      assertEquals(0, getStatistic(caller, "repeated_requests"));
    }
  }

  @Test
  void requestsSurviveShortLapseOfTheLease() {
    try (CounterCluster grid =
        new CounterCluster(
            1, 4, config -> config.setPartitionCount(1).set("lease_duration", "30ms"))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      List<SimulatedProcess> replicas = grid.getReplicas();
      replicas.subList(1, 3).forEach(backup -> backup.pause(50_000_000));
      grid.cluster.runFor(Duration.ofMillis(35));

      grid.assertAppliedInOrder(grid.submitIncrements(caller, 20), 1);

      assertEquals(1, getStatistic(replicas.getFirst(), "leases_expired"));
      assertEquals(0, getStatistic(replicas.getFirst(), "requests_dropped"));
    }
  }

  /** The calls take 60 ms in all. With one call in each duty cycle, they would take 660 ms. */
  @Test
  void busyAgentGivesHalfOfItsTimeToWaitingRequests() {
    try (CounterCluster grid = new CounterCluster(1, 4, config -> config.setPartitionCount(1))) {
      SimulatedProcess caller = grid.getNonReplicas().getFirst();
      setCallDuration(grid, Duration.ofNanos(300_000));
      grid.getPrimary().setCycleDelayNs(3_000_000);
      long startNs = grid.cluster.getScheduler().getNowNs();

      grid.assertAppliedInOrder(grid.submitIncrements(caller, 200), 1);

      long durationMs = (grid.cluster.getScheduler().getNowNs() - startNs) / 1_000_000;
      assertTrue(durationMs < 180, "durationMs=" + durationMs);
    }
  }

  private static void setCallDuration(CounterCluster grid, Duration duration) {
    SimulatedThread agent = grid.getPrimary().getThreads().getFirst();
    grid.executionHook = () -> agent.interruptAfter(1, () -> agent.pause(duration.toNanos()));
  }

  /** Returns the action that ends the fault. */
  private static Runnable startFault(CounterCluster grid, Fault fault, SimulatedProcess victim) {
    return switch (fault) {
      case PAUSE -> {
        victim.pause(FAULT_DURATION.toNanos());
        yield () -> {};
      }
      case KILL -> {
        victim.kill();
        yield victim::start;
      }
      case ISOLATION ->
          grid.cluster
                  .getNetwork()
                  .dropPackets(
                      packet -> victim.equals(packet.source()) || victim.equals(packet.target()))
              ::remove;
      case LEAVE -> {
        victim.leave();
        yield () -> {};
      }
    };
  }

  private static void runLoad(CounterCluster grid, List<PartitionLoad> loads, Duration duration) {
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs++) {
      boolean isUpdateDue = elapsedMs % 4 == 0;
      loads.forEach(load -> load.runMillisecond(isUpdateDue));
      grid.cluster.runFor(Duration.ofMillis(1));
    }
  }
}

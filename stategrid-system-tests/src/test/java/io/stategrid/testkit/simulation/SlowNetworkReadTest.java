package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.MemberProblem;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import io.stategrid.testkit.simulation.CounterCluster.Ending;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads of a row that changes every millisecond, by a host with a one-way delay of 3 ms. */
class SlowNetworkReadTest {
  private static final long MILLISECOND_NS = 1_000_000;

  /**
   * What the reads of the primary and of the distant host returned.
   *
   * @param maxDifferenceNs how long after one process read a value the other still read an older
   *     one
   */
  private record Observation(long maxDifferenceNs, int refusedCount) {}

  private SimulatedNetwork.@Nullable Rule delay;

  @Test
  void processesDifferByAtMostMaxStalenessByDefault() {
    try (CounterCluster grid = createCluster(Duration.ZERO)) {
      SimulatedProcess distant = addDistantProcess(grid);

      Observation observation = observeReads(grid, distant);

      assertTrue(observation.maxDifferenceNs() <= MILLISECOND_NS, observation::toString);
      assertTrue(observation.refusedCount() > 0);
    }
  }

  @Test
  void maxReadLeadKeepsReadsLocalWithinItsBound() {
    try (CounterCluster grid = createCluster(Duration.ofMillis(8))) {
      SimulatedProcess distant = addDistantProcess(grid);

      Observation observation = observeReads(grid, distant);

      assertTrue(observation.maxDifferenceNs() > MILLISECOND_NS, observation::toString);
      assertTrue(observation.maxDifferenceNs() <= 9 * MILLISECOND_NS, observation::toString);
      assertEquals(0, observation.refusedCount());
      assertEquals(List.of(), getProblems(distant));
    }
  }

  @Test
  void blockingReadWaitsForTheReleaseInsteadOfFailingOrForwarding() {
    try (CounterCluster grid = createCluster(Duration.ZERO)) {
      SimulatedProcess distant = addDistantProcess(grid);
      for (int i = 0; i < 20; i++) {
        var _ = grid.submit(grid.getPrimary(), Ending.RETURN);
        grid.cluster.runFor(Duration.ofMillis(i + 1));
        long primaryValue = readValue(grid.getPrimary());
        grid.cluster.runFor(Duration.ofMillis(1));

        assertTrue(readValue(distant) >= primaryValue);
      }
      assertEquals(0, getStatistic(distant, "reads_forwarded"));
      assertEquals(0, getStatistic(distant, "reads_refused"));
    }
  }

  @Test
  void memberNamesTheSettingForAsLongAsTheNetworkIsSlow() {
    try (CounterCluster grid = createCluster(Duration.ZERO)) {
      SimulatedProcess distant = addDistantProcess(grid);

      MemberProblem problem = getProblems(distant).getFirst();
      assertEquals(MemberProblem.Kind.NETWORK_TOO_SLOW, problem.kind());
      assertEquals(MemberProblem.Severity.WARNING, problem.severity());
      assertTrue(problem.message().contains("set max_read_lead=7ms"), problem.message());

      Objects.requireNonNull(delay).remove();
      grid.cluster.runFor(Duration.ofSeconds(5));
      assertEquals(List.of(), getProblems(distant));
    }
  }

  private static CounterCluster createCluster(Duration maxReadLead) {
    return new CounterCluster(
        1, 3, config -> config.setMaxReadLead(maxReadLead).setReleaseDelay(Duration.ofMillis(15)));
  }

  /** Runs for 11 s, so that no rule about a link's history can hide an early read. */
  private SimulatedProcess addDistantProcess(CounterCluster grid) {
    SimulatedHost host = grid.cluster.addHost(1);
    delay =
        grid.cluster
            .getNetwork()
            .delayPackets(packet -> packet.crossesBoundaryOf(host), 3 * MILLISECOND_NS);
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(11));
    grid.assertIncrementReturns(grid.getPrimary(), 1);
    SimulatedProcess distant = host.getProcesses().getFirst();
    return distant.equals(grid.getPrimary()) ? grid.cluster.getProcesses().getFirst() : distant;
  }

  private static Observation observeReads(CounterCluster grid, SimulatedProcess distant) {
    SimulatedProcess primary = grid.getPrimary();
    Scheduler scheduler = grid.cluster.getScheduler();
    NavigableMap<Long, Long> firstReadTimesNs = new TreeMap<>();
    Row<Counter> row = newRow();
    long maxDifferenceNs = 0;
    int refusedCount = 0;
    for (int step = 0; step < 2000; step++) {
      if (step % 10 == 0) {
        var _ = grid.submit(primary, Ending.RETURN);
      }
      scheduler.runFor(MILLISECOND_NS / 10);
      for (SimulatedProcess process : List.of(distant, primary)) {
        long startNs = scheduler.getNowNs();
        if (process.getClient().tryRead(KEY, row) == ReadStatus.STALE) {
          refusedCount++;
          continue;
        }
        long value = row.get().value();
        for (long newerReadTimeNs : firstReadTimesNs.tailMap(value, false).values()) {
          maxDifferenceNs = Math.max(maxDifferenceNs, startNs - newerReadTimeNs);
        }
        firstReadTimesNs.putIfAbsent(value, scheduler.getNowNs());
      }
    }
    assertTrue(firstReadTimesNs.size() > 100, "the row must change while it is read");
    return new Observation(maxDifferenceNs, refusedCount);
  }

  private static long readValue(SimulatedProcess process) {
    Row<Counter> row = newRow();
    assertEquals(ReadStatus.PRESENT, process.getClient().read(KEY, row));
    return row.get().value();
  }

  private static List<MemberProblem> getProblems(SimulatedProcess process) {
    return process.getNode().getStatistics().problems();
  }
}

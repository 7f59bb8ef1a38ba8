package io.stategrid.testkit.simulation;

import java.util.HashSet;
import java.util.Set;
import io.stategrid.MemberProblem;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.node.Node;
import io.stategrid.internal.protocol.MessageType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Roles move only to replicas that have loaded, and do not wait for those that have not. */
class HandoverTest {
  @Test
  void backupCountsOnlyWhenItHasLoaded() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(1))) {
      grid.addVoterProcesses();
      SimulatedProcess backup = restartBackupWithoutCatchUp(grid);

      assertTrue(grid.getReplicas().contains(backup));
      assertFalse(grid.getPartition().hasAllBackups());

      CounterCluster.dropMessages(backup);
      grid.cluster.runUntil(() -> grid.getPartition().hasAllBackups(), Duration.ofSeconds(2));
    }
  }

  @Test
  void leaveDoesNotMakeLoadingBackupTheOnlyOne() {
    try (CounterCluster grid = new CounterCluster(1, 3, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess backup = restartBackupWithoutCatchUp(grid);
      SimulatedProcess primary = grid.getPrimary();
      SimulatedProcess leaver =
          grid.getReplicas().stream()
              .filter(each -> !List.of(primary, backup).contains(each))
              .findAny()
              .orElseThrow();

      leaver.leave();
      grid.cluster.runFor(Duration.ofSeconds(2));

      grid.assertIncrementReturns(primary, 2);
    }
  }

  @Test
  void leaveHandsOverPrimaryRoleBeforeItsReplacementHasLoaded() {
    try (CounterCluster grid = new CounterCluster(1, 5, builder -> builder.setPartitionCount(1))) {
      List<SimulatedProcess> replicas = grid.getReplicas();
      grid.overflowLogTail(replicas.getLast());
      grid.getNonReplicas()
          .forEach(process -> CounterCluster.dropMessages(process, MessageType.FETCH_CHUNK));

      replicas.getFirst().leave();
      grid.cluster.runFor(Duration.ofMillis(500));

      assertTrue(replicas.subList(1, 3).contains(grid.getPrimary()));
      assertTrue(grid.getReplicas().containsAll(replicas));
    }
  }

  @CartesianTest
  void leaveTimeoutCountsFromLastProgress(@Values(booleans = {false, true}) boolean isProgressing) {
    Duration timeout = Duration.ofSeconds(1);
    try (CounterCluster grid =
        new CounterCluster(
            1, 4, builder -> builder.setPartitionCount(1).setLeaveTimeout(timeout))) {
      SimulatedProcess leaver = grid.getPrimary();
      grid.overflowLogTail(leaver);
      SimulatedProcess successor = grid.getNonReplicas().getFirst();
      limitChunkRate(grid, successor, isProgressing ? Duration.ofMillis(150) : TIMEOUT);

      leaver.leave();
      grid.cluster.runFor(timeout.multipliedBy(2));

      assertEquals(isProgressing, leaver.isRunning());
      grid.cluster.runUntil(() -> !leaver.isRunning(), TIMEOUT);
      assertEquals(isProgressing, grid.getReplicas().contains(successor));
    }
  }

  @Test
  void loadingMemberReportsItsProgress() {
    try (CounterCluster grid = new CounterCluster(1, 4, builder -> builder.setPartitionCount(1))) {
      grid.overflowLogTail(grid.getPrimary());
      SimulatedProcess successor = grid.getNonReplicas().getFirst();
      limitChunkRate(grid, successor, Duration.ofMillis(20));
      Set<String> messages = new HashSet<>();

      grid.getPrimary().kill();
      for (int step = 0; step < 300; step++) {
        grid.cluster.runFor(Duration.ofMillis(20));
        successor.getNode().getStatistics().problems().stream()
            .filter(problem -> problem.kind() == MemberProblem.Kind.REPLICA_LOADING)
            .forEach(problem -> messages.add(problem.message()));
      }

      assertTrue(messages.size() > 1, "messages=" + messages);
      assertEquals(List.of(), successor.getNode().getStatistics().problems());
    }
  }

  @Test
  void coordinatorLogsEachPrimaryChangeWithItsReason() {
    List<String> messages = new ArrayList<>();
    Logger logger = Logger.getLogger("io.stategrid.internal.cluster.Coordinator");
    logger.setFilter(logRecord -> !messages.add(new SimpleFormatter().formatMessage(logRecord)));
    try (CounterCluster grid = new CounterCluster(1, 5, builder -> builder.setPartitionCount(1))) {
      SimulatedProcess crashed = grid.getPrimary();
      crashed.kill();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertTrue(
          messages
              .getFirst()
              .matches(
                  ".*" + crashed.getHostName() + ".* by .*=\\[0], because its backups have lost.*"),
          messages.toString());

      messages.clear();
      grid.getPrimary().leave();
      grid.cluster.runFor(Duration.ofSeconds(2));
      assertTrue(messages.getFirst().endsWith("because it is leaving"), messages.toString());
    } finally {
      logger.setFilter(null);
    }
  }

  /** Discards the snapshot chunks that {@code process} receives, except one in each interval. */
  private static void limitChunkRate(
      CounterCluster grid, SimulatedProcess process, Duration interval) {
    // Without jitter, the first chunk of each response is the one that the follower needs next.
    grid.cluster.getNetwork().setConditions(new NetworkConditions(30_000, 0, 0, 0, 0, 0));
    Node node = process.getNode();
    long[] nextChunkNs = {0};
    process.interceptMessages((sourceId, buffer, offset, length) -> {
      if (buffer.getByte(offset) == MessageType.FETCH_CHUNK) {
        long nowNs = grid.cluster.getScheduler().getNowNs();
        if (nowNs < nextChunkNs[0]) {
          return;
        }
        nextChunkNs[0] = nowNs + interval.toNanos();
      }
      node.onMessage(sourceId, buffer, offset, length);
    });
  }

  /** Restarts a backup so fast that it keeps its role. It misses entries, and gets no response. */
  private static SimulatedProcess restartBackupWithoutCatchUp(CounterCluster grid) {
    long coordinatorId = grid.getPrimary().getClusterStatus().coordinatorMemberId();
    SimulatedProcess backup =
        grid.getReplicas().stream()
            .skip(1)
            .filter(each -> each.getNode().getMemberId() != coordinatorId)
            .findFirst()
            .orElseThrow();
    backup.kill();
    backup.start();
    CounterCluster.dropMessages(backup, MessageType.FETCH_ENTRIES, MessageType.FETCH_CHUNK);
    grid.assertIncrementReturns(grid.getPrimary(), 1);
    grid.cluster.runFor(Duration.ofSeconds(2));
    return backup;
  }
}

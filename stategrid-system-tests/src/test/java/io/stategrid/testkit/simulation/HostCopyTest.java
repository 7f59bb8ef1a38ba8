package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.COUNTERS;
import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static io.stategrid.testkit.simulation.CounterCluster.getStatistic;
import static io.stategrid.testkit.simulation.CounterCluster.newRow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.VersionToken;
import io.stategrid.testkit.simulation.CounterCluster.Counter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Who writes a host's copy, and what its readers see while that changes. All times are simulated.
 */
class HostCopyTest {
  private static final int PARTITION_COUNT = 6;
  private static final long MILLISECOND_NS = 1_000_000;
  private static final Duration READ_INTERVAL = Duration.ofNanos(200_000);

  /** Configures the processes that start from now on. */
  private Consumer<GridConfig.Builder> configurer = _ -> {};

  private final CounterCluster grid =
      new CounterCluster(
          1,
          3,
          config ->
              configurer.accept(config.setPartitionCount(PARTITION_COUNT).setStandbyCopy(false)));
  private final SimulatedHost host = grid.cluster.addHost(0);

  @BeforeEach
  void writeCounter() {
    grid.assertIncrementReturns(grid.getPrimary(), 1);
  }

  @AfterEach
  void closeCluster() {
    grid.close();
  }

  @Test
  void readerNeedsNoFramesAndNoAgent() {
    startClients(2, _ -> {});
    SimulatedProcess reader = getReader();
    CounterCluster.dropFrames(reader);
    reader.getThreads().getFirst().pause(TIMEOUT.toNanos());
    grid.assertIncrementReturns(grid.getPrimary(), 2);
    grid.assertEveryCopyHolds(2);
    assertEquals(0, getStatistic(reader, "copy_snapshots") + getStatistic(reader, "copy_imports"));
  }

  @Test
  void ownerGivesTheCopyAndTheRelayToAProcessWithoutReplicas() {
    SimulatedProcess owner = grid.getPrimary();
    configurer = config -> config.setOwnPartitions(false);
    SimulatedProcess added = owner.getHost().addProcess();
    grid.cluster.startAll();

    assertEquals(0, measureOutageMs(owner, 1000));
    assertEquals(List.of(added), listWriters(owner.getHost()));
    assertEquals(PARTITION_COUNT, getStatistic(added, "copy_imports"));
    assertEquals(1, getStatistic(added, "is_relay"));
    assertEquals(0, getStatistic(owner, "is_relay"));
  }

  @Test
  void ownerGivesTheCopyToASiblingSoonAfterItsSlowStart() {
    SimulatedProcess owner = grid.getPrimary();
    configurer = config -> config.setOwnPartitions(false);
    SimulatedProcess added = owner.getHost().addProcess();
    grid.cluster.startAll();
    for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
      added.pause(300 * MILLISECOND_NS);
      grid.cluster.runFor(Duration.ofMillis(350));
    }
    assertEquals(List.of(owner), listWriters(owner.getHost()));

    grid.cluster.runFor(Duration.ofSeconds(7));

    assertEquals(List.of(added), listWriters(owner.getHost()));
  }

  @Test
  void successorOfAKilledWriterImportsItsRowsAtOnce() {
    startClients(3, _ -> {});
    getWriter().kill();

    assertTrue(measureOutageMs(getReader(), 500) < 60);
    assertEquals(PARTITION_COUNT, getStatistic(getWriter(), "copy_imports"));
    assertEquals(0, getStatistic(getWriter(), "copy_snapshots"));
    assertEquals(1, listWriters(host).size());
  }

  @Test
  void leavingWriterHandsOverFirst() {
    startClients(2, _ -> {});
    SimulatedProcess writer = getWriter();
    SimulatedProcess reader = getReader();
    writer.leave();

    assertEquals(0, measureOutageMs(reader, 1000));
    assertFalse(writer.isRunning());
  }

  @Test
  void leavingWriterGetsNoReplicaWhileItHandsOver() {
    SimulatedProcess owner = grid.getPrimary();
    SimulatedProcess writer = owner.getHost().addProcess();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(1));
    configurer = config -> config.setOwnPartitions(false);
    SimulatedProcess successor = owner.getHost().addProcess();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(1));
    assertEquals(List.of(writer), listWriters(owner.getHost()));
    long writerId = writer.getClusterStatus().localMemberId();
    // With a fourth host, the owner's replicas can move although its whole host leaves.
    configurer = _ -> {};
    SimulatedProcess observer = host.addProcess();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(2));

    successor.pause(200 * MILLISECOND_NS);
    owner.leave();
    writer.leave();
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      grid.cluster.runFor(Duration.ofMillis(1));
      for (PartitionInfo partition : observer.getClusterStatus().partitions()) {
        assertNotEquals(writerId, partition.primaryMemberId());
        assertFalse(partition.backupMemberIds().contains(writerId), partition::toString);
      }
    }
    assertFalse(owner.isRunning() || writer.isRunning());
    assertEquals(List.of(successor), listWriters(owner.getHost()));
  }

  @Test
  void processesThatLeaveTogetherDoNotWaitForEachOther() {
    startClients(3, _ -> {});
    getWriter().leave();
    for (SimulatedProcess process : host.getProcesses()) {
      grid.cluster.runFor(Duration.ofMillis(15));
      if (process.isRunning()) { // The writer may have left already.
        process.leave();
      }
    }

    grid.cluster.runUntil(
        () -> host.getProcesses().stream().noneMatch(SimulatedProcess::isRunning),
        Duration.ofMillis(500));
    assertEquals(0, host.getMappingCount());
  }

  @Test
  void writerKeepsItsRoleThroughACollectorPauseAndAPauseOfTheHost() {
    startClients(3, _ -> {});
    SimulatedProcess writer = getWriter();
    writer.pause(200 * MILLISECOND_NS);
    measureOutageMs(getReader(), 1000);
    host.getProcesses().forEach(process -> process.pause(1000 * MILLISECOND_NS));
    grid.cluster.runFor(Duration.ofSeconds(2));

    assertEquals(List.of(writer), listWriters(host));
    assertEquals(1, host.getMappingCount());
  }

  @Test
  void writerIsReplacedOnlyAfterItHasKeptPausing() {
    startClients(2, config -> config.setTickInterval(Duration.ofMillis(5)));
    SimulatedProcess writer = getWriter();
    int pauseCount = 0;
    for (; pauseCount < 20 && writer.equals(getWriter()); pauseCount++) {
      writer.pause(150 * MILLISECOND_NS);
      grid.cluster.runFor(Duration.ofSeconds(3));
    }

    assertEquals(13, pauseCount); // The third pause, and then 30 s.
  }

  @Test
  void standbyReplacesWriterThatLagsWithoutPausing() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess writer = getWriter();
    long importCount = sumStatistic("copy_imports");
    writer.setCycleDelayNs(8 * MILLISECOND_NS);
    assertTrue(measureOutageMs(getReader(), 1000) > 0);

    grid.cluster.runFor(Duration.ofSeconds(10));

    assertNotEquals(writer, getWriter());
    assertEquals(0, measureOutageMs(getReader(), 1000));
    assertEquals(importCount, sumStatistic("copy_imports"));
  }

  @Test
  void takeoversBecomeRareIfWhicheverProcessLeadsLags() {
    startClients(3, config -> config.setStandbyCopy(true));
    long takeoverCount = sumStatistic("copy_takeovers");
    for (int step = 0; step < 450; step++) {
      SimulatedProcess writer = getWriter();
      host.getProcesses()
          .forEach(each -> each.setCycleDelayNs(each.equals(writer) ? 8 * MILLISECOND_NS : 0));
      grid.cluster.runFor(Duration.ofMillis(100));
    }

    // Each of the two writers after 5 s as the standby, and the first again after 20 s.
    assertEquals(3, sumStatistic("copy_takeovers") - takeoverCount);
  }

  @Test
  void standbyThatLagsTooReplacesNoWriter() {
    startClients(3, config -> config.setStandbyCopy(true));
    host.getProcesses().forEach(process -> process.setCycleDelayNs(8 * MILLISECOND_NS));
    long takeoverCount = sumStatistic("copy_takeovers");

    grid.cluster.runFor(Duration.ofSeconds(20));

    assertEquals(takeoverCount, sumStatistic("copy_takeovers"));
  }

  @Test
  void standbyRelievesPausedWriterAlsoAfterAShortageOfCpuTime() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    for (int period = 0; period < 25; period++) {
      listWriters(host).forEach(writer -> writer.pause(380 * MILLISECOND_NS));
      measureOutageMs(reader, 400);
    }
    getWriter().pause(10_000 * MILLISECOND_NS);

    assertTrue(measureOutageMs(reader, 2000) < 300);
  }

  @Test
  void successorThatPausesLikeItsPredecessorKeepsTheCopy() {
    startClients(3, _ -> {});

    assertEquals(1, countTakeoversUnderPauses(200, 1000, 70));
  }

  @Test
  void repeatedLongPausesLeaveOneMapping() {
    startClients(3, _ -> {});
    for (int value = 2; value < 7; value++) {
      SimulatedProcess writer = getWriter();
      SimulatedProcess reader = getReader();
      writer.pause(800 * MILLISECOND_NS);

      assertTrue(measureOutageMs(reader, 700) < 350);
      grid.assertIncrementReturns(reader, value);
      grid.cluster.runFor(Duration.ofMillis(500));
      grid.assertEveryCopyHolds(value);
      assertNotEquals(writer, getWriter());
      assertEquals(1, host.getMappingCount());
    }
  }

  @Test
  void updatesAndReadsFindANewPrimaryWhileTheCopyStandsStill() {
    startClients(2, _ -> {});
    SimulatedProcess caller = getReader();
    CounterCluster.dropFrames(getWriter());
    grid.getPrimary().kill();

    grid.assertIncrementReturns(caller, 2);
    Row<Counter> row = newRow();
    assertEquals(ReadStatus.STALE, caller.getClient().tryRead(KEY, row));
  }

  @Test
  void readersSwitchToTheStandbyWhichThenLeadsWithoutAnImport() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess writer = getWriter();
    SimulatedProcess reader = getReader();
    SimulatedProcess standby =
        listWriters(host).stream().filter(each -> !each.equals(writer)).findFirst().orElseThrow();
    long importCount = getStatistic(standby, "copy_imports");
    writer.pause(800 * MILLISECOND_NS);

    assertTrue(measureOutageMs(reader, 1500) < 30);
    assertEquals(standby, getWriter());
    assertEquals(importCount, getStatistic(standby, "copy_imports"));
    assertEquals(2, host.getMappingCount());
  }

  @Test
  void leavingWriterLeadsAgainIfItsSuccessorPauses() {
    startClients(2, config -> config.setStandbyCopy(true));
    SimulatedProcess writer = getWriter();
    SimulatedProcess standby =
        listWriters(host).stream().filter(each -> !each.equals(writer)).findFirst().orElseThrow();
    writer.leave();
    grid.cluster.runUntil(standby.getNode().getHostCopy()::isHostWriter, TIMEOUT);

    standby.pause(800 * MILLISECOND_NS);

    grid.cluster.runUntil(() -> !writer.isRunning(), TIMEOUT);
    grid.cluster.runFor(Duration.ofSeconds(2));
    assertEquals(0, measureOutageMs(standby, 200));
  }

  @Test
  void versionWaitMakesStandbyTakeOver() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    getWriter().pause(1000 * MILLISECOND_NS);
    long startNs = grid.cluster.getScheduler().getNowNs();
    long version =
        grid.cluster
            .awaitResult(grid.submit(grid.getPrimary(), CounterCluster.Ending.RETURN))
            .version();
    VersionToken token = new VersionToken(KEY, version);

    grid.cluster.runUntil(
        reader.getNode().getListenerAgent().startVersionWait(token)::isVisible, TIMEOUT);

    long waitMs = (grid.cluster.getScheduler().getNowNs() - startNs) / MILLISECOND_NS;
    assertTrue(waitMs < 100, "waitMs=" + waitMs);
  }

  @Test
  void standbySleepsAndTradesRolesWithAWriterThatStalls() {
    startClients(3, config -> config.setStandbyCopy(true));
    List<SimulatedProcess> writers = listWriters(host);
    SimulatedProcess reader = getReader();
    for (int count = 0; count < 3; count++) {
      SimulatedProcess writer = getWriter();
      writer.pause(50 * MILLISECOND_NS);

      assertTrue(measureOutageMs(reader, 400) < 30);
      assertNotEquals(writer, getWriter());
      assertTrue(writer.getNode().getHostCopy().isStandby());
      assertEquals(writers, listWriters(host));
    }
  }

  @Test
  void ordinaryCollectorPauseOfTheWriterMovesNeitherTheCopyNorTheRelay() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess writer = getWriter();
    long takeoverCount = sumStatistic("transport_relay_takeovers");

    writer.pause(15 * MILLISECOND_NS);

    assertTrue(measureOutageMs(getReader(), 400) <= 15);
    assertEquals(writer, getWriter());
    assertEquals(takeoverCount, sumStatistic("transport_relay_takeovers"));
  }

  @Test
  void pausesThatHaveStoppedCauseNoLaterImport() {
    startClients(3, config -> config.setStandbyCopy(true).setTickInterval(Duration.ofMillis(5)));
    List<SimulatedProcess> writers = listWriters(host);
    long importCount = sumStatistic("copy_imports");
    for (int pauseCount = 0; pauseCount < 6; pauseCount++) {
      writers.forEach(writer -> writer.pause(150 * MILLISECOND_NS));
      grid.cluster.runFor(Duration.ofMillis(500));
    }
    grid.cluster.runFor(Duration.ofSeconds(35));

    assertEquals(importCount, sumStatistic("copy_imports"));
    assertEquals(writers, listWriters(host));
  }

  @Test
  void hostWhoseAgentsAreAllSlowKeepsItsRoles() {
    startClients(4, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    long takeoverCount = sumStatistic("copy_takeovers");
    long importCount = sumStatistic("copy_imports");
    host.getProcesses().forEach(process -> process.setCycleDelayNs(15 * MILLISECOND_NS));

    assertTrue(measureOutageMs(reader, 5000) > 0);
    assertTrue(sumStatistic("copy_takeovers") - takeoverCount <= 1, "only at the onset");
    assertEquals(importCount, sumStatistic("copy_imports"));
  }

  @Test
  void takeoversEndIfEveryWriterIsStarved() {
    startClients(4, _ -> {});

    long starvedCount = countTakeoversUnderPauses(380, 400, 25);

    assertTrue(starvedCount <= host.getProcesses().size(), "starvedCount=" + starvedCount);
    grid.cluster.runFor(Duration.ofSeconds(2));
    SimulatedProcess reader = getReader();
    getWriter().pause(800 * MILLISECOND_NS);
    assertTrue(measureOutageMs(reader, 700) < 350);
  }

  @Test
  void hostWhoseProcessesAllStallAtRandomBuildsNoFurtherCopy() {
    startClients(4, config -> config.setStandbyCopy(true));
    List<SimulatedProcess> writers = listWriters(host);
    SimulatedProcess reader = getReader();
    long takeoverCount = sumStatistic("copy_takeovers");
    long importCount = sumStatistic("copy_imports");
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 500; step++) {
      host.getProcesses().get(random.nextInt(4)).pause(random.nextLong(30 * MILLISECOND_NS));
      measureOutageMs(reader, 10);
    }

    assertTrue(sumStatistic("copy_takeovers") - takeoverCount <= 50, "at most one in 100 ms");
    assertEquals(importCount, sumStatistic("copy_imports"));
    assertEquals(writers, listWriters(host));
  }

  /**
   * A hypervisor that withholds single cores stops some processes, while others see them silent.
   */
  @Test
  void longStallsOfTheWritersStartNoImport() {
    startClients(4, config -> config.setStandbyCopy(true));
    List<SimulatedProcess> writers = listWriters(host);
    SimulatedProcess reader = getReader();
    long importCount = sumStatistic("copy_imports");
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 30; step++) {
      for (SimulatedProcess writer : writers) {
        writer.pause(random.nextLong(700 * MILLISECOND_NS));
      }
      measureOutageMs(reader, 750);
    }
    assertEquals(importCount, sumStatistic("copy_imports"));
    assertEquals(writers, listWriters(host));
    grid.assertEveryCopyHolds(1);
  }

  @Test
  void standbyThatStaysPausedIsReplaced() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess writer = getWriter();
    SimulatedProcess reader = getReader();
    listWriters(host).stream()
        .filter(each -> !each.equals(writer))
        .forEach(standby -> standby.pause(TIMEOUT.toNanos()));

    grid.cluster.runUntil(() -> reader.getNode().getHostCopy().isStandby(), Duration.ofSeconds(8));
  }

  @Test
  void thirdProcessTakesOverIfBothWritersStayPaused() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    listWriters(host).forEach(writer -> writer.pause(TIMEOUT.toNanos()));

    assertTrue(measureOutageMs(reader, 3000) < 1300);
  }

  @Test
  void ownerStartsNoStandbyBeforeItsSleepingSiblingsHaveReported() {
    SimulatedHost ownerHost = grid.getPrimary().getHost();
    SimulatedProcess owner = grid.getPrimary();
    configurer = config -> config.setStandbyCopy(true);
    owner.kill();
    grid.cluster.startAll();
    configurer = config -> config.setStandbyCopy(true).setOwnPartitions(false);
    for (int count = 0; count < 6; count++) {
      ownerHost.addProcess();
    }
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(3));

    for (int count = 0; count < 4; count++) {
      listWriters(ownerHost).stream()
          .filter(each -> each.getNode().getHostCopy().isHostWriter())
          .forEach(SimulatedProcess::leave);
      for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
        grid.cluster.runFor(Duration.ofMillis(1));
        assertFalse(owner.getNode().getHostCopy().isWriting());
      }
      assertEquals(2, listWriters(ownerHost).size());
    }
  }

  @Test
  void restartedProcessJoinsWithoutLoadingARow() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    reader.kill();
    grid.cluster.startAll();

    grid.assertEveryCopyHolds(1);
    assertEquals(0, getStatistic(reader, "copies_written"));
    assertEquals(0, getStatistic(reader, "copy_snapshots") + getStatistic(reader, "copy_imports"));
  }

  @Test
  void hostWithoutSharedMemoryUsesPrivateCopiesUntilItHasSome() {
    host.setSharedMemoryCapacity(0);
    startClients(2, _ -> {});
    grid.assertEveryCopyHolds(1);
    for (SimulatedProcess process : host.getProcesses()) {
      assertEquals(1, getStatistic(process, "private_copies"));
      assertEquals(1, getStatistic(process, "shared_copy_failures"));
    }

    host.setSharedMemoryCapacity(Long.MAX_VALUE);
    grid.cluster.runFor(Duration.ofSeconds(2));
    assertEquals(List.of(getWriter()), listWriters(host));
    assertEquals(1, host.getMappingCount());
    grid.assertEveryCopyHolds(1);
  }

  @Test
  void hostRegainsStandbyAfterSharedMemoryWasFull() {
    startClients(1, config -> config.setStandbyCopy(true));
    host.setSharedMemoryCapacity(1);
    startClients(2, config -> config.setStandbyCopy(true));
    grid.cluster.runFor(Duration.ofSeconds(10));
    assertEquals(1, listWriters(host).size());
    assertEquals(2, sumStatistic("shared_copy_failures"));

    host.setSharedMemoryCapacity(Long.MAX_VALUE);

    assertEquals(0, measureOutageMs(getReader(), 2000));
    assertTrue(host.getProcesses().stream().anyMatch(p -> p.getNode().getHostCopy().isStandby()));
  }

  @Test
  void hostThatOutgrowsTwoCopiesKeepsOneAndRepeatsNoImport() {
    startClients(4, config -> config.setStandbyCopy(true));
    host.setSharedMemoryCapacity(2 * getStatistic(getWriter(), "copy_bytes") + (2 << 20));
    Row<Counter> row = COUNTERS.newRow();
    for (long key = KEY + 1; sumStatistic("shared_copy_failures") == 0; key++) {
      row.setKey(key).set(new Counter(0, "x".repeat(10_000)));
      assertEquals(Outcome.APPLIED, grid.getPrimary().getClient().write(KEY, row).outcome());
    }
    grid.cluster.runFor(Duration.ofSeconds(10));
    long attemptCount = sumStatistic("copy_imports") + sumStatistic("shared_copy_failures");
    grid.cluster.runFor(Duration.ofSeconds(20));

    assertEquals(List.of(getWriter()), listWriters(host));
    assertEquals(attemptCount, sumStatistic("copy_imports") + sumStatistic("shared_copy_failures"));
    grid.assertEveryCopyHolds(1);
  }

  @Test
  void copyThatCannotGrowIsImportedIntoPrivateOnes() {
    startClients(2, _ -> {});
    host.setSharedMemoryCapacity(0);
    Row<Counter> row = COUNTERS.newRow();
    int rowCount = 0;
    for (; listWriters(host).size() < 2; rowCount++) {
      row.setKey(KEY + 1 + rowCount).set(new Counter(rowCount, "x".repeat(10_000)));
      assertEquals(Outcome.APPLIED, grid.getPrimary().getClient().write(KEY, row).outcome());
    }
    grid.assertEveryCopyHolds(1);
    grid.cluster.runFor(Duration.ofMillis(100));

    assertEquals(0, host.getMappingCount());
    for (SimulatedProcess process : host.getProcesses()) {
      assertEquals(1, getStatistic(process, "private_copies"));
      for (int index = 0; index < rowCount; index++) {
        row.setKey(KEY + 1 + index);
        assertEquals(ReadStatus.PRESENT, process.getClient().tryRead(KEY, row));
        assertEquals(index, row.get().value());
      }
    }
  }

  @Test
  void membersShareACopyOnlyWithTheSameCopiedTables() {
    startClients(2, config -> config.setCopiedTables(List.of()));
    startClients(2, _ -> {});

    assertEquals(2, listWriters(host).size());
    assertEquals(ReadStatus.STALE, host.getProcesses().get(1).getClient().tryRead(KEY, newRow()));
    assertEquals(ReadStatus.PRESENT, host.getProcesses().get(3).getClient().tryRead(KEY, newRow()));
  }

  @Test
  void mappingThatAnEarlierRunHasLeftIsRemovedUnread() {
    startClients(1, _ -> {});
    getWriter().kill();
    grid.cluster.startAll();

    grid.assertEveryCopyHolds(1);
    assertEquals(0, getStatistic(getWriter(), "copy_imports"));
    assertEquals(1, host.getMappingCount());
  }

  @Test
  void memberThatFindsOnlyAStandbyAfterADeletionOfFilesGetsAFreshCopy() {
    startClients(3, config -> config.setStandbyCopy(true));
    host.deleteMappingFiles();
    listWriters(host).stream()
        .filter(process -> process.getNode().getHostCopy().isStandby())
        .forEach(SimulatedProcess::kill);
    grid.cluster.runFor(Duration.ofSeconds(3));
    SimulatedProcess added = host.addProcess();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(3));

    for (int readCount = 0; readCount < 100; readCount++) {
      grid.cluster.runFor(Duration.ofMillis(7));
      assertEquals(ReadStatus.PRESENT, added.getClient().tryRead(KEY, newRow()));
    }
  }

  @Test
  void hostReturnsToOneCopyAfterADeletionOfFiles() {
    startClients(3, _ -> {});
    getWriter().kill();
    grid.cluster.runFor(Duration.ofSeconds(1));
    host.deleteMappingFiles();
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(10));

    assertEquals(1, listWriters(host).size());
  }

  @Test
  void hostReplacesWriterAndStandbyWhoseFilesWereDeleted() {
    startClients(3, config -> config.setStandbyCopy(true));
    SimulatedProcess reader = getReader();
    getWriter().pause(300 * MILLISECOND_NS); // The standby takes a term above the first.
    measureOutageMs(reader, 1000);
    host.deleteMappingFiles();
    SimulatedProcess added = host.addProcess();
    grid.cluster.startAll();

    assertTrue(measureOutageMs(reader, 3000) <= 1);
    assertEquals(2, listWriters(host).size());
    assertEquals(2, host.getMappingCount());
    added.kill();
    startClients(1, config -> config.setStandbyCopy(true));
    assertEquals(2, listWriters(host).size());
    grid.assertEveryCopyHolds(1);
  }

  @Test
  void copyOfRemovedMemberIsNeitherReadNorImported() {
    startClients(1, _ -> {});
    SimulatedProcess removed = getWriter();
    long removedId = removed.getNode().getMemberId();
    removed.pause(Duration.ofMinutes(5).toNanos());
    grid.cluster.runUntil(
        () ->
            grid.getPrimary().getClusterStatus().members().stream()
                .noneMatch(member -> member.memberId() == removedId),
        TIMEOUT);
    SimulatedProcess added = host.addProcess();
    added.start();
    grid.cluster.runUntil(added::isReady, TIMEOUT);

    assertEquals(ReadStatus.PRESENT, added.getClient().read(KEY, newRow()));
    assertEquals(0, getStatistic(added, "copy_imports"));
    assertEquals(0, getStatistic(added, "copy_switches"));
  }

  /** Pauses whichever processes write a copy for {@code pauseMs}, once in each period. */
  private long countTakeoversUnderPauses(long pauseMs, long periodMs, int periodCount) {
    long startCount = sumStatistic("copy_takeovers");
    for (int period = 0; period < periodCount; period++) {
      listWriters(host).forEach(writer -> writer.pause(pauseMs * MILLISECOND_NS));
      grid.cluster.runFor(Duration.ofMillis(periodMs));
    }
    return sumStatistic("copy_takeovers") - startCount;
  }

  /** Adds members without replicas to the host, and lets their roles settle. */
  private void startClients(int count, Consumer<GridConfig.Builder> clientConfigurer) {
    configurer = config -> clientConfigurer.accept(config.setOwnPartitions(false));
    for (int i = 0; i < count; i++) {
      host.addProcess();
    }
    grid.cluster.startAll();
    grid.cluster.runFor(Duration.ofSeconds(1));
  }

  /** Reads for {@code durationMs}, and returns the longest sequence of refusals in whole ms. */
  private long measureOutageMs(SimulatedProcess reader, long durationMs) {
    Scheduler scheduler = grid.cluster.getScheduler();
    long endNs = scheduler.getNowNs() + durationMs * MILLISECOND_NS;
    long lastAnswerNs = scheduler.getNowNs();
    long longestNs = 0;
    while (scheduler.getNowNs() < endNs) {
      grid.cluster.runFor(READ_INTERVAL);
      if (reader.getClient().tryRead(KEY, newRow()) == ReadStatus.PRESENT) {
        lastAnswerNs = scheduler.getNowNs();
      }
      longestNs = Math.max(longestNs, scheduler.getNowNs() - lastAnswerNs);
    }
    return longestNs / MILLISECOND_NS;
  }

  private long sumStatistic(String name) {
    return host.getProcesses().stream().mapToLong(process -> getStatistic(process, name)).sum();
  }

  private SimulatedProcess getWriter() {
    return listWriters(host).stream()
        .filter(process -> process.getNode().getHostCopy().isHostWriter())
        .findFirst()
        .orElseThrow();
  }

  private SimulatedProcess getReader() {
    return host.getProcesses().stream()
        .filter(process -> process.isRunning() && !process.getNode().getHostCopy().isWriting())
        .findFirst()
        .orElseThrow();
  }

  private static List<SimulatedProcess> listWriters(SimulatedHost host) {
    return host.getProcesses().stream()
        .filter(process -> process.isRunning() && process.getNode().getHostCopy().isWriting())
        .toList();
  }
}

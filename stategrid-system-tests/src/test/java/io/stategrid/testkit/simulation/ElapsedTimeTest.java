package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.KEY;
import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.internal.catalog.CatalogChange;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention and the processors' clock across stops, reboots and steps of the wall clocks. */
@SuppressWarnings("LongDoubleConversion") // The values compared with a delta are below 2^53.
class ElapsedTimeTest {
  public record Stamp(long partitionTimeMs, long wallTimeMs, long lastRebootTimeMs) {
    Stamp(long partitionTimeMs, long wallTimeMs) {
      this(partitionTimeMs, wallTimeMs, 0);
    }
  }

  enum Outage {
    STOP,
    KILL,
    POWER_LOSS
  }

  private static final Duration RETENTION = Duration.ofHours(24);
  private static final long MONTH_MS = Duration.ofDays(30).toMillis();
  private static final Table<Stamp> IDS = Table.ofReplicasOnly("ids", Stamp.class, RETENTION);

  /** Its interval between two marks shortens the wait for a host that has not rebooted to 0.5 s. */
  private static final Table<Stamp> BRIEF_IDS =
      Table.ofReplicasOnly("brief_ids", Stamp.class, Duration.ofSeconds(8));

  private static final Processor<Stamp, Stamp> READ_TIME =
      Processor.of(
          "read_time",
          1,
          Stamp.class,
          Stamp.class,
          (context, _, result) ->
              result.set(
                  new Stamp(
                      context.getPartitionTimeMs(),
                      context.getWallTimeMs(),
                      context.getLastRebootTimeMs())));

  private Table<Stamp> declaredIds = IDS;
  private final CounterCluster counters =
      new CounterCluster(
          1,
          3,
          builder ->
              builder
                  .addTable(declaredIds)
                  .addTable(BRIEF_IDS)
                  .addProcessor(READ_TIME)
                  .set("durability", "fsync"));
  private final SimulatedCluster cluster = counters.cluster;

  @AfterEach
  void closeCluster() {
    counters.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"STOP", "KILL"})
  void countsNightsTowardsRetention(Outage outage) {
    writeRow(IDS);
    stopCluster(outage);
    restartAfter(Duration.ofHours(23));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));

    stopCluster(outage);
    restartAfter(Duration.ofHours(4));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @ParameterizedTest
  @EnumSource
  void givesRowWrittenAfterRestartItsWholeRetention(Outage outage) {
    stopCluster(outage);
    cluster.runFor(Duration.ofDays(3));
    cluster.startAll();
    writeRow(IDS);
    cluster.runFor(Duration.ofSeconds(1));
    stopCluster(outage);
    restartAfter(RETENTION.minusMinutes(1));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));
  }

  @Test
  void keepsRecentRowWhenRemovedRetentionIsSetAgain() {
    stopCluster(Outage.STOP);
    declaredIds = Table.ofReplicasOnly("ids", Stamp.class);
    restartAfter(Duration.ofDays(3));
    writeRow(declaredIds);

    setRetention(RETENTION);
    cluster.runFor(Duration.ofSeconds(1));
    assertEquals(ReadStatus.PRESENT, readRow(declaredIds));

    stopCluster(Outage.STOP);
    declaredIds = IDS;
    restartAfter(Duration.ofHours(27));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @Test
  void keepsRowsWhenEveryWallClockStepsWhileRunning() {
    writeRow(IDS);
    for (long stepMs : new long[] {MONTH_MS, -3 * MONTH_MS, 5 * MONTH_MS}) {
      stepWallClocks(cluster.getProcesses(), stepMs);
      cluster.runFor(Duration.ofMillis(1200));
      assertEquals(ReadStatus.PRESENT, readRow(IDS));
    }
    stopCluster(Outage.POWER_LOSS);
    restartAfter(Duration.ofHours(1));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));
  }

  @ParameterizedTest
  @CsvSource({"STOP, 3", "KILL, 3", "POWER_LOSS, 1", "POWER_LOSS, 2"})
  void keepsRowsWhenWallClocksStepForwardWhileStopped(Outage outage, int steppedHostCount) {
    writeRow(IDS);
    List<SimulatedProcess> replicas = counters.getReplicas();
    stopCluster(outage);
    stepWallClocks(replicas.subList(0, steppedHostCount), MONTH_MS);
    restartAfter(Duration.ofHours(17));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));

    stopCluster(Outage.STOP);
    restartAfter(Duration.ofHours(outage == Outage.POWER_LOSS ? 27 : 10));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @Test
  void countsOnlyUptimeWhenEveryHostBootsWithItsClockAhead() {
    writeRow(BRIEF_IDS);
    stopCluster(Outage.POWER_LOSS);
    stepWallClocks(cluster.getProcesses(), MONTH_MS);
    restartAfter(Duration.ZERO);
    assertEquals(ReadStatus.PRESENT, readRow(BRIEF_IDS));

    cluster.runFor(Duration.ofSeconds(8));
    assertEquals(ReadStatus.ABSENT, readRow(BRIEF_IDS));
  }

  /** The members have the same inputs as in the previous test, in which the row must stay. */
  @Test
  void downtimeOfEveryHostDelaysExpiry() {
    writeRow(BRIEF_IDS);
    stopCluster(Outage.POWER_LOSS);
    restartAfter(Duration.ofMillis(MONTH_MS));
    assertEquals(ReadStatus.PRESENT, readRow(BRIEF_IDS));
    stopCluster(Outage.STOP);
    restartAfter(Duration.ofMillis(MONTH_MS));
    assertEquals(ReadStatus.ABSENT, readRow(BRIEF_IDS));
  }

  @Test
  void datesRebootOfEveryHostAfterAllEarlierTimes() {
    Stamp before = readTime();
    stopCluster(Outage.POWER_LOSS);
    stepWallClocks(cluster.getProcesses(), -MONTH_MS);
    restartAfter(Duration.ofHours(13));
    Stamp after = readTime();
    assertEquals(Long.MIN_VALUE, before.lastRebootTimeMs());
    assertTrue(before.partitionTimeMs() + 1000 <= after.lastRebootTimeMs(), after::toString);
    assertTrue(after.lastRebootTimeMs() <= after.partitionTimeMs(), after::toString);

    SimulatedHost rebootedHost = counters.getPrimary().getHost();
    stopCluster(Outage.STOP);
    rebootedHost.losePower();
    restartAfter(Duration.ofHours(1));
    assertEquals(after.lastRebootTimeMs(), readTime().lastRebootTimeMs());
  }

  @Test
  void shortenedRetentionAppliesToStoredRowsAtOnce() {
    writeRow(IDS);
    cluster.runFor(Duration.ofSeconds(3));
    setRetention(Duration.ofSeconds(2));
    cluster.runFor(Duration.ofMillis(500));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @ParameterizedTest
  @EnumSource(names = {"STOP", "KILL"})
  void shortenedRetentionAppliesToRowsFromBeforeRestart(Outage outage) {
    writeRow(IDS);
    cluster.runFor(Duration.ofSeconds(2));
    stopCluster(outage);
    restartAfter(Duration.ofMinutes(10));
    setRetention(Duration.ofMinutes(11));
    cluster.runFor(Duration.ofMillis(500));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));

    setRetention(Duration.ofMinutes(9));
    cluster.runFor(Duration.ofMillis(500));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @Test
  void keepsRowsWhenEveryHostBootsWithWrongClockThatIsCorrectedSoon() {
    writeRow(IDS);
    stopCluster(Outage.POWER_LOSS);
    stepWallClocks(cluster.getProcesses(), MONTH_MS);
    cluster
        .getScheduler()
        .schedule(400_000_000, () -> stepWallClocks(cluster.getProcesses(), -MONTH_MS));
    restartAfter(Duration.ZERO);
    assertEquals(ReadStatus.PRESENT, readRow(IDS));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRowsWhenRebootCorrectsBackwardStep(boolean isRestartedBeforeReboot) {
    stepWallClocks(cluster.getProcesses(), -MONTH_MS);
    cluster.runFor(Duration.ofMillis(1200));
    if (isRestartedBeforeReboot) {
      stopCluster(Outage.STOP);
      restartAfter(Duration.ofHours(1));
    }
    writeRow(IDS);
    stopCluster(Outage.POWER_LOSS);
    stepWallClocks(cluster.getProcesses(), MONTH_MS);
    restartAfter(Duration.ofHours(23));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));

    stopCluster(Outage.STOP);
    restartAfter(Duration.ofHours(27));
    assertEquals(ReadStatus.ABSENT, readRow(IDS));
  }

  @Test
  void keepsRowsWhenNewPrimaryHasWrongClock() {
    writeRow(IDS);
    List<SimulatedProcess> replicas = counters.getReplicas();
    replicas.getFirst().kill();
    stepWallClocks(replicas.subList(1, 3), MONTH_MS);
    cluster.runFor(Duration.ofSeconds(2));
    assertEquals(ReadStatus.PRESENT, readRow(IDS));
  }

  @Test
  void expiresRowsOnTimeDespiteFailoverAndBackwardSteps() {
    writeRow(BRIEF_IDS);
    long writeTimeNs = cluster.getScheduler().getNowNs();
    stepWallClocks(cluster.getProcesses(), -MONTH_MS);
    cluster.runFor(Duration.ofMillis(4400));
    counters.getPrimary().kill();
    cluster.runFor(
        Duration.ofMillis(7900).minusNanos(cluster.getScheduler().getNowNs() - writeTimeNs));
    assertEquals(ReadStatus.PRESENT, readRow(BRIEF_IDS));
    cluster.runFor(Duration.ofMillis(1200));
    assertEquals(ReadStatus.ABSENT, readRow(BRIEF_IDS));
  }

  @ParameterizedTest
  @CsvSource({"STOP, 0", "KILL, 0", "POWER_LOSS, 0", "STOP, 3", "KILL, 3", "POWER_LOSS, 1"})
  void partitionTimeCountsNightDespiteBackwardSteps(Outage outage, int steppedHostCount) {
    long startMs = readTime().partitionTimeMs();
    List<SimulatedProcess> replicas = counters.getReplicas();
    stopCluster(outage);
    stepWallClocks(replicas.subList(0, steppedHostCount), -MONTH_MS);
    restartAfter(Duration.ofHours(13));
    long ageMs = readTime().partitionTimeMs() - startMs;
    assertTrue(ageMs >= Duration.ofHours(13).toMillis(), "ageMs=" + ageMs);
    assertTrue(ageMs < Duration.ofHours(13).plusMinutes(1).toMillis(), "ageMs=" + ageMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void partitionTimeCountsNightOnceOneRebootedHostIsCorrected(int correctedIndex) {
    long startMs = readTime().partitionTimeMs();
    stopCluster(Outage.POWER_LOSS);
    stepWallClocks(cluster.getProcesses(), -MONTH_MS);
    restartAfter(Duration.ofHours(13));
    stepWallClocks(List.of(counters.getReplicas().get(correctedIndex)), MONTH_MS);
    cluster.runFor(Duration.ofMillis(1200));
    long ageMs = readTime().partitionTimeMs() - startMs;
    assertTrue(ageMs >= Duration.ofHours(13).toMillis(), "ageMs=" + ageMs);
  }

  @Test
  void partitionTimeFollowsForwardStepsOnlyAndSurvivesFailover() {
    Stamp start = readTime();
    stepWallClocks(cluster.getProcesses(), -MONTH_MS);
    cluster.runFor(Duration.ofSeconds(1));
    Stamp afterBackwardStep = readTime();
    assertEquals(1000, afterBackwardStep.partitionTimeMs() - start.partitionTimeMs(), 50.0);
    assertEquals(1000 - MONTH_MS, afterBackwardStep.wallTimeMs() - start.wallTimeMs(), 50.0);

    stepWallClocks(List.of(counters.getPrimary()), MONTH_MS);
    long afterForwardStepMs = readTime().partitionTimeMs();
    assertEquals(MONTH_MS, afterForwardStepMs - afterBackwardStep.partitionTimeMs(), 50.0);

    counters.getPrimary().kill();
    cluster.runFor(Duration.ofSeconds(1));
    long ageMs = readTime().partitionTimeMs() - afterForwardStepMs;
    assertTrue(ageMs >= 1000 && ageMs < 1100, "ageMs=" + ageMs);
  }

  private void setRetention(Duration retention) {
    CatalogChanges.applyChange(cluster, CatalogChange.setRetention("ids", retention));
  }

  private static void stepWallClocks(List<SimulatedProcess> processes, long stepMs) {
    processes.forEach(process -> process.getHost().stepWallClock(stepMs));
  }

  private void stopCluster(Outage outage) {
    switch (outage) {
      case STOP -> cluster.getRunningProcesses().getFirst().stopCluster();
      case KILL -> cluster.getProcesses().forEach(SimulatedProcess::kill);
      case POWER_LOSS -> cluster.getHosts().forEach(SimulatedHost::losePower);
    }
    cluster.runUntil(() -> cluster.getRunningProcesses().isEmpty(), TIMEOUT);
  }

  private void restartAfter(Duration downtime) {
    cluster.runFor(downtime);
    cluster.startAll();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void writeRow(Table<Stamp> table) {
    var row = table.newRow().setKey(KEY);
    row.set(new Stamp(1, 1));
    assertEquals(Outcome.APPLIED, getClient().write(KEY, row).outcome());
  }

  private ReadStatus readRow(Table<Stamp> table) {
    return getClient().read(KEY, table.newRow().setKey(KEY));
  }

  private Stamp readTime() {
    return Objects.requireNonNull(getClient().update(READ_TIME, KEY, new Stamp(0, 0)).value());
  }

  private SimulatedClient getClient() {
    return cluster.getRunningProcesses().getFirst().getClient();
  }
}

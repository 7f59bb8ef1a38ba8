package io.stategrid.internal.time;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Table;
import io.stategrid.internal.clock.WallClock;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition's expiry on a single host whose clocks the test sets. */
class PartitionTimeTest {
  record Marker(long value) {}

  private static final Duration RETENTION = Duration.ofHours(24);
  private static final Table<Marker> IDS = Table.ofReplicasOnly("ids", Marker.class, RETENTION);
  private static final long LAST_INDEX = 1000;

  private final MemoryPool pool = new MemoryPool(Capacities.SMALL, 0);
  private final ReplicaRows rows = new ReplicaRows(pool);
  private final Retentions retentions = new Retentions(List.of(IDS));
  private long monotonicNs = 1;
  private long wallMs = 1_800_000_000_000L;
  private long bootId = 1;
  private long nodeId = 1;
  private long systemRowVersion = LAST_INDEX;

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void keepsExpiredVersionOfFirstFormatAndAgesOtherRowsFromUpgrade() {
    RowData marks = SystemRows.selectRow(IDS.getId(), new RowData());
    marks.setValueLength(17 * Long.BYTES);
    for (int i = 0; i < 17; i++) {
      marks.getValue().putLong(i * Long.BYTES, 100 + 10 * i);
    }
    writeRow(marks);
    setRetention(RETENTION);
    PartitionTime time = openEpoch();

    runFor(time, RETENTION);
    assertEquals(100, countExpiredVersions(time));
    runFor(time, RETENTION.dividedBy(8));
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  /** 200 ppm are promised, and 200 ppm cover a fast clock. */
  @Test
  void keepsRowsFor400PpmLongerThanTheirRetention() {
    RowData row = new RowData();
    ExpiryMarks marks = new ExpiryMarks(rows, IDS.getId(), row);
    long retentionMs = RETENTION.toMillis();
    marks.advanceTime(LAST_INDEX, 0, retentionMs);

    marks.advanceTime(LAST_INDEX, retentionMs + retentionMs / 2500, retentionMs);

    assertEquals(0, marks.getExpiredVersion());
  }

  @Test
  void expiresNoRowWithoutRetentionInForce() {
    PartitionTime time = openEpoch();
    runFor(time, RETENTION.multipliedBy(3));
    assertEquals(0, countExpiredVersions(time));

    setRetention(RETENTION);
    runFor(time, RETENTION.multipliedBy(9).dividedBy(8));
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  @Test
  void appliesChangedRetentionToExistingRows() {
    setRetention(RETENTION);
    PartitionTime time = openEpoch();
    runFor(time, Duration.ofHours(23));
    setRetention(Duration.ofDays(4));
    runFor(time, Duration.ofDays(3));
    assertEquals(0, countExpiredVersions(time));

    setRetention(RETENTION);
    runFor(time, RETENTION.dividedBy(8));
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  /** The updates follow an idle period, and a mark precedes their point of the history. */
  @Test
  void minExpiredAgeDoesNotExceedAgeOfExpiredRow() {
    setRetention(Duration.ofSeconds(3));
    PartitionTime time = openEpoch();
    long lastIndex = 0;
    long updateTimeNs = 0;
    long updateIndex = 0;
    for (int elapsedMs = 0; elapsedMs < 60_000; elapsedMs += 10) {
      monotonicNs += 10_000_000;
      if (time.isWriteDue(monotonicNs)) {
        time.writeRows(lastIndex++, this::writeRow);
      }
      if (updateIndex > 0 && isExpired(time, updateIndex)) {
        long ageMs = (monotonicNs - updateTimeNs) / 1_000_000;
        long minAgeMs = time.getMinExpiredAgeMs(IDS.getId(), monotonicNs);
        assertTrue(minAgeMs <= ageMs && minAgeMs >= 3000, minAgeMs + " for ageMs=" + ageMs);
      }
      if (elapsedMs % 20_000 == 100) {
        updateIndex = ++lastIndex;
        updateTimeNs = monotonicNs;
        time.onUpdateAppended(monotonicNs);
      }
    }
    assertTrue(isExpired(time, updateIndex));
  }

  @Test
  void minExpiredAgeIncludesDowntime() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1), LAST_INDEX - 1);
    Duration downtime = RETENTION.multipliedBy(2);
    monotonicNs += downtime.toNanos();
    wallMs += downtime.toMillis();

    PartitionTime time = openEpoch();
    runFor(time, Duration.ofMinutes(11));

    assertEquals(LAST_INDEX, countExpiredVersions(time));
    long minAgeMs = openEpoch().getMinExpiredAgeMs(IDS.getId(), monotonicNs);
    assertTrue(
        minAgeMs >= downtime.minus(RETENTION.dividedBy(16)).toMillis()
            && minAgeMs <= downtime.plusMinutes(12).toMillis(),
        "minAgeMs=" + minAgeMs);
  }

  /** Entry n is appended in second n. A new epoch starts every 10,000 s. */
  @ParameterizedTest
  @ValueSource(longs = {16, 100, 3600, 50_000})
  void shortenedRetentionExpiresStoredRowsWithinItsOwnBounds(long retentionSeconds) {
    setRetention(Duration.ofDays(365));
    long lastIndex = 80_000;
    PartitionTime time = openEpoch();
    for (long index = 1; index <= lastIndex; index++) {
      time = index % 10_000 == 0 ? openEpoch() : time;
      time.onUpdateAppended(monotonicNs);
      runFor(time, Duration.ofSeconds(1), index);
    }

    setRetention(Duration.ofSeconds(retentionSeconds));
    for (long second = lastIndex + 1; second <= lastIndex + retentionSeconds; second++) {
      runFor(time, Duration.ofSeconds(1), lastIndex);
      assertFalse(isExpired(time, second - retentionSeconds + 1), "second=" + second);
      assertTrue(isExpired(time, second - retentionSeconds * 9 / 8 - 1), "second=" + second);
    }
    assertTrue(pool.getRowBytes() < 32 << 10, "rowBytes=" + pool.getRowBytes());
  }

  @Test
  void countsUptimeButNoDowntimeAcrossReboots() {
    setRetention(Duration.ofDays(7));
    for (int day = 0; day < 20; day++) {
      PartitionTime time = openEpoch();
      runFor(time, Duration.ofHours(8));
      assertEquals(0, countExpiredVersions(time), "day=" + day);
      rebootAfter(Duration.ofHours(16));
    }
    PartitionTime time = openEpoch();
    runFor(time, Duration.ofHours(29));
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  /** Each epoch is shorter than the 10 minutes for which a start waits for an earlier boot. */
  @Test
  void expiresRowsAfterRebootAlthoughEpochChangesEveryMinute() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    rebootAfter(Duration.ofHours(16));

    assertEquals(0, countExpiredVersions(runShortEpochs(RETENTION)));
    assertEquals(LAST_INDEX, countExpiredVersions(runShortEpochs(RETENTION.dividedBy(8))));
  }

  @Test
  void doesNotCountSampleWaitOfEarlierRebootAgain() {
    setRetention(Duration.ofHours(1));
    for (int rebootCount = 0; rebootCount < 6; rebootCount++) {
      assertEquals(0, countExpiredVersions(runShortEpochs(Duration.ofMinutes(10))));
      rebootAfter(Duration.ofHours(1));
    }
  }

  @Test
  void rowWrittenDuringSampleWaitExpiresOneRetentionAfterFollowingStop() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1), 0);
    rebootAfter(Duration.ZERO);
    PartitionTime waiting = openEpoch();
    runFor(waiting, Duration.ofSeconds(1), 0);
    waiting.onUpdateAppended(monotonicNs);
    runFor(waiting, Duration.ofMinutes(1));
    monotonicNs += RETENTION.multipliedBy(2).toNanos();

    PartitionTime time = openEpoch();
    runFor(time, Duration.ofSeconds(1));

    assertTrue(countExpiredVersions(time) < LAST_INDEX);
    runFor(time, RETENTION.plus(RETENTION.dividedBy(8)));
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  @Test
  void ignoresSampleWaitThatPrecedesLowerRecord() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    rebootAfter(Duration.ZERO);
    runFor(openEpoch(), Duration.ofSeconds(1));
    monotonicNs += RETENTION.multipliedBy(2).toNanos();
    writeLowerRecord(new ClockSample(nodeId, bootId, monotonicNs / 1_000_000, wallMs, 0));

    PartitionTime time = openEpoch();
    runFor(time, Duration.ofSeconds(1));

    assertEquals(0, countExpiredVersions(time));
  }

  @Test
  void ignoresWallClocksWhileHostWithoutRebootIsAbsent() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    writeLowerRecord(createSample(1), createSample(2), createSample(3));

    rebootAfter(Duration.ofDays(30));
    assertEquals(0, countExpiredVersionsWithFollower(2));
  }

  @Test
  void comparesHostWithItselfWhenCopiedDirectoriesShareNodeId() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    ClockSample ownSample = createSample(1);
    ClockSample sampleBehind =
        new ClockSample(1, 77, 1000, wallMs - Duration.ofDays(30).toMillis(), 0);
    writeLowerRecord(sampleBehind, ownSample);

    assertEquals(0, countExpiredVersionsWithFollower(1));
  }

  @Test
  void ignoresWallClockOfOnlyRemainingReplica() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    writeLowerRecord(createSample(1), createSample(2), createSample(3));

    rebootAfter(Duration.ZERO);
    wallMs += Duration.ofDays(30).toMillis();
    PartitionTime time = openEpoch();
    runFor(time, Duration.ofHours(1));
    assertEquals(0, countExpiredVersions(time));
  }

  /** Release 1d28820 stored samples under another node id, and so has a moved directory. */
  @Test
  void newNodeIdInSameBootIsNoReboot() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    nodeId++;
    monotonicNs += RETENTION.multipliedBy(2).toNanos();
    wallMs += RETENTION.multipliedBy(2).toMillis();

    PartitionTime time = openEpoch();
    runFor(time, Duration.ofSeconds(1));
    assertEquals(Long.MIN_VALUE, time.getLastRebootTimeMs());
    assertEquals(LAST_INDEX, countExpiredVersions(time));
  }

  @Test
  void clonedMachineWithSameBootIdAndLongerUptimeExpiresNoRow() {
    setRetention(RETENTION);
    runFor(openEpoch(), Duration.ofSeconds(1));
    nodeId++;
    monotonicNs += RETENTION.multipliedBy(2).toNanos();

    PartitionTime time = openEpoch();
    runFor(time, Duration.ofHours(1));
    assertEquals(0, countExpiredVersions(time));
  }

  /** A pause of 1.5 s makes the sample of one host uncertain, in the earlier or the later epoch. */
  @Test
  void delayedSampleDoesNotShortenElapsedTimeThatAnotherHostProves() {
    ClockSample earlier = new ClockSample(1, 1, 1000, 0, 0);
    ClockSample later = new ClockSample(1, 1, 6000, 0, 0);

    assertEquals(
        5000,
        new ClockRecord(0, List.of(earlier, new ClockSample(2, 2, 1000, 0, 1500)))
            .getMinElapsedMs(List.of(later, new ClockSample(2, 2, 6000, 0, 0))));
    assertEquals(
        5000,
        new ClockRecord(0, List.of(earlier, new ClockSample(2, 2, 1000, 0, 0)))
            .getMinElapsedMs(List.of(later, new ClockSample(2, 2, 4500, 0, 1500))));
  }

  @Test
  void monotonicClockThatJumpsOnOneHostAddsNoElapsedTime() {
    ClockRecord record = new ClockRecord(0, List.of(createSample(1), createSample(2)));

    assertEquals(
        5000,
        record.getMinElapsedMs(
            List.of(
                new ClockSample(1, bootId, 6000, 0, 0),
                new ClockSample(2, bootId, 900_000, 0, 0))));
  }

  private ClockSample createSample(long nodeId) {
    return new ClockSample(nodeId, bootId, 1000, wallMs, 0);
  }

  private void writeLowerRecord(ClockSample... samples) {
    RowData record = SystemRows.selectRow(SystemRows.LOWER_CLOCK_KEY, new RowData());
    new ClockRecord(1000, List.of(samples)).encode(record);
    writeRow(record);
  }

  /** Runs an epoch for 11 minutes with one follower, whose boot is in no record. */
  private long countExpiredVersionsWithFollower(long nodeId) {
    PartitionTime time = openEpoch();
    for (int second = 0; second < 660; second++) {
      UnsafeBuffer sample =
          new UnsafeBuffer(
              ByteBuffer.allocate(32)
                  .order(ByteOrder.nativeOrder())
                  .putLong(nodeId)
                  .putLong(99)
                  .putLong(monotonicNs / 1_000_000)
                  .putLong(wallMs)
                  .array());
      MessageReader reader = new MessageReader(1);
      reader.wrap(sample, 0, sample.capacity());
      time.onSample(reader, monotonicNs);
      runFor(time, Duration.ofSeconds(1));
    }
    return countExpiredVersions(time);
  }

  private void setRetention(Duration retention) {
    retentions.setRetentions(Map.of(IDS.getId(), retention));
  }

  private void rebootAfter(Duration downtime) {
    bootId++;
    monotonicNs = 1;
    wallMs += downtime.toMillis();
  }

  private PartitionTime openEpoch() {
    WallClock wallClock =
        new WallClock() {
          @Override
          public long getTimeMs() {
            return wallMs;
          }

          @Override
          public long getBootId() {
            return bootId;
          }
        };
    HostClocks host = new HostClocks(nodeId, () -> monotonicNs, wallClock);
    return new PartitionTime(host, retentions, rows);
  }

  /** Runs epochs of one minute for {@code duration}, and returns the last one. */
  private PartitionTime runShortEpochs(Duration duration) {
    PartitionTime time = openEpoch();
    for (long minute = 0; minute < duration.toMinutes(); minute++) {
      time = openEpoch();
      runFor(time, Duration.ofMinutes(1));
    }
    return time;
  }

  private void runFor(PartitionTime time, Duration duration) {
    runFor(time, duration, LAST_INDEX);
  }

  private void runFor(PartitionTime time, Duration duration, long lastIndex) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      if (time.isWriteDue(monotonicNs)) {
        time.writeRows(lastIndex, this::writeRow);
      }
      monotonicNs += 1_000_000_000;
      wallMs += 1000;
    }
  }

  private void writeRow(RowData row) {
    ExpandableArrayBuffer record = new ExpandableArrayBuffer(1024);
    RowRecord.encode(row, record, 0);
    rows.apply(SystemRows.ROUTING_KEY, record, 0, ++systemRowVersion);
  }

  private static long countExpiredVersions(PartitionTime time) {
    return LongStream.rangeClosed(1, LAST_INDEX)
        .filter(version -> isExpired(time, version))
        .count();
  }

  private static boolean isExpired(PartitionTime time, long version) {
    RowData row = new RowData();
    row.setTableId(IDS.getId());
    row.setVersion(version);
    return time.isExpired(row);
  }
}

package io.stategrid.internal.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The two clocks of a partition, as its primary keeps them for one epoch. The <em>lower clock</em>
 * never runs faster than true time, and expires rows. The <em>upper clock</em> never runs slower,
 * and is what processors age their data with.
 *
 * <p>Within an epoch both follow the primary's monotonic clock. Each has a {@link ClockRecord} in
 * the log, from which the next primary continues it by comparing each replica's host with itself.
 */
public final class PartitionTime {
  /** While processors read the upper clock, no reading is further than this beyond its record. */
  private static final long RECORD_INTERVAL_MS = 1000;

  /** How long after a start the wall clocks get to be corrected before rows expire by them. */
  private static final long MAX_CORRECTION_DELAY_MS = 600_000;

  /** The rates of two hosts' monotonic clocks differ by at most 200 ppm. */
  private static final int DRIFT_DIVISOR = 5000;

  private final HostClocks host;
  private final Retentions retentions;
  private final ReplicaRows rows;
  private final int replicaCount;
  private final FollowerClocks followers = new FollowerClocks();
  private final List<ExpiryMarks> marks = new ArrayList<>();
  private final RowData row = new RowData();

  /** From an earlier epoch. After a reboot of every host, a later sample can show more downtime. */
  private @Nullable ClockRecord upperRecord;

  /** From an earlier epoch, until the lower clock has been continued from it. */
  private @Nullable ClockRecord lowerRecord;

  private boolean hasStarted;
  private long upperOffsetMs;
  private long lowerOffsetMs;
  private long recordTimeNs;
  private long dueTimeNs;
  private int knownChangeCount;

  /**
   * Continues from the system rows in {@code rows}, of a set with {@code replicaCount} replicas.
   */
  public PartitionTime(HostClocks host, Retentions retentions, ReplicaRows rows, int replicaCount) {
    this.host = host;
    this.retentions = retentions;
    this.rows = rows;
    this.replicaCount = replicaCount;
    upperRecord = readRecord(SystemRows.UPPER_CLOCK_KEY);
    lowerRecord = readRecord(SystemRows.LOWER_CLOCK_KEY);
  }

  /** Takes a follower's sample, which it took after the local time {@code requestNs}. */
  public void onSample(MessageReader reader, long requestNs) {
    if (followers.addSample(reader, requestNs, host.readMonotonicNs())) {
      dueTimeNs = 0;
    }
  }

  /** Returns whether {@link #writeRows} must precede an entry that is appended at {@code nowNs}. */
  public boolean isWriteDue(long nowNs) {
    return nowNs >= dueTimeNs || knownChangeCount != getChangeCount();
  }

  /** Passes the system rows that must follow the entry {@code lastIndex} to {@code writer}. */
  public void writeRows(long lastIndex, Consumer<RowData> writer) {
    long nowNs = host.readMonotonicNs();
    long nowMs = NANOSECONDS.toMillis(nowNs);
    List<ClockSample> samples = new ArrayList<>();
    samples.add(host.createSample(nowNs));
    followers.collectSamples(nowNs, samples);
    knownChangeCount = getChangeCount();
    recordTimeNs = nowNs;
    dueTimeNs = Long.MAX_VALUE;
    if (!hasStarted) {
      startClocks(nowMs, samples);
    } else if (upperRecord != null) {
      upperOffsetMs += Math.max(0, computeUpperMs(upperRecord, samples) - getUpperTimeMs(nowNs));
    }
    writeRecord(SystemRows.UPPER_CLOCK_KEY, getUpperTimeMs(nowNs), samples, writer);
    if (tryContinueLowerClock(nowMs, samples)) {
      ClockRecord previous = readRecord(SystemRows.LOWER_CLOCK_KEY);
      List<ClockSample> lowerSamples =
          previous == null ? samples : previous.undoBackwardSteps(samples);
      writeRecord(SystemRows.LOWER_CLOCK_KEY, nowMs + lowerOffsetMs, lowerSamples, writer);
    }
    for (int tableIndex = 0; tableIndex < retentions.getTableCount(); tableIndex++) {
      writeMarks(tableIndex, lastIndex, nowMs, writer);
    }
  }

  /** Returns whether {@code storedRow} has expired, although it has not been removed yet. */
  public boolean isExpired(RowData storedRow) {
    int tableIndex = retentions.findTableIndex(storedRow.getTableId());
    return tableIndex >= 0 && storedRow.getVersion() <= getMarks(tableIndex).getExpiredVersion();
  }

  /** Returns the upper clock, for a processor. */
  public long readPartitionTimeMs() {
    dueTimeNs = Math.min(dueTimeNs, recordTimeNs + MILLISECONDS.toNanos(RECORD_INTERVAL_MS));
    return getUpperTimeMs(host.readMonotonicNs());
  }

  /** Returns the primary's wall clock, for a processor. */
  public long readWallTimeMs() {
    return host.readWallMs();
  }

  private void startClocks(long nowMs, List<ClockSample> samples) {
    long upperMs =
        upperRecord == null ? samples.getFirst().wallMs() : computeUpperMs(upperRecord, samples);
    upperOffsetMs = upperMs - nowMs - host.getForwardStepsMs();
    lowerOffsetMs = -nowMs;
    if (upperRecord != null && upperRecord.hasSameBoot(samples)) {
      upperRecord = null;
    }
    hasStarted = true;
  }

  /** Returns the upper clock at the instant of {@code samples}, continued from {@code record}. */
  private static long computeUpperMs(ClockRecord record, List<ClockSample> samples) {
    long elapsedMs = record.getMaxElapsedMs(samples);
    long minElapsedMs = record.hasSameBoot(samples) ? 0 : RECORD_INTERVAL_MS;
    return record.timeMs() + Math.max(minElapsedMs, elapsedMs + elapsedMs / DRIFT_DIVISOR + 1);
  }

  /** Returns whether the lower clock runs. After a reboot of every host, that takes a while. */
  private boolean tryContinueLowerClock(long nowMs, List<ClockSample> samples) {
    if (lowerRecord == null) {
      return true;
    }
    long correctedMs = NANOSECONDS.toMillis(host.getStartTimeNs()) + getCorrectionDelayMs();
    if (nowMs < correctedMs && !lowerRecord.hasSameBoot(samples)) {
      scheduleWrite(correctedMs);
      return false;
    }
    int minWallClockCount = replicaCount == 1 && lowerRecord.samples().size() == 1 ? 1 : 2;
    long elapsedMs = lowerRecord.getMinElapsedMs(samples, minWallClockCount);
    lowerOffsetMs = lowerRecord.timeMs() + elapsedMs - nowMs;
    lowerRecord = null;
    return true;
  }

  /** Delays no table's expiry by more than one of its intervals. */
  private long getCorrectionDelayMs() {
    long delayMs = MAX_CORRECTION_DELAY_MS;
    for (int tableIndex = 0; tableIndex < retentions.getTableCount(); tableIndex++) {
      long retentionMs = retentions.getRetentionMs(tableIndex);
      if (retentionMs != Retentions.NONE) {
        delayMs = Math.min(delayMs, ExpiryMarks.getIntervalMs(retentionMs));
      }
    }
    return delayMs;
  }

  private void writeMarks(int tableIndex, long lastIndex, long nowMs, Consumer<RowData> writer) {
    ExpiryMarks tableMarks = getMarks(tableIndex);
    long retentionMs = retentions.getRetentionMs(tableIndex);
    boolean hasChanged;
    if (lowerRecord != null || retentionMs == Retentions.NONE) {
      hasChanged = tableMarks.removeDeadline(lastIndex);
    } else {
      hasChanged = tableMarks.advanceTime(lastIndex, nowMs + lowerOffsetMs, retentionMs);
      scheduleWrite(tableMarks.getDeadlineMs() - lowerOffsetMs);
    }
    if (hasChanged) {
      writer.accept(tableMarks.encode(row));
    }
  }

  private ExpiryMarks getMarks(int tableIndex) {
    while (marks.size() <= tableIndex) {
      marks.add(new ExpiryMarks(rows, retentions.getTableId(marks.size()), row));
    }
    return marks.get(tableIndex);
  }

  private long getUpperTimeMs(long nowNs) {
    return NANOSECONDS.toMillis(nowNs) + upperOffsetMs + host.getForwardStepsMs();
  }

  private int getChangeCount() {
    return host.getStepCount() + retentions.getChangeCount();
  }

  private void scheduleWrite(long monotonicMs) {
    dueTimeNs = Math.min(dueTimeNs, MILLISECONDS.toNanos(monotonicMs));
  }

  private @Nullable ClockRecord readRecord(long key) {
    return SystemRows.readRow(rows, key, row) ? ClockRecord.decode(row) : null;
  }

  private void writeRecord(
      long key, long timeMs, List<ClockSample> samples, Consumer<RowData> writer) {
    new ClockRecord(timeMs, samples).encode(SystemRows.selectRow(key, row));
    writer.accept(row);
  }
}

package io.stategrid.internal.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.TableFilter;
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

  /**
   * The most time that the lower clock spends without a record, which a reboot of every host then
   * loses, or waiting for the sample of a host that has not rebooted.
   */
  private static final long MAX_LOWER_CLOCK_DELAY_MS = 600_000;

  /** The rates of two hosts' monotonic clocks differ by at most 200 ppm. */
  private static final int DRIFT_DIVISOR = 5000;

  private final HostClocks host;
  private final Retentions retentions;
  private final ReplicaRows rows;
  private final FollowerClocks followers = new FollowerClocks();
  private final List<ExpiryMarks> marks = new ArrayList<>();
  private final RowData row = new RowData();
  private final AppendHistory history;

  /** When the history must get a point for the entries since its last one. */
  private long historyDueTimeNs = Long.MAX_VALUE;

  /** From an earlier epoch. After a reboot of every host, a later sample can show more downtime. */
  private @Nullable ClockRecord upperRecord;

  /** From an earlier epoch, until the lower clock has been continued from it. */
  private @Nullable ClockRecord lowerRecord;

  /** From an earlier epoch: for how long {@link #lowerRecord} had waited for a sample. */
  private final ClockRecord waitRecord;

  /** What {@link #getLastRebootTimeMs} was in the earlier epochs, or after a restore. */
  private long earlierRebootTimeMs;

  /** The upper clock of a backup, until the next {@link #writeRows}. */
  private @Nullable ClockRecord restoredRecord;

  /** The least age of all entries, or 0, until the next {@link #writeRows}. */
  private long restoredAgeMs;

  private long lastRebootTimeMs;

  /** The highest expired version of {@link #marks}. */
  private long maxExpiredVersion;

  private long startMs;
  private boolean hasStarted;
  private long upperOffsetMs;
  private long lowerOffsetMs;
  private long recordTimeNs;
  private long dueTimeNs;
  private int knownChangeCount;

  /** Continues from the system rows in {@code rows}. */
  public PartitionTime(HostClocks host, Retentions retentions, ReplicaRows rows) {
    this.host = host;
    this.retentions = retentions;
    this.rows = rows;
    upperRecord = readRecord(SystemRows.UPPER_CLOCK_KEY);
    lowerRecord = readRecord(SystemRows.LOWER_CLOCK_KEY);
    waitRecord = readWaitRecord();
    ClockRecord reboot = readRecord(SystemRows.LAST_REBOOT_KEY);
    earlierRebootTimeMs = reboot == null ? Long.MIN_VALUE : reboot.timeMs();
    lastRebootTimeMs = earlierRebootTimeMs;
    history = new AppendHistory(rows, row);
    if (lowerRecord != null && retentions.getTableCount() > 0) {
      historyDueTimeNs = 0; // The last updates of the earlier epoch may have no point.
    }
  }

  /** Schedules a point of the history for an update that was appended at {@code nowNs}. */
  public void onUpdateAppended(long nowNs) {
    if (historyDueTimeNs == Long.MAX_VALUE && retentions.getTableCount() > 0) {
      historyDueTimeNs = nowNs + MILLISECONDS.toNanos(AppendHistory.RESOLUTION_MS);
      dueTimeNs = Math.min(dueTimeNs, historyDueTimeNs);
    }
  }

  /** Makes all entries so far at least {@code ageMs} old. They hold the rows of a backup. */
  public void backdateEntries(long ageMs) {
    restoredAgeMs = ageMs;
    dueTimeNs = 0;
  }

  /**
   * Continues the upper clock of a backup, which was {@code timeMs} at {@code wallTimeMs}. As after
   * a reboot of every host, only wall clocks have measured the time since.
   */
  public void continueTime(long timeMs, long wallTimeMs) {
    restoredRecord = new ClockRecord(timeMs, List.of(new ClockSample(0, 0, 0, wallTimeMs, 0)));
    dueTimeNs = 0;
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
    boolean mayHaveNewRetentions = !hasStarted || knownChangeCount != getChangeCount();
    knownChangeCount = getChangeCount();
    recordTimeNs = nowNs;
    dueTimeNs = Long.MAX_VALUE;
    if (!hasStarted) {
      startClocks(nowMs, samples, writer);
    } else if (upperRecord != null) {
      upperOffsetMs += Math.max(0, computeUpperMs(upperRecord, samples) - getUpperTimeMs(nowNs));
    }
    if (restoredRecord != null) {
      upperOffsetMs += Math.max(0, computeUpperMs(restoredRecord, samples) - getUpperTimeMs(nowNs));
      restoredRecord = null;
      earlierRebootTimeMs = getUpperTimeMs(nowNs);
      writeLastRebootTime(earlierRebootTimeMs, writer);
    }
    writeRecord(SystemRows.UPPER_CLOCK_KEY, getUpperTimeMs(nowNs), samples, writer);
    if (upperRecord != null && upperRecord.hasSameBoot(samples)) {
      upperRecord = null;
      writeLastRebootTime(earlierRebootTimeMs, writer);
    }
    if (tryContinueLowerClock(nowMs, samples, writer)) {
      writeRecord(SystemRows.LOWER_CLOCK_KEY, nowMs + lowerOffsetMs, samples, writer);
      scheduleWrite(nowMs + MAX_LOWER_CLOCK_DELAY_MS);
      if (nowNs >= historyDueTimeNs || restoredAgeMs > 0) {
        historyDueTimeNs = Long.MAX_VALUE;
        long lowerMs = nowMs + lowerOffsetMs + 1;
        writer.accept(history.addPoint(lastIndex, lowerMs - restoredAgeMs, lowerMs, row));
      }
      dueTimeNs = Math.min(dueTimeNs, historyDueTimeNs);
    }
    restoredAgeMs = 0;
    for (int tableIndex = 0; tableIndex < retentions.getTableCount(); tableIndex++) {
      boolean isExpiryRevocable =
          mayHaveNewRetentions && TableFilter.isCopiedAnywhere(retentions.getTableId(tableIndex));
      writeMarks(tableIndex, lastIndex, nowMs, isExpiryRevocable, writer);
    }
  }

  /** Returns whether {@code storedRow} has expired, although it has not been removed yet. */
  public boolean isExpired(RowData storedRow) {
    if (storedRow.getVersion() > maxExpiredVersion && marks.size() == retentions.getTableCount()) {
      return false;
    }
    int tableIndex = retentions.findTableIndex(storedRow.getTableId());
    return tableIndex >= 0 && storedRow.getVersion() <= getMarks(tableIndex).getExpiredVersion();
  }

  /** Implements {@link io.stategrid.ProcessorContext#getMinExpiredAgeMs}, on the lower clock. */
  public long getMinExpiredAgeMs(int tableId, long nowNs) {
    int tableIndex = retentions.findTableIndex(tableId);
    if (tableIndex < 0) {
      return Long.MAX_VALUE;
    }
    long nowMs =
        lowerRecord != null ? lowerRecord.timeMs() : NANOSECONDS.toMillis(nowNs) + lowerOffsetMs;
    return getMarks(tableIndex).findMinExpiredAgeMs(history, nowMs);
  }

  /** Returns the upper clock, for a processor whose call began at {@code callStartNs}. */
  public long readPartitionTimeMs(long callStartNs) {
    dueTimeNs = Math.min(dueTimeNs, recordTimeNs + MILLISECONDS.toNanos(RECORD_INTERVAL_MS));
    return getUpperTimeMs(callStartNs);
  }

  /** Returns the upper clock at the last start for which no host had kept its monotonic clock. */
  public long getLastRebootTimeMs() {
    return lastRebootTimeMs;
  }

  /** Returns the primary's wall clock, for a processor. */
  public long readWallTimeMs() {
    return host.readWallMs();
  }

  private void startClocks(long nowMs, List<ClockSample> samples, Consumer<RowData> writer) {
    long upperMs =
        upperRecord == null ? samples.getFirst().wallMs() : computeUpperMs(upperRecord, samples);
    upperOffsetMs = upperMs - nowMs - host.getForwardStepsMs();
    lowerOffsetMs = -nowMs;
    if (upperRecord != null && !upperRecord.hasSameBoot(samples)) {
      writeLastRebootTime(upperMs, writer);
    }
    startMs = nowMs;
    hasStarted = true;
  }

  private void writeLastRebootTime(long timeMs, Consumer<RowData> writer) {
    if (timeMs != lastRebootTimeMs) {
      lastRebootTimeMs = timeMs;
      writeRecord(SystemRows.LAST_REBOOT_KEY, timeMs, List.of(), writer);
    }
  }

  /** Returns the upper clock at the instant of {@code samples}, continued from {@code record}. */
  private static long computeUpperMs(ClockRecord record, List<ClockSample> samples) {
    long elapsedMs = record.getMaxElapsedMs(samples);
    // After a reboot, the clock resumes a whole second beyond every earlier reading.
    long minElapsedMs = record.hasSameBoot(samples) ? 0 : RECORD_INTERVAL_MS + 1000;
    return record.timeMs() + Math.max(minElapsedMs, elapsedMs + elapsedMs / DRIFT_DIVISOR + 1);
  }

  /**
   * Returns whether the lower clock runs. After a reboot of every host, it first waits for a sample
   * of an earlier boot. That wait is recorded, so that a new epoch continues it.
   */
  private boolean tryContinueLowerClock(
      long nowMs, List<ClockSample> samples, Consumer<RowData> writer) {
    if (lowerRecord == null) {
      return true;
    }
    long waitedMs =
        waitRecord.timeMs() + Math.max(nowMs - startMs, waitRecord.getMinElapsedMs(samples));
    long remainingMs = getSampleTimeoutMs() - waitedMs;
    if (remainingMs > 0 && !lowerRecord.hasSameBoot(samples)) {
      writeRecord(SystemRows.SAMPLE_WAIT_KEY, waitedMs, samples, writer);
      scheduleWrite(nowMs + remainingMs);
      return false;
    }
    long elapsedMs = Math.max(waitedMs, lowerRecord.getMinElapsedMs(samples));
    lowerOffsetMs = lowerRecord.timeMs() + elapsedMs - nowMs;
    lowerRecord = null;
    return true;
  }

  /** Delays no table's expiry by more than one of its intervals. */
  private long getSampleTimeoutMs() {
    long delayMs = MAX_LOWER_CLOCK_DELAY_MS;
    for (int tableIndex = 0; tableIndex < retentions.getTableCount(); tableIndex++) {
      long retentionMs = retentions.getRetentionMs(tableIndex);
      if (retentionMs != Retentions.NONE) {
        delayMs = Math.min(delayMs, ExpiryMarks.getIntervalMs(retentionMs));
      }
    }
    return delayMs;
  }

  private void writeMarks(
      int tableIndex,
      long lastIndex,
      long nowMs,
      boolean isExpiryRevocable,
      Consumer<RowData> writer) {
    ExpiryMarks tableMarks = getMarks(tableIndex);
    long retentionMs = retentions.getRetentionMs(tableIndex);
    boolean hasChanged;
    if (lowerRecord != null || retentionMs == Retentions.NONE) {
      hasChanged = isExpiryRevocable && tableMarks.limitExpiry(0);
      hasChanged |= tableMarks.removeDeadline(lastIndex);
    } else {
      hasChanged =
          isExpiryRevocable && tableMarks.limitExpiry(history, nowMs + lowerOffsetMs, retentionMs);
      hasChanged |= tableMarks.advanceTime(lastIndex, nowMs + lowerOffsetMs, retentionMs);
      hasChanged |= tableMarks.expireRows(history, nowMs + lowerOffsetMs, retentionMs);
      scheduleWrite(tableMarks.getDeadlineMs() - lowerOffsetMs);
    }
    maxExpiredVersion = Math.max(maxExpiredVersion, tableMarks.getExpiredVersion());
    if (hasChanged) {
      writer.accept(tableMarks.encode(row));
    }
  }

  private ExpiryMarks getMarks(int tableIndex) {
    while (marks.size() <= tableIndex) {
      marks.add(new ExpiryMarks(rows, retentions.getTableId(marks.size()), row));
      maxExpiredVersion = Math.max(maxExpiredVersion, marks.getLast().getExpiredVersion());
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

  /** A lower record includes every wait that was recorded before it. */
  private ClockRecord readWaitRecord() {
    long lowerVersion =
        SystemRows.readRow(rows, SystemRows.LOWER_CLOCK_KEY, row)
            ? row.getVersion()
            : Long.MAX_VALUE;
    return SystemRows.readRow(rows, SystemRows.SAMPLE_WAIT_KEY, row)
            && row.getVersion() > lowerVersion
        ? ClockRecord.decode(row)
        : new ClockRecord(0, List.of());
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

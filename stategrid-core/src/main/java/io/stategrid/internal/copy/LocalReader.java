package io.stategrid.internal.copy;

import io.stategrid.GridConfig;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.CopyReader;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowVisitor;
import java.lang.invoke.VarHandle;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Reads this process's current copy. Any thread may call it; it takes no lock and allocates
 * nothing.
 *
 * <p>Each read proves its own freshness (I9). With {@code [low, high]} the bounds of the primary's
 * clock, it reads as of {@code max(high - staleness, high(switchTime), min(low, closed), minimum)},
 * provided that the primary has closed that time.
 *
 * <p>In one copy {@code low} and {@code closed} only rise. Another copy may have lower ones, but no
 * read of the previous copy used a {@code low} that the clock had not reached at {@code
 * switchTime}. {@code high} falls when its bound tightens. That matters only to a read that finds a
 * version released after {@code low}, whose release time may lie in the future. The read is refused
 * unless that time is at most {@code low + max_read_lead}. Otherwise it raises the minimum to that
 * release time, so no later read of any thread returns an older version (I10).
 */
public final class LocalReader {
  /** The share of the staleness limit that reads may use. The rest is slack. */
  private static final int STALENESS_PERCENT = 95;

  static final long STARTS_NOW = Long.MAX_VALUE;

  /** Exceeds every release time. */
  private static final long NO_ANSWER = Long.MAX_VALUE;

  private static final Row<?>[] NO_ROWS = {};

  /** A hash of the time selects one in 256 reads, so that counting writes no shared line. */
  private static final int ATTEMPT_SAMPLING_BITS = 8;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** A copy from one switch to the next. A read validates the identity of this object. */
  static final class Installation {
    final MappedCopy copy;
    final long switchTimeNs;

    Installation(MappedCopy copy, long switchTimeNs) {
      this.copy = copy;
      this.switchTimeNs = switchTimeNs;
    }
  }

  private final Clock clock;
  private final Runnable agentWaker;
  private final TableFilter tableFilter;
  private final long stalenessNs;
  private final int partitionCount;
  private final long maxLeadNs;
  private final MinimumReadTimes minimumReadTimes;
  private final LongAdder attemptCount = new LongAdder();
  private volatile @Nullable Installation installation;
  private volatile boolean hasSeenStall;
  private boolean hasHadCopy;

  /** Creates a reader that calls {@code agentWaker} when it finds its copy's writer stalled. */
  public LocalReader(GridConfig config, Clock clock, Runnable agentWaker) {
    this.clock = clock;
    this.agentWaker = agentWaker;
    tableFilter = TableFilter.of(config);
    stalenessNs = computeStalenessNs(config);
    maxLeadNs = config.getMaxReadLead().toNanos();
    partitionCount = config.getPartitionCount();
    minimumReadTimes = new MinimumReadTimes(partitionCount);
  }

  /** Returns how far a read time may be behind the primary's clock. */
  static long computeStalenessNs(GridConfig config) {
    return config.getMaxStaleness().toNanos() / 100 * STALENESS_PERCENT;
  }

  /** Reads one row. Returns PRESENT, ABSENT or STALE. */
  public ReadStatus read(long routingKey, Row<?> row) {
    RowData data = getData(row);
    Installation installed = installation;
    if (installed != null) {
      locateRow(installed.copy, routingKey, data);
      // The clock waits for all earlier loads. After it, the proof overlaps the slot's cache miss.
      long nowNs = clock.getTimeNs();
      prefetchRow(installed.copy, data);
      if (readRows(installed, nowNs, STARTS_NOW, routingKey, data, NO_ROWS, 0, 0)) {
        return getStatus(data);
      }
    } else {
      countAttempts(1);
    }
    data.invalidate();
    return ReadStatus.STALE;
  }

  /** Reads rows at one time. Returns PRESENT if any exists, ABSENT if none does, or STALE. */
  public ReadStatus read(long routingKey, Row<?>[] rows) {
    if (rows.length == 0) {
      throw new IllegalArgumentException("rows must not be empty");
    }
    ReadStatus status = readStartedAt(STARTS_NOW, routingKey, rows);
    if (status == ReadStatus.STALE) {
      RowBuffer.invalidateRows(rows);
    }
    return status;
  }

  /**
   * Completes a read whose call had begun by {@code startNs}. Staleness counts from the start of a
   * call, so a copy that is always late can still answer it after one more frame.
   */
  public ReadStatus readStartedAt(long startNs, long routingKey, Row<?>[] rows) {
    Installation installed = installation;
    if (installed == null) {
      countAttempts(startNs == STARTS_NOW ? 1 : 0);
      return ReadStatus.STALE;
    }
    for (Row<?> row : rows) {
      locateRow(installed.copy, routingKey, getData(row));
    }
    long nowNs = clock.getTimeNs();
    for (Row<?> row : rows) {
      prefetchRow(installed.copy, getData(row));
    }
    if (!readRows(installed, nowNs, startNs, routingKey, getData(rows[0]), rows, 1, rows.length)) {
      return ReadStatus.STALE;
    }
    for (Row<?> row : rows) {
      if (getData(row).isPresent()) {
        return ReadStatus.PRESENT;
      }
    }
    return ReadStatus.ABSENT;
  }

  /** Notes the view and the slot of {@code row}. The clock must be read after this. */
  void locateRow(MappedCopy copy, long routingKey, RowData row) {
    int partitionId = getPartitionId(routingKey);
    row.setViewId(copy.getViewId(partitionId));
    copy.rows.locateRow(copy.getViewWord(partitionId, CopyLayout.ROOT), routingKey, row);
  }

  /** After a stale read the next one is probably stale too, and must not wait for a slot (I23). */
  static void prefetchRow(MappedCopy copy, RowData row) {
    if (!row.isInvalid()) {
      copy.rows.prefetchLocatedRow(row);
    }
  }

  /**
   * Proves a read time, and reads {@code firstRow} and then {@code rows} from {@code startIndex} to
   * before {@code endIndex}. Returns false for a stale read. The caller has loaded {@code
   * installed}, {@linkplain #locateRow located} these rows in their order, and read {@code nowNs}.
   */
  @OutOfLine
  boolean readRows(
      Installation installed,
      long nowNs,
      long startNs,
      long routingKey,
      RowData firstRow,
      Row<?>[] rows,
      int startIndex,
      int endIndex) {
    int partitionId = getPartitionId(routingKey);
    MappedCopy copy = installed.copy;
    long viewId = firstRow.getViewId();
    if ((nowNs + routingKey) * GOLDEN_RATIO >>> (Long.SIZE - ATTEMPT_SAMPLING_BITS) == 0
        && startNs == STARTS_NOW) {
      countAttempts(1 << ATTEMPT_SAMPLING_BITS);
    }
    long closedNs = copy.getClosedTimestampNs(partitionId);
    long lowNs = copy.getLowNs(partitionId, viewId, nowNs);
    long releasedNs =
        Math.max(Math.min(lowNs, closedNs), getMinimumTimeNs(copy, partitionId, viewId));
    long readTimeNs =
        Math.max(
            getFreshTimeNs(installed, partitionId, viewId, Math.min(nowNs, startNs)), releasedNs);
    if (readTimeNs > closedNs || viewId == 0) {
      reportStall(copy, nowNs);
      return false;
    }
    long baseVersion = copy.getViewWord(partitionId, CopyLayout.BASE_VERSION);
    long newestReleaseTimeNs = readRow(copy.rows, routingKey, firstRow, readTimeNs, baseVersion);
    if (startIndex < endIndex) {
      long releaseTimeNs =
          readOtherRows(copy.rows, routingKey, rows, startIndex, endIndex, readTimeNs, baseVersion);
      newestReleaseTimeNs = Math.max(newestReleaseTimeNs, releaseTimeNs);
    }
    VarHandle.acquireFence(); // The row loads precede the validation.
    if (newestReleaseTimeNs == NO_ANSWER
        || readTimeNs < copy.getViewWord(partitionId, CopyLayout.PURGE_TIME)
        || !isCurrent(installed, partitionId, viewId)) {
      return false;
    }
    if (newestReleaseTimeNs > releasedNs) {
      if (newestReleaseTimeNs > lowNs + maxLeadNs) {
        return false;
      }
      minimumReadTimes.raiseTime(partitionId, CopyLayout.getEpoch(viewId), newestReleaseTimeNs);
    }
    return true;
  }

  /** Returns the highest result of {@link #readRow}. */
  @OutOfLine
  private long readOtherRows(
      CopyReader reader,
      long routingKey,
      Row<?>[] rows,
      int startIndex,
      int endIndex,
      long readTimeNs,
      long baseVersion) {
    long newestReleaseTimeNs = Long.MIN_VALUE;
    for (int index = startIndex; index < endIndex; index++) {
      long releaseTimeNs =
          readRow(reader, routingKey, getData(rows[index]), readTimeNs, baseVersion);
      newestReleaseTimeNs = Math.max(newestReleaseTimeNs, releaseTimeNs);
    }
    return newestReleaseTimeNs;
  }

  /** Returns the release time of the version that it has read, or {@link #NO_ANSWER}. */
  private long readRow(
      CopyReader rows, long routingKey, RowData row, long readTimeNs, long baseVersion) {
    if (!tableFilter.isCopied(row.getTableId())
        || !rows.readLocatedRow(routingKey, row, readTimeNs, baseVersion)) {
      return NO_ANSWER;
    }
    if (!row.isPresent()) {
      row.setVersion(0);
    }
    return row.getReleaseTimeNs();
  }

  static RowData getData(Row<?> row) {
    return ((RowBuffer<?>) row).getData();
  }

  static ReadStatus getStatus(RowData row) {
    return row.isPresent() ? ReadStatus.PRESENT : ReadStatus.ABSENT;
  }

  /** Returns a partition of the current copy, or null while it is not readable. */
  public @Nullable PartitionView openView(int partitionId) {
    Installation installed = installation;
    if (installed == null) {
      return null;
    }
    // A scan or a version wait may be all that needs this copy.
    reportStall(installed.copy, clock.getTimeNs());
    long viewId = installed.copy.getViewId(partitionId);
    return viewId == 0 ? null : new View(installed, partitionId, viewId);
  }

  /**
   * Makes every later read of this process include what {@code epoch} has released by {@code
   * timeNs}, a time that its primary's clock has certainly passed.
   */
  public void raiseMinimumReadTime(int partitionId, int epoch, long timeNs) {
    minimumReadTimes.raiseTime(partitionId, epoch, timeNs);
  }

  /** Returns whether a partition's copy is recent enough at {@code timeNs}. It proves no read. */
  public boolean isFresh(int partitionId, long timeNs) {
    Installation installed = installation;
    long viewId = installed == null ? 0 : installed.copy.getViewId(partitionId);
    return installed != null
        && viewId != 0
        && Math.max(
                getFreshTimeNs(installed, partitionId, viewId, timeNs),
                getMinimumTimeNs(installed.copy, partitionId, viewId))
            <= installed.copy.getClosedTimestampNs(partitionId);
  }

  /**
   * Returns whether a read that began at {@code startNs} can find a row whose release cannot be
   * proven at {@code nowNs}. That ends by itself, within the width of the clock bounds.
   */
  public boolean isReleaseUncertain(int partitionId, long startNs, long nowNs) {
    Installation installed = installation;
    long viewId = installed == null ? 0 : installed.copy.getViewId(partitionId);
    return installed != null
        && viewId != 0
        && getFreshTimeNs(installed, partitionId, viewId, startNs)
            > installed.copy.getLowNs(partitionId, viewId, nowNs) + maxLeadNs;
  }

  /** Diagnoses a read that has just returned STALE, so that a successful read pays nothing. */
  public StaleReason findStaleReason(long routingKey) {
    int partitionId = getPartitionId(routingKey);
    MappedCopy copy = getCopy();
    long viewId = copy == null ? 0 : copy.getViewId(partitionId);
    if (copy == null || viewId == 0) {
      return StaleReason.NO_COPY;
    }
    long nowNs = clock.getTimeNs();
    long lowNs = copy.getLowNs(partitionId, viewId, nowNs);
    if (lowNs == ClockBounds.UNKNOWN_LOW_NS
        || copy.getHighNs(partitionId, viewId, nowNs) == ClockBounds.UNKNOWN_HIGH_NS) {
      return StaleReason.CLOCK_BOUNDS;
    }
    if (Math.max(lowNs - stalenessNs, getMinimumTimeNs(copy, partitionId, viewId))
        > copy.getClosedTimestampNs(partitionId)) {
      return StaleReason.LATE_COPY;
    }
    return isFresh(partitionId, nowNs) && !isReleaseUncertain(partitionId, nowNs, nowNs)
        ? StaleReason.OTHER
        : StaleReason.CLOCK_BOUNDS;
  }

  /** Reads a row as of the last applied entry, released or not. It proves nothing; for checks. */
  public boolean readNewestRow(long routingKey, RowData row) {
    int partitionId = getPartitionId(routingKey);
    MappedCopy copy = getCopy();
    return copy != null
        && copy.rows.read(
            copy.getViewWord(partitionId, CopyLayout.ROOT),
            routingKey,
            row,
            Long.MAX_VALUE,
            copy.getViewWord(partitionId, CopyLayout.BASE_VERSION));
  }

  /** Returns whether a partition is readable, and its closed timestamp rose after a local time. */
  public boolean hasAdvancedSince(int partitionId, long timeNs) {
    MappedCopy copy = getCopy();
    return copy != null && copy.hasAdvancedSince(partitionId, timeNs);
  }

  /** Returns whether the copy's writer has missed its heartbeat, or there is no copy. */
  public boolean isWriterLate(long nowNs) {
    MappedCopy copy = getCopy();
    return copy == null || copy.isLate(nowNs);
  }

  /** Returns how far the most delayed partition may be behind its primary. */
  public long getMaxLagNs(long nowNs) {
    MappedCopy copy = getCopy();
    long maxLagNs = 0;
    for (int partitionId = 0; copy != null && partitionId < partitionCount; partitionId++) {
      long viewId = copy.getViewId(partitionId);
      long highNs = copy.getHighNs(partitionId, viewId, nowNs);
      long lagNs = highNs - copy.getClosedTimestampNs(partitionId);
      if (viewId != 0
          && highNs != ClockBounds.UNKNOWN_HIGH_NS
          && copy.getViewId(partitionId) == viewId) {
        maxLagNs = Math.max(maxLagNs, lagNs);
      }
    }
    return maxLagNs;
  }

  /** Returns an estimate of the number of reads that have begun, by routing key. */
  public long getAttemptCount() {
    return attemptCount.sum();
  }

  @OutOfLine
  void countAttempts(int count) {
    attemptCount.add(count);
  }

  int getPartitionId(long routingKey) {
    return Partitioner.getPartitionId(routingKey, partitionCount);
  }

  long readClockNs() {
    return clock.getTimeNs();
  }

  @Nullable Installation getInstallation() {
    return installation;
  }

  @Nullable MappedCopy getCopy() {
    Installation installed = installation;
    return installed == null ? null : installed.copy;
  }

  /** Makes every later read use {@code copy}, or be stale if it is null. Agent thread only. */
  void switchCopy(@Nullable MappedCopy copy) {
    installation = null; // This volatile store precedes the clock reading.
    if (copy != null) {
      installation = new Installation(copy, hasHadCopy ? clock.getTimeNs() : 0);
      hasHadCopy = true;
    }
  }

  /** Returns whether a read has been refused by a copy whose writer was late. */
  boolean hasSeenStall() {
    return hasSeenStall;
  }

  void clearStall() {
    hasSeenStall = false;
  }

  /** The agent may be asleep, and only it can switch to another copy or replace the writer. */
  @OutOfLine
  private void reportStall(MappedCopy copy, long nowNs) {
    if (!hasSeenStall && copy.isLate(nowNs)) {
      hasSeenStall = true;
      agentWaker.run();
    }
  }

  /** Returns the lowest read time for a call that began at {@code startNs}. */
  private long getFreshTimeNs(Installation installed, int partitionId, long viewId, long startNs) {
    long timeNs = installed.copy.getHighNs(partitionId, viewId, startNs) - stalenessNs;
    // Otherwise the primary's clock has advanced by more than stalenessNs since the switch.
    return startNs - installed.switchTimeNs <= 2 * stalenessNs
        ? Math.max(timeNs, installed.copy.getHighNs(partitionId, viewId, installed.switchTimeNs))
        : timeNs;
  }

  private long getMinimumTimeNs(MappedCopy copy, int partitionId, long viewId) {
    return Math.max(
        copy.getViewWord(partitionId, CopyLayout.OPEN_TIME),
        minimumReadTimes.getTimeNs(partitionId, CopyLayout.getEpoch(viewId)));
  }

  private boolean isCurrent(Installation installed, int partitionId, long viewId) {
    return installed.copy.getViewId(partitionId) == viewId && installation == installed;
  }

  private final class View implements PartitionView {
    private final Installation installed;
    private final MappedCopy copy;
    private final int partitionId;
    private final long viewId;

    View(Installation installed, int partitionId, long viewId) {
      this.installed = installed;
      this.copy = installed.copy;
      this.partitionId = partitionId;
      this.viewId = viewId;
    }

    @Override
    public int getEpoch() {
      return CopyLayout.getEpoch(viewId);
    }

    @Override
    public long getReleasedTimeNs() {
      long nowNs = clock.getTimeNs();
      reportStall(copy, nowNs);
      long lowNs = copy.getLowNs(partitionId, viewId, nowNs);
      return Math.min(lowNs, copy.getClosedTimestampNs(partitionId));
    }

    @Override
    public long getMinReadTimeNs() {
      return Math.max(
          getFreshTimeNs(installed, partitionId, viewId, clock.getTimeNs()),
          getMinimumTimeNs(copy, partitionId, viewId));
    }

    @Override
    public long getAppliedIndex() {
      return copy.getProgressWord(partitionId, CopyLayout.APPLIED_INDEX);
    }

    @Override
    public long getAppliedReleaseTimeNs() {
      return copy.getProgressWord(partitionId, CopyLayout.APPLIED_RELEASE_TIME);
    }

    @Override
    public long scan(int tableId, OptionalLong routingKey, long readTimeNs, RowVisitor visitor) {
      long root = copy.getViewWord(partitionId, CopyLayout.ROOT);
      long baseVersion = copy.getViewWord(partitionId, CopyLayout.BASE_VERSION);
      return copy.rows.scan(root, tableId, routingKey, readTimeNs, baseVersion, visitor);
    }

    @Override
    public boolean isValid() {
      VarHandle.acquireFence(); // The row loads precede the validation.
      return isCurrent(installed, partitionId, viewId);
    }
  }
}

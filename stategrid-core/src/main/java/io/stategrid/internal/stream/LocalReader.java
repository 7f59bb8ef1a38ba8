package io.stategrid.internal.stream;

import io.stategrid.GridConfig;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.copy.PartitionView;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowVisitor;
import java.lang.invoke.VarHandle;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads the local copies. Any thread may call it; it takes no lock and allocates nothing.
 *
 * <p>Each read proves its own freshness (I9). With {@code [low, high]} the bounds of the primary's
 * clock, it reads as of {@code max(high - staleness, min(low, closed), floor)}, provided that the
 * primary has closed that time.
 *
 * <p>{@code low} and {@code closed} only rise, but {@code high} falls when its bound tightens. That
 * matters only to a read that finds a version released after {@code low}, whose release time may
 * lie in the future. The read is refused unless that time is at most {@code low + max_read_lead}.
 * Otherwise it raises the floor to that release time, so no later read of any thread returns an
 * older version (I10).
 */
public final class LocalReader {
  /** The share of the staleness limit that reads may use. The rest is slack. */
  private static final int STALENESS_PERCENT = 95;

  private static final long STARTS_NOW = Long.MAX_VALUE;

  private final Clock clock;
  private final TableFilter tableFilter;
  private final long stalenessNs;
  private final int partitionCount;
  private final long maxLeadNs;
  private final AtomicReferenceArray<@Nullable CopyView> views;

  /** Dense, because every heartbeat invalidates these cache lines in every reading core. */
  private final AtomicLongArray closedTimestampsNs;

  private PartitionCopy[] copies = {};

  public LocalReader(GridConfig config, Clock clock) {
    this.clock = clock;
    tableFilter = TableFilter.of(config);
    stalenessNs = config.getMaxStaleness().toNanos() / 100 * STALENESS_PERCENT;
    maxLeadNs = config.getMaxReadLead().toNanos();
    partitionCount = config.getPartitionCount();
    views = new AtomicReferenceArray<>(partitionCount);
    closedTimestampsNs = new AtomicLongArray(partitionCount);
  }

  /** Reads one row. Returns PRESENT, ABSENT or STALE. */
  public ReadStatus read(long routingKey, Row<?> row) {
    ReadStatus status = read(routingKey, row, null, STARTS_NOW);
    if (status == ReadStatus.STALE) {
      ((RowBuffer<?>) row).getData().invalidate();
    }
    return status;
  }

  /** Reads rows at one time. Returns PRESENT if any exists, ABSENT if none does, or STALE. */
  public ReadStatus read(long routingKey, Row<?>[] rows) {
    if (rows.length == 0) {
      throw new IllegalArgumentException("rows must not be empty");
    }
    ReadStatus status = read(routingKey, rows[0], rows, STARTS_NOW);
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
    return read(routingKey, rows[0], rows, startNs);
  }

  private ReadStatus read(
      long routingKey, Row<?> firstRow, Row<?> @Nullable [] rows, long startNs) {
    int partitionId = Partitioner.getPartitionId(routingKey, partitionCount);
    CopyView view = views.getAcquire(partitionId);
    if (view == null) {
      return ReadStatus.STALE;
    }
    long nowNs = clock.getTimeNs();
    long closedNs = closedTimestampsNs.getAcquire(partitionId);
    long lowNs = view.bounds.getLowNs(nowNs);
    long settledNs = Math.max(Math.min(lowNs, closedNs), view.getFloorNs());
    long readTimeNs =
        Math.max(view.bounds.getHighNs(Math.min(nowNs, startNs)) - stalenessNs, settledNs);
    if (readTimeNs > closedNs) {
      return ReadStatus.STALE;
    }
    for (int i = 1; rows != null && i < rows.length; i++) {
      view.rows.prefetch(routingKey, ((RowBuffer<?>) rows[i]).getData());
    }
    boolean isAnyPresent = false;
    long newestReleaseTimeNs = Long.MIN_VALUE;
    for (int i = 0, rowCount = rows == null ? 1 : rows.length; i < rowCount; i++) {
      RowData data = ((RowBuffer<?>) (rows == null ? firstRow : rows[i])).getData();
      if (!tableFilter.isCopied(data.getTableId())
          || !view.rows.read(routingKey, data, readTimeNs, view.baseVersion)) {
        return ReadStatus.STALE;
      }
      if (data.isPresent()) {
        isAnyPresent = true;
      } else {
        data.setVersion(0);
      }
      newestReleaseTimeNs = Math.max(newestReleaseTimeNs, data.getReleaseTimeNs());
    }
    // The comparison with readTimeNs keeps garbage from a withdrawn view out of its floor.
    if (newestReleaseTimeNs > settledNs && newestReleaseTimeNs <= readTimeNs) {
      if (newestReleaseTimeNs > lowNs + maxLeadNs) {
        return ReadStatus.STALE;
      }
      view.raiseFloor(newestReleaseTimeNs);
    }
    VarHandle.acquireFence(); // The row loads precede the validation.
    if (views.get(partitionId) != view || readTimeNs < view.purgedUntilNs) {
      return ReadStatus.STALE;
    }
    return isAnyPresent ? ReadStatus.PRESENT : ReadStatus.ABSENT;
  }

  /** Returns whether a partition's copy is recent enough at {@code timeNs}. It proves no read. */
  public boolean isFresh(int partitionId, long timeNs) {
    CopyView view = views.getAcquire(partitionId);
    return view != null
        && view.bounds.getHighNs(timeNs) - stalenessNs
            <= closedTimestampsNs.getAcquire(partitionId);
  }

  /**
   * Returns whether a read that began at {@code startNs} can find a row whose release cannot be
   * proven at {@code nowNs}. That ends by itself, within the width of the clock bounds.
   */
  public boolean isReleaseUncertain(int partitionId, long startNs, long nowNs) {
    CopyView view = views.getAcquire(partitionId);
    return view != null
        && view.bounds.getHighNs(startNs) - stalenessNs > view.bounds.getLowNs(nowNs) + maxLeadNs;
  }

  /** Diagnoses a read that has just returned STALE, so that a successful read pays nothing. */
  public StaleReason findStaleReason(long routingKey) {
    int partitionId = Partitioner.getPartitionId(routingKey, partitionCount);
    CopyView view = views.getAcquire(partitionId);
    if (view == null) {
      return StaleReason.NO_COPY;
    }
    if (!view.bounds.isKnown()) {
      return StaleReason.CLOCK_BOUNDS;
    }
    long nowNs = clock.getTimeNs();
    if (view.bounds.getLowNs(nowNs) - stalenessNs > getClosedTimestampNs(partitionId)) {
      return StaleReason.LATE_COPY;
    }
    return isFresh(partitionId, nowNs) && !isReleaseUncertain(partitionId, nowNs, nowNs)
        ? StaleReason.OTHER
        : StaleReason.CLOCK_BOUNDS;
  }

  /** Returns how far the most delayed copy may be behind its primary. Agent thread only. */
  public long getMaxLagNs(long nowNs) {
    long lagNs = 0;
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      CopyView view = views.get(partitionId);
      long closedNs = closedTimestampsNs.get(partitionId);
      if (view != null && view.bounds.isKnown() && closedNs > 0) {
        lagNs = Math.max(lagNs, view.bounds.getHighNs(nowNs) - closedNs);
      }
    }
    return lagNs;
  }

  long getStalenessNs() {
    return stalenessNs;
  }

  long readClockNs() {
    return clock.getTimeNs();
  }

  @Nullable CopyView getView(int partitionId) {
    return views.get(partitionId);
  }

  long getClosedTimestampNs(int partitionId) {
    return closedTimestampsNs.getAcquire(partitionId);
  }

  /** Installs or withdraws a view. Later writes to its rows are ordered after a withdrawal. */
  void setView(int partitionId, @Nullable CopyView view) {
    views.set(partitionId, view);
    VarHandle.storeStoreFence();
  }

  /** Publishes a closed timestamp, after the rows that it covers. */
  void setClosedTimestampNs(int partitionId, long closedTimestampNs) {
    closedTimestampsNs.setRelease(partitionId, closedTimestampNs);
  }

  void setCopies(PartitionCopy[] copies) {
    this.copies = copies;
  }

  /** Makes later reads include what {@code epoch} has released by {@code timeNs}. Agent only. */
  public void raiseMinimumReadTime(int partitionId, int epoch, long timeNs) {
    copies[partitionId].raiseFloor(epoch, timeNs);
  }

  /** Returns a view of a partition's copy, or null while it is not readable. */
  public @Nullable PartitionView openView(int partitionId) {
    CopyView view = views.get(partitionId);
    return view == null ? null : new OpenView(partitionId, view);
  }

  private final class OpenView implements PartitionView {
    private final int partitionId;
    private final CopyView view;

    OpenView(int partitionId, CopyView view) {
      this.partitionId = partitionId;
      this.view = view;
    }

    @Override
    public int getEpoch() {
      return view.epoch;
    }

    @Override
    public long getReleasedTimeNs() {
      return Math.min(view.bounds.getLowNs(clock.getTimeNs()), getClosedTimestampNs(partitionId));
    }

    @Override
    public long getMinReadTimeNs() {
      return Math.max(view.bounds.getHighNs(clock.getTimeNs()) - stalenessNs, view.getFloorNs());
    }

    @Override
    public long getAppliedIndex() {
      return view.appliedIndex;
    }

    @Override
    public long getAppliedReleaseTimeNs() {
      return view.appliedReleaseTimeNs;
    }

    @Override
    public long scan(int tableId, OptionalLong routingKey, long readTimeNs, RowVisitor visitor) {
      return view.rows
          .getReader()
          .scan(view.rows.getRoot(), tableId, routingKey, readTimeNs, view.baseVersion, visitor);
    }

    @Override
    public boolean isValid() {
      VarHandle.acquireFence(); // The row loads precede the validation.
      return views.get(partitionId) == view;
    }
  }
}

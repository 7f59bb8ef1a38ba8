package io.stategrid.internal.stream;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transfer.LogFollower;
import io.stategrid.internal.transfer.LogSink;
import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Maintains this process's copy of one partition from the change stream, and knows its primary.
 *
 * <p>Readers see the copy only through a {@link CopyView}. It is withdrawn at the first sign of a
 * newer epoch and during a snapshot, and installed once the copy has a closed timestamp and the
 * primary's clock has certainly passed every release that the copy cannot undo (I11).
 */
public final class PartitionCopy implements LogSink {
  private static final long PURGE_INTERVAL_NS = 250_000_000;

  /** Callers stop sending to a primary whose frames have been missing for this long. */
  private static final long SILENCE_TIMEOUT_NS = 250_000_000;

  /** A copy that has missed published entries for this long is stalled. */
  private static final long STALL_TIMEOUT_NS = 3_000_000_000L;

  private final MemberContext context;
  private final int partitionId;
  private final CopyMemory memory;
  private final LocalReader reader;
  private final LogFollower follower;

  private CopyRows rows;
  private @Nullable CopyView view;

  private int epoch;
  private long primaryMemberId;
  private long lastFrameRunTimeNs;
  private long lastCloseRunTimeNs;

  /** How long frames have kept arriving without one that this copy could apply completely. */
  private long behindDurationNs;

  private int lastEpoch;
  private long lastIndex;
  private long lastReleaseTimeNs;
  private long baseVersion;
  private long floorNs = Long.MIN_VALUE;
  private long closedTimestampNs = Long.MIN_VALUE;

  /**
   * A snapshot may hold uncommitted rows. It counts once the stream has passed the base version.
   */
  private boolean isSnapshotUnconfirmed;

  private long purgeIndex;
  private long purgeTimeNs = Long.MIN_VALUE;
  private long nextPurgeNs;

  PartitionCopy(
      MemberContext context,
      int partitionId,
      CopyMemory memory,
      LocalReader reader,
      FetchScheduler scheduler) {
    this.context = context;
    this.partitionId = partitionId;
    this.memory = memory;
    this.reader = reader;
    this.rows = new CopyRows(memory);
    this.follower = new LogFollower(context, scheduler, partitionId, true, this);
  }

  /** Returns the highest epoch that is known to have opened. */
  public int getEpoch() {
    return epoch;
  }

  /** Returns the primary of that epoch, or 0 if its frames are not arriving. */
  public long getReachablePrimaryId() {
    return context.getRunTimeNs() - lastFrameRunTimeNs < SILENCE_TIMEOUT_NS ? primaryMemberId : 0;
  }

  /** Returns whether readers have a view whose closed timestamp has risen that recently. */
  public boolean hasAdvancedWithin(long durationNs) {
    return view != null && context.getRunTimeNs() - lastCloseRunTimeNs < durationNs;
  }

  /** Returns whether this copy has been missing changes for seconds, although frames arrive. */
  public boolean isStalled() {
    return behindDurationNs > STALL_TIMEOUT_NS;
  }

  /** Returns whether this copy has received frames, but none for seconds. */
  boolean hasSilentPrimary() {
    return epoch > 0 && context.getRunTimeNs() - lastFrameRunTimeNs > STALL_TIMEOUT_NS;
  }

  public LogFollower getFollower() {
    return follower;
  }

  /**
   * Makes every later local read include what {@code resultEpoch} has released by {@code
   * releaseTimeNs}, a time that the primary's clock has certainly passed.
   */
  public void raiseFloor(int resultEpoch, long releaseTimeNs) {
    if (resultEpoch > epoch) {
      beginEpoch(resultEpoch, 0);
    }
    // At or below the closed timestamp, the read time is already at least releaseTimeNs.
    if (resultEpoch == epoch && releaseTimeNs > closedTimestampNs) {
      floorNs = Math.max(floorNs, releaseTimeNs);
      if (view != null) {
        view.raiseFloor(releaseTimeNs);
      }
    }
  }

  /** Returns the last applied entry, or null while readers have no view. */
  public @Nullable CopyPosition getPosition() {
    return view == null ? null : new CopyPosition(lastIndex, lastReleaseTimeNs);
  }

  /** Reads a row as of the last applied entry, released or not. Returns false without a view. */
  public boolean readNewestRow(long routingKey, RowData row) {
    return view != null && rows.read(routingKey, row, Long.MAX_VALUE, view.baseVersion);
  }

  boolean isNewPrimary(int sectionEpoch) {
    return sectionEpoch > epoch || (sectionEpoch == epoch && primaryMemberId == 0);
  }

  boolean isReadable() {
    return view != null && getReachablePrimaryId() != 0;
  }

  /**
   * Applies the entries of a frame's section, and returns whether the copy holds the log up to its
   * end. Only then may {@link #closeSection} follow, after the write batch has ended.
   */
  boolean applySection(long memberId, int sectionEpoch, LogRange range) {
    if (isNewPrimary(sectionEpoch)) {
      beginEpoch(sectionEpoch, memberId);
    }
    if (sectionEpoch < epoch) {
      return false;
    }
    behindDurationNs += Math.min(context.getRunTimeNs() - lastFrameRunTimeNs, SILENCE_TIMEOUT_NS);
    lastFrameRunTimeNs = context.getRunTimeNs();
    if (!follower.offer(range)) {
      return false;
    }
    behindDurationNs = 0;
    return true;
  }

  /** Publishes a section's closed timestamp, which is Long.MIN_VALUE if it closes nothing. */
  void closeSection(int sectionEpoch, ClockBounds bounds, LogRange range, long closedNs) {
    if (sectionEpoch != epoch
        || closedNs <= closedTimestampNs
        || range.getLastIndex() < baseVersion) {
      return;
    }
    closedTimestampNs = closedNs;
    lastCloseRunTimeNs = context.getRunTimeNs();
    reader.setClosedTimestampNs(partitionId, closedNs);
    if (isSnapshotUnconfirmed) {
      isSnapshotUnconfirmed = false;
      floorNs = Math.max(floorNs, closedNs);
    }
    if (view == null) {
      if (bounds.getLowNs(context.readClockNs()) >= floorNs) {
        view = new CopyView(epoch, rows, memory.getMapping(), bounds, baseVersion, floorNs);
        view.setPosition(lastIndex, lastReleaseTimeNs);
        reader.setView(partitionId, view);
      }
      return;
    }
    view.setPosition(lastIndex, lastReleaseTimeNs);
    if (context.getNowNs() > nextPurgeNs) {
      purgeTombstones(view, range.getLastIndex());
    }
  }

  @Override
  public int getLastEpoch() {
    return lastEpoch;
  }

  @Override
  public long getLastIndex() {
    return lastIndex;
  }

  @Override
  public void applyEntries(LogRange changes) {
    DirectBuffer buffer = changes.getBuffer();
    int limit = changes.getOffset() + changes.getLength();
    memory.getWriteBatch().begin();
    try {
      for (int batch = changes.getOffset();
          batch < limit;
          batch += ChangeBatch.getLength(buffer, batch)) {
        applyBatch(buffer, batch);
      }
    } finally {
      memory.getWriteBatch().end();
    }
  }

  @Override
  public void flushWrites() {
    memory.getWriteBatch().flush();
  }

  /** Applies the rows of a batch that are newer than this copy. */
  private void applyBatch(DirectBuffer buffer, int batch) {
    long appliedIndex = lastIndex;
    // An epoch's first entry has a release time of its own, so it is alone in its batch.
    boolean isBase = lastEpoch < epoch || follower.isLoadingSnapshot();
    long releaseTimeNs = ChangeBatch.getReleaseTimeNs(buffer, batch);
    lastEpoch = ChangeBatch.getEpoch(buffer, batch);
    lastIndex = ChangeBatch.getLastIndex(buffer, batch);
    lastReleaseTimeNs = releaseTimeNs;
    if (isBase) {
      baseVersion = lastIndex;
      floorNs = lastEpoch == epoch ? Math.max(floorNs, releaseTimeNs) : floorNs;
    }
    long firstIndex = ChangeBatch.getFirstIndex(buffer, batch);
    int end = batch + ChangeBatch.getLength(buffer, batch);
    long routingKey = 0;
    for (int row = batch + ChangeBatch.HEADER_LENGTH; row < end; ) {
      long version = firstIndex + ChangeBatch.getVersionOffset(buffer, row);
      routingKey = ChangeBatch.getRoutingKey(buffer, row, routingKey);
      int record = ChangeBatch.getRecordOffset(buffer, row);
      if (version <= appliedIndex
          || !context.getTableFilter().isCopied(RowRecord.getTableId(buffer, record))) {
        row = RowRecord.skip(buffer, record);
        continue;
      }
      row =
          isBase
              ? rows.load(routingKey, buffer, record, version)
              : rows.apply(routingKey, buffer, record, version, releaseTimeNs);
    }
  }

  @Override
  public void beginSnapshot(int startEpoch, long startIndex) {
    clearRows();
    lastEpoch = startEpoch;
    lastIndex = startIndex;
  }

  @Override
  public void loadSnapshotChunk(DirectBuffer buffer, int offset, int length) {
    SnapshotChunk.loadRows(buffer, offset, length, memory.getWriteBatch(), rows::load);
  }

  @Override
  public void completeSnapshot() {
    baseVersion = lastIndex;
    isSnapshotUnconfirmed = true;
  }

  @Override
  public void abortSnapshot() {
    clearRows();
    lastIndex = -1;
  }

  /** Makes every read of this partition stale. */
  void withdrawView() {
    if (view != null) {
      reader.setView(partitionId, null);
      floorNs = Math.max(floorNs, view.getFloorNs());
      view = null;
    }
  }

  private void beginEpoch(int newEpoch, long memberId) {
    if (newEpoch > epoch) {
      withdrawView();
      epoch = newEpoch;
      floorNs = Long.MIN_VALUE;
      closedTimestampNs = Long.MIN_VALUE;
      purgeIndex = 0;
      purgeTimeNs = Long.MIN_VALUE;
    }
    primaryMemberId = memberId;
    follower.follow(epoch, memberId);
  }

  private void clearRows() {

    withdrawView();
    rows.close();
    rows = new CopyRows(memory);
  }

  /** Forgets the deletes of the previous interval, which no new read time can precede. */
  private void purgeTombstones(CopyView current, long closedIndex) {
    nextPurgeNs = context.getNowNs() + PURGE_INTERVAL_NS;
    if (current.bounds.getLowNs(context.getNowNs()) >= purgeTimeNs) {
      current.purgedUntilNs = purgeTimeNs;
      VarHandle.storeStoreFence();
      rows.purgeTombstones(purgeIndex);
      purgeIndex = closedIndex;
      purgeTimeNs = closedTimestampNs;
    }
  }
}

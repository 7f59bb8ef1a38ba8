package io.stategrid.internal.copy;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.log.ChangeBatch;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.store.WriteBatch;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transfer.LogFollower;
import io.stategrid.internal.transfer.LogSink;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Maintains one partition of a copy from the change stream.
 *
 * <p>Readers see it only through its view. That is withdrawn at the first sign of a newer epoch and
 * during a snapshot, and installed once the copy has a closed timestamp and the primary's clock has
 * certainly passed every release that the copy cannot undo (I11).
 */
public final class PartitionCopy implements LogSink {
  private static final long PURGE_INTERVAL_NS = 250_000_000;

  private final MemberContext context;
  private final int partitionId;
  private final CopyMemory memory;
  private final PartitionPublisher publisher;
  private final LogFollower follower;
  private final StallMonitor stallMonitor;
  private final long stalenessNs;
  private CopyRows rows;

  private int epoch;
  private int lastEpoch;
  private long lastIndex;
  private long lastReleaseTimeNs;
  private long baseVersion;
  private long openTimeNs = Long.MIN_VALUE;
  private long closedTimestampNs = Long.MIN_VALUE;

  /**
   * A snapshot may hold uncommitted rows. It counts once the stream has passed the base version.
   */
  private boolean isSnapshotUnconfirmed;

  /** Imported rows may hold writes up to this index, of entries of {@link #lastEpoch}. */
  private long importEndIndex;

  private long purgeIndex;
  private long purgeTimeNs = Long.MIN_VALUE;
  private long nextPurgeNs;

  PartitionCopy(
      MemberContext context,
      int partitionId,
      CopyMemory memory,
      CopyLayout layout,
      FetchScheduler scheduler) {
    this.context = context;
    this.partitionId = partitionId;
    this.memory = memory;
    this.publisher = new PartitionPublisher(memory, layout, partitionId);
    this.rows = new CopyRows(memory);
    this.follower = new LogFollower(context, scheduler, partitionId, true, this);
    this.stallMonitor = new StallMonitor(context);
    stalenessNs = LocalReader.computeStalenessNs(context.getConfig());
  }

  int getPartitionId() {
    return partitionId;
  }

  /** Returns the highest epoch that is known to have opened. */
  int getEpoch() {
    return epoch;
  }

  StallMonitor getStallMonitor() {
    return stallMonitor;
  }

  LogFollower getFollower() {
    return follower;
  }

  /**
   * Applies the entries of a frame's section, and returns whether the copy holds the log up to its
   * end. Only then may {@link #closeSection} follow, after the write batch has ended.
   */
  boolean applySection(long memberId, int sectionEpoch, LogRange range) {
    if (sectionEpoch < epoch) {
      return false;
    }
    publisher.publishFrameTime(context.getNowNs());
    if (sectionEpoch > epoch) {
      beginEpoch(sectionEpoch, memberId);
    }
    boolean isApplied = follower.offer(range);
    stallMonitor.recordSection(isApplied);
    return isApplied;
  }

  /** Publishes a section's closed timestamp, which is Long.MIN_VALUE if it closes nothing. */
  void closeSection(int sectionEpoch, ClockBounds bounds, LogRange range, long closedNs) {
    // A copy that has just discarded an import no longer holds the section.
    if (sectionEpoch != epoch
        || closedNs <= closedTimestampNs
        || range.getLastIndex() < baseVersion
        || range.getLastIndex() > lastIndex) {
      return;
    }
    closedTimestampNs = closedNs;
    if (range.getLength() > 0 || !publisher.hasView()) {
      rows.setClockOffsetNs(estimateReadTimeNs(bounds) - context.getNowNs());
    }
    publisher.publishAppliedIndex(
        lastIndex, lastIndex <= baseVersion ? Long.MIN_VALUE : lastReleaseTimeNs);
    publisher.publishClosedTimestamp(closedNs, bounds, context.getNowNs());
    if (isSnapshotUnconfirmed) {
      isSnapshotUnconfirmed = false;
      openTimeNs = Math.max(openTimeNs, closedNs);
    }
    if (!publisher.hasView()) {
      if (bounds.getLowNs(context.readClockNs()) >= openTimeNs) {
        publisher.installView(epoch, rows.getRoot(), baseVersion, openTimeNs, bounds);
      }
    } else if (context.getNowNs() > nextPurgeNs) {
      purgeTombstones(bounds, range.getLastIndex());
    }
  }

  /** Starts to fill this empty copy from the newest of {@code sources}, if any has a view. */
  @Nullable PartitionImport openImport(List<MappedCopy> sources) {
    return PartitionImport.openNewest(sources, partitionId, rows);
  }

  /** Continues the log after the imported rows, with the frames that were buffered meanwhile. */
  void completeImport(PartitionImport imported) {
    if (imported.epoch > epoch) {
      publisher.publishFrameTime(imported.frameTimeNs); // A silent primary stays silent.
      beginEpoch(imported.epoch, imported.primaryMemberId);
    }
    if (imported.epoch == epoch) {
      openTimeNs = imported.openTimeNs;
    }
    lastEpoch = imported.epoch;
    lastIndex = imported.appliedIndex;
    lastReleaseTimeNs = imported.appliedReleaseTimeNs;
    baseVersion = imported.baseVersion;
    importEndIndex = imported.writtenIndex;
    publisher.publishWrittenIndex(importEndIndex);
    follower.resume();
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
    publisher.publishWrittenIndex(Math.max(importEndIndex, changes.getLastIndex()));
    DirectBuffer buffer = changes.getBuffer();
    int limit = changes.getOffset() + changes.getLength();
    try (WriteBatch _ = memory.getWriteBatch().begin()) {
      for (int batch = changes.getOffset();
          batch < limit;
          batch += ChangeBatch.getLength(buffer, batch)) {
        if (lastIndex < importEndIndex && ChangeBatch.getEpoch(buffer, batch) != lastEpoch) {
          abortSnapshot(); // An accepted loss has removed entries whose rows were imported.
          return;
        }
        applyBatch(buffer, batch);
      }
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
      openTimeNs = lastEpoch == epoch ? Math.max(openTimeNs, releaseTimeNs) : openTimeNs;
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
    publisher.publishWrittenIndex(lastIndex);
  }

  @Override
  public void abortSnapshot() {
    clearRows();
    lastIndex = -1;
  }

  void clearRows() {
    publisher.withdrawView();
    importEndIndex = 0;
    rows.close();
    rows = new CopyRows(memory);
  }

  /** On a slow network, reads see a write milliseconds before the lower bound has passed it. */
  private long estimateReadTimeNs(ClockBounds bounds) {
    long lowNs = bounds.getLowNs(context.getNowNs());
    return bounds.isKnown()
        ? Math.max(lowNs, bounds.getHighNs(context.getNowNs()) - stalenessNs)
        : lowNs;
  }

  private void beginEpoch(int newEpoch, long memberId) {
    publisher.withdrawView();
    rows.promoteAll();
    epoch = newEpoch;
    openTimeNs = Long.MIN_VALUE;
    closedTimestampNs = Long.MIN_VALUE;
    purgeIndex = 0;
    purgeTimeNs = Long.MIN_VALUE;
    publisher.publishEpoch(epoch, memberId);
    follower.follow(epoch, memberId);
  }

  /** Forgets the deletes of the previous interval, which no new read time can precede. */
  private void purgeTombstones(ClockBounds bounds, long closedIndex) {
    nextPurgeNs = context.getNowNs() + PURGE_INTERVAL_NS;
    if (bounds.getLowNs(context.getNowNs()) >= purgeTimeNs) {
      publisher.publishPurgeTime(purgeTimeNs);
      rows.purgeTombstones(purgeIndex);
      purgeIndex = closedIndex;
      purgeTimeNs = closedTimestampNs;
    }
  }
}

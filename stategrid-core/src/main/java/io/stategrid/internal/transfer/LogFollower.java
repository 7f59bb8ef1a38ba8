package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link LogSink} equal to a prefix of one source's log. The source pushes each entry once;
 * whatever is missing, the follower fetches. Two logs that share an (epoch, index) position are
 * equal up to it, and a sink that has no such position gets a snapshot, or a patch of the rows that
 * its conflicting entries wrote.
 *
 * <pre>
 * FETCH:       partitionId u16, isForCopy u8, isRouted u8, epoch i32, transferId i64, and then
 * if it is 0:  requestId i64, lastEpoch i32, lastIndex i64, untilIndex i64, minEntryCount i32,
 *              TableFilter, acceptsConflict u8, hasTail u8, ConflictingTail if it has one
 * otherwise:   firstIndex i32 (of the chunks that are missing), mask i64 (of those to send),
 *              isUrgent u8
 * </pre>
 *
 * <p>Each request for entries asks for twice as many as have been pushed since the previous one, so
 * a follower catches up at any rate of updates.
 *
 * <p>During a snapshot, the follower keeps applying the pushed entries, so a snapshot of any
 * duration needs the source's log tail only to repair a gap (I20). For a copy or a patch, whose
 * chunks would overwrite newer rows, it buffers the entries that are newer than the last loaded
 * chunk.
 *
 * <p>A replica takes the chunks from a backup if it can, and keeps their source when the primary
 * changes. Such a snapshot counts only if both the source's log at the last chunk and the sink's
 * log end in the current epoch. Both are then prefixes of the primary's log, and the sink holds
 * whatever earlier epochs have committed. An upload ends if its source's log is replaced.
 */
public final class LogFollower {
  private static final Logger LOGGER = MemberLogger.of(LogFollower.class);

  /** For the source to take its turn among the other transfers. */
  private static final long SNAPSHOT_TIMEOUT_NS = 20_000_000;

  /** The request for a patch is long. If it does not get through, a snapshot is requested. */
  private static final long PATCH_TIMEOUT_NS = 1_000_000_000;

  /** A backup that is silent for this long is given up as the source of a snapshot. */
  private static final long BACKUP_TIMEOUT_NS = 1_000_000_000;

  private static final long NO_SNAPSHOT = -1;

  /** A copy that misses more entries is far behind. */
  private static final long MAX_NEAR_GAP = 4096;

  private final MemberContext context;
  private final FetchScheduler scheduler;
  private final int partitionId;
  private final boolean isCopy;
  private final LogSink sink;
  private final LogRange fetchedRange;

  private final RangeBuffer bufferedRanges;
  private final RequestTimer timer;

  /**
   * The last pushed entry that is missing, or 0. Later ones are buffered or in transit. Fetching
   * those too would multiply the traffic of a link that is losing packets because it is congested.
   */
  private long gapEndIndex;

  /** The end of the newest pushed section. */
  private long pushedIndex;

  /** {@link #pushedIndex} at the previous request of this catch-up, or 0. */
  private long requestPushedIndex;

  /** The sink's index at the previous request. */
  private long requestLastIndex;

  private int epoch;
  private long sourceMemberId;
  private long requestId;
  private boolean isSuspended;
  private boolean isFetching;
  private long holdEndNs;

  /** Set from a snapshot's first chunk until its last one is loaded. */
  private @Nullable SnapshotDownload download;

  /** The last entry that may be applied. It has no limit without a {@link #download}. */
  private long applyLimit = Long.MAX_VALUE;

  /** The member that sends the chunks, or that the current request asks for a snapshot; or 0. */
  private long chunkSourceId;

  /** Whether the current snapshot's source has at any time been another member than the primary. */
  private boolean isIndirect;

  /** Whether another primary may have replaced the source's log since the first chunk. */
  private boolean hasSkippedEpoch;

  /** The epoch of the source's entry at {@link #snapshotEndIndex}. */
  private int snapshotEndEpoch;

  /**
   * Whether the source has pushed in this epoch, or {@link #fetch} was called. A primary that has
   * only sent a fence may lack committed entries that the sink holds.
   */
  private boolean mayFetch;

  private boolean hasTriedBackup;
  private long[] replicaIds = {};
  private boolean isUrgent;
  private int loadedChunkCount;
  private long snapshotStartNs;
  private boolean isPatch;
  private boolean isPatchRefused;

  /** Whether the source answered the previous request with a conflict. */
  private boolean hasConflict;

  /** The entries that the current request asks a patch for. */
  private @Nullable ConflictingTail conflictingTail;

  /** The index at which the snapshot is complete; Long.MAX_VALUE until its last chunk. */
  private long snapshotEndIndex = NO_SNAPSHOT;

  public LogFollower(
      MemberContext context,
      FetchScheduler scheduler,
      int partitionId,
      boolean isCopy,
      LogSink sink) {
    this.context = context;
    this.scheduler = scheduler;
    this.partitionId = partitionId;
    this.isCopy = isCopy;
    this.sink = sink;
    requestId = scheduler.getFirstRequestId();
    timer = new RequestTimer(context);
    fetchedRange = new LogRange(isCopy);
    bufferedRanges = new RangeBuffer(scheduler.getBlockPool());
  }

  /**
   * Takes entries from {@code sourceMemberId} (0 if it is not known) from now on, and abandons any
   * fetch. The chunks of a snapshot continue if their source is that member or one of the replicas,
   * and this announces a new epoch or its primary.
   */
  public void follow(int epoch, long sourceMemberId) {
    finishRequest();
    boolean isSameSource = sourceMemberId == chunkSourceId;
    if (download == null
        || (epoch == this.epoch && (sourceMemberId == 0 || this.sourceMemberId != 0))
        || !(isSameSource
            || (!isPatch && sourceMemberId != context.getMemberId() && isReplica(chunkSourceId)))) {
      abortSnapshot();
    }

    isIndirect |= !isSameSource;
    hasSkippedEpoch |= epoch > this.epoch + 1;
    mayFetch &= epoch == this.epoch && sourceMemberId == this.sourceMemberId;
    this.epoch = epoch;
    this.sourceMemberId = sourceMemberId;
    bufferedRanges.clear();
    gapEndIndex = 0;
    pushedIndex = 0;
    requestPushedIndex = 0;
  }

  /**
   * Sets the other members that may send the chunks of a replica's snapshot.
   *
   * @param memberIds the newest set's primary and its backups that have loaded
   * @param isAwaited whether an epoch cannot open without this replica
   */
  public void setReplicas(long[] memberIds, boolean isAwaited) {
    replicaIds = memberIds;
    isUrgent = isAwaited;
    if (download != null && chunkSourceId != sourceMemberId && !isReplica(chunkSourceId)) {
      restartTransfer();
    }
  }

  /** Only buffers pushed sections from now on, while the sink is filled by other means. */
  public void suspend() {
    isSuspended = true;
  }

  /** Applies the buffered sections that continue the sink's log. The next one shows any gap. */
  public void resume() {
    isSuspended = false;
    applyBufferedRanges();
  }

  /** Leaves the scheduler and releases its buffers, without a call of the sink. */
  public void close() {
    finishRequest();
    closeDownload();
    bufferedRanges.clear();
    scheduler.skipRequestIds(requestId);
  }

  /** Returns a number that rises with each response. */
  public long getProgress() {
    return requestId;
  }

  /** Returns whether a request waits for its turn, and its source has answered the last one. */
  public boolean isAwaitingTurn() {
    return download != null
        ? download.getTimer().getAttemptCount() == 0
        : isFetching && timer.getAttemptCount() == 0;
  }

  /** Returns whether the source has left several requests unanswered, for that long. */
  public boolean isSourceSilentFor(long durationNs) {
    return getActiveTimer().isSourceSilentFor(durationNs);
  }

  /** Returns how many chunks of the current snapshot have been loaded. */
  public int getLoadedChunkCount() {
    return loadedChunkCount;
  }

  /** Returns whether pushed entries were lost, and have not been fetched yet. */
  public boolean hasGap() {
    return gapEndIndex > sink.getLastIndex();
  }

  public boolean isLoadingSnapshot() {
    return snapshotEndIndex != NO_SNAPSHOT;
  }

  /**
   * Takes a pushed section, which may be empty, and consumes {@code range}. Returns whether the
   * sink is now known to hold the source's log at least up to the end of that section.
   */
  public boolean offer(LogRange range) {
    mayFetch = true;
    pushedIndex = Math.max(pushedIndex, range.getLastIndex());
    if (isSuspended) {
      gapEndIndex = Math.max(gapEndIndex, bufferedRanges.add(range));
      return false;
    }
    if (download != null) {
      if (range.getLastIndex() > applyLimit || !applyRange(range)) {
        gapEndIndex = Math.max(gapEndIndex, bufferedRanges.add(range));
      }

      return false;
    }

    if (applyRange(range)) {
      if (!bufferedRanges.isEmpty()) {
        applyBufferedRanges();
      }
      if (gapEndIndex != 0 && gapEndIndex <= sink.getLastIndex() && !isLoadingSnapshot()) {
        gapEndIndex = 0;
        if (isFetching) {
          completeRepair();
        }
      }
      if (!isFetching) {
        requestPushedIndex = 0;
      }
      return !isLoadingSnapshot();
    }
    if (range.getPreviousIndex() > sink.getLastIndex()) {
      gapEndIndex = Math.max(gapEndIndex, bufferedRanges.add(range));
      if (!isFetching) {
        holdEndNs = context.getRunTimeNs() + scheduler.getHoldTimeNs();
      }
    }
    fetch();
    return false;
  }

  /** Asks the source for whatever follows the sink's position, unless that is under way. */
  public void fetch() {
    mayFetch = true;
    if (download == null) {
      enqueueRequest();
    }
  }

  /** Handles FETCH_ENTRIES or FETCH_CHUNK, whose layouts {@link FetchServer} documents. */
  public void onResponse(byte type, long memberId, MessageReader reader) {
    boolean isAwaited = reader.getLong() == requestId && isFetching;
    boolean isRouted = reader.getBoolean();
    isAwaited &= reader.getInt() == epoch;
    if (type == MessageType.FETCH_CHUNK) {
      onChunk(memberId, reader, isAwaited && memberId == getRequestTarget(), isRouted);
    } else if (isAwaited && memberId == sourceMemberId) {
      timer.onResponse(isRouted);
      onEntries(reader);
    }
  }

  /** Returns whether this is a copy that is far behind and is fetching from a responsive source. */
  boolean isCatchingUp() {
    return isCopy
        && (isFetching || download != null)
        && getActiveTimer().isSourceResponsive()
        && (isLoadingSnapshot()
            || sink.getLastIndex() <= 0
            || gapEndIndex - sink.getLastIndex() > MAX_NEAR_GAP);
  }

  /** Returns whether the missing entries may still arrive without a request. */
  boolean isHeld() {
    return context.getRunTimeNs() < holdEndNs;
  }

  boolean hasTimedOut() {
    return timer.hasTimedOut();
  }

  /** Leaves the shared buffers to the followers whose turn it is. */
  void releaseBuffers() {
    bufferedRanges.clear();
  }

  boolean isUrgent() {
    return isUrgent;
  }

  void sendRequest() {
    if (download == null && chunkSourceId != 0 && timer.getAttemptCount() > 0) {
      finishRequest(); // The backup has not answered.
      fetch();
      return;
    }

    boolean isToBackup = getRequestTarget() != sourceMemberId;
    // A long response may be what has overrun a buffer, so a retry asks for a short one.
    long minEntryCount =
        timer.getAttemptCount() > 0 || requestPushedIndex == 0
            ? 0
            : 2 * (pushedIndex - requestPushedIndex);
    if (sink.getLastIndex() > requestLastIndex) {
      timer.resetAttempts();
    }

    requestPushedIndex = pushedIndex;
    requestLastIndex = sink.getLastIndex();
    timer.beginAttempt(sink.getLastIndex() <= 0 || isToBackup ? SNAPSHOT_TIMEOUT_NS : 0);

    MessageWriter writer =
        beginRequest(timer)
            .putLong(0)
            .putLong(requestId)
            .putInt(sink.getLastEpoch())
            .putLong(isToBackup ? -1 : sink.getLastIndex())
            .putLong(getUntilIndex(minEntryCount))
            .putInt(Math.clamp(minEntryCount, 0, Integer.MAX_VALUE));
    (isCopy ? context.getTableFilter() : sink.getSnapshotTables()).writeTo(writer);
    ConflictingTail tail = timer.isSourceSilentFor(PATCH_TIMEOUT_NS) ? null : conflictingTail;
    writer
        .putBoolean(!isCopy && !hasConflict && !isPatchRefused && !isLoadingSnapshot())
        .putBoolean(tail != null);
    if (tail != null) {
      tail.writeTo(writer);
    }

    timer.sendRequest(writer, getRequestTarget());
  }

  SnapshotDownload getDownload() {
    return Objects.requireNonNull(download);
  }

  /** Requests up to {@code maxCount} chunks, and returns false if it needs none now. */
  boolean requestChunks(int maxCount) {
    long mask = getDownload().selectChunks(maxCount);
    if (mask != 0) {
      sendChunkRequest(mask);
    }

    return mask != 0;
  }

  /** Loads the next chunk, and returns false if it has not arrived. */
  boolean loadNextChunk() {
    if (chunkSourceId != sourceMemberId && getActiveTimer().isSourceSilentFor(BACKUP_TIMEOUT_NS)) {
      restartTransfer();
      return true;
    }

    DirectBuffer chunk = getDownload().getNextChunk();
    if (chunk == null) {
      return false;
    }

    int length = getDownload().getNextChunkLength();
    getDownload().removeNextChunk();
    loadChunk(chunk, 0, length);
    return true;
  }

  private long getRequestTarget() {
    return download == null && chunkSourceId != 0 ? chunkSourceId : sourceMemberId;
  }

  private boolean isReplica(long memberId) {
    return Arrays.stream(replicaIds).anyMatch(id -> id == memberId);
  }

  /** Asks a backup for the snapshot that the primary has offered. It does so once for each load. */
  private boolean tryRequestFromBackup() {
    long[] backupIds = Arrays.stream(replicaIds).filter(id -> id != sourceMemberId).toArray();
    // An epoch that waits for this replica counts its primary's chunks as progress.
    if (hasTriedBackup
        || isUrgent
        || backupIds.length == 0
        || !isReplica(sourceMemberId)
        || isLoadingSnapshot()) {
      return false;
    }

    finishRequest();
    hasTriedBackup = true;
    chunkSourceId = backupIds[partitionId % backupIds.length];
    fetch();
    return true;
  }

  private RequestTimer getActiveTimer() {
    return download != null ? download.getTimer() : timer;
  }

  private void enqueueRequest() {
    if (!isFetching) {
      isFetching = true;
      scheduler.enqueue(this);
    }
  }

  private MessageWriter beginRequest(RequestTimer requestTimer) {
    return context
        .getWriter()
        .begin(MessageType.FETCH, partitionId)
        .putBoolean(isCopy)
        .putBoolean(requestTimer.isRouted())
        .putInt(epoch);
  }

  private void sendChunkRequest(long mask) {
    RequestTimer chunkTimer = getDownload().getTimer();
    chunkTimer.sendRequest(
        getDownload().writeRequest(beginRequest(chunkTimer), mask).putBoolean(isUrgent),
        chunkSourceId);
  }

  private void onEntries(MessageReader reader) {
    boolean isLast = reader.getBoolean();
    long sourceIndex = reader.getLong();
    fetchedRange.readFrom(reader);
    if (sourceIndex == FetchServer.CONFLICT) {
      onConflict(fetchedRange.getPreviousEpoch(), fetchedRange.getPreviousIndex());
      return;
    }

    if (fetchedRange.getLastIndex() <= applyLimit) {
      applyRange(fetchedRange);
    }

    if (!isLast) {
      return;
    }

    completeRepair();
    if (download != null) {
      replayEntries();
      return;
    }

    applyBufferedRanges();
    if (sink.getLastIndex() < Math.max(sourceIndex, gapEndIndex) || !bufferedRanges.isEmpty()) {
      fetch();
    }
  }

  private void onConflict(int sourceEpoch, long sourceIndex) {
    if (!isLoadingSnapshot()) {
      finishRequest();
      hasConflict = true;
      conflictingTail = sink.findConflictingTail(sourceEpoch, sourceIndex);
      fetch();
    }
  }

  /** If the buffer is full, the gap also takes in what is pushed until the response arrives. */
  private long getUntilIndex(long minEntryCount) {

    if (gapEndIndex <= sink.getLastIndex() || (isLoadingSnapshot() && download == null)) {
      return applyLimit;
    }

    return Math.min(
        applyLimit, bufferedRanges.hasOverflowed() ? gapEndIndex + minEntryCount : gapEndIndex);
  }

  private void onChunk(long memberId, MessageReader reader, boolean isAwaited, boolean isRouted) {
    long transferId = reader.getLong();
    int chunkIndex = reader.getInt();
    boolean isCurrent =
        download != null && download.transferId == transferId && memberId == chunkSourceId;
    if (chunkIndex == FetchServer.UNKNOWN_TRANSFER) {
      // The source forgets a snapshot once every chunk has arrived.
      if (isCurrent && !getDownload().hasAllChunks()) {
        restartTransfer();
      }

      return;
    }

    DownloadScheduler downloads = scheduler.getDownloads();
    long delayNs = downloads.measureQueueDelayNs(memberId, reader.getLong());
    long snapshotLength = reader.getLong();
    int asOfEpoch = reader.getInt();
    DirectBuffer buffer = reader.getBuffer();
    int length = reader.getRemainingLength();
    int offset = SnapshotChunk.skipChunk(reader);
    boolean isLast = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST);
    if (transferId == 0
        || (chunkIndex == 0) != SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.FIRST)
        || (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.CALLERS) && (isCopy || isLast))) {
      throw new MalformedMessageException(
          "transferId=%d, chunkIndex=%d or flags=%d of a snapshot chunk is invalid"
              .formatted(transferId, chunkIndex, buffer.getByte(offset)));
    }

    if (isCurrent) {
      getDownload().getTimer().onResponse(isRouted);
      if (getDownload().addChunk(chunkIndex, buffer, offset, length, isLast, delayNs)) {
        downloads.onChunkReceived(delayNs);
        getDownload().endEpoch = isLast ? asOfEpoch : getDownload().endEpoch;
      }
    } else if (isAwaited
        && chunkIndex == 0
        && (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.PATCH) || !tryRequestFromBackup())
        && beginSnapshot(buffer, offset)) {
      timer.onResponse(isRouted);
      chunkSourceId = memberId;
      isIndirect = memberId != sourceMemberId;
      download = downloads.openDownload(this, transferId, isRouted);
      download.expectedLength = snapshotLength;
      download.endEpoch = asOfEpoch;
      loadChunk(buffer, offset, length);
    }
  }

  /** Prepares the sink for a snapshot's first chunk. Returns false if the chunk is outdated. */
  private boolean beginSnapshot(DirectBuffer buffer, int offset) {
    ConflictingTail tail = conflictingTail;
    boolean startsPatch = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.PATCH);
    if (startsPatch && tail == null) {
      throw new MalformedMessageException("flags=" + buffer.getByte(offset) + " start a patch");
    }

    finishRequest();
    abortSnapshot();
    long startIndex = SnapshotChunk.getStartIndex(buffer, offset);
    if (sink.getLastEpoch() == epoch && sink.getLastIndex() > startIndex) {
      // Late pushes have overtaken this snapshot, which would undo acknowledged entries.
      fetch();
      return false;
    }

    snapshotEndIndex = Long.MAX_VALUE;
    snapshotStartNs = context.getNowNs();
    applyLimit = -1;
    hasSkippedEpoch = false;
    isPatch = startsPatch;
    if (isPatch) {
      sink.beginPatch(Objects.requireNonNull(tail));
    } else {
      sink.beginSnapshot(SnapshotChunk.getStartEpoch(buffer, offset), startIndex);
    }

    return true;
  }

  private void loadChunk(DirectBuffer buffer, int offset, int length) {
    loadedChunkCount = getDownload().getLoadedCount();
    requestId += isFetching ? 0 : 1;
    getDownload().loadedLength += length;
    context.add(Counter.SNAPSHOT_BYTES_LOADED, length);
    try {
      sink.loadSnapshotChunk(buffer, offset, length);
    } catch (MalformedMessageException exception) {
      // The caller table spans chunks, so its defect shows only now. The transfer starts again.
      context.reportMalformedMessage(sourceMemberId, exception);
      restartTransfer();
      return;
    }

    long asOfIndex = SnapshotChunk.getAsOfIndex(buffer, offset);
    if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST)) {
      sendChunkRequest(0); // Lets the source free its chunks.
      snapshotEndEpoch = getDownload().endEpoch;
      if (isIndirect && snapshotEndEpoch != epoch) {
        restartTransfer();
        return;
      }

      closeDownload();
      finishRequest();
      snapshotEndIndex = asOfIndex;
      completeSnapshotIfConsistent();
      applyBufferedRanges();
      fetch();
    } else if (!SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.CALLERS)) {
      applyLimit = sink.acceptsOlderChunks() ? Long.MAX_VALUE : asOfIndex;
    }
  }

  /** Applies the entries that no later chunk precedes, and fetches those that were not pushed. */
  void replayEntries() {
    applyBufferedRanges();
    long lastIndex = sink.getLastIndex();
    if (lastIndex < Math.min(gapEndIndex, applyLimit) && !bufferedRanges.continuesAt(lastIndex)) {
      enqueueRequest();
    }
  }

  private void closeDownload() {
    if (download != null) {
      scheduler.getDownloads().closeDownload(this);
      download = null;
      chunkSourceId = 0;
      applyLimit = Long.MAX_VALUE;
    }
  }

  private void restartTransfer() {
    abortSnapshot();
    follow(epoch, sourceMemberId);
    if (mayFetch && sourceMemberId != 0) {
      fetch();
    }
  }

  /** Applies the new part of {@code range}. Returns false if there is a gap or a divergence. */
  private boolean applyRange(LogRange range) {
    long lastIndex = sink.getLastIndex();
    if (range.getPreviousIndex() > lastIndex) {
      return false;
    }
    if (range.getLastIndex() < lastIndex) {
      // Only the source writes entries of this epoch, so a sink that ends in one has not diverged.
      return sink.getLastEpoch() == epoch;
    }
    range.skipTo(lastIndex);
    if (range.getPreviousEpoch() != sink.getLastEpoch()) {
      return false;
    }
    if (range.getLength() > 0) {
      sink.applyEntries(range);
      completeSnapshotIfConsistent();
    }
    return true;
  }

  private void applyBufferedRanges() {
    for (LogRange range;
        (range = bufferedRanges.pollAfter(sink.getLastIndex(), applyLimit)) != null; ) {
      applyRange(range);
      sink.flushWrites(); // A later section of the same frame may be buffered over these bytes.
    }
  }

  private void completeSnapshotIfConsistent() {
    if (isLoadingSnapshot()
        && sink.getLastIndex() >= snapshotEndIndex
        && (!isIndirect || sink.getLastEpoch() == epoch)) {
      if (hasSkippedEpoch && sink.getLastEpoch() != snapshotEndEpoch) {
        restartTransfer(); // The chunks may hold the writes of discarded entries.
        return;
      }

      isPatchRefused = !sink.canCompleteSnapshot();
      if (isPatchRefused) {
        restartTransfer();
        return;
      }
      snapshotEndIndex = NO_SNAPSHOT;
      hasTriedBackup = false;
      Counter replicaCounter = isPatch ? Counter.REPLICA_PATCHES : Counter.REPLICA_SNAPSHOTS;
      context.increment(isCopy ? Counter.COPY_SNAPSHOTS : replicaCounter);
      sink.completeSnapshot();
      logSnapshot("loaded");
    }
  }

  private void logSnapshot(String outcome) {
    LOGGER.log(
        Level.DEBUG,
        () ->
            "%s a snapshot: partitionId=%d isCopy=%b isPatch=%b chunkCount=%d durationMs=%d missingEntryCount=%d"
                .formatted(
                    outcome,
                    partitionId,
                    isCopy,
                    isPatch,
                    loadedChunkCount,
                    (context.getNowNs() - snapshotStartNs) / 1_000_000,
                    pushedIndex - sink.getLastIndex()));
  }

  private void abortSnapshot() {
    if (isLoadingSnapshot()) {
      logSnapshot("abandoned");
      snapshotEndIndex = NO_SNAPSHOT;
      closeDownload();
      sink.abortSnapshot();
    }
  }

  private void completeRepair() {
    if (timer.getAttemptCount() > 0) {
      context.increment(isCopy ? Counter.COPY_REPAIRS : Counter.REPLICA_REPAIRS);
    }
    finishRequest();
  }

  private void finishRequest() {
    if (isFetching) {
      scheduler.cancel(this);
    }
    isFetching = false;
    chunkSourceId = download == null ? 0 : chunkSourceId;
    timer.resetAttempts();
    hasConflict = false;
    conflictingTail = null;
    requestId++;
  }
}

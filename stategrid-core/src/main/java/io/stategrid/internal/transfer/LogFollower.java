package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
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
 * FETCH: partitionId u16, isForCopy u8, isRouted u8, epoch i32, requestId i64, transferId i64 (0 unless chunks
 *        are being loaded), lastEpoch i32, lastIndex i64, untilIndex i64,
 *        minEntryCount i32, nextChunkIndex i32, TableFilter, acceptsConflict u8, hasTail u8,
 *        ConflictingTail if it has one
 * </pre>
 *
 * <p>The request id changes only after a whole response, so a retry gets the missing chunks again.
 * Each request asks for twice as many entries as have been pushed since the previous one, so a
 * follower catches up at any rate of updates.
 *
 * <p>Requests and responses go from socket to socket. Without a response, every other request and
 * its response take the route of the frames instead, which avoids a link that is cut.
 *
 * <p>A copy's snapshot goes to its whole host. Another copy there that needs one too loads it
 * passively, and sends no request unless the chunks stop.
 */
public final class LogFollower {

  private static final int MAX_BACKOFF_EXPONENT = 4;
  private static final long SNAPSHOT_TIMEOUT_NS = 20_000_000;
  private static final long PASSIVE_TIMEOUT_NS = 500_000_000;

  /** The request for a patch is long. If it does not get through, a snapshot is requested. */
  private static final long PATCH_TIMEOUT_NS = 1_000_000_000;

  private static final long NO_SNAPSHOT = -1;

  /** A copy that misses more entries is far behind. */
  private static final long MAX_NEAR_GAP = 4096;

  /** After this many requests without a response, the source is busy or gone. */
  private static final int MAX_RESPONSIVE_ATTEMPTS = 3;

  /** After this many requests without a response, the other path is tried too. */
  private static final int ATTEMPTS_BEFORE_OTHER_PATH = 2;

  /** The direct path is tried first again once the route has been unused for this long. */
  private static final long ROUTE_PREFERENCE_NS = 1_000_000_000;

  private final MemberContext context;
  private final FetchScheduler scheduler;
  private final int partitionId;
  private final boolean isCopy;
  private final LogSink sink;
  private final LogRange fetchedRange;

  private final RangeBuffer bufferedRanges;
  private final EarlyChunks earlyChunks = new EarlyChunks();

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

  private long firstAttemptRunTimeNs;
  private int epoch;
  private long sourceMemberId;
  private long requestId;
  private boolean isSuspended;
  private boolean isFetching;
  private int attemptCount;
  private long holdEndNs;
  private long deadlineNs;
  private long routePreferenceEndNs;
  private long transferId;
  private boolean isPassive;
  private int nextChunkIndex;
  private boolean hasCallerTable;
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
    fetchedRange = new LogRange(isCopy);
    bufferedRanges = new RangeBuffer(scheduler.getBlockPool());
  }

  /**
   * Takes entries from {@code sourceMemberId} from now on, and abandons any fetch. Only a snapshot
   * from the same source continues in a new epoch: the source restarts it if its log was replaced.
   */
  public void follow(int epoch, long sourceMemberId) {
    if (transferId == 0
        || isPassive
        || sourceMemberId != this.sourceMemberId
        || epoch == this.epoch) {
      finishRequest();
      abortSnapshot();
    }
    this.epoch = epoch;
    this.sourceMemberId = sourceMemberId;
    bufferedRanges.clear();
    gapEndIndex = 0;
    pushedIndex = 0;
    requestPushedIndex = 0;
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
    bufferedRanges.clear();
    scheduler.skipRequestIds(requestId);
  }

  /** Returns a number that rises with each response. */
  public long getProgress() {
    return requestId;
  }

  /** Returns whether a request waits for its turn, and its source has answered the last one. */
  public boolean isAwaitingTurn() {
    return isFetching && attemptCount == 0;
  }

  /** Returns whether the source has left several requests unanswered, for that long. */
  public boolean isSourceSilentFor(long durationNs) {
    return attemptCount > MAX_RESPONSIVE_ATTEMPTS
        && context.getRunTimeNs() - firstAttemptRunTimeNs > durationNs;
  }

  /** Returns how many chunks of the current snapshot have been loaded. */
  public int getLoadedChunkCount() {
    return nextChunkIndex;
  }

  public boolean isLoadingSnapshot() {
    return snapshotEndIndex != NO_SNAPSHOT;
  }

  /**
   * Takes a pushed section, which may be empty, and consumes {@code range}. Returns whether the
   * sink is now known to hold the source's log at least up to the end of that section.
   */
  public boolean offer(LogRange range) {
    pushedIndex = Math.max(pushedIndex, range.getLastIndex());
    if (isSuspended) {
      gapEndIndex = Math.max(gapEndIndex, bufferedRanges.add(range));
      return false;
    }
    if (transferId != 0) {
      if (isPassive && hasTimedOut()) {
        finishRequest();
        fetch();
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
    if (!isFetching) {
      isFetching = true;
      scheduler.enqueue(this);
    }
  }

  /** Handles FETCH_ENTRIES or FETCH_CHUNK, whose layouts {@link FetchServer} documents. */
  public void onResponse(byte type, long memberId, MessageReader reader) {
    long responseId = reader.getLong();
    boolean isOwn = reader.getLong() == context.getMemberId();
    boolean isRouted = reader.getBoolean();
    int responseEpoch = reader.getInt();
    long sourceBaseIndex = reader.getLong();
    if (memberId != sourceMemberId
        || responseEpoch != epoch
        || !isFetching
        || !(isOwn ? responseId == requestId : canShare(type, sourceBaseIndex))) {
      return;
    }
    // A long response can take longer than the timeout.
    deadlineNs = Math.max(deadlineNs, context.getRunTimeNs() + context.getRetryTimeoutNs());
    routePreferenceEndNs = isRouted ? context.getRunTimeNs() + ROUTE_PREFERENCE_NS : 0;
    if (type == MessageType.FETCH_CHUNK) {
      onChunk(reader, isOwn);
      loadEarlyChunks(isOwn);
      return;
    }
    boolean isLast = reader.getBoolean();
    long sourceIndex = reader.getLong();
    fetchedRange.readFrom(reader);
    if (sourceIndex == FetchServer.CONFLICT) {
      onConflict(fetchedRange.getPreviousEpoch(), fetchedRange.getPreviousIndex());
      return;
    }
    if (transferId == 0 || hasCallerTable) {
      applyRange(fetchedRange);
    }
    if (isLast && transferId == 0) {
      completeRepair();
      applyBufferedRanges();
      if (sink.getLastIndex() < Math.max(sourceIndex, gapEndIndex) || !bufferedRanges.isEmpty()) {
        fetch();
      }
    }
  }

  /** Returns whether this is a copy that is far behind and is fetching from a responsive source. */
  boolean isCatchingUp() {
    return isCopy
        && isFetching
        && !isPassive
        && attemptCount <= MAX_RESPONSIVE_ATTEMPTS
        && (isLoadingSnapshot()
            || sink.getLastIndex() <= 0
            || gapEndIndex - sink.getLastIndex() > MAX_NEAR_GAP);
  }

  /** Returns whether the missing entries may still arrive without a request. */
  boolean isHeld() {
    return context.getRunTimeNs() < holdEndNs;
  }

  boolean hasTimedOut() {
    return context.getRunTimeNs() > deadlineNs;
  }

  void sendRequest() {
    // A long response may be what has overrun a buffer, so a retry asks for a short one.
    long minEntryCount =
        attemptCount > 0 || requestPushedIndex == 0 ? 0 : 2 * (pushedIndex - requestPushedIndex);
    if (attemptCount == 0 || sink.getLastIndex() > requestLastIndex) {
      attemptCount = 0;
      firstAttemptRunTimeNs = context.getRunTimeNs();
    }
    requestPushedIndex = pushedIndex;
    requestLastIndex = sink.getLastIndex();
    long timeoutNs = context.getRetryTimeoutNs();
    if (transferId != 0 || sink.getLastIndex() <= 0) {
      timeoutNs += SNAPSHOT_TIMEOUT_NS;
    }
    boolean isOtherPath = attemptCount >= ATTEMPTS_BEFORE_OTHER_PATH && attemptCount % 2 == 0;
    boolean isRouted = (context.getRunTimeNs() < routePreferenceEndNs) != isOtherPath;
    deadlineNs =
        context.getRunTimeNs() + (timeoutNs << Math.min(attemptCount++, MAX_BACKOFF_EXPONENT));
    MessageWriter writer =
        context
            .getWriter()
            .begin(MessageType.FETCH, partitionId)
            .putBoolean(isCopy)
            .putBoolean(isRouted)
            .putInt(epoch)
            .putLong(requestId)
            .putLong(transferId)
            .putInt(sink.getLastEpoch())
            .putLong(sink.getLastIndex())
            .putLong(getUntilIndex(minEntryCount))
            .putInt(Math.clamp(minEntryCount, 0, Integer.MAX_VALUE))
            .putInt(nextChunkIndex);
    context.getTableFilter().writeTo(writer);
    ConflictingTail tail = isSourceSilentFor(PATCH_TIMEOUT_NS) ? null : conflictingTail;
    writer
        .putBoolean(!isCopy && !hasConflict && !isPatchRefused && !isLoadingSnapshot())
        .putBoolean(tail != null);
    if (tail != null) {
      tail.writeTo(writer);
    }
    if (isRouted) {
      writer.send(sourceMemberId);
    } else {
      writer.sendDirect(sourceMemberId);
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
    if (gapEndIndex <= sink.getLastIndex() || isLoadingSnapshot()) {
      return Long.MAX_VALUE;
    }
    return bufferedRanges.hasOverflowed() ? gapEndIndex + minEntryCount : gapEndIndex;
  }

  /** Returns whether a response to another member of this host may be of use. */
  private boolean canShare(byte type, long sourceBaseIndex) {
    return isPassive
        || (type == MessageType.FETCH_CHUNK
            && isCopy
            && !isLoadingSnapshot()
            && sink.getLastIndex() < sourceBaseIndex
            && context.getTableFilter().isUnrestricted());
  }

  /** Loads the chunks of this response that overtook an earlier one and are now next in order. */
  private void loadEarlyChunks(boolean isOwn) {
    for (MessageReader chunk;
        transferId != 0 && (chunk = earlyChunks.remove(nextChunkIndex)) != null; ) {
      int chunkIndex = nextChunkIndex;
      onChunk(chunk, isOwn);
      if (nextChunkIndex == chunkIndex) {
        return; // It belongs to another transfer.
      }
    }
  }

  private void onChunk(MessageReader reader, boolean isOwn) {
    int messageOffset = reader.getPosition();
    long chunkTransferId = reader.getLong();
    int chunkIndex = reader.getInt();
    boolean endsResponse = reader.getBoolean();
    DirectBuffer buffer = reader.getBuffer();
    int length = reader.getRemainingLength();
    int offset = SnapshotChunk.skipChunk(reader);
    boolean hasCallers = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.CALLERS);
    boolean startsPatch = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.PATCH);
    if (chunkTransferId == 0
        || (startsPatch && conflictingTail == null)
        || (hasCallers && (isCopy || SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST)))) {
      throw new MalformedMessageException(
          "transferId="
              + chunkTransferId
              + " or flags="
              + buffer.getByte(offset)
              + " of a snapshot chunk is invalid");
    }
    boolean isFirst = SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.FIRST);
    if (!isOwn && chunkTransferId != transferId && (transferId != 0 || !isFirst)) {
      return;
    }
    if (chunkTransferId != transferId && isFirst) {
      abortSnapshot();
      if (sink.getLastEpoch() == epoch
          && sink.getLastIndex() > SnapshotChunk.getStartIndex(buffer, offset)) {
        // Late pushes have overtaken this snapshot, which would undo acknowledged entries.
        finishRequest();
        fetch();
        return;
      }
      bufferedRanges.clear();
      transferId = chunkTransferId;
      snapshotEndIndex = Long.MAX_VALUE;
      if (!isOwn) {
        context.increment(Counter.SHARED_SNAPSHOTS);
      }
      isPatch = startsPatch;
      if (isPatch) {
        sink.beginPatch(Objects.requireNonNull(conflictingTail));
      } else {
        sink.beginSnapshot(
            SnapshotChunk.getStartEpoch(buffer, offset),
            SnapshotChunk.getStartIndex(buffer, offset));
      }
    } else if (chunkTransferId != transferId || chunkIndex != nextChunkIndex) {
      boolean isDuplicate = chunkTransferId == transferId && chunkIndex < nextChunkIndex;
      if (!isDuplicate) {
        earlyChunks.add(chunkIndex, buffer, messageOffset, offset + length - messageOffset);
      }
      return;
    }
    if (sink.getLastIndex() > SnapshotChunk.getAsOfIndex(buffer, offset)) {
      // A passive copy can get later entries first, and the chunk would overwrite their rows.
      restartTransfer();
      return;
    }
    nextChunkIndex = chunkIndex + 1;
    requestLastIndex = Long.MIN_VALUE; // A part of a response shows that the source answers.
    try {
      sink.loadSnapshotChunk(buffer, offset, length);
    } catch (MalformedMessageException exception) {
      // The caller table spans chunks, so its defect shows only now. The transfer starts again.
      restartTransfer();
      throw exception;
    }
    hasCallerTable = !hasCallers;
    if (SnapshotChunk.hasFlag(buffer, offset, SnapshotChunk.LAST)) {
      transferId = 0;
      snapshotEndIndex = SnapshotChunk.getAsOfIndex(buffer, offset);
      completeSnapshotIfConsistent();
    }
    if (!isOwn && transferId != 0) {
      awaitSharedChunk();
    } else if (endsResponse || transferId == 0) {
      finishRequest();
      fetch();
    }
  }

  private void awaitSharedChunk() {
    if (!isPassive) {
      finishRequest();
      isFetching = true;
      isPassive = true;
    }
    deadlineNs = context.getRunTimeNs() + PASSIVE_TIMEOUT_NS;
  }

  private void restartTransfer() {
    follow(epoch, sourceMemberId);
    fetch();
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
    for (LogRange range; (range = bufferedRanges.pollAfter(sink.getLastIndex())) != null; ) {
      applyRange(range);
      sink.flushWrites(); // A later section of the same frame may be buffered over these bytes.
    }
  }

  private void completeSnapshotIfConsistent() {
    if (isLoadingSnapshot() && sink.getLastIndex() >= snapshotEndIndex) {
      isPatchRefused = !sink.canCompleteSnapshot();
      if (isPatchRefused) {
        restartTransfer();
        return;
      }
      snapshotEndIndex = NO_SNAPSHOT;
      Counter replicaCounter = isPatch ? Counter.REPLICA_PATCHES : Counter.REPLICA_SNAPSHOTS;
      context.increment(isCopy ? Counter.COPY_SNAPSHOTS : replicaCounter);
      sink.completeSnapshot();
    }
  }

  private void abortSnapshot() {
    if (isLoadingSnapshot()) {
      snapshotEndIndex = NO_SNAPSHOT;
      transferId = 0;
      sink.abortSnapshot();
    }
  }

  private void completeRepair() {
    if (attemptCount > 0) {
      context.increment(isCopy ? Counter.COPY_REPAIRS : Counter.REPLICA_REPAIRS);
    }
    finishRequest();
  }

  private void finishRequest() {
    if (isFetching) {
      scheduler.cancel(this);
    }
    isFetching = false;
    isPassive = false;
    attemptCount = 0;
    earlyChunks.clear();
    hasConflict = false;
    conflictingTail = null;
    requestId++;
  }
}

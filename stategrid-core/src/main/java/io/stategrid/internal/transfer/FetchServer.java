package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.log.SnapshotChunk;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.SnapshotCursor;
import io.stategrid.internal.transport.Transport;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Answers the fetches of {@link LogFollower}s with log entries or, if the follower's position is
 * not in the log tail, with a snapshot. Entries travel along with the chunks, so a snapshot may
 * take longer than the tail covers. Its chunks stream within a {@link ChunkWindow}.
 *
 * <pre>
 * header:        partitionId u16, isForCopy u8, requestId i64, requesterId i64, isRouted u8,
 *                epoch i32, baseIndex i64 (a position below it needs a snapshot)
 * FETCH_ENTRIES: header, isLast u8, sourceIndex i64, section
 * FETCH_CHUNK:   header, transferId i64, chunkIndex i32, isLast u8 (of this burst), SnapshotChunk
 * </pre>
 *
 * <p>A replica whose last entry conflicts with the log first gets an empty section with a {@code
 * sourceIndex} of {@link #CONFLICT}, at the last position that the two logs may share.
 */
public final class FetchServer {
  /** Pushes published entries to the copies of a host again. */
  public interface GapHandler {
    /** Returns false if the entries after {@code previousIndex} are already in transit. */
    boolean repairGap(
        long memberId,
        int partitionId,
        int epoch,
        LogTail log,
        long previousIndex,
        long limit,
        ResponseBudget budget);
  }

  static final long CONFLICT = -1;

  // Set when a message is sent: saved chunks may be sent again on another path or in a new epoch.
  private static final int IS_ROUTED_OFFSET = 20;
  private static final int EPOCH_OFFSET = 21;

  private static final int IS_LAST_CHUNK_OFFSET = 45;

  /** Transfers take turns after this many chunks, and the follower acknowledges each burst. */
  private static final int MAX_CHUNKS_PER_BURST = 8;

  private static final long TRANSFER_TIMEOUT_NS = 2_000_000_000L;

  /** Added for each partition, because all of a follower's may take a turn between two requests. */
  private static final long TURN_TIMEOUT_NS = 20_000_000;

  /** Each transfer keeps its unacknowledged chunks, so with many transfers the windows shrink. */
  private static final int MAX_SAVED_CHUNK_COUNT = 256;

  private record TransferKey(long memberId, int partitionId, boolean isForCopy) {}

  private record Request(
      TransferKey key,
      boolean isRouted,
      int epoch,
      long requestId,
      long transferId,
      int lastEpoch,
      long lastIndex,
      long untilIndex,
      int minEntryCount,
      int nextChunkIndex,
      int maxChunkCount,
      TableFilter tables,
      boolean acceptsConflict,
      @Nullable ConflictingTail tail,
      long arrivalRunTimeNs) {
    /** Returns whether a snapshot for this request also suits the host's other copies. */
    boolean isShareable() {
      return key.isForCopy() && !isRouted && tables.isUnrestricted();
    }

    ResponseBudget createBudget() {
      return new ResponseBudget(lastIndex + minEntryCount);
    }
  }

  /** A snapshot in progress. */
  private static final class Transfer {
    final long transferId;
    final LogTail log;
    final SnapshotCursor cursor;

    final ChunkWindow window = new ChunkWindow();

    /** The newest request that has been served. */
    Request request;

    long sentEntryIndex;

    /** Until then, the entries up to {@link #sentEntryIndex} count as being in transit. */
    long entryRetryNs;

    /** Until then, a request from the same host may have been sent before the first chunk came. */
    long sharedUntilNs = Long.MIN_VALUE;

    long deadlineNs;

    Transfer(long transferId, LogTail log, SnapshotCursor cursor, Request request) {
      this.request = request;
      this.transferId = transferId;
      this.log = log;
      this.cursor = cursor;
    }

    boolean canSendChunk() {
      return !cursor.isDone() && window.getFreeCount() > 0;
    }
  }

  private final MemberContext context;
  private final IntFunction<LogSource> sources;
  private final GapHandler gapHandler;
  private final Map<TransferKey, Transfer> transfers = new LinkedHashMap<>();

  /** Requests for chunks. They are paced, because this thread also keeps all copies fresh. */
  private final LinkedHashMap<TransferKey, Request> copyRequests = new LinkedHashMap<>();

  /** The same for replicas. They take turns with all copies together: an epoch may wait for one. */
  private final LinkedHashMap<TransferKey, Request> replicaRequests = new LinkedHashMap<>();

  private final LogRange range = new LogRange();
  private final ChangeEncoder changeEncoder = new ChangeEncoder();
  private long transferCount;
  private long servedChunkCount;
  private long nextExpiryNs;

  public FetchServer(MemberContext context, IntFunction<LogSource> sources, GapHandler gapHandler) {
    this.gapHandler = gapHandler;
    this.context = context;
    this.sources = sources;
  }

  /** Handles FETCH, after its partition id. */
  public void onFetch(long memberId, int partitionId, MessageReader reader) {
    TransferKey key = new TransferKey(memberId, partitionId, reader.getBoolean());
    Request request =
        new Request(
            key,
            reader.getBoolean(),
            reader.getInt(),
            reader.getLong(),
            reader.getLong(),
            reader.getInt(),
            reader.getLong(),
            reader.getLong(),
            reader.getInt(),
            reader.getInt(),
            reader.getInt(),
            TableFilter.read(reader),
            reader.getBoolean(),
            reader.getBoolean() ? ConflictingTail.read(reader) : null,
            context.getRunTimeNs());
    LogSource source = sources.apply(partitionId);
    long limit = source.getFetchLimit(request.epoch(), key.isForCopy());
    if (limit < 0) {
      return;
    }
    if (request.transferId() == 0
        && source.getLog().containsPosition(request.lastEpoch(), request.lastIndex())) {
      transfers.computeIfPresent(key, (_, old) -> old.request.requestId() < request.requestId() ? null : old);
      answerFromLog(request, source.getLog(), Math.min(limit, request.untilIndex()));
    } else if (!tryReportConflict(request, source.getLog())) {
      (key.isForCopy() ? copyRequests : replicaRequests)
          .merge(key, request, FetchServer::selectRequest);
      if (key.isForCopy() && request.transferId() != 0) {
        // Transfers in progress come first: if all take turns, each falls behind the log tail.
        copyRequests.putFirst(key, copyRequests.get(key));
      }
    }
  }

  /**
   * Sends chunks for half a tick, or only one while this member is congested, and forgets abandoned
   * snapshots. A snapshot that an unavailable partition waits for gets two ticks.
   */
  public void doWork(boolean isCongested) {
    boolean hasTime = !(copyRequests.isEmpty() && replicaRequests.isEmpty());
    long startNs = hasTime ? context.readClockNs() : 0;
    while (hasTime && !(copyRequests.isEmpty() && replicaRequests.isEmpty())) {
      boolean isReplicaTurn =
          copyRequests.isEmpty() || (servedChunkCount++ % 2 == 0 && !replicaRequests.isEmpty());
      Request request =
          (isReplicaTurn ? replicaRequests : copyRequests).pollFirstEntry().getValue();
      LogSource source = sources.apply(request.key().partitionId());
      if (!isServedBySharedTransfer(request, source.getLog())) {
        long servingBudgetNs = isCongested ? 0 : context.getTickIntervalNs() / 2;
        long endNs = startNs + (source.isServing() ? servingBudgetNs : 2 * context.getTickIntervalNs());
        continueSnapshot(request, endNs);
        context.getTransport().flush();
        hasTime = context.readClockNs() < endNs;
      }
    }
    long runTimeNs = context.getRunTimeNs();
    if (runTimeNs > nextExpiryNs && !transfers.isEmpty()) {
      nextExpiryNs = runTimeNs + TRANSFER_TIMEOUT_NS;
      transfers.values().removeIf(transfer -> transfer.deadlineNs < runTimeNs);
    }
  }

  /** Selects the newer request. A direct one that still waits here has not failed. */
  private static Request selectRequest(Request waiting, Request arrived) {
    boolean isRoutedRetry = waiting.requestId() == arrived.requestId() && arrived.isRouted();
    return waiting.requestId() > arrived.requestId() || isRoutedRetry ? waiting : arrived;
  }

  private void answerFromLog(Request request, LogTail log, long limit) {
    TransferKey key = request.key();
    if (!key.isForCopy() || request.isRouted() || request.untilIndex() == Long.MAX_VALUE) {
      sendEntries(request, log, limit, request.createBudget(), true);
    } else if (gapHandler.repairGap(
        key.memberId(),
        key.partitionId(),
        request.epoch(),
        log,
        request.lastIndex(),
        limit,
        request.createBudget())) {
      sendEntries(request, log, request.lastIndex(), request.createBudget(), true);
    }
  }

  private boolean tryReportConflict(Request request, LogTail log) {
    long index = log.findLastIndex(request.lastEpoch(), request.lastIndex());
    if (!request.acceptsConflict() || index < 0) {
      return false;
    }
    MessageWriter writer = beginResponse(MessageType.FETCH_ENTRIES, request, log);
    log.read(index, index, range).writeTo(writer.putBoolean(true).putLong(CONFLICT));
    sendResponse(writer, request, false);
    return true;
  }

  private static SnapshotCursor openCursor(Request request, LogSource source) {
    ConflictingTail tail = request.tail();
    return tail != null && source.getLog().containsPosition(tail.commonEpoch(), tail.commonIndex())
        ? source.openPatch(tail)
        : source.openSnapshot(request.key().isForCopy(), request.tables());
  }

  @SuppressWarnings("ReferenceEquality") // A retry can equal the request that it repeats.
  private void continueSnapshot(Request request, long endNs) {
    TransferKey key = request.key();
    LogSource source = sources.apply(key.partitionId());
    long limit = source.getFetchLimit(request.epoch(), key.isForCopy());
    Transfer transfer = transfers.get(key);
    if (limit < 0 || (transfer != null && request.requestId() < transfer.request.requestId())) {
      return;
    }
    if (transfer == null || !canContinue(transfer, request, source.getLog())) {
      transfer = startTransfer(request, source);
    } else if (transfer.request != request) {
      applyRequest(request, transfer, limit);
    }
    transfer.deadlineNs =
        context.getRunTimeNs()
            + TRANSFER_TIMEOUT_NS
            + TURN_TIMEOUT_NS * context.getConfig().getPartitionCount();
    if (transfer.canSendChunk()) {
      sendNewChunks(transfer, endNs);
      source.onChunkWritten(key.memberId());
    }
    if (transfer.canSendChunk()) {
      (key.isForCopy() ? copyRequests : replicaRequests).put(key, request);
    }
  }

  private static boolean canContinue(Transfer transfer, Request request, LogTail log) {
    return transfer.log == log
        && (request.requestId() == transfer.request.requestId()
            || (transfer.transferId == request.transferId()
                && log.containsPosition(request.lastEpoch(), request.lastIndex())));
  }

  private Transfer startTransfer(Request request, LogSource source) {
    countTruncation(request, source.getLog());
    Transfer transfer = new Transfer(++transferCount, source.getLog(), openCursor(request, source), request);
    transfers.put(request.key(), transfer);
    if (request.isShareable()) {
      transfer.sharedUntilNs = context.getRunTimeNs() + context.getRetryTimeoutNs() / 2;
    }
    return transfer;
  }

  /** Takes the acknowledgement, and sends the entries and, for a retry, the chunks that are missing. */
  private void applyRequest(Request request, Transfer transfer, long limit) {
    boolean isRetry = request.requestId() == transfer.request.requestId();
    transfer.request = request;
    if (transfer.transferId == request.transferId()) {
      transfer.window.acknowledgeChunks(
          request.nextChunkIndex(),
          Math.min(request.maxChunkCount(), MAX_SAVED_CHUNK_COUNT / transfers.size()));
      // Entries newer than a chunk must wait: the chunk would overwrite their rows.
      sendTransferEntries(transfer, Math.min(limit, transfer.window.getEntryLimit()));
    }
    int repeatedCount = isRetry ? transfer.window.onTimeout() : 0;
    for (int i = 0; i < repeatedCount; i++) {
      sendChunk(transfer.window.restoreChunk(i, context.getWriter()), request, i == repeatedCount - 1);
    }
  }

  /** Sends all that has been appended since the last round trip, so the log cannot outrun a transfer. */
  private void sendTransferEntries(Transfer transfer, long limit) {
    Request request = transfer.request;
    boolean hasReceivedAll = request.lastIndex() >= transfer.sentEntryIndex;
    if ((hasReceivedAll || context.getRunTimeNs() > transfer.entryRetryNs)
        && transfer.log.containsPosition(request.lastEpoch(), request.lastIndex())) {
      // A long response may be what has overrun a buffer.
      ResponseBudget budget = hasReceivedAll ? new ResponseBudget(limit) : request.createBudget();
      transfer.sentEntryIndex = sendEntries(request, transfer.log, limit, budget, false);
      transfer.entryRetryNs = context.getRunTimeNs() + context.getRetryTimeoutNs();
    }
  }

  /** Returns whether the requester can load a snapshot that has just begun for its host. */
  @SuppressWarnings("ReferenceEquality") // A host has one ClockBounds object.
  private boolean isServedBySharedTransfer(Request request, LogTail log) {
    if (request.transferId() != 0
        || !request.isShareable()
        || request.lastIndex() >= log.getBaseIndex()) {
      return false;
    }
    Transport transport = context.getTransport();
    long memberId = request.key().memberId();
    for (Map.Entry<TransferKey, Transfer> other : transfers.entrySet()) {
      long otherId = other.getKey().memberId();
      if (other.getValue().log == log
          && other.getValue().sharedUntilNs > request.arrivalRunTimeNs()
          && otherId != memberId
          && transport.getClockBounds(otherId) == transport.getClockBounds(memberId)) {
        return true;
      }
    }
    return false;
  }

  private static void sendResponse(MessageWriter response, Request request, boolean isSnapshot) {
    response.getBuffer().putByte(IS_ROUTED_OFFSET, (byte) (request.isRouted() ? 1 : 0));
    response.getBuffer().putInt(EPOCH_OFFSET, request.epoch());
    if (request.isRouted()) {
      response.send(request.key().memberId());
    } else if (isSnapshot && request.isShareable()) {
      response.sendToHost(request.key().memberId());
    } else {
      response.sendDirect(request.key().memberId());
    }
  }

  private void countTruncation(Request request, LogTail log) {
    if (request.transferId() == 0 && request.lastIndex() > log.getBaseIndex()) {
      context.increment(Counter.TAILS_TRUNCATED);
    }
  }

  private void sendNewChunks(Transfer transfer, long endNs) {
    boolean isLast = false;
    for (int count = 1; !isLast; count++) {
      MessageWriter writer = beginResponse(MessageType.FETCH_CHUNK, transfer.request, transfer.log);
      writer.putLong(transfer.transferId).putInt(transfer.window.getNextChunkIndex()).putBoolean(false);
      int offset = writer.getPosition();
      writer.setPosition(offset + transfer.cursor.writeChunk(writer.getBuffer(), offset));
      transfer.window.addChunk(writer, SnapshotChunk.getAsOfIndex(writer.getBuffer(), offset));
      isLast = !transfer.canSendChunk() || count == MAX_CHUNKS_PER_BURST || context.readClockNs() >= endNs;
      sendChunk(writer, transfer.request, isLast);
    }
  }

  private static void sendChunk(MessageWriter chunk, Request request, boolean isLast) {
    chunk.getBuffer().putByte(IS_LAST_CHUNK_OFFSET, (byte) (isLast ? 1 : 0));
    sendResponse(chunk, request, true);
  }

  /** Returns the last index that it has sent. */
  private long sendEntries(Request request, LogTail log, long limit, ResponseBudget budget, boolean endsResponse) {
    long index = request.lastIndex();
    boolean hasMore = index < limit || endsResponse;
    while (hasMore) {
      MessageWriter writer = beginResponse(MessageType.FETCH_ENTRIES, request, log);
      int isLastOffset = writer.getPosition();
      writer.putBoolean(false).putLong(limit);
      index = log.read(index, limit, range).getLastIndex();
      if (request.key().isForCopy()) {
        index = changeEncoder.writeSection(range, writer, false);
      } else {
        range.writeTo(writer);
      }
      hasMore = index < limit && budget.allowsMoreAfter(index, writer.getPosition());
      writer.getBuffer().putByte(isLastOffset, (byte) (endsResponse && !hasMore ? 1 : 0));
      sendResponse(writer, request, !endsResponse);
    }
    return index;
  }

  private MessageWriter beginResponse(byte type, Request request, LogTail log) {
    return context
        .getWriter()
        .begin(type, request.key().partitionId())
        .putBoolean(request.key().isForCopy())
        .putLong(request.requestId())
        .putLong(request.key().memberId())
        .putBoolean(false)
        .putInt(request.epoch())
        .putLong(log.getBaseIndex());
  }
}

package io.stategrid.internal.transfer;

import io.stategrid.internal.log.ChangeEncoder;
import io.stategrid.internal.log.ConflictingTail;
import io.stategrid.internal.log.LogRange;
import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.storage.SnapshotCursor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers the fetches of {@link LogFollower}s with log entries or, if the follower's position is
 * not in the log tail, with the short first chunk of a snapshot. The follower requests the other
 * chunks, which are written and sent in {@link TimeSlice}s.
 *
 * <pre>
 * header:        partitionId u16, isForCopy u8, requestId i64, isRouted u8, epoch i32
 * FETCH_ENTRIES: header, isLast u8, sourceIndex i64, section
 * FETCH_CHUNK:   header, transferId i64, chunkIndex i32, and unless that is UNKNOWN_TRANSFER:
 *                sendTimeNs i64, snapshotLength i64 (an estimate), asOfEpoch i32 (of the
 *                entry at its asOfIndex), SnapshotChunk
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

  /** The chunk index of the answer to a request for chunks of a snapshot that has ended. */
  static final int UNKNOWN_TRANSFER = -1;

  private static final long UPLOAD_TIMEOUT_NS = 2_000_000_000L;

  /** Added for each partition, because all of a follower's may take a turn between two requests. */
  private static final long TURN_TIMEOUT_NS = 20_000_000;

  /** Beyond this many unacknowledged chunks, each upload may have only one. */
  private static final int MAX_SAVED_CHUNK_COUNT = 256;

  private record FollowerKey(long memberId, int partitionId, boolean isForCopy) {}

  /** A request for whatever follows a log position. */
  private record Request(
      FollowerKey key,
      boolean isRouted,
      int epoch,
      long requestId,
      int lastEpoch,
      long lastIndex,
      long untilIndex,
      int minEntryCount,
      TableFilter tables,
      boolean acceptsConflict,
      @Nullable ConflictingTail tail) {
    ResponseBudget createBudget() {
      return new ResponseBudget(lastIndex + minEntryCount);
    }
  }

  private final MemberContext context;
  private final IntFunction<LogSource> sources;
  private final GapHandler gapHandler;
  private final Map<FollowerKey, SnapshotUpload> uploads = new LinkedHashMap<>();

  /** The uploads that may have a pending chunk, in the order of their turns. */
  private final LinkedHashSet<FollowerKey> pendingKeys = new LinkedHashSet<>();

  private final ArrayDeque<SnapshotUpload.Chunk> freeChunks = new ArrayDeque<>();
  private final TimeSlice timeSlice;
  private final BooleanSupplier sender = this::sendNextChunk;
  private final LogRange range = new LogRange();
  private final ChangeEncoder changeEncoder = new ChangeEncoder();
  private long transferCount;
  private long nextExpiryNs;
  private long urgentUntilNs;

  public FetchServer(MemberContext context, IntFunction<LogSource> sources, GapHandler gapHandler) {
    this.gapHandler = gapHandler;
    this.context = context;
    this.sources = sources;
    timeSlice = new TimeSlice(context);
  }

  /** Handles FETCH, after its partition id. */
  public void onFetch(long memberId, int partitionId, MessageReader reader) {
    FollowerKey key = new FollowerKey(memberId, partitionId, reader.getBoolean());
    boolean isRouted = reader.getBoolean();
    int epoch = reader.getInt();
    long transferId = reader.getLong();
    if (transferId != 0) {
      int firstIndex = reader.getInt();
      long mask = reader.getLong();
      if (reader.getBoolean()) {
        urgentUntilNs = context.getRunTimeNs() + context.getRetryTimeoutNs();
      }

      onChunkRequest(key, isRouted, epoch, transferId, firstIndex, mask);
      return;
    }

    Request request =
        new Request(
            key,
            isRouted,
            epoch,
            reader.getLong(),
            reader.getInt(),
            reader.getLong(),
            reader.getLong(),
            reader.getInt(),
            TableFilter.read(reader),
            reader.getBoolean(),
            reader.getBoolean() ? ConflictingTail.read(reader) : null);
    LogSource source = sources.apply(partitionId);
    long limit = source.getFetchLimit(epoch, key.isForCopy());
    if (limit < 0) {
      return;
    }

    if (source.getLog().containsPosition(request.lastEpoch(), request.lastIndex())) {
      answerFromLog(request, source.getLog(), Math.min(limit, request.untilIndex()));
    } else if (!tryReportConflict(request, source.getLog())) {
      startUpload(request, source);
    }
  }

  /**
   * Sends some of the requested chunks, and forgets abandoned snapshots. Returns whether more
   * chunks may be pending. The caller flushes the transport.
   *
   * @param hasBacklog whether live work waits for this agent
   */
  public boolean doWork(boolean hasBacklog) {
    if (uploads.isEmpty()) {
      return false;
    }

    long runTimeNs = context.getRunTimeNs();
    if (runTimeNs > nextExpiryNs) {
      nextExpiryNs = runTimeNs + UPLOAD_TIMEOUT_NS;
      uploads.entrySet().stream()
          .filter(entry -> entry.getValue().deadlineNs < runTimeNs)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::closeUpload);
    }

    return timeSlice.runSteps(sender, hasBacklog, runTimeNs < urgentUntilNs);
  }

  private void answerFromLog(Request request, LogTail log, long limit) {
    FollowerKey key = request.key();
    if (!key.isForCopy() || request.isRouted() || request.untilIndex() == Long.MAX_VALUE) {
      sendEntries(request, log, limit);
    } else if (gapHandler.repairGap(
        key.memberId(),
        key.partitionId(),
        request.epoch(),
        log,
        request.lastIndex(),
        limit,
        request.createBudget())) {
      sendEntries(request, log, request.lastIndex());
    }
  }

  private boolean tryReportConflict(Request request, LogTail log) {
    long index = log.findLastIndex(request.lastEpoch(), request.lastIndex());
    if (!request.acceptsConflict() || index < 0) {
      return false;
    }

    MessageWriter writer = beginEntries(request);
    log.read(index, index, range).writeTo(writer.putBoolean(true).putLong(CONFLICT));
    sendResponse(writer, request.key(), request.isRouted());
    return true;
  }

  private void startUpload(Request request, LogSource source) {
    LogTail log = source.getLog();
    SnapshotUpload upload = uploads.get(request.key());
    if (upload != null && upload.requestId > request.requestId()) {
      return;
    }

    if (upload == null || upload.log != log || upload.requestId < request.requestId()) {
      if (request.lastIndex() > log.getBaseIndex()) {
        context.increment(Counter.TAILS_TRUNCATED);
      }

      closeUpload(request.key());
      SnapshotCursor cursor = openCursor(request, source);
      upload = new SnapshotUpload(++transferCount, request.requestId(), log, cursor, freeChunks);
      uploads.put(request.key(), upload);
    }

    onChunkRequest(request.key(), request.isRouted(), request.epoch(), upload.transferId, 0, 1);
  }

  private static SnapshotCursor openCursor(Request request, LogSource source) {
    ConflictingTail tail = request.tail();
    return tail != null && source.getLog().containsPosition(tail.commonEpoch(), tail.commonIndex())
        ? source.openPatch(tail)
        : source.openSnapshot(request.key().isForCopy(), request.tables());
  }

  private void onChunkRequest(
      FollowerKey key, boolean isRouted, int epoch, long transferId, int firstIndex, long mask) {
    LogSource source = sources.apply(key.partitionId());
    SnapshotUpload upload = uploads.get(key);
    if (!mayServe(source, key, epoch)) {
      return;
    }

    if (upload == null || upload.transferId != transferId || upload.log != source.getLog()) {
      MessageWriter writer = beginResponse(MessageType.FETCH_CHUNK, key, 0, isRouted, epoch);
      sendResponse(writer.putLong(transferId).putInt(UNKNOWN_TRANSFER), key, isRouted);
      return;
    }

    upload.epoch = epoch;
    upload.isRouted = isRouted;
    upload.deadlineNs =
        context.getRunTimeNs()
            + UPLOAD_TIMEOUT_NS
            + TURN_TIMEOUT_NS * context.getConfig().getPartitionCount();
    upload.addRequest(firstIndex, mask);
    if (upload.isComplete() && mask == 0) {
      closeUpload(key);
    } else {
      pendingKeys.add(key);
    }
  }

  private boolean sendNextChunk() {
    while (!pendingKeys.isEmpty()) {
      FollowerKey key = pendingKeys.removeFirst();
      SnapshotUpload upload = uploads.get(key);
      if (upload != null && trySendChunk(key, upload)) {
        pendingKeys.add(key);
        return true;
      }
    }

    return false;
  }

  private boolean trySendChunk(FollowerKey key, SnapshotUpload upload) {
    LogSource source = sources.apply(key.partitionId());
    int chunkIndex = upload.findPendingIndex();
    if (chunkIndex < 0 || upload.log != source.getLog() || !mayServe(source, key, upload.epoch)) {
      return false;
    }

    if (chunkIndex == upload.getWrittenCount()) {
      if (upload.getSavedCount() > 0 && countSavedChunks() >= MAX_SAVED_CHUNK_COUNT) {
        return false;
      }

      source.onChunkWritten(key.memberId());
    }

    SnapshotUpload.Chunk chunk = upload.takeChunk(chunkIndex);
    MessageWriter writer =
        beginResponse(MessageType.FETCH_CHUNK, key, upload.requestId, upload.isRouted, upload.epoch)
            .putLong(upload.transferId)
            .putInt(chunkIndex)
            .putLong(context.readClockNs())
            .putLong(upload.estimateLength())
            .putInt(chunk.asOfEpoch)
            .putBytes(chunk.buffer, 0, chunk.length);
    sendResponse(writer, key, upload.isRouted);
    context.add(Counter.SNAPSHOT_BYTES_SENT, chunk.length);
    return true;
  }

  /** A replica checks the chunks against its primary's log, so their source may have any role. */
  private static boolean mayServe(LogSource source, FollowerKey key, int epoch) {
    return !key.isForCopy() || source.getFetchLimit(epoch, true) >= 0;
  }

  private int countSavedChunks() {
    int count = 0;
    for (SnapshotUpload upload : uploads.values()) {
      count += upload.getSavedCount();
    }

    return count;
  }

  private void closeUpload(FollowerKey key) {
    SnapshotUpload upload = uploads.remove(key);
    if (upload != null) {
      upload.close();
    }
  }

  private void sendEntries(Request request, LogTail log, long limit) {
    long index = request.lastIndex();
    ResponseBudget budget = request.createBudget();
    for (boolean hasMore = true; hasMore; ) {
      MessageWriter writer = beginEntries(request);
      int isLastOffset = writer.getPosition();
      writer.putBoolean(false).putLong(limit);
      index = log.read(index, limit, range).getLastIndex();
      if (request.key().isForCopy()) {
        index = changeEncoder.writeSection(range, writer, false);
      } else {
        range.writeTo(writer);
      }

      hasMore = index < limit && budget.allowsMoreAfter(index, writer.getPosition());
      writer.getBuffer().putByte(isLastOffset, (byte) (hasMore ? 0 : 1));
      sendResponse(writer, request.key(), request.isRouted());
    }
  }

  private MessageWriter beginEntries(Request request) {
    return beginResponse(
        MessageType.FETCH_ENTRIES,
        request.key(),
        request.requestId(),
        request.isRouted(),
        request.epoch());
  }

  private MessageWriter beginResponse(
      byte type, FollowerKey key, long requestId, boolean isRouted, int epoch) {
    return context
        .getWriter()
        .begin(type, key.partitionId())
        .putBoolean(key.isForCopy())
        .putLong(requestId)
        .putBoolean(isRouted)
        .putInt(epoch);
  }

  private static void sendResponse(MessageWriter response, FollowerKey key, boolean isRouted) {
    if (isRouted) {
      response.send(key.memberId());
    } else {
      response.sendDirect(key.memberId());
    }
  }
}

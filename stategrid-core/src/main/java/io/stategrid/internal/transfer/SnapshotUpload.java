package io.stategrid.internal.transfer;

import io.stategrid.internal.log.LogTail;
import io.stategrid.internal.storage.SnapshotCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** One snapshot at its source, with the chunks that the receiver may request again. */
final class SnapshotUpload {
  /** A reusable chunk. A collection of discarded ones would pause the primary. */
  static final class Chunk {
    final UnsafeBuffer buffer = new UnsafeBuffer(new byte[SnapshotCursor.MAX_CHUNK_LENGTH]);
    int length;
    int asOfEpoch;
  }

  private static final int MAX_FREE_CHUNK_COUNT = SnapshotDownload.MAX_CHUNK_COUNT;

  final long transferId;
  final long requestId;
  final LogTail log;

  // Of the newest request.
  int epoch;
  boolean isRouted;
  long deadlineNs;

  private final SnapshotCursor cursor;
  private final ArrayDeque<Chunk> freeChunks;

  /** The chunks from {@link #firstIndex} on that have been written. */
  private final List<Chunk> savedChunks = new ArrayList<>();

  /** The receiver has every earlier chunk. */
  private int firstIndex;

  /** Bit i is set if the chunk at {@code firstIndex + i} is requested and not yet sent. */
  private long pendingMask;

  SnapshotUpload(
      long transferId,
      long requestId,
      LogTail log,
      SnapshotCursor cursor,
      ArrayDeque<Chunk> freeChunks) {
    this.transferId = transferId;
    this.requestId = requestId;
    this.log = log;
    this.cursor = cursor;
    this.freeChunks = freeChunks;
  }

  /** Takes a request for the chunks of {@code mask}, which may be older than the previous one. */
  void addRequest(int requestFirstIndex, long mask) {
    while (firstIndex < requestFirstIndex && !savedChunks.isEmpty()) {
      releaseChunk(savedChunks.removeFirst());
      firstIndex++;
      pendingMask >>>= 1;
    }

    long distance = (long) firstIndex - requestFirstIndex;
    pendingMask |= distance >= 0 && distance < Long.SIZE ? mask >>> distance : 0;
  }

  long estimateLength() {
    return cursor.estimateLength();
  }

  boolean isComplete() {
    return cursor.isDone() && savedChunks.isEmpty();
  }

  int getSavedCount() {
    return savedChunks.size();
  }

  int getWrittenCount() {
    return firstIndex + savedChunks.size();
  }

  /**
   * Returns the index of the next chunk to send, or -1. If the request for an unwritten chunk is
   * lost, a request for a later one stands for it.
   */
  int findPendingIndex() {
    int distance = Math.min(Long.numberOfTrailingZeros(pendingMask), savedChunks.size());
    boolean exists = distance < savedChunks.size() || !cursor.isDone();
    return pendingMask != 0 && exists ? firstIndex + distance : -1;
  }

  /** Returns the chunk of {@link #findPendingIndex}, which is no longer pending then. */
  Chunk takeChunk(int chunkIndex) {
    if (chunkIndex == getWrittenCount()) {
      Chunk chunk = freeChunks.isEmpty() ? new Chunk() : freeChunks.removeLast();
      chunk.length = cursor.writeChunk(chunk.buffer, 0);
      chunk.asOfEpoch = log.getLastEpoch();
      savedChunks.add(chunk);
    }

    pendingMask &= ~(1L << (chunkIndex - firstIndex));
    return savedChunks.get(chunkIndex - firstIndex);
  }

  void close() {
    savedChunks.forEach(this::releaseChunk);
    savedChunks.clear();
  }

  private void releaseChunk(Chunk chunk) {
    if (freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
      freeChunks.add(chunk);
    }
  }
}

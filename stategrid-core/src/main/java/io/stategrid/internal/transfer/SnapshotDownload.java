package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageWriter;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one snapshot that are requested, or received and not yet loaded. Bit i of a mask
 * stands for the chunk at {@code nextIndex + i}. The timeout counts from the last received chunk.
 */
final class SnapshotDownload {
  /** How far beyond the next chunk to load a request can reach. */
  static final int MAX_CHUNK_COUNT = Long.SIZE;

  /** The route leads through the rings of two relays, which are shorter than socket buffers. */
  private static final int MAX_ROUTED_CHUNK_COUNT = 4;

  /** For the source to take its turn among the other transfers. */
  private static final long EXTRA_TIMEOUT_NS = 20_000_000;

  final long transferId;

  /** The epoch of the source's last entry when it wrote the last chunk. */
  int endEpoch;

  // For status.
  long expectedLength;
  long loadedLength;

  private final BlockPool pool;
  private final RequestTimer timer;
  private final @Nullable MutableDirectBuffer[] blocks = new MutableDirectBuffer[MAX_CHUNK_COUNT];
  private final int[] lengths = new int[MAX_CHUNK_COUNT];

  /** The first chunk is the response that starts the download. */
  private int nextIndex = 1;

  private int endIndex = Integer.MAX_VALUE;
  private long requestedMask;
  private long receivedMask;
  private long queueDelayNs;

  SnapshotDownload(MemberContext context, BlockPool pool, long transferId, boolean isRouted) {
    this.pool = pool;
    this.transferId = transferId;
    timer = new RequestTimer(context);
    timer.onResponse(isRouted);
  }

  RequestTimer getTimer() {
    return timer;
  }

  int getLoadedCount() {
    return nextIndex;
  }

  /** Returns the chunks in transit. One from a source that seems to be gone does not count. */
  int getInTransitCount() {
    return timer.getAttemptCount() > 2 ? 0 : Long.bitCount(requestedMask);
  }

  int getQueuedCount() {
    return Long.bitCount(receivedMask);
  }

  boolean hasAllChunks() {
    return endIndex != Integer.MAX_VALUE && (getRangeMask() & ~receivedMask) == 0;
  }

  /** Returns whether the next chunk to load is neither received nor requested. */
  boolean needsNextChunk() {
    return ((requestedMask | receivedMask) & 1) == 0;
  }

  /** Gives up overdue requests. Returns true if their source has been sending until then. */
  boolean detectLoss() {
    if (requestedMask == 0 || !timer.hasTimedOut()) {
      return false;
    }

    requestedMask = 0;
    return timer.getAttemptCount() == 1;
  }

  /** Marks up to {@code maxCount} missing chunks as requested, and returns their mask. */
  long selectChunks(int maxCount) {
    long missingMask = ~(requestedMask | receivedMask) & getRangeMask();
    if (missingMask != 0 && requestedMask == 0) {
      beginAttempt();
    }

    int limit = timer.isRouted() ? MAX_ROUTED_CHUNK_COUNT : MAX_CHUNK_COUNT;
    limit = timer.getAttemptCount() > 2 ? 1 : limit;
    long selectedMask = 0;
    for (int count = Math.min(maxCount, limit - Long.bitCount(requestedMask)); count > 0; count--) {
      selectedMask |= Long.lowestOneBit(missingMask & ~selectedMask);
    }

    requestedMask |= selectedMask;
    return selectedMask;
  }

  /** Appends the fields of a request for the chunks of {@code mask}. */
  MessageWriter writeRequest(MessageWriter writer, long mask) {
    int receivedCount = Long.numberOfTrailingZeros(~receivedMask);
    return writer
        .putLong(transferId)
        .putInt(nextIndex + receivedCount)
        .putLong(mask >>> receivedCount);
  }

  /** Queues a valid chunk, and returns false if it is not needed. */
  boolean addChunk(
      int chunkIndex, DirectBuffer buffer, int offset, int length, boolean isLast, long delayNs) {
    long distance = (long) chunkIndex - nextIndex;
    if (distance < 0
        || distance >= MAX_CHUNK_COUNT
        || (~receivedMask & getRangeMask() & 1L << distance) == 0) {
      return false;
    }

    MutableDirectBuffer block = pool.tryAcquireBlock();
    if (block == null) {
      return false;
    }

    block.putBytes(0, buffer, offset, length);
    blocks[chunkIndex % MAX_CHUNK_COUNT] = block;
    lengths[chunkIndex % MAX_CHUNK_COUNT] = length;
    endIndex = isLast ? chunkIndex + 1 : endIndex;
    receivedMask |= 1L << distance;
    requestedMask &= ~receivedMask & getRangeMask();

    queueDelayNs = delayNs;
    timer.resetAttempts();
    if (requestedMask != 0) {
      beginAttempt();
    }

    return true;
  }

  /** Returns the next chunk to load, which starts at offset 0, or null if it is missing. */
  @Nullable DirectBuffer getNextChunk() {
    return blocks[nextIndex % MAX_CHUNK_COUNT];
  }

  int getNextChunkLength() {
    return lengths[nextIndex % MAX_CHUNK_COUNT];
  }

  /** Removes the next chunk. Its bytes stay valid until any download of the pool adds a chunk. */
  void removeNextChunk() {
    releaseBlock(nextIndex++ % MAX_CHUNK_COUNT);
    requestedMask >>>= 1;
    receivedMask >>>= 1;
  }

  void close() {
    for (int index = 0; index < MAX_CHUNK_COUNT; index++) {
      releaseBlock(index);
    }
  }

  private void beginAttempt() {
    timer.beginAttempt(EXTRA_TIMEOUT_NS + 2 * queueDelayNs);
  }

  /** Returns the mask of the chunks that may exist. */
  private long getRangeMask() {
    int count = endIndex - nextIndex;
    return count >= MAX_CHUNK_COUNT ? -1 : (1L << count) - 1;
  }

  private void releaseBlock(int index) {
    MutableDirectBuffer block = blocks[index];
    if (block != null) {
      pool.releaseBlock(block);
      blocks[index] = null;
    }
  }
}

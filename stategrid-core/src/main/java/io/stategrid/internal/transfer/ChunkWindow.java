package io.stategrid.internal.transfer;

/**
 * The number of snapshot chunks that one receiver may have in transit, from all its sources. It
 * doubles in each round, that is for each window of chunks, and is halved when every chunk of a
 * round has waited in a queue of the network, where it delays the live traffic too. See
 * journal/decisions/snapshot-window.md.
 */
final class ChunkWindow {
  private static final int INITIAL_SIZE = 4;

  /** 2.7 MB, which leaves most of the socket's receive buffer to the live traffic. */
  private static final int MAX_SIZE = 48;

  /** A link may lose packets without any congestion, and then needs some chunks in transit. */
  private static final int MIN_SIZE_AFTER_LOSS = 8;

  private static final long MAX_QUEUE_DELAY_NS = 2_000_000;

  /** After this time without a chunk, the link's capacity is unknown again. */
  private static final long EXPIRY_NS = 1_000_000_000;

  private int size = INITIAL_SIZE;
  private boolean hasReachedCapacity;
  private int roundChunkCount;
  private long roundMinDelayNs = Long.MAX_VALUE;
  private long lastChunkRunTimeNs;

  int getSize() {
    return size;
  }

  void onDownloadStarted(long runTimeNs) {
    if (runTimeNs - lastChunkRunTimeNs > EXPIRY_NS) {
      size = INITIAL_SIZE;
      hasReachedCapacity = false;
    }
  }

  /** Records a chunk that took at least {@code queueDelayNs} longer than the fastest packets. */
  void onChunk(long queueDelayNs, long runTimeNs) {
    lastChunkRunTimeNs = runTimeNs;
    roundMinDelayNs = Math.min(roundMinDelayNs, queueDelayNs);
    if (++roundChunkCount < size) {
      return;
    }

    if (roundMinDelayNs > MAX_QUEUE_DELAY_NS) {
      reduceSize(1);
    } else {
      size = Math.min(MAX_SIZE, hasReachedCapacity ? size + 1 : 2 * size);
    }

    roundChunkCount = 0;
    roundMinDelayNs = Long.MAX_VALUE;
  }

  void onLoss() {
    if (size > MIN_SIZE_AFTER_LOSS) {
      reduceSize(MIN_SIZE_AFTER_LOSS);
    }
  }

  private void reduceSize(int minSize) {
    size = Math.max(minSize, size / 2);
    hasReachedCapacity = true;
  }
}

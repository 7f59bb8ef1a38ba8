package io.stategrid.internal.transfer;

import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * Divides one {@link ChunkWindow} among the snapshots that a group of followers is loading, and
 * loads the received chunks in {@link TimeSlice}s. A receiver that cannot keep pace requests fewer.
 */
final class DownloadScheduler {
  /** Of the chunks in transit and those that wait to be loaded. */
  private static final int MAX_UNLOADED_CHUNK_COUNT = 64;

  /** Beside urgent snapshots, the others only get enough turns not to expire at their sources. */
  static final int TURNS_PER_ORDINARY_TURN = 8;

  private static final long MAX_QUEUE_DELAY_NS = 500_000_000;

  private final MemberContext context;
  private final BlockPool chunkPool;
  private final ChunkWindow window = new ChunkWindow();
  private final TimeSlice timeSlice;
  private final BooleanSupplier loader = this::loadNextChunk;

  /** In the order of their next turn to request chunks. */
  private final List<LogFollower> followers = new ArrayList<>();

  private int nextLoaderIndex;
  private int nextUrgentIndex;
  private int urgentCount;
  private long stepCount;

  /** A chunk that arrives later was not in the socket at this time. */
  private long pollTimeNs;

  DownloadScheduler(MemberContext context, MemoryPool memory) {
    this.context = context;
    chunkPool = new BlockPool(memory);
    timeSlice = new TimeSlice(context);
  }

  int getDownloadCount() {
    return followers.size();
  }

  /** Returns the sum of {@code property} over the current downloads. */
  long sumDownloads(ToLongFunction<SnapshotDownload> property) {
    return followers.stream().map(LogFollower::getDownload).mapToLong(property).sum();
  }

  SnapshotDownload openDownload(LogFollower follower, long transferId, boolean isRouted) {
    window.onDownloadStarted(context.getRunTimeNs());
    followers.add(follower);
    return new SnapshotDownload(context, chunkPool, transferId, isRouted);
  }

  void closeDownload(LogFollower follower) {
    followers.remove(follower);
    follower.getDownload().close();
  }

  /**
   * Returns a lower bound of the time that a message has spent in the network beyond the least
   * latency. It excludes the wait for this agent, which a shorter window would not reduce.
   */
  long measureQueueDelayNs(long sourceMemberId, long sendTimeNs) {
    ClockBounds bounds = context.getTransport().getClockBounds(sourceMemberId);
    return bounds == null
        ? 0
        : Math.clamp(bounds.getLowNs(pollTimeNs) - sendTimeNs, 0, MAX_QUEUE_DELAY_NS);
  }

  void onChunkReceived(long queueDelayNs) {
    window.onChunk(queueDelayNs, context.getRunTimeNs());
  }

  /** Loads some chunks and requests further ones. Returns whether more may wait to be loaded. */
  boolean doWork(boolean hasBacklog) {
    if (followers.isEmpty()) {
      return false;
    }

    pollTimeNs = context.getNowNs();
    urgentCount = 0;
    for (int i = 0; i < followers.size(); i++) {
      urgentCount += followers.get(i).isUrgent() ? 1 : 0;
    }

    boolean hasMore = timeSlice.runSteps(loader, hasBacklog, urgentCount > 0);
    // The entries are live traffic, and so are not charged to the slice.
    for (int i = 0; i < followers.size(); i++) {
      followers.get(i).replayEntries();
    }

    requestChunks();
    return hasMore;
  }

  private boolean loadNextChunk() {
    boolean isUrgentTurn = urgentCount > 0 && ++stepCount % TURNS_PER_ORDINARY_TURN != 0;
    for (int count = isUrgentTurn ? followers.size() : 0; count > 0; count--) {
      nextUrgentIndex = (nextUrgentIndex + 1) % followers.size();
      if (followers.get(nextUrgentIndex).isUrgent()
          && followers.get(nextUrgentIndex).loadNextChunk()) {
        return true;
      }
    }

    for (int count = followers.size(); count > 0; count--) {
      nextLoaderIndex = (nextLoaderIndex + 1) % followers.size();
      if (followers.get(nextLoaderIndex).loadNextChunk()) {
        return true;
      }
    }

    return false;
  }

  private void requestChunks() {
    int inTransitCount = 0;
    int queuedCount = 0;
    for (int i = 0; i < followers.size(); i++) {
      SnapshotDownload download = followers.get(i).getDownload();
      if (download.detectLoss()) {
        window.onLoss();
      }

      inTransitCount += download.getInTransitCount();
      queuedCount += download.getQueuedCount();
    }

    int index = 0;
    for (int count = followers.size(); count > 0 && inTransitCount < window.getSize(); count--) {
      LogFollower follower = followers.get(index);
      SnapshotDownload download = follower.getDownload();
      int previousCount = download.getInTransitCount();
      int shareCount =
          urgentCount == 0 || follower.isUrgent()
              ? Math.ceilDiv(window.getSize(), urgentCount == 0 ? followers.size() : urgentCount)
                  - previousCount
              : (download.needsNextChunk() ? 1 : 0);
      // The queued chunks may all wait for missing ones.
      int memoryCount =
          Math.max(
              MAX_UNLOADED_CHUNK_COUNT - queuedCount - inTransitCount,
              download.needsNextChunk() ? 1 : 0);
      int maxCount = Math.min(Math.min(shareCount, memoryCount), window.getSize() - inTransitCount);
      if (maxCount > 0 && follower.requestChunks(maxCount)) {
        inTransitCount += download.getInTransitCount() - previousCount;
        followers.add(followers.remove(index));
      } else {
        index++;
      }
    }
  }
}

package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.store.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Limits the outstanding fetches of a group of followers, so that the responses fit the socket
 * buffer. Followers take turns, one request each.
 *
 * <p>Of the copies that are far behind, only a few catch up at a time. Each buffers what is written
 * meanwhile, and can be read as soon as it has finished.
 */
public final class FetchScheduler {
  private static final int MAX_OUTSTANDING_FETCHES = 12;

  private static final int MAX_CATCH_UP_COUNT = 9;

  private final BlockPool blockPool;
  private final DownloadScheduler downloads;
  private final LongSupplier holdTimeNs;
  private final List<LogFollower> catchingUp = new ArrayList<>();
  private final ArrayDeque<LogFollower> waiting = new ArrayDeque<>();
  private final List<LogFollower> outstanding = new ArrayList<>();
  private long firstRequestId = 1;

  /** Buffers the entries that arrive after a gap in {@code memory}. */
  public FetchScheduler(MemberContext context, MemoryPool memory) {
    this(context, memory, () -> 0);
  }

  /** Also lets each new gap wait {@code holdTimeNs} for entries that are only late. */
  public FetchScheduler(MemberContext context, MemoryPool memory, LongSupplier holdTimeNs) {
    downloads = new DownloadScheduler(context, memory);
    blockPool = new BlockPool(memory);
    this.holdTimeNs = holdTimeNs;
  }

  /** Prepares the memory for a gap in {@code followerCount} partitions at once. */
  public void prepareBuffers(int followerCount) {
    blockPool.prepareBlocks(followerCount);
  }

  /** Returns the number of snapshots whose chunks are being loaded. */
  public int getDownloadCount() {
    return downloads.getDownloadCount();
  }

  /** Returns the bytes that those snapshots have loaded so far. */
  public long getLoadedLength() {
    return downloads.sumDownloads(download -> download.loadedLength);
  }

  /** Returns the approximate total length of those snapshots, if they are of replicas. */
  public long getExpectedLength() {
    return downloads.sumDownloads(each -> Math.max(each.expectedLength, each.loadedLength));
  }

  /** Returns whether any copy is far behind, and is catching up. */
  public boolean isCatchingUp() {
    catchingUp.removeIf(follower -> !follower.isCatchingUp());
    return !catchingUp.isEmpty();
  }

  /**
   * Loads snapshot chunks for under 1 ms, and requests further ones. Returns whether more may wait
   * to be loaded. The caller flushes the transport.
   *
   * @param hasBacklog whether live work waits for this agent
   */
  public boolean doTransferWork(boolean hasBacklog) {
    return downloads.doWork(hasBacklog);
  }

  DownloadScheduler getDownloads() {
    return downloads;
  }

  long getHoldTimeNs() {
    return holdTimeNs.getAsLong();
  }

  BlockPool getBlockPool() {
    return blockPool;
  }

  long getFirstRequestId() {
    return firstRequestId;
  }

  /** A source ignores a request whose id is below an earlier one of that member and partition. */
  void skipRequestIds(long lastRequestId) {
    firstRequestId = Math.max(firstRequestId, lastRequestId + 1);
  }

  void enqueue(LogFollower follower) {
    waiting.add(follower);
  }

  void cancel(LogFollower follower) {
    if (!outstanding.remove(follower)) {
      waiting.remove(follower);
    }
  }

  /** Sends waiting requests and retries those that timed out. */
  public void doWork() {
    for (int i = outstanding.size() - 1; i >= 0; i--) {
      if (outstanding.get(i).hasTimedOut()) {
        waiting.add(outstanding.remove(i));
      }
    }
    if (!waiting.isEmpty()) {
      catchingUp.removeIf(follower -> !follower.isCatchingUp());
    }
    for (int count = waiting.size();
        count > 0 && outstanding.size() < MAX_OUTSTANDING_FETCHES;
        count--) {
      LogFollower follower = waiting.remove();
      if (!follower.isHeld() && tryAdmit(follower)) {
        outstanding.add(follower);
        follower.sendRequest();
      } else {
        waiting.add(follower);
      }
    }
  }

  private boolean tryAdmit(LogFollower follower) {
    if (!follower.isCatchingUp() || catchingUp.contains(follower)) {
      return true;
    }
    if (catchingUp.size() >= MAX_CATCH_UP_COUNT && !follower.isLoadingSnapshot()) {
      follower.releaseBuffers();
      return false;
    }
    return catchingUp.add(follower);
  }
}

package io.stategrid.internal.log;

import io.stategrid.internal.store.MemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all log tails of a member. At its budget it reuses the oldest segment of any
 * partition, so each tail covers about the same time span.
 */
public final class LogMemory {
  private final List<LogTail> logs = new ArrayList<>();
  private final ArrayDeque<LogSegment> freeSegments = new ArrayDeque<>();
  private final EntryPacker packer = new EntryPacker();
  private final MemoryPool pool;
  private final int segmentLength;
  private final int segmentBudget;
  private int usedSegmentCount;
  private long allocationCount;

  /** Takes its segments from {@code pool}. */
  public LogMemory(MemoryPool pool) {
    this.pool = pool;
    segmentLength = pool.getCapacities().logSegmentLength();
    segmentBudget = pool.getCapacities().logSegmentCount();
  }

  /** Returns the member's one packer. */
  public EntryPacker getPacker() {
    return packer;
  }

  /** Creates the empty tail of a log that ends at {@code lastIndex}. */
  public LogTail createLog(int lastEpoch, long lastIndex) {
    LogTail log = new LogTail(this, lastEpoch, lastIndex);
    logs.add(log);
    return log;
  }

  /** Returns whether unpublished entries fill so much memory that no request may be executed. */
  public boolean isExhausted() {
    int limit = 2 * segmentBudget + logs.size();
    if (usedSegmentCount > limit) {
      evictSegments(); // While requests are refused, no allocation evicts what has been published.
    }
    return usedSegmentCount > limit;
  }

  LogSegment allocateSegment(int minimumLength) {
    evictSegments();
    LogSegment segment = minimumLength <= segmentLength ? freeSegments.pollLast() : null;
    if (segment == null) {
      segment = new LogSegment(pool.allocateBuffer(Math.max(minimumLength, segmentLength)));
    }
    segment.entryCount = 0;
    segment.length = 0;
    segment.allocationNumber = allocationCount++;
    usedSegmentCount++;
    return segment;
  }

  void freeSegment(LogSegment segment) {
    usedSegmentCount--;
    freeSegments.add(segment);
  }

  void removeLog(LogTail log) {
    logs.remove(log);
  }

  private void evictSegments() {
    while (usedSegmentCount >= segmentBudget + logs.size()) {
      LogTail oldest = findOldestEvictableLog();
      if (oldest == null) {
        break;
      }
      oldest.evictFirstSegment();
    }
  }

  private @Nullable LogTail findOldestEvictableLog() {
    LogTail oldest = null;
    long oldestNumber = Long.MAX_VALUE;
    for (int i = 0; i < logs.size(); i++) {
      long number = logs.get(i).getEvictableAllocationNumber();
      if (number < oldestNumber) {
        oldestNumber = number;
        oldest = logs.get(i);
      }
    }
    return oldest;
  }
}

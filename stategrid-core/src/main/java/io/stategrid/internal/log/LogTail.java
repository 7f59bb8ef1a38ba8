package io.stategrid.internal.log;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The newest entries of one replica. It serves replication, publication and gap repair. */
public final class LogTail {
  private final LogMemory memory;
  private final List<LogSegment> segments = new ArrayList<>();

  /** The last of {@link #segments}, which saves most calls two cache misses. */
  private @Nullable LogSegment lastSegment;

  // The position of the newest entry that is no longer retained.
  private int baseEpoch;
  private long baseIndex;

  private int lastEpoch;
  private long lastIndex;
  private long evictionLimit = Long.MAX_VALUE;

  // Of the first segment, unless it is the last. Each eviction compares these in every log.
  private long firstAllocationNumber = Long.MAX_VALUE;
  private long firstSegmentLastIndex;

  LogTail(LogMemory memory, int lastEpoch, long lastIndex) {
    this.memory = memory;
    this.baseEpoch = lastEpoch;
    this.baseIndex = lastIndex;
    this.lastEpoch = lastEpoch;
    this.lastIndex = lastIndex;
  }

  /** Returns the index that precedes the first retained entry. */
  public long getBaseIndex() {
    return baseIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public int getLastEpoch() {
    return lastEpoch;
  }

  /** Keeps every entry above {@code index} in memory. */
  public void setEvictionLimit(long index) {
    evictionLimit = index;
  }

  /** Appends whole entries. */
  public void append(DirectBuffer buffer, int offset, int length) {
    LogSegment segment = lastSegment;
    for (int position = offset; position < offset + length; ) {
      int entryLength = LogEntry.getLength(buffer, position);
      if (segment == null || !segment.hasSpace(entryLength)) {
        segment = memory.allocateSegment(entryLength);
        segment.firstIndex = lastIndex + 1;
        segments.add(segment);
        lastSegment = segment;
        describeFirstSegment();
      }
      position = segment.append(buffer, position, offset + length);
      lastIndex = segment.getLastIndex();
      lastEpoch = segment.lastEpoch;
    }
  }

  /** Returns whether a log that ends at this position can be continued from this tail. */
  public boolean containsPosition(int epoch, long index) {
    return index >= baseIndex && index <= lastIndex && getEpoch(index) == epoch;
  }

  /**
   * Returns the last index up to {@code maxIndex} whose epoch is at most {@code maxEpoch}, or -1 if
   * that is below the base index.
   */
  public long findLastIndex(int maxEpoch, long maxIndex) {
    if (maxIndex < baseIndex || maxEpoch < baseEpoch) {
      return -1;
    }
    long low = baseIndex;
    long high = Math.min(maxIndex, lastIndex);
    while (low < high) {
      long middle = high - (high - low) / 2;
      if (getEpoch(middle) <= maxEpoch) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Selects the entries after {@code previousIndex} up to {@code toIndex}, or as many of them as
   * fit one message. Both lie between the base index and the last index.
   */
  public LogRange read(long previousIndex, long toIndex, LogRange range) {
    range.previousEpoch = getEpoch(previousIndex);
    range.previousIndex = previousIndex;
    range.lastIndex = previousIndex;
    range.length = 0;
    range.packedLength = 0;
    if (toIndex > previousIndex) {
      LogSegment segment = findSegment(previousIndex + 1);
      range.lastIndex = Math.min(toIndex, segment.getLastIndex());
      range.buffer = segment.buffer;
      range.offset = segment.getOffset(previousIndex + 1);
      range.length = segment.getOffset(range.lastIndex + 1) - range.offset;
    }
    return range;
  }

  /** Returns the bytes of the entries after {@code index}, which is at least the base index. */
  public long computeLengthAfter(long index) {
    long length = 0;
    for (long firstIndex = index + 1; firstIndex <= lastIndex; ) {
      LogSegment segment = findSegment(firstIndex);
      length += segment.length - segment.getOffset(firstIndex);
      firstIndex = segment.getLastIndex() + 1;
    }
    return length;
  }

  /** Sets the release time of the entries after {@code previousIndex} up to {@code toIndex}. */
  public void setReleaseTimeNs(long previousIndex, long toIndex, long releaseTimeNs) {
    for (long index = previousIndex + 1; index <= toIndex; ) {
      LogSegment segment = findSegment(index);
      for (long last = Math.min(toIndex, segment.getLastIndex()); index <= last; index++) {
        LogEntry.setReleaseTimeNs(segment.buffer, segment.getOffset(index), releaseTimeNs);
      }
    }
  }

  /** Returns the release time of the retained entry {@code index}. */
  public long getReleaseTimeNs(long index) {
    LogSegment segment = findSegment(index);
    return LogEntry.getReleaseTimeNs(segment.buffer, segment.getOffset(index));
  }

  /** Returns the segments to the pool. */
  public void close() {
    segments.forEach(memory::freeSegment);
    segments.clear();
    lastSegment = null;
    describeFirstSegment();
    memory.removeLog(this);
  }

  /** Returns the allocation number of the first segment, or Long.MAX_VALUE if it must stay. */
  long getEvictableAllocationNumber() {
    return firstSegmentLastIndex <= evictionLimit ? firstAllocationNumber : Long.MAX_VALUE;
  }

  void evictFirstSegment() {
    long index = segments.getFirst().getLastIndex();
    baseEpoch = getEpoch(index);
    baseIndex = index;
    memory.freeSegment(segments.removeFirst());
    describeFirstSegment();
  }

  private void describeFirstSegment() {
    boolean isFull = segments.size() > 1;
    firstAllocationNumber = isFull ? segments.getFirst().allocationNumber : Long.MAX_VALUE;
    firstSegmentLastIndex = isFull ? segments.getFirst().getLastIndex() : 0;
  }

  private int getEpoch(long index) {
    if (index == baseIndex) {
      return baseEpoch;
    }
    if (baseEpoch == lastEpoch || index == lastIndex) {
      return lastEpoch;
    }
    LogSegment segment = findSegment(index);
    return LogEntry.getEpoch(segment.buffer, segment.getOffset(index));
  }

  private LogSegment findSegment(long index) {
    if (lastSegment != null && index >= lastSegment.firstIndex) {
      return lastSegment;
    }
    int high = segments.size() - 1;
    int low = 0;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (segments.get(middle).firstIndex <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return segments.get(low);
  }
}

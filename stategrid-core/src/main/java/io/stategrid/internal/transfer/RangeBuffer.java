package io.stategrid.internal.transfer;

import io.stategrid.internal.log.LogRange;
import java.util.TreeMap;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Pushed entries that arrived after a gap, until the gap is repaired. */
final class RangeBuffer {
  private static final int MAX_BYTE_COUNT = 2 << 20;

  /** By previous index. */
  private final TreeMap<Long, LogRange> ranges = new TreeMap<>();

  /** Off the heap: a collector that copied them would pause a member that is already behind. */
  private @Nullable MutableDirectBuffer bytes;

  private int byteCount;
  private long endIndex;

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  /**
   * Keeps a copy of {@code range} if it fits. Returns the last index that it shows as missing, or
   * 0.
   */
  long add(LogRange range) {
    if (byteCount >= MAX_BYTE_COUNT) {
      return range.getLastIndex();
    }
    long missingIndex = range.getPreviousIndex() > endIndex ? range.getPreviousIndex() : 0;
    endIndex = Math.max(endIndex, range.getLastIndex());
    if (range.getLength() > 0 && !ranges.containsKey(range.getPreviousIndex())) {
      if (bytes == null) {
        bytes = new ExpandableDirectByteBuffer();
      }
      ranges.put(range.getPreviousIndex(), range.copyTo(bytes, byteCount));
      byteCount += range.getLength();
    }
    return missingIndex;
  }

  /**
   * Removes the first range if no gap separates it from {@code lastIndex}. It is valid until the
   * next {@link #add}.
   */
  @Nullable LogRange pollAfter(long lastIndex) {
    if (ranges.isEmpty()) {
      byteCount = 0;
      return null;
    }
    return ranges.firstKey() <= lastIndex ? ranges.pollFirstEntry().getValue() : null;
  }

  void clear() {
    ranges.clear();
    byteCount = 0;
    endIndex = 0;
  }
}

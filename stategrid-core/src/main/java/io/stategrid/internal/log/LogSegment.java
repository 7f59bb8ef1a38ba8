package io.stategrid.internal.log;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Consecutive entries of one partition in one buffer, with the offset of each. */
final class LogSegment {
  final UnsafeBuffer buffer;

  /** Element i is the offset of entry i; element {@code entryCount} is the end of the last. */
  final char[] offsets;

  long firstIndex;
  int entryCount;

  /** Equals {@code offsets[entryCount]}, whose load would miss the cache. */
  int length;

  int lastEpoch;

  /** Orders the segments of all partitions by age. */
  long allocationNumber;

  LogSegment(UnsafeBuffer buffer) {
    this.buffer = buffer;
    this.offsets = new char[buffer.capacity() / LogEntry.HEADER_LENGTH + 2];
  }

  long getLastIndex() {
    return firstIndex + entryCount - 1;
  }

  /** Returns the offset of entry {@code index}, which may be one past the last entry. */
  int getOffset(long index) {
    return offsets[(int) (index - firstIndex)];
  }

  boolean hasSpace(int entryLength) {
    return length + entryLength <= buffer.capacity();
  }

  /** Appends the entries in {@code [offset, limit)} as far as they fit, and returns their end. */
  int append(DirectBuffer source, int offset, int limit) {
    int start = length;
    int entry = offset;
    while (entry < limit && hasSpace(LogEntry.getLength(source, entry))) {
      int entryLength = LogEntry.getLength(source, entry);
      lastEpoch = LogEntry.getEpoch(source, entry);
      length += entryLength;
      offsets[++entryCount] = (char) length;
      entry += entryLength;
    }
    buffer.putBytes(start, source, offset, entry - offset);
    return entry;
  }
}

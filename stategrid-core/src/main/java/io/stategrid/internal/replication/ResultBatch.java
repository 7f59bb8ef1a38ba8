package io.stategrid.internal.replication;

import io.stategrid.internal.log.LogEntry;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Records the results of many entries of one buffer. It omits a result that a later entry frees,
 * which in a backup's batch is most of them, and overlaps the cache misses of the others.
 */
final class ResultBatch {
  private static final int CAPACITY = 512;
  private static final int BUCKET_COUNT = 256;
  private static final int NO_CALLER = 0;

  private final int[] entryOffsets = new int[CAPACITY];
  private final long[] indexes = new long[CAPACITY];

  // By the low bits of a caller id, the caller of a later entry, and the lowest sequence that it
  // awaited there. A collision only records a result needlessly.
  private final int[] callerIds = new int[BUCKET_COUNT];
  private final long[] awaitedSequences = new long[BUCKET_COUNT];

  private int resultCount;

  /** Records the result in a log entry, at the latest in {@link #recordResults}. */
  void addResult(CallerTable callers, long index, DirectBuffer buffer, int entryOffset) {
    entryOffsets[resultCount] = entryOffset;
    indexes[resultCount] = index;
    if (++resultCount == CAPACITY) {
      recordResults(callers, buffer);
    }
  }

  /** Records the added results, all of which were added with these arguments. */
  void recordResults(CallerTable callers, DirectBuffer buffer) {
    int end = resultCount;
    resultCount = 0;
    int start = removeFreedResults(buffer, end);
    for (int result = start; result < end; result++) {
      callers.prefetchRecords(LogEntry.getCallerId(buffer, entryOffsets[result]));
    }
    for (int result = start; result < end; result++) {
      callers.addResult(indexes[result], buffer, entryOffsets[result]);
    }
  }

  /**
   * Moves the results that stay to the end of the first {@code count}, and returns their start. The
   * result after an omitted one follows a gap, and so frees all earlier ones, as the later entry
   * would.
   */
  private int removeFreedResults(DirectBuffer buffer, int count) {
    Arrays.fill(callerIds, NO_CALLER);
    int start = count;
    for (int result = count - 1; result >= 0; result--) {
      int entry = entryOffsets[result];
      int callerId = LogEntry.getCallerId(buffer, entry);
      int bucket = callerId & (BUCKET_COUNT - 1);
      if (callerIds[bucket] != callerId || callerId == NO_CALLER) {
        callerIds[bucket] = callerId;
        awaitedSequences[bucket] = LogEntry.getLowestAwaitedSequence(buffer, entry);
      }
      entryOffsets[start - 1] = entry;
      indexes[start - 1] = indexes[result];
      start -= LogEntry.getSequence(buffer, entry) >= awaitedSequences[bucket] ? 1 : 0;
    }
    return start;
  }
}

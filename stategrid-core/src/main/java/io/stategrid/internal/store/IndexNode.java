package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.getLongAcquire;
import static org.agrona.UnsafeApi.putLong;
import static org.agrona.UnsafeApi.putLongRelease;

/**
 * Accessors of a node of a {@link RoutingIndex}. A {@code node} is an address. The getters are safe
 * on any thread and any bytes.
 *
 * <pre>
 * leaf:  | count i64 | entry i64 x count, unsorted; 0 = removed | room for more |
 * inner: | count i64 | entry i64 x count, ascending | child offset i64 x count |
 * </pre>
 *
 * <p>A child holds the entries from its own up to that of the next child. The first child also
 * holds all lower ones.
 */
final class IndexNode {
  static final int MAX_COUNT = 63;
  static final long REMOVED = 0;

  private IndexNode() {}

  static int computeLength(int wordCount) {
    return (1 + wordCount) * Long.BYTES;
  }

  static int getCount(long node) {
    return (int) getLongAcquire(null, node) & MAX_COUNT;
  }

  /** Publishes the first {@code count} entries. */
  static void setCount(long node, int count) {
    putLongRelease(null, node, count);
  }

  static long getEntry(long node, int index) {
    return getLong(node + computeLength(index));
  }

  static void setEntry(long node, int index, long entry) {
    putLong(node + computeLength(index), entry);
  }

  static long getChild(long node, int count, int index) {
    return getLongAcquire(null, node + computeLength(count + index));
  }

  static void setChild(long node, int count, int index, long child) {
    putLongRelease(null, node + computeLength(count + index), child);
  }

  /** Returns the index of the child that holds {@code entry}. */
  static int findChild(long node, int count, long entry) {
    int index = 0;
    for (int remaining = count; remaining > 1; ) {
      int half = remaining >>> 1;
      // Entries are positive. A branch on their order would be mispredicted half of the time.
      index += half & ~(int) ((entry - getEntry(node, index + half)) >> (Long.SIZE - 1));
      remaining -= half;
    }
    return index;
  }
}

package io.stategrid.internal.caller;

import java.util.concurrent.atomic.AtomicIntegerArray;
import org.agrona.BitUtil;

/**
 * A queue of array indexes from one thread to another, which never holds more than its capacity. A
 * queue of references would run the collector's write barrier, whose memory fence waits for every
 * earlier store to a line in another core's cache.
 */
final class IndexQueue {
  /** Keeps the two threads' counters and the elements in different pairs of cache lines. */
  private static final int PADDING = 128 / Integer.BYTES;

  private static final int HEAD = PADDING;
  private static final int TAIL = 2 * PADDING;
  private static final int FIRST_ELEMENT = 3 * PADDING;

  private final AtomicIntegerArray words;
  private final int mask;

  IndexQueue(int capacity) {
    mask = BitUtil.findNextPositivePowerOfTwo(capacity) - 1;
    words = new AtomicIntegerArray(FIRST_ELEMENT + mask + 1);
  }

  /** Producer only. */
  void addIndex(int index) {
    int tail = words.getPlain(TAIL);
    words.setPlain(FIRST_ELEMENT + (tail & mask), index);
    words.setRelease(TAIL, tail + 1);
  }

  /** Returns the number of elements. It is exact only for the consumer. */
  int getSize() {
    return words.getAcquire(TAIL) - words.getPlain(HEAD);
  }

  /** Returns the element {@code offset} after the oldest. It must be below {@link #getSize}. */
  int getIndex(int offset) {
    return words.getPlain(FIRST_ELEMENT + ((words.getPlain(HEAD) + offset) & mask));
  }

  /** Consumer only. */
  void removeOldest() {
    words.setPlain(HEAD, words.getPlain(HEAD) + 1);
  }
}

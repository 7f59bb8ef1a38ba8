package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

/** Consecutively numbered blocks of a pool, in a ring of their offsets that grows on demand. */
final class BlockQueue {
  /** The address of a block that has been freed. */
  static final long FREED = 0;

  private final MemoryPool pool;
  private long ring;
  private int capacity = 2;
  private long firstNumber;
  private long endNumber;

  BlockQueue(MemoryPool pool, long firstNumber) {
    this.pool = pool;
    this.firstNumber = firstNumber;
    endNumber = firstNumber;
    ring = pool.allocate((long) capacity * Long.BYTES);
  }

  /** Returns the number of the oldest block that has not been freed, or else the end number. */
  long getFirstNumber() {
    return firstNumber;
  }

  /** Returns the number of the next block that is added. */
  long getEndNumber() {
    return endNumber;
  }

  /** Returns the address of a block, or {@link #FREED}. {@code number} is below the end number. */
  long getBlock(long number) {
    long offset = number < firstNumber ? FREED : getLong(getEntryAddress(number));
    return offset == FREED ? FREED : pool.getAddress(offset);
  }

  /** Returns the address of a new last block, whose content is unspecified. */
  long addBlock(int length) {
    if (endNumber - firstNumber == capacity) {
      doubleRing();
    }
    putLong(getEntryAddress(endNumber), pool.allocate(length));
    return getBlock(endNumber++);
  }

  void freeBlock(long number) {
    pool.free(getLong(getEntryAddress(number)));
    putLong(getEntryAddress(number), FREED);
    while (firstNumber < endNumber && getBlock(firstNumber) == FREED) {
      firstNumber++;
    }
  }

  void free() {
    while (firstNumber < endNumber) {
      freeBlock(firstNumber);
    }
    pool.free(ring);
  }

  private void doubleRing() {
    long previous = ring;
    int previousLength = capacity * Long.BYTES;
    ring = pool.allocate(2L * previousLength);
    capacity *= 2;
    // Each entry is then at both of the indexes that its number can select.
    Words.copy(pool.getAddress(previous), pool.getAddress(ring), previousLength);
    Words.copy(pool.getAddress(previous), pool.getAddress(ring) + previousLength, previousLength);
    pool.free(previous);
  }

  private long getEntryAddress(long number) {
    return pool.getAddress(ring) + (number & (capacity - 1)) * Long.BYTES;
  }
}

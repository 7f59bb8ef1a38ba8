package io.stategrid.internal.store;

import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.PreemptionPoint;

/** What a reader needs to follow the offsets of a {@link MemoryPool}, in any process. */
sealed class PoolMemory permits MemoryPool {
  /** The width of an offset into the pool. */
  static final int OFFSET_BITS = 36;

  private final long baseAddress;
  private final long offsetMask;
  private final long hashSeed;
  private final PreemptionPoint preemptionPoint;
  private volatile boolean closed;

  /** The caller keeps {@code mapping} reachable. */
  PoolMemory(Mapping mapping, long poolLength, long hashSeed, PreemptionPoint preemptionPoint) {
    baseAddress = mapping.getAddress();
    offsetMask = poolLength - Long.BYTES;
    this.hashSeed = hashSeed;
    this.preemptionPoint = preemptionPoint;
  }

  /**
   * Returns an aligned address for any bits in {@code offset}. The {@link Mapping#GUARD_LENGTH}
   * bytes after it are readable, which covers the furthest load: the last entry of a directory.
   */
  final long getAddress(long offset) {
    return baseAddress + (offset & offsetMask);
  }

  final long getHashSeed() {
    return hashSeed;
  }

  final PreemptionPoint getPreemptionPoint() {
    return preemptionPoint;
  }

  final void allowPreemption() {
    preemptionPoint.allowPreemption();
  }

  final boolean isClosed() {
    return closed;
  }

  /** Must precede the release of the memory. */
  final void markClosed() {
    closed = true;
  }
}

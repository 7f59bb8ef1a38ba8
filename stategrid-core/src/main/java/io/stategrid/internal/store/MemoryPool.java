package io.stategrid.internal.store;

import io.stategrid.internal.config.Capacities;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap memory of one member. One thread writes all stores of a pool, and closes it. Memory
 * that a store frees is reused by the others, and returns to the operating system on {@link
 * #close}.
 */
public final class MemoryPool implements AutoCloseable {
  /** The width of an offset into the pool. */
  static final int OFFSET_BITS = 36;

  /** Covers the furthest load relative to a masked offset: the last entry of a directory. */
  private static final long GUARD_LENGTH = (long) Long.BYTES << RowTable.MAX_DEPTH;

  private record Replacement(PartitionRows current, PartitionRows next) {}

  private final List<Replacement> replacements = new ArrayList<>();
  private final Capacities.Memory capacities;
  private @Nullable AnonymousMapping mapping;
  private final long baseAddress;
  private final long offsetMask;
  private final long hashSeed;
  private final BlockAllocator allocator;
  private @Nullable PagePopulator populator;
  private final RowWriter writer;
  private final WriteBatch writeBatch;
  private @Nullable ExpandableArrayBuffer spareKeyBuffer;
  private long rowBytes;
  private volatile boolean closed;

  /**
   * Reserves address space.
   *
   * @param hashSeed should be random, so that no set of keys collides in every process
   */
  public MemoryPool(Capacities capacities, long hashSeed) {
    this.capacities = capacities.memory();
    this.hashSeed = hashSeed;
    long capacity = this.capacities.poolLength();
    boolean usesHugePages = this.capacities.usesHugePages();
    mapping = new AnonymousMapping(capacity + GUARD_LENGTH, usesHugePages);
    baseAddress = mapping.getAddress();
    offsetMask = capacity - Long.BYTES;
    allocator = new BlockAllocator(baseAddress, capacity);
    populator = usesHugePages ? new PagePopulator(mapping) : null;
    writer = new RowWriter(this, this.capacities.segmentSplitLength());
    writeBatch = new WriteBatch(this, writer);
  }

  public WriteBatch getWriteBatch() {
    return writeBatch;
  }

  /**
   * Returns memory whose pages are already present, until the pool is closed. Writer thread only.
   */
  public UnsafeBuffer allocateBuffer(int length) {
    return new UnsafeBuffer(getAddress(allocate(length)), length);
  }

  /**
   * Returns the sum of the {@link RowCharge}s of all stores' rows. Of a store and its replacement,
   * only the larger counts. Writer thread only.
   */
  public long getRowBytes() {
    return rowBytes - getDuplicateRowBytes();
  }

  /** Returns the charges that {@link #getRowBytes} leaves out. Writer thread only. */
  public long getDuplicateRowBytes() {
    long byteCount = 0;
    for (int index = 0; index < replacements.size(); index++) {
      Replacement replacement = replacements.get(index);
      byteCount +=
          Math.min(replacement.current().getChargedBytes(), replacement.next().getChargedBytes());
    }
    return byteCount;
  }

  /** Records that {@code next} is being loaded to replace {@code current}, until either closes. */
  public void beginReplacement(PartitionRows current, PartitionRows next) {
    replacements.add(new Replacement(current, next));
  }

  void endReplacement(PartitionRows closed) {
    replacements.removeIf(each -> each.current().equals(closed) || each.next().equals(closed));
  }

  void addRowBytes(long byteCount) {
    rowBytes += byteCount;
  }

  /** Returns the number of bytes that the pool's stores hold now. Writer thread only. */
  public long getAllocatedByteCount() {
    return allocator.getAllocatedLength();
  }

  /** Returns the allocated bytes plus the free gaps between them. Writer thread only. */
  public long getFootprintByteCount() {
    return allocator.getUsedLength();
  }

  /** Releases the memory of all stores. Concurrent and later reads of a copy have no answer. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (populator != null) {
      populator.stop();
    }
    getMapping().releasePages();
  }

  /**
   * Lets the collector unmap a closed pool, even while it is reachable. From then on, only a thread
   * that holds the result of {@link CopyMemory#getMapping} may call one of its stores.
   */
  public void releaseAddressSpace() {
    mapping = null;
    populator = null;
  }

  AnonymousMapping getMapping() {
    return Objects.requireNonNull(mapping);
  }

  /** Called last by a reader: it also keeps the mapping reachable until the read has ended. */
  boolean isClosed() {
    try {
      return closed;
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  void requireOpen() {
    if (closed) {
      throw new IllegalStateException("the memory pool is closed");
    }
  }

  public Capacities.Memory getCapacities() {
    return capacities;
  }

  long getHashSeed() {
    return hashSeed;
  }

  /** Returns a scratch buffer for a scan, which need not be returned. Writer thread only. */
  ExpandableArrayBuffer takeKeyBuffer() {
    ExpandableArrayBuffer buffer = spareKeyBuffer;
    spareKeyBuffer = null;
    return buffer == null ? new ExpandableArrayBuffer() : buffer;
  }

  /** Keeps the buffer of a finished scan for the next one. Writer thread only. */
  void returnKeyBuffer(ExpandableArrayBuffer buffer) {
    spareKeyBuffer = buffer;
  }

  RowWriter getWriter() {
    return writer;
  }

  /** Returns a readable, aligned address for any bits in {@code offset}. */
  long getAddress(long offset) {
    return baseAddress + (offset & offsetMask);
  }

  /** Returns the offset of {@code length} bytes with unspecified content. */
  long allocate(long length) {
    requireOpen();
    // The slack covers the block's header and padding.
    long writableLength = allocator.getUsedLength() + length + AnonymousMapping.HUGE_PAGE_LENGTH;
    if (!getMapping().tryMakeWritable(writableLength)) {
      throw new IllegalStateException(
          "mprotect could not make length=%d bytes of row memory writable; check ulimit -d and vm.max_map_count"
              .formatted(writableLength));
    }
    long address = allocator.allocate(length);
    if (populator != null) {
      populator.onUsedLength(allocator.getUsedLength());
    }
    return address - baseAddress;
  }

  /** Frees a block. The caller has already invalidated every read that can still reach it. */
  void free(long offset) {
    VarHandle.storeStoreFence();
    allocator.free(getAddress(offset));
  }
}

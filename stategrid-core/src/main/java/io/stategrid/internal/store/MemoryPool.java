package io.stategrid.internal.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.AnonymousMapping;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.PreemptionPoint;
import io.stategrid.internal.platform.SharedMemoryException;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongConsumer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The write side of off-heap memory: that of a member's replicas, or of a {@link CopyMemory}. One
 * thread writes all stores of a pool, and closes it. Memory that a store frees is reused by the
 * others, and returns to the operating system on {@link #close}.
 */
public final class MemoryPool extends PoolMemory implements AutoCloseable {
  private static final long SMALL_PAGE_LENGTH = 4096;

  private record Replacement(PartitionRows current, PartitionRows next) {}

  private final List<Replacement> replacements = new ArrayList<>();
  private final ArrayDeque<RowTable> retiredTables = new ArrayDeque<>();
  private final Capacities.Memory capacities;
  private @Nullable Mapping mapping;
  private final BlockAllocator allocator;
  private @Nullable PagePopulator populator;
  private final TableRegistry tableRegistry = new TableRegistry();
  private final RowPrefetcher prefetcher = new RowPrefetcher(this);
  private final RowWriter writer;
  private final WriteBatch writeBatch;
  private long rowBytes;

  /** The allocator's greatest used length so far, rounded up to {@link #growthStep}. */
  private long usedLength;

  private final long growthStep;
  private LongConsumer usedLengthListener = _ -> {};
  private boolean isWritable = true;
  private @Nullable Throwable failure;

  /**
   * Reserves private address space.
   *
   * @param hashSeed should be random, so that no set of keys collides in every process
   */
  public MemoryPool(Capacities capacities, long hashSeed) {
    this(capacities, hashSeed, HostMappings.DAEMON_THREADS);
  }

  /** Creates a private pool whose pages a thread from {@code threadFactory} prepares. */
  public MemoryPool(Capacities capacities, long hashSeed, ThreadFactory threadFactory) {
    this(
        capacities.memory(),
        hashSeed,
        new AnonymousMapping(capacities.memory()),
        PreemptionPoint.NONE,
        threadFactory);
  }

  MemoryPool(
      Capacities.Memory capacities,
      long hashSeed,
      Mapping mapping,
      PreemptionPoint preemptionPoint,
      ThreadFactory threadFactory) {
    super(mapping, capacities.poolLength(), hashSeed, preemptionPoint);
    this.capacities = capacities;
    this.mapping = mapping;
    growthStep = capacities.usesHugePages() ? Mapping.HUGE_PAGE_LENGTH : SMALL_PAGE_LENGTH;
    allocator = new BlockAllocator(getAddress(0), capacities.poolLength(), this::growTo);
    populator = capacities.usesHugePages() ? new PagePopulator(mapping, threadFactory) : null;
    writer = new RowWriter(this);
    writeBatch = new WriteBatch(this, writer);
  }

  public RowPrefetcher getPrefetcher() {
    return prefetcher;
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

  /**
   * Frees one segment of the {@link ReplicaRows#retire retired} rows. Returns whether more are
   * left.
   */
  public boolean freeRetiredSegment() {
    if (!retiredTables.isEmpty() && !retiredTables.getFirst().freeNextSegment()) {
      retiredTables.removeFirst();
    }
    return !retiredTables.isEmpty();
  }

  void retireTable(RowTable table) {
    retiredTables.add(table);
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
    if (isClosed()) {
      return;
    }
    markClosed();
    isWritable = false;
    if (populator != null) {
      populator.stop();
    }
    getMapping().close();
  }

  /** Lets the collector unmap a closed pool while it is reachable. No store may be used again. */
  public void releaseAddressSpace() {
    mapping = null;
    populator = null;
  }

  Mapping getMapping() {
    return Objects.requireNonNull(mapping);
  }

  /** Reports the used length now, and whenever it rises, before the new range is allocated. */
  void setUsedLengthListener(LongConsumer listener) {
    usedLengthListener = listener;
    listener.accept(usedLength);
  }

  /** Lets the background thread take the page faults of the first {@code length} bytes. */
  void populateAhead(long length) {
    if (populator != null) {
      populator.onUsedLength(Math.min(length, capacities.poolLength()));
    }
  }

  /** Requests the pages for {@code length} more bytes, and returns whether they are ready. */
  public boolean preparePages(long length) {
    populateAhead(usedLength + length);
    return populator == null || !populator.isBehind(usedLength + length);
  }

  /** Refuses all later writes, because {@code cause} may have interrupted one. */
  void markFailed(Throwable cause) {
    if (isWritable) {
      isWritable = false;
      failure = cause;
    }
  }

  boolean isWritable() {
    return isWritable;
  }

  void requireOpen() {
    if (!isWritable) {
      throw createWriteError();
    }
  }

  public Capacities.Memory getCapacities() {
    return capacities;
  }

  TableRegistry getTableRegistry() {
    return tableRegistry;
  }

  RowWriter getWriter() {
    return writer;
  }

  /** Returns the offset of {@code length} bytes with unspecified content. */
  long allocate(long length) {
    requireOpen();
    return allocator.allocate(length) - getAddress(0);
  }

  /** Frees a block. The caller has already invalidated every read that can still reach it. */
  void free(long offset) {
    VarHandle.storeStoreFence();
    allocator.free(getAddress(offset));
  }

  private void growTo(long length) {
    if (length <= usedLength) {
      return;
    }
    long newLength = BitUtil.align(length, growthStep);
    try {
      getMapping().extendTo(newLength);
    } catch (SharedMemoryException cause) {
      markFailed(cause);
      throw cause;
    }
    usedLength = newLength;
    usedLengthListener.accept(newLength);
    populateAhead(length);
  }

  private RuntimeException createWriteError() {
    if (failure == null || isClosed()) {
      return new IllegalStateException("the memory pool is closed");
    }
    String message = "an earlier write has failed: " + failure;
    return failure instanceof SharedMemoryException
        ? new SharedMemoryException(message, failure)
        : new IllegalStateException(message, failure);
  }
}

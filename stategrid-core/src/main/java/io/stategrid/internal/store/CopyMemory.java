package io.stategrid.internal.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.SharedMemoryException;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.collections.LongArrayList;

/**
 * The write side of a mapping that holds the {@link CopyRows} of all partitions. One thread writes
 * it for its whole life, and any thread of the host may read it through a {@link CopyReader}.
 *
 * <p>A write of a shared mapping throws {@link SharedMemoryException} if the mapping cannot grow.
 * After any exception from a write, the mapping is like one whose writer has died: it stays
 * readable, and later writes throw.
 */
public final class CopyMemory implements AutoCloseable {
  private final MemoryPool pool;
  private final CopyHeader header;
  private final UndoRing undoRing;
  private final Overlay overlay;
  private final CopyReader reader;
  private final LongArrayList freeRootOffsets = new LongArrayList();
  private boolean hasRecords;
  private long rootGeneration;
  private long publishedRowBytes;

  private CopyMemory(MemoryPool pool, long hostInstanceId, int controlLength) {
    this.pool = pool;
    Capacities.Memory capacities = pool.getCapacities();
    long offset = allocateAligned(CopyHeader.computeLength(controlLength));
    header = new CopyHeader(pool.getAddress(offset), capacities, controlLength);
    pool.setUsedLengthListener(header::setUsedLength);
    undoRing = header.wrapUndoRing(pool);
    undoRing.format();
    overlay = new Overlay(pool, header.wrapPendingRing(pool), undoRing);
    overlay.getRing().format();
    prepareGrowth();
    header.format(hostInstanceId, pool.getHashSeed());
    reader = new CopyReader(pool.getMapping(), pool, header, Long.MAX_VALUE, pool::isWritable);
  }

  /**
   * Creates a mapping that the host's processes can open, with a control area of zeros.
   *
   * @throws SharedMemoryException if the host's shared memory is too small or cannot be used
   */
  public static CopyMemory createShared(Platform platform, long mappingId, int controlLength) {
    Mapping mapping = platform.mappings().createMapping(mappingId, platform.capacities().memory());
    return formatMapping(platform, mapping, controlLength);
  }

  /** Creates the same layout in memory that only this process maps. */
  public static CopyMemory createPrivate(Platform platform, int controlLength) {
    Mapping mapping = platform.mappings().createPrivateMapping(platform.capacities().memory());
    return formatMapping(platform, mapping, controlLength);
  }

  /** Creates a private copy that belongs to no host. */
  public static CopyMemory createPrivate(Capacities capacities, int controlLength) {
    return new CopyMemory(new MemoryPool(capacities, 0), 0, controlLength);
  }

  private static CopyMemory formatMapping(Platform platform, Mapping mapping, int controlLength) {
    return formatMapping(
        platform.mappings(),
        mapping,
        platform.capacities().memory(),
        platform.rings().getHostInstanceId(),
        controlLength);
  }

  /**
   * Takes over an empty {@code mapping}. The hash seed is {@code hostInstanceId}, because a {@link
   * RowImport} requires equal seeds.
   */
  public static CopyMemory formatMapping(
      HostMappings mappings,
      Mapping mapping,
      Capacities.Memory capacities,
      long hostInstanceId,
      int controlLength) {
    MemoryPool pool =
        new MemoryPool(
            capacities,
            hostInstanceId,
            mapping,
            mappings.getPreemptionPoint(),
            mappings.getThreadFactory());
    try {
      return new CopyMemory(pool, hostInstanceId, controlLength);
    } catch (RuntimeException | Error failure) {
      pool.close();
      throw failure;
    }
  }

  /** Returns the reader for this process, which is closed with this memory. */
  public CopyReader getReader() {
    return reader;
  }

  public WriteBatch getWriteBatch() {
    return pool.getWriteBatch();
  }

  /** Stores a word of the control area with release ordering. Has no effect after the close. */
  public void setControlWord(int offset, long value) {
    pool.allowPreemption();
    if (!pool.isClosed()) {
      UnsafeApi.putLongRelease(null, header.getControlWordAddress(offset), value);
    }
  }

  /**
   * Moves the writes that are released by the local time {@code nowNs} from the overlay to their
   * slots. It affects only the speed of reads, which is best if each duty cycle calls it. With a
   * time far ahead, writes bypass the overlay, which suits a copy that nobody reads.
   */
  public void promoteReleased(long nowNs) {
    if (pool.isWritable()) {
      overlay.promoteReleased(nowNs);
    }
  }

  /** Lets a background thread prepare the pages for a mapping of {@code byteCount} bytes. */
  public void reserve(long byteCount) {
    pool.populateAhead(byteCount);
  }

  /** Publishes the size of the rows. Returns the amount of work done. */
  public int doWork() {
    if (!pool.isWritable()) {
      return 0;
    }
    if (publishedRowBytes != pool.getRowBytes()) {
      publishedRowBytes = pool.getRowBytes();
      header.setRowBytes(publishedRowBytes);
    }
    if (!hasRecords) {
      try {
        prepareGrowth();
      } catch (SharedMemoryException _) {
        // The rows are intact, and the next write reports the failure.
      }
    }
    return 0;
  }

  /** Returns the sum of the {@link RowCharge}s of all rows. */
  public long getRowBytes() {
    return pool.getRowBytes();
  }

  /** Returns the number of bytes that the rows, the older versions and the header hold now. */
  public long getAllocatedByteCount() {
    return pool.getAllocatedByteCount();
  }

  /** Returns the allocated bytes plus the free gaps between them. */
  public long getFootprintByteCount() {
    return pool.getFootprintByteCount();
  }

  /** Removes the mapping from the host's list. Processes that have opened it can still read it. */
  @Override
  public void close() {
    pool.close();
  }

  MemoryPool getPool() {
    return pool;
  }

  UndoRing getUndoRing() {
    return undoRing;
  }

  /**
   * Returns whether the pages for the next rows are ready, so that work that can wait does not wait
   * for the kernel. It allocates the rings' records as soon as their pages are.
   */
  boolean prepareGrowth() {
    if (!hasRecords
        && pool.preparePages(undoRing.getRecordsLength() + overlay.getRing().getRecordsLength())) {
      allocateRecords();
    }
    return hasRecords && pool.preparePages(0);
  }

  /** Must precede an append to either ring. */
  void allocateRecords() {
    if (!hasRecords) {
      undoRing.setRecordsOffset(pool.allocate(undoRing.getRecordsLength()));
      overlay.setRecordsOffset(allocateAligned(overlay.getRing().getRecordsLength()));
      hasRecords = true;
    }
  }

  Overlay getOverlay() {
    return overlay;
  }

  /** Returns the handle of a new {@link PartitionRoot} without tables. */
  long openRoot() {
    pool.requireOpen();
    long offset =
        freeRootOffsets.isEmpty()
            ? allocateAligned(PartitionRoot.LENGTH)
            : freeRootOffsets.removeAt(freeRootOffsets.size() - 1);
    long root = ++rootGeneration << PoolMemory.OFFSET_BITS | offset;
    PartitionRoot.openRoot(pool.getAddress(root), root);
    return root;
  }

  /** Ends all reads through {@code root}. */
  void closeRoot(long root) {
    if (!pool.isClosed() && PartitionRoot.isOpen(pool.getAddress(root), root)) {
      PartitionRoot.closeRoot(pool.getAddress(root));
      freeRootOffsets.addLong(root & ((1L << PoolMemory.OFFSET_BITS) - 1));
    }
  }

  /** Returns the offset of memory that is never freed. */
  private long allocateAligned(int length) {
    long offset = pool.allocate(length + CopyHeader.ALIGNMENT);
    return BitUtil.align(offset, (long) CopyHeader.ALIGNMENT);
  }
}

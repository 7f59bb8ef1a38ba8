package io.stategrid.internal.platform;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * A file that is mapped over a reservation. Only allocated extents are mapped, and the file is
 * never truncated, so no load can raise SIGBUS.
 */
public final class FileMapping implements Mapping {
  /**
   * Growth leaves half of the file system free, within these bounds. A member cannot start without
   * its rings of 41 MiB, but it can do without a shared mapping.
   */
  private static final long MIN_RESERVE_LENGTH = 64L << 20;

  private static final long MAX_RESERVE_LENGTH = 512L << 20;

  /**
   * The last process that unmaps a file frees its pages, which takes 0.4 ms per MiB of small ones.
   */
  static final long MAX_DIRECT_RELEASE_LENGTH = 32L << 20;

  /**
   * MADV_COLLAPSE waits for a kernel worker on each core, which a spinning real-time thread starves
   * for up to 950 ms. Without one it takes a few milliseconds.
   */
  static final long MAX_COLLAPSE_DURATION_NS = 200_000_000;

  // Offsets in struct stat and struct statfs, equal on x86-64 and AArch64.
  private static final int ST_SIZE = 48;
  private static final int ST_BLOCKS = 64;
  private static final int F_BSIZE = 8;
  private static final int F_BLOCKS = 16;
  private static final int F_BAVAIL = 32;
  private static final int STATUS_LENGTH = 256;
  private static final int STAT_BLOCK_LENGTH = 512;

  private final Libc libc = new Libc();
  private final MemorySegment status = NativeMemory.ALLOCATOR.allocate(STATUS_LENGTH, Long.BYTES);

  /** Fair, so that a thread that populates many pages delays a writer by at most one. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final int descriptor;
  private final boolean isWritable;
  private final Executor releaseExecutor;
  private final Runnable closeAction;
  private final long maxLength;
  private final long extentLength;
  private final AddressRangePool rangePool;
  private final AddressRange range;
  private volatile long mappedLength;
  private volatile boolean isCollapseBlocked;
  private boolean isClosed;

  /**
   * Takes an address range from {@code rangePool}, and returns it there after the close.
   *
   * @param releaseExecutor unmaps the rest of a long mapping after {@link #close}
   * @param closeAction closes {@code descriptor}. It runs once, when this mapping is closed.
   */
  public FileMapping(
      int descriptor,
      boolean isWritable,
      Capacities.Memory capacities,
      AddressRangePool rangePool,
      Executor releaseExecutor,
      Runnable closeAction) {
    this.releaseExecutor = releaseExecutor;
    this.rangePool = rangePool;
    this.descriptor = descriptor;
    this.isWritable = isWritable;
    this.closeAction = closeAction;
    maxLength = capacities.poolLength();
    extentLength = capacities.usesHugePages() ? HUGE_PAGE_LENGTH : UnsafeApi.pageSize();
    // The huge page after the guard is the scratch page.
    range = rangePool.acquireRange(maxLength + GUARD_LENGTH + HUGE_PAGE_LENGTH);
  }

  @Override
  public long getAddress() {
    return range.getAddress();
  }

  @Override
  public long extendTo(long length) {
    long targetLength = BitUtil.align(Math.clamp(length, 0, maxLength), extentLength);
    if (targetLength <= mappedLength) {
      return mappedLength;
    }
    lock.lock();
    try {
      return mapExtents(targetLength);
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void populateHugePage(long offset) {
    if (extentLength == HUGE_PAGE_LENGTH && !isCollapseBlocked && mapScratchPage(offset)) {
      collapseScratchPage();
    }
    if (extendTo(offset + HUGE_PAGE_LENGTH) > offset) {
      range.adviseRange(offset, HUGE_PAGE_LENGTH, AddressRange.MADV_POPULATE_WRITE);
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      if (!isClosed) {
        isClosed = true;
        long length = Math.min(mappedLength, MAX_DIRECT_RELEASE_LENGTH);
        range.unmapFile(0, length);
        closeAction.run();
        if (mappedLength > length) {
          releaseExecutor.execute(() -> {
            range.unmapFile(length, mappedLength - length);
            rangePool.releaseRange(range);
          });
        } else {
          rangePool.releaseRange(range);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  private long mapExtents(long targetLength) {
    long offset = mappedLength;
    if (isClosed || targetLength <= offset) {
      return offset;
    }
    if (isWritable) {
      requireFreeSpace(targetLength - offset);
      allocateRange(offset, targetLength - offset);
    }
    long end = isWritable ? targetLength : Math.min(targetLength, getAllocatedLength());
    int protection = isWritable ? AddressRange.PROT_READ_WRITE : AddressRange.PROT_READ;
    if (end > offset && range.mapFile(offset, end - offset, protection, descriptor, offset)) {
      mappedLength = end;
    } else if (isWritable) {
      throw new SharedMemoryException("mmap of length=" + end + " bytes of shared memory failed");
    }
    return mappedLength;
  }

  /** The last extent has holes while it is being allocated, and after that has failed. */
  private long getAllocatedLength() {
    if (libc.invoke(SystemCall.FSTAT, descriptor, status.address(), 0, 0, 0) < 0) {
      return 0;
    }
    long blockBytes = status.get(JAVA_LONG, ST_BLOCKS) * STAT_BLOCK_LENGTH;
    return Math.min(status.get(JAVA_LONG, ST_SIZE), blockBytes) & -extentLength;
  }

  /** Maps the file's huge page at {@code offset} where no load can meet its holes. */
  private boolean mapScratchPage(long offset) {
    lock.lock();
    try {
      // getAllocatedLength requires that only the last extent has holes.
      if (isClosed || offset >= maxLength || mapExtents(offset) < offset) {
        return false;
      }
      if (mappedLength == offset) {
        requireFreeSpace(HUGE_PAGE_LENGTH);
        allocateRange(offset + HUGE_PAGE_LENGTH - 1, 1);
      }
      return range.mapFile(
          getScratchOffset(), HUGE_PAGE_LENGTH, AddressRange.PROT_READ_WRITE, descriptor, offset);
    } finally {
      lock.unlock();
    }
  }

  /**
   * From Linux 6.1 on, MADV_COLLAPSE gives a tmpfs file a huge page whatever shmem_enabled is,
   * except "deny", and every process then maps it as one. Collapsing a single small page is 8 times
   * as fast as collapsing 512; see journal/decisions/host-copy-layout.md.
   *
   * <p>It holds no lock of this class, and a writer that cannot wait takes small pages. It does
   * delay each mmap of the process, and an import, so it is not repeated once it has been blocked.
   */
  private void collapseScratchPage() {
    long startNs = System.nanoTime();
    range.adviseRange(getScratchOffset(), HUGE_PAGE_LENGTH, AddressRange.MADV_COLLAPSE);
    isCollapseBlocked = System.nanoTime() - startNs > MAX_COLLAPSE_DURATION_NS;
    range.unmapFile(getScratchOffset(), HUGE_PAGE_LENGTH);
  }

  private long getScratchOffset() {
    return maxLength + GUARD_LENGTH;
  }

  private void allocateRange(long offset, long length) {
    int result;
    do {
      result = libc.invoke(SystemCall.FALLOCATE, descriptor, 0, offset, length, 0);
    } while (result == -Libc.EINTR);
    if (result < 0) {
      throw new SharedMemoryException(
          "cannot extend shared memory to length=%d bytes: %s"
              .formatted(offset + length, Libc.describeError(-result)));
    }
  }

  /** Returns the part of {@code freeLength} that mappings may take. */
  static long computeAvailableLength(long freeLength, long totalLength) {
    // A file system without a limit reports no blocks.
    return totalLength == 0
        ? Long.MAX_VALUE
        : freeLength - Math.clamp(totalLength / 2, MIN_RESERVE_LENGTH, MAX_RESERVE_LENGTH);
  }

  private void requireFreeSpace(long length) {
    if (libc.invoke(SystemCall.FSTATFS, descriptor, status.address(), 0, 0, 0) == 0) {
      long freeLength = status.get(JAVA_LONG, F_BAVAIL) * status.get(JAVA_LONG, F_BSIZE);
      long totalLength = status.get(JAVA_LONG, F_BLOCKS) * status.get(JAVA_LONG, F_BSIZE);
      long availableLength = computeAvailableLength(freeLength, totalLength);
      if (length > availableLength) {
        throw new SharedMemoryException(
            "cannot allocate length=%d bytes of shared memory: %d are free, and %d must remain for the rings of other members"
                .formatted(length, freeLength, freeLength - availableLength));
      }
    }
  }
}

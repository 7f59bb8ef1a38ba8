package io.stategrid.internal.platform;

import static io.stategrid.internal.platform.Mapping.HUGE_PAGE_LENGTH;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.libc.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.util.concurrent.locks.LockSupport;
import org.agrona.BitUtil;

/**
 * A reserved range of readable, zero-filled virtual memory, over which files can be mapped. It is
 * unmapped only when this object is unreachable, so a thread that holds it can never fault. No
 * method allocates, so a full heap cannot end the thread that calls it.
 */
final class AddressRange {
  // Linux values, equal on x86-64 and AArch64.
  static final int PROT_NONE = 0;
  static final int PROT_READ = 0x1;
  static final int PROT_READ_WRITE = 0x3;
  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;
  static final int MADV_POPULATE_WRITE = 23;
  static final int MADV_COLLAPSE = 25;

  private static final int MADV_DONTDUMP = 16;
  private static final int MADV_DODUMP = 17;
  private static final int MAP_SHARED = 0x1;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final long MAP_FAILED = -1;

  // The JDK's cleaner gets half a second in all to unmap what a collection has found.
  private static final long FIRST_CLEANER_WAIT_NS = 1_000_000;
  private static final int MAX_RESERVATION_RETRY_COUNT = 9;

  private static final MethodHandle MMAP =
      Libc.findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      Libc.findFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MUNLOCK =
      Libc.findFunction("munlock", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MPROTECT =
      Libc.findFunction(
          "mprotect", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MADVISE =
      Libc.findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** An automatic arena uses the cleaner of the JDK; another would start a thread. */
  private final MemorySegment segment;

  private final long address;
  private final long length;

  /** With {@code willBeWritable}, a limit of writable memory refuses this and no later call. */
  @SuppressWarnings("restricted")
  AddressRange(long length, boolean willBeWritable) {
    this.length = length;
    long reservedLength = length + HUGE_PAGE_LENGTH;
    long start = reserveMemory(reservedLength);
    if (start == MAP_FAILED) {
      throw createReservationError(reservedLength);
    }
    // After mlockall(MCL_FUTURE), the kernel would fault in every accessible page of the range.
    unlockMemory(start, reservedLength);
    if ((willBeWritable && !protectMemory(start, reservedLength, PROT_READ_WRITE))
        || !protectMemory(start, reservedLength, PROT_READ)) {
      unmapMemory(start, reservedLength);
      throw createReservationError(reservedLength);
    }
    segment =
        MemorySegment.ofAddress(start)
            .reinterpret(reservedLength, Arena.ofAuto(), _ -> unmapMemory(start, reservedLength));
    address = BitUtil.align(start, HUGE_PAGE_LENGTH);
    adviseRange(start - address, reservedLength, MADV_DONTDUMP);
  }

  /** Returns the first address, which is aligned to a huge page. */
  long getAddress() {
    return address;
  }

  long getLength() {
    return length;
  }

  /** Replaces a part of the range with a part of a file, and returns whether that succeeded. */
  boolean mapFile(long offset, long length, int fileProtection, int descriptor, long fileOffset) {
    return replaceRange(offset, length, fileProtection, MAP_SHARED, descriptor, fileOffset);
  }

  /** Replaces a part of the range with zeros. */
  void unmapFile(long offset, long length) {
    replaceRange(offset, length, PROT_READ, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0);
    unlockRange(offset, length);
    adviseRange(offset, length, MADV_DONTDUMP);
  }

  /** Makes a part of the range writable and includes it in core dumps, unless that is refused. */
  boolean tryMakeWritable(long offset, long length) {
    unlockRange(offset, length); // The kernel would fault in a locked range within the next call.
    boolean isWritable = protectMemory(address + offset, length, PROT_READ_WRITE);
    adviseRange(offset, isWritable ? length : 0, MADV_DODUMP);
    return isWritable;
  }

  /** Undoes the effect of an application's {@code mlockall} on a part of the range. */
  void unlockRange(long offset, long length) {
    try {
      unlockMemory(address + offset, length);
    } finally {
      Reference.reachabilityFence(segment);
    }
  }

  /** A kernel that rejects the advice costs time or memory only, so the result is ignored. */
  void adviseRange(long offset, long length, int advice) {
    try {
      var _ = (int) MADVISE.invokeExact(address + offset, length, advice);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("madvise", cause);
    } finally {
      Reference.reachabilityFence(segment);
    }
  }

  private boolean replaceRange(
      long offset, long length, int newProtection, int flags, int descriptor, long fileOffset) {
    try {
      long start = address + offset;
      return mapMemory(start, length, newProtection, flags | MAP_FIXED, descriptor, fileOffset)
          == start;
    } finally {
      Reference.reachabilityFence(segment);
    }
  }

  /**
   * Unreachable ranges may hold the address space, and the heap may need no collection for days.
   */
  private static long reserveMemory(long length) {
    for (int attempt = 0; ; attempt++) {
      long start = mapMemory(0, length, PROT_NONE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0);
      if (start != MAP_FAILED || attempt == MAX_RESERVATION_RETRY_COUNT) {
        return start;
      }
      if (attempt == 0) {
        System.gc();
      }
      LockSupport.parkNanos(FIRST_CLEANER_WAIT_NS << attempt);
    }
  }

  private static long mapMemory(
      long start, long length, int protection, int flags, int descriptor, long fileOffset) {
    try {
      return (long) MMAP.invokeExact(start, length, protection, flags, descriptor, fileOffset);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("mmap", cause);
    }
  }

  private static void unlockMemory(long start, long length) {
    try {
      var _ = (int) MUNLOCK.invokeExact(start, length);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("munlock", cause);
    }
  }

  private static boolean protectMemory(long start, long length, int protection) {
    try {
      return (int) MPROTECT.invokeExact(start, length, protection) == 0;
    } catch (Throwable cause) {
      throw Libc.wrapFailure("mprotect", cause);
    }
  }

  private static IllegalStateException createReservationError(long length) {
    return new IllegalStateException(
        "mmap could not reserve length="
            + length
            + " bytes of address space; check ulimit -v, ulimit -l after mlockall, and that"
            + " vm.overcommit_memory is not 2");
  }

  private static void unmapMemory(long start, long length) {
    try {
      var _ = (int) MUNMAP.invokeExact(start, length);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("munmap", cause);
    }
  }
}

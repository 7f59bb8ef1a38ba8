package io.stategrid.internal.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import org.agrona.BitUtil;

/**
 * A range of zero-filled virtual memory whose pages become resident on first use. It is unmapped
 * only when this object is unreachable, so a thread that holds it can never fault.
 *
 * <p>The whole range is readable, but only its used part is writable: {@code mlockall} gives memory
 * to every writable page, and maps the others to the kernel's zero page. Only that part is included
 * in a core dump, because {@code gcore} copies every readable page.
 */
final class AnonymousMapping {
  static final long HUGE_PAGE_LENGTH = 2L << 20;

  /** The writable part grows by multiples of this, so that few allocations cost a system call. */
  private static final long GROWTH_LENGTH = 32L << 20;

  // Linux values, equal on x86-64 and AArch64.
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 0x1;
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final long MAP_FAILED = -1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final int MADV_DONTDUMP = 16;
  private static final int MADV_DODUMP = 17;
  private static final int MADV_POPULATE_WRITE = 23;

  private static final MethodHandle MMAP =
      linkFunction(
          "mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MUNLOCK =
      linkFunction("munlock", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MPROTECT =
      linkFunction("mprotect", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle MADVISE =
      linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  /** An automatic arena uses the cleaner of the JDK; another would start a thread. */
  private final MemorySegment segment;

  private final long address;
  private final long length;
  private volatile long writableLength;

  AnonymousMapping(long length, boolean useHugePages) {
    long mappedLength = length + HUGE_PAGE_LENGTH;
    long start =
        (long)
            invokeFunction(
                MMAP, 0L, mappedLength, PROT_NONE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
    if (start == MAP_FAILED) {
      throw createReservationError(mappedLength);
    }
    // After mlockall(MCL_FUTURE), the kernel would fault in every accessible page of the range.
    invokeFunction(MUNLOCK, start, mappedLength);
    // A limit of writable memory must refuse the start, and not a later allocation.
    if ((int) invokeFunction(MPROTECT, start, mappedLength, PROT_READ_WRITE) != 0
        || (int) invokeFunction(MPROTECT, start, mappedLength, PROT_READ) != 0) {
      invokeFunction(MUNMAP, start, mappedLength);
      throw createReservationError(mappedLength);
    }
    segment =
        MemorySegment.ofAddress(start)
            .reinterpret(
                mappedLength, Arena.ofAuto(), _ -> invokeFunction(MUNMAP, start, mappedLength));
    this.address = BitUtil.align(start, HUGE_PAGE_LENGTH);
    this.length = length;
    adviseRange(start, mappedLength, useHugePages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    adviseRange(start, mappedLength, MADV_DONTDUMP);
  }

  /** Returns the first address, which is aligned to a huge page. */
  long getAddress() {
    return address;
  }

  /**
   * Makes at least the first {@code minLength} bytes writable. Returns false if that is refused.
   */
  boolean tryMakeWritable(long minLength) {
    return minLength <= writableLength || tryGrowWritablePart(minLength);
  }

  /** Makes the huge page at {@code offset} resident and keeps its content (Linux 5.14 or later). */
  void populateHugePage(long offset) {
    if (tryMakeWritable(offset + HUGE_PAGE_LENGTH)) {
      adviseRange(address + offset, HUGE_PAGE_LENGTH, MADV_POPULATE_WRITE);
    }
  }

  /** Returns all pages to the operating system. Later loads return zeros. */
  void releasePages() {
    invokeFunction(MUNLOCK, address, length); // The kernel refuses to release locked pages.
    adviseRange(address, length, MADV_DONTNEED);
  }

  /**
   * The writer and the populator may both be here. Either stores a length that is writable, so a
   * lost store only repeats a system call.
   */
  private boolean tryGrowWritablePart(long minLength) {
    long newLength = Math.min(BitUtil.align(minLength, GROWTH_LENGTH), length);
    long oldLength = Math.min(writableLength, newLength);
    try {
      // The kernel would fault in a locked range within the next call.
      var _ = (int) MUNLOCK.invokeExact(address + oldLength, newLength - oldLength);
      if ((int) MPROTECT.invokeExact(address + oldLength, newLength - oldLength, PROT_READ_WRITE)
          != 0) {
        return false;
      }
    } catch (Throwable e) {
      throw new IllegalStateException("libc call munlock or mprotect failed", e);
    } finally {
      Reference.reachabilityFence(segment);
    }
    adviseRange(address + oldLength, newLength - oldLength, MADV_DODUMP);
    writableLength = newLength;
    return true;
  }

  /**
   * A kernel that rejects the advice costs time or memory only, so the result is ignored. It
   * allocates nothing, so a full heap cannot end the thread that calls it.
   */
  private void adviseRange(long start, long byteCount, int advice) {
    try {
      var _ = (int) MADVISE.invokeExact(start, byteCount, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("libc call madvise failed", e);
    } finally {
      Reference.reachabilityFence(segment);
    }
  }

  private static IllegalStateException createReservationError(long length) {
    return new IllegalStateException(
        "mmap could not reserve length="
            + length
            + " bytes of address space; check ulimit -v, ulimit -l after mlockall, and that"
            + " vm.overcommit_memory is not 2");
  }

  private static MethodHandle linkFunction(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  private static Object invokeFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("libc call " + function + " failed", e);
    }
  }
}

package io.stategrid.internal.platform.linux;

import static io.stategrid.internal.platform.Mapping.HUGE_PAGE_LENGTH;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import org.agrona.BitUtil;

/**
 * A reserved range of zero-filled virtual memory, over which files can be mapped. It is unmapped
 * only when this object is unreachable, so a thread that holds it can never fault. No method
 * allocates, so a full heap cannot end the thread that calls it.
 */
final class AddressRange {
  // Linux values, equal on x86-64 and AArch64.
  static final int PROT_READ = 0x1;
  static final int PROT_READ_WRITE = 0x3;
  static final int MADV_DONTNEED = 4;
  static final int MADV_HUGEPAGE = 14;
  static final int MADV_NOHUGEPAGE = 15;
  static final int MADV_POPULATE_WRITE = 23;
  static final int MADV_COLLAPSE = 25;

  private static final int MAP_SHARED = 0x1;
  private static final int MAP_FIXED = 0x10;
  private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      Libc.findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP =
      Libc.findFunction("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      Libc.findFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** An automatic arena uses the cleaner of the JDK; another would start a thread. */
  private final MemorySegment segment;

  private final long address;
  private final int protection;

  @SuppressWarnings("restricted")
  AddressRange(long length, int protection) {
    long reservedLength = length + HUGE_PAGE_LENGTH;
    long start = mapMemory(0, reservedLength, protection, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0);
    if (start == MAP_FAILED) {
      throw new IllegalStateException(
          "mmap could not reserve length="
              + reservedLength
              + " bytes of address space; check ulimit -v, and that vm.overcommit_memory is not 2");
    }
    segment =
        MemorySegment.ofAddress(start)
            .reinterpret(reservedLength, Arena.ofAuto(), _ -> unmapMemory(start, reservedLength));
    address = BitUtil.align(start, HUGE_PAGE_LENGTH);
    this.protection = protection;
  }

  /** Returns the first address, which is aligned to a huge page. */
  long getAddress() {
    return address;
  }

  /** Replaces a part of the range with a part of a file, and returns whether that succeeded. */
  boolean mapFile(long offset, long length, int fileProtection, int descriptor, long fileOffset) {
    return replaceRange(offset, length, fileProtection, MAP_SHARED, descriptor, fileOffset);
  }

  /** Replaces a part of the range with zeros. */
  void unmapFile(long offset, long length) {
    replaceRange(offset, length, protection, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0);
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

  private static long mapMemory(
      long start, long length, int protection, int flags, int descriptor, long fileOffset) {
    try {
      return (long) MMAP.invokeExact(start, length, protection, flags, descriptor, fileOffset);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("mmap", cause);
    }
  }

  private static void unmapMemory(long start, long length) {
    try {
      var _ = (int) MUNMAP.invokeExact(start, length);
    } catch (Throwable cause) {
      throw Libc.wrapFailure("munmap", cause);
    }
  }
}

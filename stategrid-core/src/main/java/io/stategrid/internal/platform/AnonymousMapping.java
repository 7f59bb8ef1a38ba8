package io.stategrid.internal.platform;

import io.stategrid.internal.config.Capacities;
import org.agrona.BitUtil;

/**
 * A private mapping whose pages become resident on first use.
 *
 * <p>Only its used part is writable: {@code mlockall} gives memory to every writable page, and maps
 * the others to the kernel's zero page. Only that part is included in a core dump, because {@code
 * gcore} copies every readable page.
 */
public final class AnonymousMapping implements Mapping {
  /** The writable part grows by multiples of this, so that few allocations cost a system call. */
  private static final long GROWTH_LENGTH = 32L << 20;

  private final AddressRange range;
  private final long reservedLength;
  private volatile long writableLength;

  public AnonymousMapping(Capacities.Memory capacities) {
    this(capacities.poolLength(), capacities.usesHugePages());
  }

  public AnonymousMapping(long length, boolean usesHugePages) {
    reservedLength = length + GUARD_LENGTH;
    range = new AddressRange(reservedLength, true);
    range.adviseRange(
        0,
        reservedLength,
        usesHugePages ? AddressRange.MADV_HUGEPAGE : AddressRange.MADV_NOHUGEPAGE);
  }

  @Override
  public long getAddress() {
    return range.getAddress();
  }

  /**
   * Makes at least the first {@code length} bytes writable, and returns the writable length.
   *
   * @throws IllegalStateException if the kernel refuses that
   */
  @Override
  public long extendTo(long length) {
    long oldLength = writableLength;
    if (length <= oldLength) {
      return oldLength;
    }
    long newLength = growWritablePart(length);
    if (newLength < 0) {
      throw new IllegalStateException(
          "mprotect could not make length=%d bytes of row memory writable; check ulimit -d and vm.max_map_count"
              .formatted(length));
    }
    return newLength;
  }

  /** Has no effect before Linux 5.14. */
  @Override
  public void populateHugePage(long offset) {
    long length = offset + HUGE_PAGE_LENGTH;
    if (length <= writableLength || growWritablePart(length) >= length) {
      range.adviseRange(offset, HUGE_PAGE_LENGTH, AddressRange.MADV_POPULATE_WRITE);
    }
  }

  @Override
  public void close() {
    range.unlockRange(0, reservedLength); // The kernel refuses to release locked pages.
    range.adviseRange(0, reservedLength, AddressRange.MADV_DONTNEED);
  }

  /**
   * Returns the new writable length, or -1. The writer and the populator may both be here. Either
   * stores a length that is writable, so a lost store only repeats a system call.
   */
  private long growWritablePart(long minLength) {
    long newLength = BitUtil.align(Math.min(minLength, reservedLength), GROWTH_LENGTH);
    newLength = Math.min(newLength, reservedLength);
    long oldLength = Math.min(writableLength, newLength);
    if (!range.tryMakeWritable(oldLength, newLength - oldLength)) {
      return -1;
    }
    writableLength = newLength;
    return newLength;
  }
}

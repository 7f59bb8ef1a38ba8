package io.stategrid.internal.platform.linux;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.Mapping;

/** A private mapping whose pages become resident on first use. */
public final class AnonymousMapping implements Mapping {
  private final AddressRange range;
  private final long reservedLength;

  public AnonymousMapping(Capacities.Memory capacities) {
    this(capacities.poolLength(), capacities.usesHugePages());
  }

  public AnonymousMapping(long length, boolean usesHugePages) {
    reservedLength = length + GUARD_LENGTH;
    range = new AddressRange(reservedLength, AddressRange.PROT_READ_WRITE);
    range.adviseRange(
        0,
        reservedLength,
        usesHugePages ? AddressRange.MADV_HUGEPAGE : AddressRange.MADV_NOHUGEPAGE);
  }

  @Override
  public long getAddress() {
    return range.getAddress();
  }

  @Override
  public long extendTo(long length) {
    return reservedLength - GUARD_LENGTH;
  }

  /** Has no effect before Linux 5.14. */
  @Override
  public void populateHugePage(long offset) {
    range.adviseRange(offset, HUGE_PAGE_LENGTH, AddressRange.MADV_POPULATE_WRITE);
  }

  @Override
  public void close() {
    range.adviseRange(0, reservedLength, AddressRange.MADV_DONTNEED);
  }
}

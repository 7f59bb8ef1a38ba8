package io.stategrid.risk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable hash table of a checker's allowances, by book. A lookup allocates nothing. */
final class AllowanceIndex {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  final List<AllowanceHolder> holders;

  /** Has no array of keys, because a lookup needs the check's cache line in any case. */
  private final @Nullable LocalCheck[] checksBySlot;

  private final @Nullable AllowanceHolder[] holdersBySlot;

  AllowanceIndex(List<AllowanceHolder> holders) {
    this.holders = holders;
    int slotCount = 8 * Integer.highestOneBit(Math.max(1, holders.size()));
    checksBySlot = new LocalCheck[slotCount];
    holdersBySlot = new AllowanceHolder[slotCount];
    for (AllowanceHolder holder : holders) {
      int slot = findSlot(holder.check.book);
      checksBySlot[slot] = holder.check;
      holdersBySlot[slot] = holder;
    }
  }

  @Nullable LocalCheck findCheck(long book) {
    return checksBySlot[findSlot(book)];
  }

  @Nullable AllowanceHolder findHolder(long book) {
    return holdersBySlot[findSlot(book)];
  }

  /** Returns the slot of {@code book}, or the empty one that it would take. */
  private int findSlot(long book) {
    int mask = checksBySlot.length - 1;
    int slot = (int) (book * GOLDEN_RATIO >>> Long.numberOfLeadingZeros(mask));
    for (LocalCheck check; (check = checksBySlot[slot]) != null && check.book != book; ) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}

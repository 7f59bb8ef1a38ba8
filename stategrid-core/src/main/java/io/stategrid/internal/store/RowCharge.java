package io.stategrid.internal.store;

/**
 * What a row counts towards {@code max_row_memory}: about the mean memory of such a row. Unlike the
 * allocated memory, the sum is the same on every member, and falls with each delete.
 */
public final class RowCharge {
  /** A slot's fixed fields, and its share of the segment's header and the directory. */
  private static final int SLOT_OVERHEAD = Slot.FIXED_LENGTH + 1;

  /** A longer row is in a block, which has no share of the free slots. */
  private static final int MAX_INLINE_LENGTH = 216;

  private RowCharge() {}

  /** Returns the charge of {@code row} in bytes, which is 0 if it is absent. */
  public static int computeBytes(RowData row) {
    return computeBytes(row.getKeyLength(), row.isPresent() ? row.getValueLength() : Slot.ABSENT);
  }

  static int computeBytes(int keyLength, int valueLength) {
    if (valueLength == Slot.ABSENT) {
      return 0;
    }
    int length = Words.pad(keyLength) + Words.pad(valueLength);
    return SLOT_OVERHEAD + length + (SLOT_OVERHEAD + Math.min(length, MAX_INLINE_LENGTH)) * 7 / 16;
  }
}

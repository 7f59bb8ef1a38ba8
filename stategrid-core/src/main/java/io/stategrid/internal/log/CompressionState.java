package io.stategrid.internal.log;

import java.util.Arrays;

/**
 * What the compressor and the decompressor of {@link ChangeBatch}es both remember within one frame.
 * Rows of one table mostly differ in few bytes, so each 8-byte word is sent as its XOR with the
 * same word of that table's previous row, without the zero bytes.
 *
 * <pre>
 * batch: entryCount u16 (bit 15: isConflated), rowCount u16, word of the epoch (against the
 *        section's), word of the release time (against the previous batch's, or the send time), rows
 * row:   tag u16 (as in ChangeBatch), control u8 (a table slot and the flags below),
 *        word of the routing key (if the tag has one), word of the shape (if HAS_SHAPE),
 *        words of the key (unless KEY_IS_ROUTING_KEY), words of the value
 * shape: tableId i32, keyLength u8, valueLength u16, as in RowRecord
 * words: a mask u8 for each word, then the bytes that the masks select
 * </pre>
 */
final class CompressionState {
  static final int BATCH_PREFIX_LENGTH = 2 * Character.BYTES;
  static final int IS_CONFLATED = 0x8000;

  static final int ROW_PREFIX_LENGTH = ChangeBatch.TAG_LENGTH + Byte.BYTES;
  static final int TABLE_SLOT_COUNT = 16;
  static final int HAS_SHAPE = 0x10;
  static final int KEY_IS_ROUTING_KEY = 0x20;

  static final int KEY_LENGTH_SHIFT = Integer.SIZE;
  static final int VALUE_LENGTH_SHIFT = KEY_LENGTH_SHIFT + Byte.SIZE;

  /** The lowest bit of each byte. */
  static final long LOW_BITS = 0x0101010101010101L;

  /** The words of the previous key or value. */
  static final class Words {
    private long[] words = new long[0];
    private int validCount;

    /** Returns at least {@code wordCount} words. Those that no row has set are 0. */
    long[] getWords(int wordCount) {
      if (wordCount > validCount) {
        if (wordCount > words.length) {
          words = Arrays.copyOf(words, Math.max(wordCount, 2 * words.length));
        }
        Arrays.fill(words, validCount, wordCount, 0);
        validCount = wordCount;
      }
      return words;
    }
  }

  /** The previous row of one table. */
  static final class TableSlot {
    final Words byteKey = new Words();
    final Words value = new Words();
    long shape;
    long longKey;
  }

  long releaseTimeNs;
  long routingKey;

  private final TableSlot[] slots = new TableSlot[TABLE_SLOT_COUNT];
  private int usedSlotCount;

  CompressionState() {
    Arrays.setAll(slots, _ -> new TableSlot());
  }

  static int countWords(int length) {
    return (length + Long.BYTES - 1) >>> 3;
  }

  /** Forgets all rows. */
  void reset(long sendTimeNs) {
    releaseTimeNs = sendTimeNs;
    routingKey = 0;
    usedSlotCount = 0;
  }

  /** Returns the slot of a table, or the next free one. Further tables share the last slot. */
  int findSlotIndex(int tableId) {
    int index = 0;
    while (index < usedSlotCount && (int) slots[index].shape != tableId) {
      index++;
    }
    return Math.min(index, TABLE_SLOT_COUNT - 1);
  }

  /** Returns a slot, which is empty at its first use. */
  TableSlot getSlot(int index) {
    while (usedSlotCount <= index) {
      TableSlot slot = slots[usedSlotCount++];
      slot.shape = 0;
      slot.longKey = 0;
      slot.byteKey.validCount = 0;
      slot.value.validCount = 0;
    }
    return slots[index];
  }
}

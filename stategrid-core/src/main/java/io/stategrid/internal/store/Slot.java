package io.stategrid.internal.store;

import static org.agrona.UnsafeApi.getLong;
import static org.agrona.UnsafeApi.putLong;

import java.lang.invoke.VarHandle;
import org.agrona.UnsafeApi;

/**
 * Accessors of one row in a {@link Segment}. A {@code slot} is an address, and {@code stride} is
 * the length of each slot of its segment.
 *
 * <pre>
 * | header i64 | version i64 | releaseTimeNs i64 | routingKey i64 | keyWord i64 | key | value |
 *
 * header, from bit 0: | valueLength + 3 (15) | keyLength (8) | WRITING | SAME_RELEASE | link (39) |
 * </pre>
 *
 * <p>{@code keyWord} is the long key, or the hash of the byte key. The key and value fields are
 * padded to words; one that does not fit is replaced by the offset of a block. The key never
 * changes while the slot is in use. {@code link} locates the previous version in the {@link
 * UndoRing}; it differs after every write, so the header is also the slot's sequence lock.
 */
final class Slot {
  /** The value length of a tombstone, and of a slot that awaits its first write. */
  static final int ABSENT = -1;

  /** The header of a slot without a row, which ends a search. */
  static final long EMPTY = 0;

  /** The header of a slot without a row, which passes a search on. */
  static final long REMOVED = 1;

  /** The version of a row that was never written. */
  static final long NO_VERSION = 0;

  /** The release time of a row that is visible at every read time. */
  static final long ALWAYS_RELEASED = Long.MIN_VALUE;

  /** Header flag: the version, release time and value are changing. */
  static final long WRITING = 1L << 23;

  /** Header flag: the linked undo record has the same release time as this version. */
  static final long SAME_RELEASE = 1L << 24;

  static final int LINK_BITS = 39;

  /** The length of the header, version and release time, with which an undo record starts too. */
  static final int VERSION_FIELDS_LENGTH = 24;

  static final int FIXED_LENGTH = 40;

  private static final int VALUE_LENGTH_MASK = 0x7FFF;
  private static final int VALUE_LENGTH_BIAS = 3;
  private static final int KEY_LENGTH_SHIFT = 15;
  private static final int LINK_SHIFT = Long.SIZE - LINK_BITS;
  private static final int VERSION_OFFSET = 8;
  private static final int RELEASE_TIME_OFFSET = 16;
  private static final int ROUTING_KEY_OFFSET = 24;
  private static final int KEY_WORD_OFFSET = 32;

  private Slot() {}

  static long encodeHeader(int keyLength, int valueLength, long link) {
    return (link << LINK_SHIFT)
        | ((long) keyLength << KEY_LENGTH_SHIFT)
        | (valueLength + VALUE_LENGTH_BIAS);
  }

  static long replaceLink(long header, long link) {
    return (link << LINK_SHIFT) | (header & ((1L << LINK_SHIFT) - 1));
  }

  static int getValueLength(long header) {
    return ((int) header & VALUE_LENGTH_MASK) - VALUE_LENGTH_BIAS;
  }

  /** Returns whether {@code header} is that of a row or a tombstone. */
  static boolean isUsed(long header) {
    return getValueLength(header) >= ABSENT;
  }

  static int getKeyLength(long header) {
    return ((int) header >>> KEY_LENGTH_SHIFT) & 0xFF;
  }

  /** Returns whether {@code header} has {@code keyLength}, and no write is in progress. */
  static boolean isComplete(long header, int keyLength) {
    return ((int) header & ((int) WRITING | 0xFF << KEY_LENGTH_SHIFT))
        == keyLength << KEY_LENGTH_SHIFT;
  }

  static long getLink(long header) {
    return header >>> LINK_SHIFT;
  }

  static long getHeader(long slot) {
    return getLong(slot);
  }

  static long getHeaderAcquire(long slot) {
    return UnsafeApi.getLongAcquire(null, slot);
  }

  static void setHeader(long slot, long header) {
    putLong(slot, header);
  }

  static void setHeaderRelease(long slot, long header) {
    UnsafeApi.putLongRelease(null, slot, header);
  }

  /** Loads the first, middle and last word of a slot. The caller must use the result. */
  static long loadLines(long slot, int stride) {
    return getLong(slot)
        + getLong(slot + (stride / 2 & -Long.BYTES))
        + getLong(slot + stride - Long.BYTES);
  }

  static long getVersion(long slot) {
    return getLong(slot + VERSION_OFFSET);
  }

  static long getReleaseTimeNs(long slot) {
    return getLong(slot + RELEASE_TIME_OFFSET);
  }

  /**
   * Returns the release time of the slot's {@code version} for a read, which is {@link
   * #ALWAYS_RELEASED} up to {@code baseVersion}. A branch would depend on the row.
   */
  static long getReadReleaseTimeNs(long slot, long version, long baseVersion) {
    long difference = baseVersion - version;
    long isAboveBase = (difference ^ ((baseVersion ^ version) & (difference ^ baseVersion))) >> 63;
    return (getReleaseTimeNs(slot) & isAboveBase) | (ALWAYS_RELEASED & ~isAboveBase);
  }

  /** Returns whether the version is visible, as {@link CopyReader} defines that. */
  static boolean isVisible(long slot, long readTimeNs, long baseVersion) {
    return getReleaseTimeNs(slot) <= readTimeNs || getVersion(slot) <= baseVersion;
  }

  static void setVersion(long slot, long version, long releaseTimeNs) {
    putLong(slot + VERSION_OFFSET, version);
    putLong(slot + RELEASE_TIME_OFFSET, releaseTimeNs);
  }

  /**
   * Lets readers take the undo record that {@code header} links to, and stores the version. The
   * store of {@code header} without the flag ends the write.
   */
  static void beginWrite(long slot, long header, long version, long releaseTimeNs) {
    // The release store publishes the undo record; the fence keeps all later stores after it.
    setHeaderRelease(slot, header | WRITING);
    VarHandle.storeStoreFence();
    setVersion(slot, version, releaseTimeNs);
  }

  static long getRoutingKey(long slot) {
    return getLong(slot + ROUTING_KEY_OFFSET);
  }

  static long getKeyWord(long slot) {
    return getLong(slot + KEY_WORD_OFFSET);
  }

  static void setKey(long slot, long routingKey, long keyWord) {
    putLong(slot + ROUTING_KEY_OFFSET, routingKey);
    putLong(slot + KEY_WORD_OFFSET, keyWord);
  }

  /** Returns the stride that holds this key and value without blocks. */
  static int getInlineStride(int keyLength, int valueLength) {
    return FIXED_LENGTH + Words.pad(keyLength) + Math.max(Long.BYTES, Words.pad(valueLength));
  }

  /** Returns the stride that holds only the offsets of the blocks of this key and a value. */
  static int getMinStride(int keyLength) {
    return getInlineStride(Math.min(keyLength, Long.BYTES), ABSENT);
  }

  static boolean isKeyInline(int stride, int keyLength) {
    return FIXED_LENGTH + keyLength + Long.BYTES <= stride;
  }

  static boolean isValueInline(int stride, int keyLength, int valueLength) {
    return getValueField(0, stride, keyLength) + valueLength <= stride;
  }

  static long getKeyField(long slot) {
    return slot + FIXED_LENGTH;
  }

  static long getValueField(long slot, int stride, int keyLength) {
    return getKeyField(slot) + (isKeyInline(stride, keyLength) ? Words.pad(keyLength) : Long.BYTES);
  }

  static long getKeyAddress(PoolMemory pool, long slot, int stride, int keyLength) {
    long field = getKeyField(slot);
    return isKeyInline(stride, keyLength) ? field : pool.getAddress(getLong(field));
  }

  static long getValueAddress(PoolMemory pool, long slot, int stride, long header) {
    long field = getValueField(slot, stride, getKeyLength(header));
    return field + getValueLength(header) <= slot + stride
        ? field
        : pool.getAddress(getLong(field));
  }

  /** Returns false only if the slot lacks the key. An unused slot may still hold the words. */
  static boolean hasKeyWords(long slot, long routingKey, long keyWord) {
    return ((getKeyWord(slot) ^ keyWord) | (getRoutingKey(slot) ^ routingKey)) == 0;
  }

  static boolean hasKey(
      PoolMemory pool,
      long slot,
      long header,
      int stride,
      long routingKey,
      long keyWord,
      RowData key) {
    int keyLength = key.getKeyLength();
    return hasKeyWords(slot, routingKey, keyWord)
        && getKeyLength(header) == keyLength
        && isUsed(header)
        && (keyLength == 0
            || Words.areEqual(
                getKeyAddress(pool, slot, stride, keyLength), key.getKeyBytes(), keyLength));
  }

  /** Fills in the key of {@code row}. */
  static void copyKey(PoolMemory pool, long slot, int stride, RowData row) {
    int keyLength = getKeyLength(getHeader(slot));
    if (keyLength == 0) {
      row.setKey(getKeyWord(slot));
    } else {
      Words.copy(
          getKeyAddress(pool, slot, stride, keyLength), row.prepareByteKey(keyLength), keyLength);
    }
  }

  /** Fills in the presence and the value of {@code row}, as {@code header} describes them. */
  static void copyValue(long valueAddress, long header, RowData row) {
    int valueLength = getValueLength(header);
    row.setPresent(valueLength >= 0);
    row.setValueLength(Math.max(valueLength, 0));
    Words.copy(valueAddress, row.getValueBytes(), valueLength);
  }

  static boolean hasBlocks(long header, int stride) {
    return getInlineStride(getKeyLength(header), getValueLength(header)) > stride;
  }

  /** Allocates a block for {@code field} and returns the block's address. */
  static long allocateBlock(MemoryPool pool, long field, int length) {
    long offset = pool.allocate(length);
    putLong(field, offset);
    return pool.getAddress(offset);
  }

  /** Frees the blocks of the fields that would be inline with {@code newStride}. */
  static void freeBlocks(MemoryPool pool, long slot, long header, int stride, int newStride) {
    int keyLength = getKeyLength(header);
    int valueLength = getValueLength(header);
    if (!isKeyInline(stride, keyLength) && isKeyInline(newStride, keyLength)) {
      pool.free(getLong(getKeyField(slot)));
    }
    if (!isValueInline(stride, keyLength, valueLength)
        && isValueInline(newStride, keyLength, valueLength)) {
      pool.free(getLong(getValueField(slot, stride, keyLength)));
    }
  }
}

package io.stategrid.internal.store;

import io.stategrid.Limits;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reusable holder of one row: its table, key, value and version. It allocates only when a key or a
 * value is longer than any that it held before. Not thread-safe.
 */
public final class RowData {
  /** The longest byte key. */
  public static final int MAX_KEY_LENGTH = Limits.MAX_KEY_LENGTH;

  /** The longest value that a {@link RowRecord} may hold. */
  public static final int MAX_VALUE_LENGTH = Limits.MAX_VALUE_LENGTH;

  private static final int INITIAL_VALUE_CAPACITY = Words.BLOCK_LENGTH;

  // Both capacities are multiples of 8, so that the store can copy and compare whole words.
  private byte[] keyBytes = new byte[0];
  private byte[] valueBytes = new byte[INITIAL_VALUE_CAPACITY];
  private final UnsafeBuffer value = new UnsafeBuffer(valueBytes);

  private int tableId;
  private int keyLength;
  private long longKey;
  private int valueLength;
  private boolean present;
  private long version;
  private long releaseTimeNs;

  private long viewId;

  // What CopyReader.locateRow has noted last. A reader masks the offsets and the descriptor,
  // because
  // a thread that misuses this row may have stored those of another mapping.
  long root;
  long mappedLength;
  long keyWord;
  long hash;
  long tableOffset;
  long structureVersion;
  long segment;
  long homeSlotOffset;
  long routingKey;

  /**
   * If not 0, that reader has found this key at {@link #homeSlotOffset}, which then need not be the
   * home slot.
   */
  long slotReaderId;

  @SuppressWarnings("UnusedVariable") // See consumeWord.
  private long consumedWord;

  public int getTableId() {
    return tableId;
  }

  public void setTableId(int tableId) {
    this.tableId = tableId;
    slotReaderId = 0;
  }

  /** Selects a long key. */
  public void setKey(long key) {
    keyLength = 0;
    longKey = key;
    slotReaderId = 0;
  }

  /** Selects a byte key: a copy of the first {@code length} (1 to 255) {@code bytes}. */
  public void setKey(byte[] bytes, int length) {
    System.arraycopy(bytes, 0, prepareByteKey(length), 0, length);
  }

  /** Selects a byte key: a copy of {@code length} (1 to 255) bytes of {@code buffer}. */
  public void setKey(DirectBuffer buffer, int offset, int length) {
    buffer.getBytes(offset, prepareByteKey(length), 0, length);
  }

  /** Selects the key of {@code source}. */
  public void copyKey(RowData source) {
    int length = source.keyLength;
    if (length == 0) {
      setKey(source.longKey);
    } else {
      setKey(source.keyBytes, length);
    }
  }

  /** Copies the presence, the value and the version of {@code source}. */
  public void copyContent(RowData source) {
    setValue(source.valueBytes, source.valueLength);
    present = source.present;
    version = source.version;
  }

  /** Returns the length of the byte key, or 0 for a long key. */
  public int getKeyLength() {
    return keyLength;
  }

  /** Returns the long key, or 0 for a byte key. */
  public long getLongKey() {
    return longKey;
  }

  /** Returns the array that holds the byte key, zero-padded to a multiple of 8. Do not modify. */
  public byte[] getKeyBytes() {
    return keyBytes;
  }

  /** Returns whether {@code other} has the same table id and the same key. */
  public boolean hasSameKey(RowData other) {
    return tableId == other.tableId
        && longKey == other.longKey
        && Arrays.equals(keyBytes, 0, keyLength, other.keyBytes, 0, other.keyLength);
  }

  /**
   * Returns the value, which starts at offset 0. It is always the same buffer object, and its
   * capacity is at least {@link #getValueLength}.
   */
  public MutableDirectBuffer getValue() {
    return value;
  }

  /** Returns the array behind {@link #getValue}. It is replaced when the value grows. */
  public byte[] getValueBytes() {
    return valueBytes;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Changes the length and keeps the content. The content of added bytes is unspecified. */
  public void setValueLength(int length) {
    if (Integer.compareUnsigned(length, valueBytes.length) > 0) {
      growValue(length);
    }
    valueLength = length;
  }

  /** Copies the value from {@code buffer} and marks the row as present. */
  public void setValue(DirectBuffer buffer, int offset, int length) {
    setValueLength(length);
    buffer.getBytes(offset, valueBytes, 0, length);
    present = true;
  }

  /** Copies the value from the first {@code length} {@code bytes} and marks the row as present. */
  public void setValue(byte[] bytes, int length) {
    setValueLength(length);
    System.arraycopy(bytes, 0, valueBytes, 0, length);
    present = true;
  }

  public boolean isPresent() {
    return present;
  }

  /** Sets the flag only; the value is unchanged. */
  public void setPresent(boolean present) {
    this.present = present;
  }

  /** Marks the row as absent, with an empty value. */
  public void setAbsent() {
    present = false;
    valueLength = 0;
  }

  /**
   * Discards the content after a refused read. The next value, or {@link #setAbsent}, ends that.
   */
  public void invalidate() {
    present = false;
    valueLength = -1;
    version = 0;
  }

  public boolean isInvalid() {
    return valueLength < 0;
  }

  public long getVersion() {
    return version;
  }

  public void setVersion(long version) {
    this.version = version;
  }

  public long getReleaseTimeNs() {
    return releaseTimeNs;
  }

  public void setReleaseTimeNs(long releaseTimeNs) {
    this.releaseTimeNs = releaseTimeNs;
  }

  /** Returns the id that a local read has noted for this row's partition. */
  public long getViewId() {
    return viewId;
  }

  public void setViewId(long viewId) {
    this.viewId = viewId;
  }

  /** Selects a byte key of {@code length} bytes and returns the array that the caller must fill. */
  byte[] prepareByteKey(int length) {
    if (length < 1 || length > MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "key length=" + length + " must be between 1 and " + MAX_KEY_LENGTH + " bytes");
    }
    int paddedLength = BitUtil.align(length, Long.BYTES);
    if (keyBytes.length < paddedLength) {
      keyBytes = new byte[BitUtil.findNextPositivePowerOfTwo(paddedLength)];
    }
    Arrays.fill(keyBytes, length, paddedLength, (byte) 0);
    keyLength = length;
    longKey = 0;
    slotReaderId = 0;
    return keyBytes;
  }

  /** Completes the copy of {@code length} bytes that fit {@link #getValueBytes}. */
  void setCopiedVersion(int length, long version, long releaseTimeNs) {
    present = true;
    valueLength = length;
    this.version = version;
    this.releaseTimeNs = releaseTimeNs;
  }

  /** Keeps the JIT compiler from removing a load whose only purpose is to fill the cache. */
  public void consumeWord(long word) {
    consumedWord = word;
  }

  private void growValue(int length) {
    if (length < 0) {
      throw new IllegalArgumentException("value length=" + length + " must not be negative");
    }
    int capacity = Math.max(BitUtil.align(length, Long.BYTES), 2 * valueBytes.length);
    valueBytes = Arrays.copyOf(valueBytes, capacity);
    value.wrap(valueBytes);
  }
}

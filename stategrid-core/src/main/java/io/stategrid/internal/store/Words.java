package io.stategrid.internal.store;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;

/** Unchecked operations on byte ranges that are padded to whole 8-byte words. */
final class Words {
  /** Above this length, the call to the JVM's bulk copy costs less than a loop. */
  private static final int MAX_LOOP_LENGTH = 64;

  private Words() {}

  /** Rounds {@code length} up to a multiple of 8; -1 becomes 0. */
  static int pad(int length) {
    return (length + Long.BYTES - 1) & -Long.BYTES;
  }

  static long getWord(byte[] bytes, int offset) {
    return UnsafeApi.getLong(bytes, BufferUtil.ARRAY_BASE_OFFSET + offset);
  }

  static void copy(long source, long target, int length) {
    if (length > MAX_LOOP_LENGTH) {
      UnsafeApi.copyMemory(source, target, pad(length));
      return;
    }
    for (int offset = 0; offset < MAX_LOOP_LENGTH && offset < length; offset += Long.BYTES) {
      UnsafeApi.putLong(target + offset, UnsafeApi.getLong(source + offset));
    }
  }

  static void copy(long source, byte[] target, int length) {
    // Another thread that misuses the same row may have replaced the array with a shorter one.
    Objects.checkIndex(pad(length), target.length + 1);
    long base = BufferUtil.ARRAY_BASE_OFFSET;
    if (length > MAX_LOOP_LENGTH) {
      UnsafeApi.copyMemory(null, source, target, base, pad(length));
      return;
    }
    for (int offset = 0; offset < MAX_LOOP_LENGTH && offset < length; offset += Long.BYTES) {
      UnsafeApi.putLong(target, base + offset, UnsafeApi.getLong(source + offset));
    }
  }

  static void copy(byte[] source, long target, int length) {
    UnsafeApi.copyMemory(source, BufferUtil.ARRAY_BASE_OFFSET, null, target, pad(length));
  }

  /**
   * Copies {@code length} > 0 bytes from a range that has no padding and no alignment. At least 7
   * bytes of {@code source} precede it.
   */
  static void copyUnpadded(DirectBuffer source, int sourceOffset, long target, int length) {
    byte[] array = source.byteArray();
    long start = source.addressOffset() + sourceOffset;
    if (length > MAX_LOOP_LENGTH) {
      UnsafeApi.copyMemory(array, start, null, target, length);
      return;
    }
    int lastOffset = pad(length) - Long.BYTES;
    for (int offset = 0; offset < MAX_LOOP_LENGTH && offset < lastOffset; offset += Long.BYTES) {
      UnsafeApi.putLong(target + offset, UnsafeApi.getLongUnaligned(array, start + offset));
    }
    long lastWord = UnsafeApi.getLongUnaligned(array, start + length - Long.BYTES);
    UnsafeApi.putLong(target + lastOffset, lastWord >>> ((pad(length) - length) * Byte.SIZE));
  }

  static boolean areEqual(long address, byte[] bytes, int length) {
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      if (UnsafeApi.getLong(address + offset) != getWord(bytes, offset)) {
        return false;
      }
    }
    return true;
  }
}

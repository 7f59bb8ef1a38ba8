package io.stategrid.internal.store;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Unchecked operations on byte ranges that are padded to whole 8-byte words. */
final class Words {
  /** Above this length, the call to the JVM's bulk copy costs less than a loop. */
  private static final int MAX_LOOP_LENGTH = 64;

  /** The length that {@link #copyValue} copies without a branch. */
  static final int BLOCK_LENGTH = 64;

  private static final int HALF_BLOCK_LENGTH = BLOCK_LENGTH / 2;

  private Words() {}

  /** Rounds {@code length} up to a multiple of 8; -1 becomes 0. */
  static int pad(int length) {
    return (length + Long.BYTES - 1) & -Long.BYTES;
  }

  static long getWord(byte[] bytes, int offset) {
    return UnsafeApi.getLong(bytes, BufferUtil.ARRAY_BASE_OFFSET + offset);
  }

  static void copy(long source, long target, int length) {
    copy(null, source, target, length);
  }

  /**
   * Copies whole words from {@code array}, or from native memory if it is null. Two half blocks
   * that may overlap cover the usual lengths, so rows of different tables cause no mispredicted
   * branch.
   */
  static void copy(byte @Nullable [] array, long source, long target, int length) {
    int secondOffset = pad(length) - HALF_BLOCK_LENGTH;
    if (secondOffset >= 0 && secondOffset <= HALF_BLOCK_LENGTH) {
      copyHalfBlock(array, source, target);
      copyHalfBlock(array, source + secondOffset, target + secondOffset);
    } else {
      copyOtherLength(array, source, target, length);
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

  /**
   * Copies at least {@code length} bytes to an array that holds them, and at least {@link
   * #BLOCK_LENGTH}. The branch of a loop would depend on the length, and be mispredicted whenever
   * the table changes.
   */
  static void copyValue(long source, byte[] target, int length) {
    copyBlock(source, target, 0);
    if (length > BLOCK_LENGTH) {
      int lastOffset = pad(length) - BLOCK_LENGTH;
      if (length > 2 * BLOCK_LENGTH) {
        copy(source, target, length);
      } else {
        copyBlock(source, target, lastOffset);
      }
    }
  }

  private static void copyBlock(long source, byte[] target, long offset) {
    long from = source + offset;
    long to = BufferUtil.ARRAY_BASE_OFFSET + offset;
    UnsafeApi.putLong(target, to, UnsafeApi.getLong(from));
    UnsafeApi.putLong(target, to + 8, UnsafeApi.getLong(from + 8));
    UnsafeApi.putLong(target, to + 16, UnsafeApi.getLong(from + 16));
    UnsafeApi.putLong(target, to + 24, UnsafeApi.getLong(from + 24));
    UnsafeApi.putLong(target, to + 32, UnsafeApi.getLong(from + 32));
    UnsafeApi.putLong(target, to + 40, UnsafeApi.getLong(from + 40));
    UnsafeApi.putLong(target, to + 48, UnsafeApi.getLong(from + 48));
    UnsafeApi.putLong(target, to + 56, UnsafeApi.getLong(from + 56));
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

  private static void copyHalfBlock(byte @Nullable [] array, long source, long target) {
    long first = UnsafeApi.getLong(array, source);
    long second = UnsafeApi.getLong(array, source + Long.BYTES);
    long third = UnsafeApi.getLong(array, source + 2 * Long.BYTES);
    long fourth = UnsafeApi.getLong(array, source + 3 * Long.BYTES);
    UnsafeApi.putLong(target, first);
    UnsafeApi.putLong(target + Long.BYTES, second);
    UnsafeApi.putLong(target + 2 * Long.BYTES, third);
    UnsafeApi.putLong(target + 3 * Long.BYTES, fourth);
  }

  private static void copyOtherLength(
      byte @Nullable [] array, long source, long target, int length) {
    if (length > HALF_BLOCK_LENGTH) {
      UnsafeApi.copyMemory(array, source, null, target, pad(length));
      return;
    }
    for (int offset = 0; offset < HALF_BLOCK_LENGTH && offset < length; offset += Long.BYTES) {
      UnsafeApi.putLong(target + offset, UnsafeApi.getLong(array, source + offset));
    }
  }
}

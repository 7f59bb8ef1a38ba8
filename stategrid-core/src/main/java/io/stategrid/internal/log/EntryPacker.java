package io.stategrid.internal.log;

import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import io.stategrid.internal.protocol.MalformedMessageException;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Removes the zero bytes from consecutive {@link LogEntry}s. A primary packs them once, and its
 * followers and every replica's disk log get those same bytes. Wherever packed entries may occur,
 * plain ones may too: no entry starts with a length of 0.
 *
 * <pre>
 * 0 u16, plainLength u16, a mask u8 for each 8 plain bytes (bit i: byte i is not zero), the bytes
 * that are not zero
 * </pre>
 *
 * <p>See journal/decisions/packed-entries.md.
 */
public final class EntryPacker {
  private static final int PLAIN_LENGTH_OFFSET = 2;
  private static final int HEADER_LENGTH = 4;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long VALUE_BITS = 0x7F7F7F7F7F7F7F7FL;

  // Both have room for the longest output, and for an access to a whole word at its end.
  private byte[] packedBytes = new byte[0];
  private byte[] plainBytes = new byte[0];
  private final UnsafeBuffer packed = new UnsafeBuffer(packedBytes);
  private final UnsafeBuffer plain = new UnsafeBuffer(plainBytes);

  /** Returns whether {@code length} bytes are packed entries, rather than plain ones. */
  public static boolean isPacked(DirectBuffer buffer, int offset, int length) {
    return length >= HEADER_LENGTH && buffer.getShort(offset) == 0;
  }

  /** Returns the buffer that holds the result of the last {@link #packEntries} at offset 0. */
  public DirectBuffer getPacked() {
    return packed;
  }

  /** Returns the buffer that holds the result of the last {@link #unpackEntries} at offset 0. */
  public DirectBuffer getPlain() {
    return plain;
  }

  /** Packs at most 65,535 bytes, and returns their new length, which can exceed {@code length}. */
  public int packEntries(DirectBuffer buffer, int offset, int length) {
    int wordCount = reserveWords(length);
    byte[] source = plainBytes;
    byte[] target = packedBytes;
    buffer.getBytes(offset, source, 0, length);
    putWord(source, length, 0);
    packed.putShort(0, (short) 0);
    packed.putShort(PLAIN_LENGTH_OFFSET, (short) length);
    int position = HEADER_LENGTH + wordCount;
    for (int index = 0; index < wordCount; index++) {
      long word = getWord(source, index * Long.BYTES);
      long flags = ((((word & VALUE_BITS) + VALUE_BITS) | word) >>> 7) & LOW_BITS;
      target[HEADER_LENGTH + index] = (byte) Long.compress(flags, LOW_BITS);
      putWord(target, position, Long.compress(word, flags * 0xFF));
      position += Long.bitCount(flags);
    }
    return position;
  }

  /**
   * Unpacks untrusted bytes for which {@link #isPacked} holds, and returns their plain length.
   *
   * @throws MalformedMessageException if {@code length} does not match their masks
   */
  public int unpackEntries(DirectBuffer buffer, int offset, int length) {
    int plainLength = Short.toUnsignedInt(buffer.getShort(offset + PLAIN_LENGTH_OFFSET));
    int wordCount = reserveWords(plainLength);
    byte[] source = packedBytes;
    byte[] target = plainBytes;
    buffer.getBytes(offset, source, 0, Math.min(length, source.length));
    int position = HEADER_LENGTH + wordCount;
    for (int index = 0; index < wordCount; index++) {
      int mask = Byte.toUnsignedInt(source[HEADER_LENGTH + index]);
      long word = Long.expand(getWord(source, position), Long.expand(mask, LOW_BITS) * 0xFF);
      putWord(target, index * Long.BYTES, word);
      position += Integer.bitCount(mask);
    }
    if (position != length) {
      throw new MalformedMessageException(
          "packed entries have length=" + length + ", but their masks give length=" + position);
    }
    return plainLength;
  }

  /** Has no bounds check, because {@link #reserveWords} covers any masks. */
  private static long getWord(byte[] bytes, int offset) {
    return UnsafeApi.getLongUnaligned(bytes, ARRAY_BASE_OFFSET + offset, false);
  }

  private static void putWord(byte[] bytes, int offset, long word) {
    UnsafeApi.putLongUnaligned(bytes, ARRAY_BASE_OFFSET + offset, word, false);
  }

  /** Makes room for {@code plainLength} bytes, and returns the number of their words. */
  private int reserveWords(int plainLength) {
    int wordCount = Math.ceilDiv(plainLength, Long.BYTES);
    if ((wordCount + 1) * Long.BYTES > plainBytes.length) {
      int capacity = BitUtil.findNextPositivePowerOfTwo(wordCount) + 1;
      plainBytes = new byte[capacity * Long.BYTES];
      packedBytes = new byte[HEADER_LENGTH + capacity * (1 + Long.BYTES)];
      plain.wrap(plainBytes);
      packed.wrap(packedBytes);
    }
    return wordCount;
  }
}

package io.stategrid.risk;

import java.nio.ByteBuffer;

/** Signed LEB128: 7 bits in each byte, the lowest first. */
final class Varints {
  private Varints() {}

  static void putValue(ByteBuffer buffer, long value) {
    for (; value < -64 || value >= 64; value >>= 7) {
      buffer.put((byte) (value | 0x80));
    }
    buffer.put((byte) (value & 0x7F));
  }

  static long getValue(ByteBuffer buffer) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      if (next >= 0) {
        return value | (long) (next << 25 >> 25) << shift;
      }
      value |= (next & 0x7FL) << shift;
    }
  }
}

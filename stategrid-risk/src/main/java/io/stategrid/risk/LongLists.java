package io.stategrid.risk;

import java.nio.ByteBuffer;
import java.util.List;

/** Passes a list of longs in a {@code byte[]} component. */
final class LongLists {
  private LongLists() {}

  static byte[] encodeList(List<Long> values) {
    ByteBuffer buffer = ByteBuffer.allocate(values.size() * Long.BYTES);
    values.forEach(buffer::putLong);
    return buffer.array();
  }

  static long[] decodeList(byte[] bytes) {
    long[] values = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(values);
    return values;
  }
}

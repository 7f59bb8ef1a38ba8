package io.stategrid.internal.log;

import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Distinct row keys, in the order of their addition. A key is addressed by its offset.
 *
 * <pre>
 * length u16, then for each key: routingKey i64, RowRecord without a value
 * </pre>
 */
public final class KeyList {
  /** The greatest length that {@link #writeTo} accepts. */
  public static final int MAX_ENCODED_LENGTH = 56_000;

  private final ExpandableArrayBuffer keys = new ExpandableArrayBuffer();
  private final Set<ByteBuffer> distinctKeys = new HashSet<>();
  private int length;

  /** Decodes and validates a list. */
  static KeyList read(MessageReader reader) {
    int encodedLength = reader.getUnsignedShort();
    int start = reader.skip(encodedLength);
    int limit = start + encodedLength;
    KeyList list = new KeyList();
    RowData key = new RowData();
    for (int offset = start; offset < limit; ) {
      int end = RowRecord.skipChecked(reader.getBuffer(), offset + Long.BYTES, limit);
      if (end < 0) {
        throw new MalformedMessageException("invalid row key at offset=" + offset);
      }
      RowRecord.decodeKey(reader.getBuffer(), offset + Long.BYTES, key);
      list.addKey(reader.getBuffer().getLong(offset), key);
      offset = end;
    }
    return list;
  }

  /** Adds the table id and key of {@code key}, unless the list has them. */
  public void addKey(long routingKey, RowData key) {
    byte[] bytes = new byte[Long.BYTES + RowRecord.getEncodedKeyLength(key)];
    UnsafeBuffer encoded = new UnsafeBuffer(bytes);
    encoded.putLong(0, routingKey);
    RowRecord.encodeKey(key, encoded, Long.BYTES);
    if (distinctKeys.add(ByteBuffer.wrap(bytes))) {
      keys.putBytes(length, bytes);
      length += bytes.length;
    }
  }

  /** Returns the offset that follows the last key. */
  public int getLength() {
    return length;
  }

  public long getRoutingKey(int offset) {
    return keys.getLong(offset);
  }

  /** Fills in the table id and key of {@code key}, and returns the offset of the next key. */
  public int decodeKey(int offset, RowData key) {
    return RowRecord.decodeKey(keys, offset + Long.BYTES, key);
  }

  /** Passes a delete of each key to {@code loader}. */
  public void deleteRows(SnapshotChunk.RowLoader loader) {
    for (int offset = 0; offset < length; ) {
      offset = loader.loadRow(getRoutingKey(offset), keys, offset + Long.BYTES, 0);
    }
  }

  void writeTo(MessageWriter writer) {
    writer.putShort(length).putBytes(keys, 0, length);
  }
}

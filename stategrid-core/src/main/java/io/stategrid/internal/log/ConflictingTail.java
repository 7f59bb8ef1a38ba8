package io.stategrid.internal.log;

import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * The entries of a replica that its source's log does not have.
 *
 * <pre>
 * commonEpoch i32, commonIndex i64, KeyList
 * </pre>
 *
 * @param commonIndex with {@code commonEpoch}, the last position that both logs contain
 * @param keys the rows that the entries after that position write or delete
 */
public record ConflictingTail(int commonEpoch, long commonIndex, KeyList keys) {
  /** Decodes and validates a tail. */
  public static ConflictingTail read(MessageReader reader) {
    return new ConflictingTail(reader.getInt(), reader.getLong(), KeyList.read(reader));
  }

  public void writeTo(MessageWriter writer) {
    keys.writeTo(writer.putInt(commonEpoch).putLong(commonIndex));
  }
}

package io.stategrid.internal.node;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.protocol.MessageType;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A member's last message to the commands that have asked for its statistics. It follows the close
 * of the data directory, so a {@code stop} need not take silence for success.
 *
 * <pre>
 * EXIT_REPORT: syncsBeforeSaving u8, error string
 * </pre>
 *
 * @param syncsBeforeSaving whether the cluster's durability is {@code fsync}
 * @param error why its replicas would not survive a power-off, or an empty text
 */
public record ExitReport(boolean syncsBeforeSaving, String error) {
  /** Returns null for a message of another type. */
  public static @Nullable ExitReport decode(DirectBuffer buffer, int offset, int length) {
    byte[] bytes = new byte[length];
    buffer.getBytes(offset, bytes);
    WireReader reader = new WireReader(bytes);
    return reader.readByte() == MessageType.EXIT_REPORT
        ? new ExitReport(reader.readBoolean(), reader.readString())
        : null;
  }

  byte[] encode() {
    return new WireWriter()
        .writeByte(MessageType.EXIT_REPORT)
        .writeBoolean(syncsBeforeSaving)
        .writeString(error)
        .toByteArray();
  }
}

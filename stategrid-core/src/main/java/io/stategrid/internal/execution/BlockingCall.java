package io.stategrid.internal.execution;

import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/**
 * A processor call that blocks the agent of a member, or has ended that member.
 *
 * <pre>
 * BLOCKING_CALLS, for each: memberId i64, processorId i32, routingKey i64, argumentsChecksum i32,
 *                           durationNs i64, isMemberReplaced u8
 * </pre>
 *
 * @param durationNs for how long it has run, or 0 once it has returned
 * @param isMemberReplaced an owner has been admitted since the call became permanent
 */
record BlockingCall(
    long memberId,
    int processorId,
    long routingKey,
    int argumentsChecksum,
    long durationNs,
    boolean isMemberReplaced) {

  static BlockingCall createReturned(long memberId) {
    return new BlockingCall(memberId, 0, 0, 0, 0, false);
  }

  static int computeChecksum(CRC32C checksum, DirectBuffer buffer, int offset, int length) {
    checksum.reset();
    for (int i = 0; i < length; i++) {
      checksum.update(buffer.getByte(offset + i));
    }
    return (int) checksum.getValue();
  }

  static BlockingCall read(MessageReader reader) {
    return new BlockingCall(
        reader.getLong(),
        reader.getInt(),
        reader.getLong(),
        reader.getInt(),
        reader.getLong(),
        reader.getBoolean());
  }

  void write(MessageWriter writer) {
    writer
        .putLong(memberId)
        .putInt(processorId)
        .putLong(routingKey)
        .putInt(argumentsChecksum)
        .putLong(durationNs)
        .putBoolean(isMemberReplaced);
  }

  void broadcastReport(MessageWriter writer) {
    write(writer.begin(MessageType.BLOCKING_CALLS));
    writer.broadcast();
  }

  boolean hasReturned() {
    return durationNs == 0;
  }

  /** Returns whether the call has run for too long to be a stall of its thread. */
  boolean isOverdue() {
    return durationNs >= CallWatchdog.CANCEL_DURATION_NS;
  }

  /** Returns whether the call has ignored its interrupt, and so is not expected to return. */
  boolean isPermanent() {
    return durationNs >= CallWatchdog.UNINTERRUPTIBLE_DURATION_NS;
  }

  BlockingCall withMemberReplaced() {
    return new BlockingCall(memberId, processorId, routingKey, argumentsChecksum, durationNs, true);
  }
}

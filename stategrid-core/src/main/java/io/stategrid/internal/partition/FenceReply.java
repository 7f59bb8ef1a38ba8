package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * What a replica says once it has promised to take nothing more from older epochs. All times are on
 * the clock of the member that holds this record.
 *
 * <pre>
 * FENCE:       partitionId u16, epoch i32
 * FENCE_REPLY: partitionId u16, epoch i32, nodeId i64, formerNodeId i64, lastEpoch i32,
 *              lastIndex i64, isComplete u8, isSealed u8, then the three times as i64 durations from now
 * </pre>
 *
 * @param formerNodeId the id for which a moved directory also answers, or 0
 * @param isComplete whether the log still has every entry that an earlier process saved in it
 * @param issuedUntilNs the highest timestamp that the member has issued as a primary
 * @param grantedUntilNs the end of the leases that it has granted as a backup
 * @param restartedUntilNs the end of anything that an earlier process on its node issued or granted
 */
record FenceReply(
    long memberId,
    long nodeId,
    long formerNodeId,
    int lastEpoch,
    long lastIndex,
    boolean isComplete,
    boolean isSealed,
    long issuedUntilNs,
    long grantedUntilNs,
    long restartedUntilNs) {

  /** Decodes a reply. {@code nowNs} must have been read after it arrived. */
  static FenceReply decode(long memberId, MessageReader reader, long nowNs) {
    return new FenceReply(
        memberId,
        reader.getLong(),
        reader.getLong(),
        reader.getInt(),
        reader.getLong(),
        reader.getBoolean(),
        reader.getBoolean(),
        decodeTime(reader, nowNs),
        decodeTime(reader, nowNs),
        decodeTime(reader, nowNs));
  }

  MessageWriter encode(MessageWriter writer, long nowNs) {
    return writer
        .putLong(nodeId)
        .putLong(formerNodeId)
        .putInt(lastEpoch)
        .putLong(lastIndex)
        .putBoolean(isComplete)
        .putBoolean(isSealed)
        .putLong(issuedUntilNs - nowNs)
        .putLong(grantedUntilNs - nowNs)
        .putLong(restartedUntilNs - nowNs);
  }

  boolean hasBetterLogThan(FenceReply other) {
    return lastEpoch != other.lastEpoch ? lastEpoch > other.lastEpoch : lastIndex > other.lastIndex;
  }

  private static long decodeTime(MessageReader reader, long nowNs) {
    return nowNs
        + LeasePolicy.addDrift(Math.clamp(reader.getLong(), 0, 2 * LeasePolicy.MAX_LEASE_NS));
  }
}

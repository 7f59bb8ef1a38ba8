package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Any member's answer to a {@link Heartbeat}, encoded in the order of its components.
 *
 * @param sender who answers; it need not be a voter
 * @param receiverMemberId the heartbeat's sender
 * @param sequence the heartbeat's sequence
 * @param partitionCount the sender's setting
 * @param requiredBackups the sender's setting
 * @param version the sender's committed version, or 0
 * @param acceptedVersion the sender's accepted version, whose commit it may not have saved
 * @param term the term of {@code coordinator}
 * @param refusal why the cluster will never admit the receiver; otherwise empty
 * @param coordinator null unless the sender is in contact with one
 */
record HeartbeatReply(
    Voter sender,
    long receiverMemberId,
    long sequence,
    int partitionCount,
    int requiredBackups,
    long version,
    long acceptedVersion,
    long term,
    String refusal,
    @Nullable Voter coordinator) {

  void write(WireWriter writer) {
    sender.write(writer);
    writer.writeLong(receiverMemberId).writeVarint(sequence);
    writer.writeVarint(partitionCount).writeVarint(requiredBackups);
    writer.writeVarint(version).writeVarint(acceptedVersion).writeVarint(term);
    writer.writeString(refusal).writeBoolean(coordinator != null);
    if (coordinator != null) {
      coordinator.write(writer);
    }
  }

  static HeartbeatReply read(WireReader reader) {
    return new HeartbeatReply(
        Voter.read(reader),
        reader.readLong(),
        reader.readVarint(),
        reader.readInt(),
        reader.readInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString(),
        reader.readBoolean() ? Voter.read(reader) : null);
  }
}

package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.NodeLocation;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any member's answer to a {@link Heartbeat}, encoded in the order of its components.
 *
 * @param sender who answers; it need not be a voter
 * @param formerNodeId the id for which the sender's moved directory also answers, or 0
 * @param receiverMemberId the heartbeat's sender
 * @param sequence the heartbeat's sequence
 * @param partitionCount the sender's setting
 * @param requiredBackups the sender's setting
 * @param version the sender's committed version, or 0
 * @param hasState false if the sender has no cluster state, or withholds it because its directory
 *     has moved
 * @param formerClusterId the receiver's cluster id, if the sender's cluster continues it; else 0
 * @param term the term of {@code coordinator}
 * @param refusal why the cluster will never admit the receiver; otherwise empty
 * @param coordinator null unless the sender is in contact with one
 * @param voterLocations the sender's {@link Sightings} of voters
 */
record HeartbeatReply(
    Voter sender,
    long formerNodeId,
    long receiverMemberId,
    long sequence,
    int partitionCount,
    int requiredBackups,
    long version,
    boolean hasState,
    long formerClusterId,
    long term,
    String refusal,
    @Nullable Voter coordinator,
    List<NodeLocation> voterLocations) {

  void write(WireWriter writer) {
    sender.write(writer);
    writer.writeVarint(formerNodeId).writeLong(receiverMemberId).writeVarint(sequence);
    writer.writeVarint(partitionCount).writeVarint(requiredBackups);
    writer
        .writeVarint(version)
        .writeBoolean(hasState)
        .writeVarint(formerClusterId)
        .writeVarint(term);
    writer.writeString(refusal).writeBoolean(coordinator != null);
    if (coordinator != null) {
      coordinator.write(writer);
    }
    writer.writeList(voterLocations, location -> location.write(writer));
  }

  static HeartbeatReply read(WireReader reader) {
    return new HeartbeatReply(
        Voter.read(reader),
        reader.readVarint(),
        reader.readLong(),
        reader.readVarint(),
        reader.readInt(),
        reader.readInt(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString(),
        reader.readBoolean() ? Voter.read(reader) : null,
        reader.readList(() -> NodeLocation.read(reader)));
  }
}

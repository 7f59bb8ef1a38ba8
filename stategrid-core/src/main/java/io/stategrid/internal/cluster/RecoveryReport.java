package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a process tells an operator who recovers a cluster without a coordinator. It is encoded in
 * the order of its components.
 *
 * @param sender the identity only
 * @param clusterId 0 if the sender's directory knows no cluster
 * @param term the highest term that the sender knows
 * @param hasCoordinator whether the sender has had news of a coordinator lately
 * @param accepted the newest state in the sender's directory
 * @param contacts where other processes of the cluster may run
 * @param incompletePartitionIds the partitions whose logs in that directory may lack saved entries
 * @param startVersion the result of the sender's {@link NodeIdentity#retainStartVersion}, or 0
 * @param committedVersion the latest version that the sender knows to be committed, or 0
 */
public record RecoveryReport(
    Member sender,
    long clusterId,
    long term,
    boolean hasCoordinator,
    @Nullable Proposal accepted,
    List<InetSocketAddress> contacts,
    List<Integer> incompletePartitionIds,
    long startVersion,
    long committedVersion) {
  Ballot getBallot() {
    return accepted == null ? Ballot.NONE : accepted.ballot();
  }

  void write(WireWriter writer) {
    ClusterRecord.writeSender(writer, sender);
    writer.writeLong(clusterId).writeVarint(term).writeBoolean(hasCoordinator);
    writer.writeBoolean(accepted != null);
    if (accepted != null) {
      accepted.write(writer);
    }
    writer
        .writeList(contacts, writer::writeAddress)
        .writeList(incompletePartitionIds, id -> writer.writeVarint(id))
        .writeVarint(startVersion)
        .writeVarint(committedVersion);
  }

  static RecoveryReport read(WireReader reader) {
    return new RecoveryReport(
        ClusterRecord.readSender(reader),
        reader.readLong(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean() ? Proposal.read(reader) : null,
        reader.readList(reader::readAddress),
        reader.readList(reader::readInt),
        reader.readVarint(),
        reader.readVarint());
  }
}

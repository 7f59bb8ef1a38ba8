package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The id that a cluster had before a {@link VoterRecovery}.
 *
 * @param nodeIds the directories that may exchange it for the new id; empty if any may
 * @param addresses where its members ran; empty if the recovered directories may be copies, whose
 *     originals must get no packet
 */
record FormerCluster(long clusterId, List<Long> nodeIds, List<InetSocketAddress> addresses) {
  boolean includes(long directoryClusterId, long nodeId) {
    return clusterId == directoryClusterId && (nodeIds.isEmpty() || nodeIds.contains(nodeId));
  }

  void write(WireWriter writer) {
    writer.writeLong(clusterId).writeList(nodeIds, writer::writeLong);
    writer.writeList(addresses, writer::writeAddress);
  }

  static FormerCluster read(WireReader reader, boolean hasAddresses) {
    return new FormerCluster(
        reader.readLong(),
        reader.readList(reader::readLong),
        hasAddresses ? reader.readList(reader::readAddress) : List.of());
  }
}

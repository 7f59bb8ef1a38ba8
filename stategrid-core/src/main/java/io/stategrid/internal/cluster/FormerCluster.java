package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;

/**
 * The id that a cluster had before a {@link VoterRecovery}.
 *
 * @param nodeIds the directories that may exchange it for the new id; empty if any may
 */
record FormerCluster(long clusterId, List<Long> nodeIds) {
  boolean includes(long directoryClusterId, long nodeId) {
    return clusterId == directoryClusterId && (nodeIds.isEmpty() || nodeIds.contains(nodeId));
  }

  void write(WireWriter writer) {
    writer.writeLong(clusterId).writeList(nodeIds, writer::writeLong);
  }

  static FormerCluster read(WireReader reader) {
    return new FormerCluster(reader.readLong(), reader.readList(reader::readLong));
  }
}

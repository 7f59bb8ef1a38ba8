package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The loss that an operator was shown, and has accepted. It is encoded in the order of its
 * components.
 *
 * @param nodeIds the directories that ran and may hold logs. While one of them is down, its logs
 *     would be given up too, so the acceptance does not apply.
 * @param partitionIds the partitions that may open without proof
 */
public record LossAcceptance(List<Long> nodeIds, List<Integer> partitionIds) {
  static List<Long> listLogHolders(ClusterState state) {
    return state.members().stream()
        .filter(member -> member.isRunning() && state.mayHoldLog(member))
        .map(Member::nodeId)
        .toList();
  }

  boolean appliesTo(ClusterState state) {
    return nodeIds.stream()
        .map(state::findMemberByNodeId)
        .allMatch(member -> member != null && member.isRunning());
  }

  /** Returns whether its partitions serve again, so that it must not cover a later failure. */
  boolean isComplete(ClusterState state) {
    return !state.isRolledBack()
        && IntStream.range(0, state.assignments().size())
            .filter(Set.copyOf(partitionIds)::contains)
            .mapToObj(state.assignments()::get)
            .allMatch(row -> Availability.hasRunningPrimary(state, row));
  }

  void write(WireWriter writer) {
    writer
        .writeList(nodeIds, writer::writeLong)
        .writeList(partitionIds, id -> writer.writeVarint(id));
  }

  static LossAcceptance read(WireReader reader) {
    return new LossAcceptance(reader.readList(reader::readLong), reader.readList(reader::readInt));
  }
}

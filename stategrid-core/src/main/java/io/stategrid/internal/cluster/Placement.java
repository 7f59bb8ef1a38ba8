package io.stategrid.internal.cluster;

import io.stategrid.internal.wire.WireFormatException;
import io.stategrid.internal.wire.WireReader;
import io.stategrid.internal.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Where the replicas are while every owner is healthy. Faults change only the partition table, so
 * an owner that returns gets back the replicas whose files it has, also under a new coordinator.
 *
 * @param owners in the order of the ring, with those of one host adjacent
 * @param preferredNodeIds each partition's preferred primary followed by its preferred backups; an
 *     empty list until there are enough hosts
 */
public record Placement(List<Owner> owners, List<List<Long>> preferredNodeIds) {
  /** A data directory with a share of the partitions, and where it last ran. */
  public record Owner(long nodeId, String hostName, InetSocketAddress address) {
    public static Owner of(Member member) {
      return new Owner(member.nodeId(), member.hostName(), member.address());
    }
  }

  public static final Placement EMPTY = new Placement(List.of(), List.of());

  /** Copies the lists. */
  public Placement {
    owners = List.copyOf(owners);
    preferredNodeIds = List.copyOf(preferredNodeIds);
  }

  /** Returns the preferred replicas of {@code partitionId}, the primary first. */
  public List<Long> getNodeIds(int partitionId) {
    return preferredNodeIds.isEmpty() ? List.of() : preferredNodeIds.get(partitionId);
  }

  void write(WireWriter writer) {
    writer.writeList(
        owners,
        owner ->
            writer
                .writeLong(owner.nodeId())
                .writeString(owner.hostName())
                .writeAddress(owner.address()));
    List<Long> ownerNodeIds = owners.stream().map(Owner::nodeId).toList();
    writer.writeList(
        preferredNodeIds,
        nodeIds -> writer.writeList(nodeIds, id -> writer.writeVarint(ownerNodeIds.indexOf(id))));
  }

  static Placement read(WireReader reader) {
    List<Owner> owners =
        reader.readList(
            () -> new Owner(reader.readLong(), reader.readString(), reader.readAddress()));
    return new Placement(
        owners, reader.readList(() -> reader.readList(() -> reader.readChoice(owners).nodeId())));
  }

  /** Throws {@link WireFormatException} unless this is empty or covers {@code partitionCount}. */
  void checkPartitionCount(int partitionCount) {
    if (!preferredNodeIds.isEmpty()
        && (preferredNodeIds.size() != partitionCount
            || preferredNodeIds.stream().anyMatch(List::isEmpty))) {
      throw new WireFormatException(
          "the placement must name replicas for each of partitionCount=" + partitionCount);
    }
  }
}

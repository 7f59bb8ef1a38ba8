package io.stategrid.internal.consensus;

import java.net.InetSocketAddress;

/**
 * Where a data directory was seen running.
 *
 * @param nodeId the directory
 * @param formerNodeId the id for which it also answers because it has moved, or 0
 * @param address where it receives messages. Under a DNS name, this changes and the id does not.
 */
public record NodeLocation(long nodeId, long formerNodeId, InetSocketAddress address) {
  /** Appends the components in their order. */
  public void write(WireWriter writer) {
    writer.writeLong(nodeId).writeVarint(formerNodeId).writeAddress(address);
  }

  /** Reads what {@link #write} wrote. */
  public static NodeLocation read(WireReader reader) {
    return new NodeLocation(reader.readLong(), reader.readVarint(), reader.readAddress());
  }
}

package io.stategrid.internal.consensus;

import java.net.InetSocketAddress;

/**
 * A participant of the consensus group.
 *
 * @param nodeId the data directory
 * @param memberId one start of a process on that directory. A later start may have an old copy of
 *     the directory, so it has no ordinary vote until a configuration names it.
 * @param address where it receives messages
 */
public record Voter(long nodeId, long memberId, InetSocketAddress address) {
  /** Appends nodeId i64, memberId i64 and the address. */
  public void write(WireWriter writer) {
    writer.writeLong(nodeId).writeLong(memberId).writeAddress(address);
  }

  /** Reads what {@link #write} wrote. */
  public static Voter read(WireReader reader) {
    return new Voter(reader.readLong(), reader.readLong(), reader.readAddress());
  }
}

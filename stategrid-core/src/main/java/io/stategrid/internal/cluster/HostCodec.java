package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes or reads the hosts of the members in one message. Each host is encoded at its first use.
 *
 * <pre>
 * index of an earlier host, or: number of earlier hosts | hostName | machineId i64 | isNameSet u8
 * </pre>
 *
 * <p>Format version 2 of {@link ClusterRecord} has only the name. Version 3 has no {@code
 * isNameSet}, and a varint {@code machineId} that is 0 if the name is set.
 */
final class HostCodec {
  record Host(String name, long machineId, boolean isNameSet) {}

  private static final int INDEXED_FORMAT_VERSION = 3;

  private final Map<Host, Integer> writtenIndexes = new HashMap<>();
  private final List<Host> readHosts = new ArrayList<>();

  void write(WireWriter writer, Host host) {
    int nextIndex = writtenIndexes.size();
    int index = writtenIndexes.computeIfAbsent(host, _ -> nextIndex);
    writer.writeVarint(index);
    if (index == nextIndex) {
      writer.writeString(host.name()).writeLong(host.machineId()).writeBoolean(host.isNameSet());
    }
  }

  Host read(WireReader reader, int formatVersion) {
    if (formatVersion < INDEXED_FORMAT_VERSION) {
      return new Host(reader.readString(), 0, true);
    }
    int index = reader.readIndex(readHosts.size() + 1);
    if (index == readHosts.size()) {
      String name = reader.readString();
      if (formatVersion == INDEXED_FORMAT_VERSION) {
        long machineId = reader.readVarint();
        readHosts.add(new Host(name, machineId, machineId == 0));
      } else {
        readHosts.add(new Host(name, reader.readLong(), reader.readBoolean()));
      }
    }
    return readHosts.get(index);
  }
}

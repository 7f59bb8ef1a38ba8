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
 * index of an earlier host, or: number of earlier hosts | hostName | machineId     (varints)
 * </pre>
 */
final class HostCodec {
  record Host(String name, long machineId) {}

  private final Map<Host, Integer> writtenIndexes = new HashMap<>();
  private final List<Host> readHosts = new ArrayList<>();

  void write(WireWriter writer, Host host) {
    int nextIndex = writtenIndexes.size();
    int index = writtenIndexes.computeIfAbsent(host, _ -> nextIndex);
    writer.writeVarint(index);
    if (index == nextIndex) {
      writer.writeString(host.name()).writeVarint(host.machineId());
    }
  }

  Host read(WireReader reader) {
    int index = reader.readIndex(readHosts.size() + 1);
    if (index == readHosts.size()) {
      readHosts.add(new Host(reader.readString(), reader.readVarint()));
    }
    return readHosts.get(index);
  }
}

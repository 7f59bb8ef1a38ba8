package io.stategrid.testkit.simulation.oracle;

import io.stategrid.testkit.simulation.HostClock;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** What one start of a process has seen so far, which its later reads must include. */
public final class Observer {
  final HostClock clock;
  final Long2LongHashMap highestVersionByPartition =
      new Long2LongHashMap(Execution.UNKNOWN_VERSION);
  final Long2ObjectHashMap<Read> lastReadByRoutingKey = new Long2ObjectHashMap<>();
  private final String name;

  public Observer(String name, HostClock clock) {
    this.name = name;
    this.clock = clock;
  }

  void observeVersion(int partitionId, long version) {
    if (version > highestVersionByPartition.get(partitionId)) {
      highestVersionByPartition.put(partitionId, version);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}

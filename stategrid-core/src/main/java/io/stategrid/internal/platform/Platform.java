package io.stategrid.internal.platform;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.clock.WallClock;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.storage.Disk;
import java.util.random.RandomGenerator;

/**
 * Everything outside a member's own memory, so that the same protocol code runs in simulation.
 *
 * @param random for the agent thread only
 * @param failureLatch where the threads of the platform and of the member report a fatal error
 */
public record Platform(
    Clock clock,
    WallClock wallClock,
    RandomGenerator random,
    DatagramEndpoint endpoint,
    AddressResolver resolver,
    HostRings rings,
    HostMappings mappings,
    Disk disk,
    MachineMemory memory,
    FailureLatch failureLatch,
    Capacities capacities) {

  /** Releases the port and the directories of a platform that no member has taken over. */
  public void close() {
    endpoint.close();
    resolver.close();
    rings.close();
    disk.close();
  }
}

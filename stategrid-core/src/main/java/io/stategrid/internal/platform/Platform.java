package io.stategrid.internal.platform;

import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.timing.Clock;
import io.stategrid.internal.timing.WallClock;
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
    StreamEndpoint streams,
    Waker waker,
    AddressResolver resolver,
    HostRings rings,
    HostMappings mappings,
    Disk disk,
    MachineMemory memory,
    FailureLatch failureLatch,
    Capacities capacities) {}

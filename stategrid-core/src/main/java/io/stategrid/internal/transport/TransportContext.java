package io.stategrid.internal.transport;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.platform.DatagramEndpoint;

/** The identity and the services that the parts of a {@link HostTransport} share. */
record TransportContext(
    String clusterName,
    long memberId,
    long hostInstanceId,
    Clock clock,
    DatagramEndpoint endpoint,
    SectionGuard guard,
    TransportCounters counters) {}

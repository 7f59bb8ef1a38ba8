package io.stategrid.internal.transport;

import io.stategrid.internal.platform.DatagramEndpoint;
import io.stategrid.internal.timing.Clock;

/** The identity and the services that the parts of a {@link HostTransport} share. */
record TransportContext(
    String clusterName,
    long memberId,
    long hostInstanceId,
    int maxMtu,
    Clock clock,
    DatagramEndpoint endpoint,
    SectionGuard guard,
    TransportCounters counters) {}

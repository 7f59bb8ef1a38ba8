package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.stream.FramePublisher;
import io.stategrid.internal.time.HostClocks;
import io.stategrid.internal.time.Retentions;
import io.stategrid.internal.transfer.FetchScheduler;
import org.agrona.concurrent.UnsafeBuffer;

/** What all partitions of one member share. {@code entry} is scratch space for one log entry. */
record PartitionServices(
    MemberContext context,
    long nodeId,
    ReplicaStorage storage,
    FetchScheduler fetchScheduler,
    LeasePolicy leasePolicy,
    HostClocks hostClocks,
    Retentions retentions,
    SystemEntryWriter systemEntries,
    FramePublisher publisher,
    ResultSender resultSender,
    UnreplicatedBudget unreplicatedBudget,
    UnsafeBuffer entry) {}

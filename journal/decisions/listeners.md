# Listeners, scans and rolling deploys

## Problem

A subscriber needs a snapshot and then every change once, through failovers. The agent that feeds it
also keeps every copy fresh, so it can neither scan 2 million rows nor wait for the subscriber.

## Changes come from the local copy

| Option | Result |
| --- | --- |
| The primary keeps subscriptions | A second stream with its own failover and repair. Not built. |
| Read the frames, as callers do for results | Frames have gaps and repeats. Not built. |
| **Observe what `PartitionCopy` applies** | `LogFollower` has already removed gaps and repeats. The only discontinuity is a reload, which becomes an overflow. |

A copy applies an entry before its release time. One queue for all partitions would let a partition in
failover block the others, so each partition has a feed that holds writes until a local read would see
them. The agent then copies them into one ring for each subscription. Without a subscriber the cost is
one null check for each section, one store for each entry and one load for each duty cycle.

## The subscriber scans

A snapshot at a time that the agent chooses fails for a slow subscriber, because the undo ring covers
about 100 ms. The agent instead writes only a marker. The subscriber scans whenever it reaches it, and
then skips the queued changes that the scan included. The comparison uses the epoch in which the copy
applied the entry, not the entry's own: a new primary publishes inherited entries with times of its clock.

A feed starts in the middle of a stream, when the copy already holds unreleased entries. A scan would not
see them, and neither has the feed. The marker therefore waits until they are released.

Partitions start one at a time. If all started at once, the ring would have to hold the changes of the
whole snapshot period, and a small ring would overflow forever.

## Scans and tokens

A scan reads as of `min(low, closed)`, so it never raises the floor. It fixes its freshness requirement at
the first attempt and waits for the copy to reach it. It therefore needs no forwarding, even on a copy
that always lags. There is no index by routing key: that would cost every update a second cache miss.

A token is a routing key and a log index. A release time would be cheaper to wait for, but results and
rows do not carry one, and it means nothing after a failover.

## Long scans

A scan of 4 million idle rows never succeeded. It was validated against the time up to which deletes *may* have been purged, which
advances every 250 ms; the store's own record of purged deletes is exact, and is now the only check. A busy partition still
outruns the undo ring.

| Option | Result |
| --- | --- |
| A larger undo ring, or purging that waits for readers | Only moves the limit, or lets a paused reader hold memory without bound. |
| Scan at any versions, then replay the changes | The log grows with the duration, and needs a marker for its end. |
| **The agent saves each row before its first change** | At most one copy of each selected row. Used only after a failed attempt. |

The pinned version is the last applied one, which may be unreleased. The scan checks that at its end instead of waiting, because a
subscription must not block; attempts with and without a pin alternate. The changes during a long snapshot also overflowed the ring,
so the subscriber moves them to the heap.

With 4 million rows under about 200,000 inserts and deletes each per second, on a loaded machine, scans took 2.7 to 4.0 s and were
consistent, and a subscription with a 1 MiB buffer had its snapshot after 3.8 s, without an overflow.

## Processor versions

The caller refuses, from the cluster state. A refusal by the primary would need a new reply that keeps
the sequence order, and would work or fail depending on the partition. The price: one member that has
`own_partitions` and lacks a processor stops all its calls, even if it holds no replica. The error names
that member. Equal sets are encoded once, so a further member costs one byte; 1,000 members with two sets
of about 50 processors still fit one message.

## Measurements

One run on a loaded machine: 3 members in one JVM on 8 cores, 128 partitions, 2 million rows of 40 bytes,
200,000 updates per second.

| Operation | Result |
| --- | --- |
| `scanTable` | 213 to 223 ms |
| `scan` of a routing key with 200 rows | 254 to 282 us |
| Snapshot of a table subscription with a 4 MiB buffer | 359 ms |
| 965,592 changes through a member's crash | No gap, repeat or overflow |

## Tests

`SimulatedListenerTest` passes 300 seeds of each random case (`-Dstategrid.listenerSeeds=300`). The first
version failed 4 seeds through its own fault: it began the next fault before a leaving member had exited,
so up to three of three owners left for good.

Of its 16 default cases, 13 fail without the skipping of included changes, 14 without the wait for the
release, 8 without the marker's wait, and 4 without the overflow at a reload.

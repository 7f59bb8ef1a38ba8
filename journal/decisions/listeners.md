# Listeners, scans and rolling deploys

## Problem

A subscriber needs a snapshot and then every change once, through failovers. The agent that feeds it
also keeps every copy fresh, so it can neither scan 2 million rows nor wait for the subscriber.

## Changes come from the frames

| Option | Result |
| --- | --- |
| The primary keeps subscriptions | A second stream with its own failover and repair. Not built. |
| Observe what `PartitionCopy` applies | The first design, in commit `1d28820`. `LogFollower` had already removed gaps and repeats. With one copy per host, most processes apply nothing. |
| The copy's writer publishes its changes in a second ring | Not built. A change of the writer would need a handover of that ring's position, and a paused writer would silence every listener of its host. |
| A `LogFollower` with a sink that stores no rows | Not built. Its fetches can start a snapshot, and in the writer's process their responses would be confused with the copy's. |
| **A small follower for each subscribed partition** | `ChangeFollower` keeps only an (epoch, index), and has its own request, which the primary answers from the log tail or refuses. A refusal is an overflow. |

Frames hold only committed entries, so a follower never truncates. It starts at any section that closes a timestamp `c`: it then gets
exactly the entries that a read as of `c` lacks. After a gap it waits half a retry timeout before it asks, because a frame that the
network lost is sent again to the whole host for the copy.

An entry arrives before its release time. One queue for all partitions would let a partition in failover block the others, so each
partition has a feed that holds entries until the lower bound of the primary's clock has passed their release. An inherited entry
may have no release time on the new primary's clock; it is released as soon as any section of a later epoch exists. The agent then raises
the process's minimum read time, and copies the writes into one ring for each subscription.

The alternative was to hold a change until the copy shows it. Reads in a listener would then never find the copy behind, but the agent
would have to poll the mapping, and each stall of the writer would stall the listeners too.

## The subscriber scans

A snapshot at a time that the agent chooses fails for a slow subscriber, because the undo ring covers
about 100 ms. The agent instead writes only a marker, with the feed's position and its release time. The subscriber scans once it
has reached the marker and the copy has reached that time.

The feed and the copy advance independently, so either can be ahead. The first design compared release times to skip the changes that a
scan included. That is undecidable for an entry that the scan may have seen in one epoch and the feed gets in the next. A scan therefore
returns the highest version that it saw, deletes included, and the subscriber compares versions. Changes that arrive before the scan
ends replace their rows in the snapshot.

Partitions start one at a time. If all started at once, the ring would have to hold the changes of the
whole snapshot period, and a small ring would overflow forever.

## Scans and tokens

A scan reads as of `min(low, closed)`, so it never raises the floor. It fixes its freshness requirement at
the first attempt and waits for the copy to reach it. It therefore needs no forwarding, even on a copy
that always lags.

That requirement was at first only the staleness limit and the minimum read time. A review found that a retry on another copy of the host
could then return rows older than an earlier read, so it now includes the first copy's `min(low, closed)`. No seed had shown this.

A scan of one routing key visits its whole partition. The rewrite in commit `87df54d` had an index, which made rows 13% larger.

A token is a routing key and a log index. A release time would be cheaper to wait for, but results and
rows do not carry one, and it means nothing after a failover. A wait polls the copy's applied index on the calling thread. It used to
go through the agent, which cost two hand-offs even for a version that was already visible, and needed a limit on the number of waits.

## Long scans

A scan of 4 million idle rows never succeeded. It was validated against the time up to which deletes *may* have been purged, which
advances every 250 ms; the store's own record of purged deletes is exact, and is now the only check. A busy partition still
outruns the undo ring.

| Option | Result |
| --- | --- |
| A larger undo ring, or purging that waits for readers | Only moves the limit, or lets a paused reader hold memory without bound. |
| The agent saves each row before its first change | The first design (`PinnedVersion`, commit `1d28820`). It needs the writer's help, so it cannot work in another process. An interrupted scan could also leak its pin. |
| **Scan the newest versions, then replace the rows that changed** | Used only after a failed attempt. At first rejected, because the log grows with the duration. Keeping only each row's newest change bounds it. |

A fuzzy scan is a subscription's snapshot, so a long scan opens a subscription for its duration, and both share `PendingSnapshot`. It is
complete when the feed has released the highest version that the scan saw. That version may belong to no selected row, so the subscriber
asks the agent for a progress message. Reading the feed's position directly would be wrong: an overflow signal can still be waiting for space.

A scan empties the ring every 256 rows, and after every hash segment. During the delivery of the snapshot's rows, the subscriber moves the changes to the heap.

With the pinned version, and 4 million rows under about 200,000 inserts and deletes each per second, on a loaded machine, scans took 2.7 to 4.0 s and were
consistent, and a subscription with a 1 MiB buffer had its snapshot after 3.8 s, without an overflow.

## What the port from `87df54d` had to add

The rewrite predates several fixes of the first design. Each was derived again, since the code differs.

| Fix | In this design |
| --- | --- |
| Bug 99: feeds kept unselected writes, without a total | The rewrite's feed kept whole batches. It now keeps the selected rows only, within a shared budget. A new subscription therefore waits for the entries that were accepted before it, which also replaces the rewrite's wait for a newly unconflated table. |
| Bug 125: closed rings waited for a collection | The later of the agent and the subscriber frees the ring, also that of a long scan. |
| Bug 135: a short scan ended before its version's release | Needs no code: a fuzzy scan waits for the feed. |
| Bug 136: a scan that selects few rows left the ring full | The scan reports each hash segment. |
| Repairs over a cut link | From the third request on, every other one takes the route of the frames. |
| A copy that cannot catch up overflows after 3 s | The follower has its own such timeout. If only the copy is stuck, changes keep arriving and reads are forwarded. |
| A token of version 0 | Waits for the staleness bound on the calling thread, so it now succeeds while the agent is blocked. |

A follower also restarts if a new epoch ends *at* its last index. The rewrite checked only for an earlier end, which an idle partition would not have revealed.

The subscription no longer makes the copy skip conflated sections. That was how `LateFrameTest` reached bug 1, so `ChangeStreamTest` now scripts that order of sections.

## Processor versions

The caller refuses, from the cluster state. A refusal by the primary would need a new reply that keeps
the sequence order, and would work or fail depending on the partition. The price: one member that has
`own_partitions` and lacks a processor stops all its calls, even if it holds no replica. The error names
that member. Equal sets are encoded once, so a further member costs one byte; 1,000 members with two sets
of about 50 processors still fit one message.

## Measurements

The first design, in one run on a loaded machine: 3 members in one JVM on 8 cores, 128 partitions, 2 million rows of 40 bytes,
200,000 updates per second.

| Operation | Result |
| --- | --- |
| `scanTable` | 213 to 223 ms |
| `scan` of a routing key with 200 rows | 254 to 282 us |
| Snapshot of a table subscription with a 4 MiB buffer | 359 ms |
| 965,592 changes through a member's crash | No gap, repeat or overflow |

The present design has not been timed. In commit `87df54d`, on real threads, 400,000 rows under about 2,800 updates per second, each with 19 writes and 21 KB, gave 15
consistent fuzzy scans out of 15. They needed an added sleep every 256 rows; without it, all 132 scans finished within the undo ring.

## Tests

Half of the seeds of the simulation subscribe, scan and wait for versions, in any process and through every fault. In commit `87df54d`, each rule was removed in turn:

| Without | Failures in 100 seeds | Otherwise, failures in 33 scripted cases |
| --- | --- | --- |
| The wait for the release | 29 | |
| The scan's wait for the feed's position | 14 | |
| Skipping the changes that a scan included | 6 | |
| Skipping the repeated part of a batch | 4 | |
| A version wait's check of the release | 4 | |
| Raising the minimum read time | 1 | |
| A fuzzy scan's wait for the feed | 1 | |
| Replacing the rows that changed during a scan | 0 | 3 |
| Fetching conflated entries | 0 | 2 |
| The wait for entries in which a new table was conflated | 0 | 1 |
| The progress message | 0 | 1 |
| Ignoring the release time of an inherited entry | 0 | 0 |

The last rule is probably not observable today, because a log tail holds no release time of another host's clock.

For the first design, `SimulatedListenerTest` passed 300 seeds of each random case (`-Dstategrid.listenerSeeds=300`). The first
version failed 4 seeds through its own fault: it began the next fault before a leaving member had exited,
so up to three of three owners left for good.

Of its 16 default cases, 13 failed without the skipping of included changes, 14 without the wait for the
release, 8 without the marker's wait, and 4 without the overflow at a reload.

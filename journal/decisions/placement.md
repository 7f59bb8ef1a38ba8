# Placement and failover decisions

## Problem

The coordinator must replace a failed primary within a few milliseconds of its lease's end, keep
replicas even and on distinct hosts, and do nothing in reaction to noise. Replicas fence and prove each
epoch themselves, so a wrong decision costs time, not data. It can cost a lot of time, though: every
proposed set must later be fenced, so a set of dead members blocks its partition until they return.

## Decisions

- **Two planners.** `FailoverPlanner` only removes what has failed, and moves no data unless too few
  backups remain. `MigrationPlanner` takes healthy partitions towards a target, through learners.
- **Only members that were just heard get a role, and nothing is proposed while an earlier set cannot
  be fenced.** Proposing anyway, to obtain an "unproven" report, would add a set to fence and depose a
  primary that may only be paused. The status derives the reason from the committed state instead.
- **A suspected replica becomes a learner.** It keeps its data and catches up. Behind a cut link it
  never becomes ready, so it cannot flap; after 1 s the target avoids that link if a host is spare.
- **Targets are recomputed only when the owners change**, and an owner counts until it has been silent
  for 600 ms. A 300 ms pause therefore involves no other host.
- **A ring of hosts.** All partitions of a primary have the next hosts as backups, which shares packets.
  Rendezvous hashing would need no cached target, but gives each partition different backups. The cost
  of the ring: a host's load falls on two others until rebalancing ends, and three adjacent hosts hold
  all replicas of some partitions.
- **One-way isolation.** A primary that sends but does not receive keeps renewing its lease, so no
  backup reports it. It reports its backups instead; the coordinator probes them, and replaces the
  primary if they answer. Heartbeats also carry how long their sender has gone unanswered.
- **Voters move to processes without replicas** where a host has one. An owner's crash then needs no
  election, and planning does not delay updates.
- **Members that leave within 200 ms of each other move nothing.** If none stays, the leave becomes a
  cluster stop, so the logs are sealed for the next start.

## Results in simulated time

Real agents with a model of the replicas: lease 50 ms, sync 1 ms, at most 1 ms per message. The outage
ends when every partition's primary is open; it includes no log transfer and no caller retry.

| case | result |
| --- | --- |
| Primary crashes, 6 hosts | 55 ms |
| The coordinator crashes with it | 57 ms: the election overlaps the lease |
| Coordinator's host crashes, 240 and 1,000 members | 56 ms |
| Coordinator's packets per second, sent and received, 240 and 1,000 members | 3,316 and 3,269 |
| 600 seeds of 25 random faults, 2 to 8 hosts | all return to full redundancy |

## Balancing by load

A partition got an owner to itself only at twice a mean owner's load. With Zipf keys on 12 owners the
top partition has 7.8% of the load, which never qualified, while its owner had 14 to 17% and saturated.
One mechanism now replaces that rule: `LoadMonitor` decides when the weights change, and `LoadBalancer`
moves primaries to lower the sum of the fourth powers of the owners' loads.

| choice | alternative | reason |
| --- | --- | --- |
| The weights are frozen between decisions | A moving average | The targets stay a function of the layout, so noise and pauses of the load move nothing. |
| A plan must lower the peak by 12% in each of four samples | Busiest owner against the mean | A dedicated owner stays far above the mean. A ratio of peaks also ignores the rise of a closed loop's rate. |
| The weights are in the replicated record | Only in the coordinator | Its successor would restore equal counts. The record's format version became 2. |
| Fourth powers | The maximum | The other owners are still balanced when the busiest cannot be relieved. |
| The heaviest partition of an owner stays | Any move | It has the largest snapshot, and the most callers to stall. |

A move's gain is divided by one plus the replicas to copy. All partitions of an owner share their
backups, so from four hosts on even a move to an existing backup copies one replica. A backup's cost of
a third of the primary's is an estimate. A hot partition whose owner has little else no longer gets
that owner to itself, because the gain is below 12%.

In simulated time, with 12 owners, a closed loop and 15% noise, the busiest owner's share including
backups fell from 18.9-22.3% to 14.8-15.2% within 5 s (four seeds; the mean is 13.9%). Nothing moved in
the next 20 s, which included a pause of the load.

On real processes, 4 hosts shared 4 saturated cores at 330,000 updates/s, of which 140,000 went to one
key. The first copy started 3.0 s after the load. The owner's other 14 partitions had moved after 8.3 s,
and nothing moved in the remaining 9 s. The last four handoffs waited about 3 s, which matches the wait
for a congested successor. In another run, 11 of the 14 moves came later than 7 s. The gain in throughput was not measured.

## Allocation of the agent thread

An allocation profile of 6 processes at 100,000 updates/s showed 4.8 MB/s on the agent threads.

| source | MB/s | change |
| --- | --- | --- |
| Each checkpoint grew a key buffer for each table | 1.9 | One buffer for each member |
| Reports, rebuilt by the sender, the decoder and the failure detector | 0.7 | `ReportCache`, and an update in place |
| A new array for each control message, written or read | 0.4 | One writer and one reader for each channel |
| The runner's 10 calls of `getStatistics` per second | 0.35 | Counter names are computed once |

The first three left the profile, apart from changed values and collisions in the cache. The second run
had failovers on a loaded machine, so its total of 3.1 MB/s is not comparable. Half of an idle cluster's
allocation was then the plan every 500 ms. After 15 s of routine heartbeats it now runs every 5 s,
which took three idle members in one JVM from 0.76 to 0.38 MB/s (`NonBlockingApi -prof gc`). In that
benchmark, `tryRead` stays at the idle rate, and `trySubmit` shows 3 bytes per call, or 2.1 MB/s.

What remains is not per update: decoded consensus messages and heartbeats on the voters, changed load
reports, the caller table of each checkpoint, and plans while an owner is overloaded. A forwarded read
allocates its future and callbacks. Removing the rest needs flyweight codecs for the control plane,
which was judged not worth its complexity.

## What failed

- **Damping that lived only in the coordinator.** When more than four recent suspicions prove false, an
  accusation must persist 100 ms longer for each further one. In a test with 150 stalls of 120 ms on
  random members, 73 still caused a failover: a stall of the coordinator elected a new one, which
  started from zero. The score now travels in the replicated value, and 27 did.
- **A cold planner.** On real processes, a new coordinator's first failover plan took 18 and 30 ms of
  wall time, and later plans 1 to 3 ms (measured on a loaded machine). The rest was class loading and
  lambda linkage. `PlannerWarmUp` now plans an imaginary failover at start-up. A new coordinator's first
  plan then took 3 to 7 ms of CPU time (measured on a loaded machine, so wall times were not comparable).
- **Planning every 50 ms when nothing happens** costs the agent thread those 1 to 3 ms until the code is
  compiled. A quiet cluster is now planned every 500 ms, with a check for silent members in between.
  The gain was not measured.

# Relieving a saturated owner

[One rule](one-placement-rule.md) has replaced the shifts, returns and backoffs below, and late ticks no longer count.

## Problem

[Placement by load](placement.md) starts at 150,000 updates/s on one owner. An owner on a slow core saturates at the firm's
67,000, and kept its partitions. That was the suspected cause of the [tail of the 30-minute run](overload.md#the-tail-of-the-30-minute-run).

To reproduce it, a `SCHED_FIFO` thread took a share of every 250 us on one owner's core during `medium.yaml`.

| Share taken | Result without relief |
| --- | --- |
| 25% | The periods of the 30-minute run: 90% local reads, and refused marks |
| 45% | Receive livelock. The agent spent 86% of its time on the other owners' frames, in duty cycles of 20 ms, and executed no update. 85 to 87% of all reads were local. |

At that load, an owner's agent spends 30 to 38% of its time on receiving and on its copy, 10 to 20% on execution, 6% on
replication, 13 to 22% on sending, and 10 to 20% as a backup and on background work.

## The signal

| Option | Result |
| --- | --- |
| A lower rate threshold | The cost of an update varies by a factor of 1.7 within seconds on one machine, so no rate is right. |
| The agent's CPU utilization | Over 80% at any load, because shorter duty cycles have smaller batches. |
| Overruns in 75% of three consecutive windows of 250 ms. An overrun is a late tick, or one that leaves requests waiting. | Took 20 s to react with 25% taken. |
| **Overruns in 30% of the time, both in the last window and smoothed** | Reacts after 750 ms at the earliest. A single pause counts for at most 50 ms. |

## The reaction

Backups become the primaries. Moving replicas would balance better, but a saturated owner has no time to send snapshots.

| Step, one run each | Result |
| --- | --- |
| Shift primaries only, 45% taken | Writes recovered, but only 83% of reads were local: the slow process still relayed its host's traffic. |
| The saturated member also yields the relay role to a sibling | 95.6% local |
| Most expensive partition first, to the backup with the fewest partitions, and back after 30 s | 148 primary changes in 190 s. The hot partition moved, and took the problem with it. |
| **Most expensive last, to the backup with the lowest rate, and back one at a time after a backoff** | Below |

Only a backup that reports a light load receives a partition, so nothing moves when the whole cluster is overloaded.

## Figures

25% taken. Three alternating runs of `ddc21fc` (before) and `94ab369` (after) on an idle machine.

| | Before | After |
| --- | --- | --- |
| Update p99 in the first 10 s | over 1% refused; 453; 868 ms | 642; 329; 48.5 ms |
| Update p99 in the next 20 s | over 1% refused; 251; 304 ms | 5.3; 6.4; 6.2 ms |
| Local reads in those 20 s | 90.5; 96.0; 97.4% | 98.2; 98.1; 99.0% |
| Updates not applied | 633,407; 0; 10,634 | 0; 0; 0 |

Three more pairs on another machine agreed for the later phase: refused, refused and 154 ms, against 5.9, 5.2 and 6.4 ms. Their
first 10 s were **worse** with the relief, 296, 1,230 and 524 ms against 27, 508 and 107, and one of them refused 17,641 updates.

The closed loop of the comparison, which saturates every member, did not change beyond its range: 2.47, 2.79 and 3.31M updates/s
before, and 2.88, 2.93 and 2.64M at `90d7b49`. The hot key had 1.27, 1.41 and 1.34M, and then 1.29, 1.44 and 1.34M.

In `medium-long.yaml`, one run each, the worst minute's update p99 fell from over 6.5 s to 36 ms, and the refused updates from
0.25% to none. The runs were hours apart on a machine whose speed varies, so that is not a controlled comparison. The price was
about 12 primary changes a minute.

## Bounding a successor's share

In a cold start at 5,000 updates/s on four shared cores, the one owner with a quota of one CPU received 55 and 60 of 60 primaries.
By reading, the likely cause is that a process with under four cores has a tick of 2 ms instead of 0.25 ms. It is late less often,
so it reports a light load while the others report saturation. A punctual tick does not measure spare capacity.

| Option | Result |
| --- | --- |
| Remove the relief | Not tried: the figures above show refused updates without it. |
| Report capacity, or compare ticks | Not built: a second signal, which the CPU quota of a shared host would also falsify. |
| A successor receives at most half of its own share | Too tight. In two tests with four owners, a saturated owner kept 4 and 6 partitions instead of 3, because two impaired owners need both others to double their share. |
| **A successor is filled to its share among half of the owners, and at least two** | 30 of 60 with three owners. The only light one of four owners gets 12 of 24 (`PrimaryShifterTest.onlyLightOwnerReceivesAtMostHalfOfAllPrimaries`). |

If most owners look saturated, the cause is common to them, and concentrating the primaries cannot help. The price is that two
owners with equal shares no longer relieve each other. A failover and the avoidance of a slow host are not bounded.

The bound was checked only in tests. On three cores, with `-XX:ActiveProcessorCount=1` in place of the quota, the unbounded
version moved nothing either.

## What is left

- New targets, after a leave or a change of weights, refill a relieved owner if its backoff has ended, or if the present primary
  is not among the partition's new replicas.
- Shifts are not replicated. A new coordinator returns the partitions, and shifts them again.
- A partition that saturates any owner, but takes under a quarter of its time in execution, can circulate. The backoff bounds the rate.
- The slow process still applies every update to its own copy, so its own reads remain the least local.

# Failover under load

## Problem

In simulation a primary's crash costs 55 ms. In `medium-faults.yaml` the worst fault of each run cost 4.4 to 10.8 s.

## Cause

Not the protocol, but cold code. With one owner per host, the sibling that takes over a dead owner's role has never run
the replication or execution paths, and a restarted JVM has run nothing. The planner gave such a member all of its host's
partitions within a few milliseconds, and it interpreted 67,000 updates/s. Restarted workers also compiled on the
owners' cores.

## Options

| Option | Result |
| --- | --- |
| A follower whose duty cycles are long does not count as caught up | Outages of 200 to 300 ms, but backups were restored only after 8 to 18 s. Rejected: redundancy comes first. |
| **Only handoffs for balance wait**: for the end of congestion (at most 3 s), and 200 ms after the previous one | Below |
| Warm the owner's code in every process at start-up | Not built. It costs seconds of CPU per process, and cannot warm the application's processors. |

## Figures

`medium-faults.yaml` on an idle machine, three alternating runs. Longest time for which any key was unwritable:

| Fault | Baseline | Paced handoffs |
| --- | --- | --- |
| Pause of the hot primary | 345, 333, 270 ms | 258, 225, 317 ms |
| Kill of a backup | 315, 900, 140 ms | 2,650, 153, 141 ms |
| Kill of the hot primary | 230, 253, 199 ms | 164, 187, 113 ms |
| Isolation of its host | 283, 2,690, 135 ms | 219, 263, 276 ms |
| Kill of its host | 937, 7,850, 4,390 ms | 195, 208, 1,580 ms |
| Kill of the coordinator's host | 10,800, 943, 3,050 ms | 287, 196, 377 ms |
| Graceful leave | 2,810, 256, 605 ms | 476, 315, 769 ms |
| Local reads in the whole phase | 93.9, 95.0, 95.9% | 96.7, 97.3, 97.2% |

## What is left

- Keys are readable again after 60 to 250 ms in most faults. Writes take longer, because the backlog must drain through
  an owner that was already 60 to 80% busy and now has half as many partitions again.
- The adaptive lease is longer than its 40 ms minimum for several seconds after any stall, and the faults of this
  scenario come 3 to 8 s apart.
- Two of 21 faults still cost over a second. They were not traced; a cold member that becomes a *backup* of many
  partitions at once is the likely cause.
- A restarted process cannot keep its copy fresh until its code is compiled. Its own refused reads are probably most of
  the missing local share.

## A timeline of each fault

Timestamps at each step, in a build that was not kept. After a kill or a pause, the backups report at 34 to 36 ms, the
coordinator proposes 1 or 2 ms later, and the new primaries open at 45 to 50 ms. Partitions that only lost a backup change
their epoch at about 80 ms. The longer outages came afterwards, from these:

| Cause | Evidence | Change |
| --- | --- | --- |
| A new owner's log tail took a page fault for each 2 MB | Stalls of 10 to 13 ms every 50 to 70 ms; gone afterwards | The tail uses the row pool, whose pages a background thread populates |
| Each snapshot chunk was a new array | Young collections of 12 to 25 ms on serving owners | The buffer is reused |
| A leave gave all partitions at once to the host's cold sibling | 1.8 s unwritable | They go to the backups, and move on at the usual pace |
| One long gap kept the lease long for 7 s | Failovers of 200 ms | It decays in 2 s on a fast network |
| The shorter lease then expired under overload | 26 primary changes at 15 times the load | A congested member takes a 150 ms lease: 2 changes |

Each was seen in one or two runs; `tuned-figures.md` has the three runs of the result. The leave still took 1.6 s in a
profiled run, in which two hosts had restarted in the previous 16 s. Cold code remains the limit: a restarted process
needs 40 to 50 ms for its first recovery, and seconds until it keeps up.

## Where a write waits

Each caller logged its events for every gap of over 95 ms between two acknowledgements of a partition. Single runs.

| Cause | Evidence | Result |
| --- | --- | --- |
| One gap of 7 ms counted as congestion, and set the lease to 150 ms | The first two faults expired leases of 151 and 154 ms | Only 400 ms of congestion counts now. Later runs had leases of 40 to 43 ms. |
| A primary with one backup left was replaced, probably after a short pause, and its successor waited for a new backup's snapshot | 885 ms unwritable | Such an accusation must persist for 100 ms |
| The queue of a saturated or uncompiled successor | The first result came 100 to 400 ms after the new epoch | Not solved |

**Tried and removed: a send window that shrinks while results take over three retry timeouts.** It was meant to move that
queue to the callers, which take turns between partitions. The outages stayed at 87 to 601 ms in two runs. In
`medium-overload.yaml`, 92% of the fills were acknowledged instead of 100%, probably because the hot partition shares the
window with its neighbours. It was never committed. A fair queue at the primary, per caller and partition, was not built.

Less inlining halves the compiler's time (`packed-run.md`), but did not shorten the outages: 122 to 517 ms against 140 to 472.

## The graceful leave

The leave had the worst gap to its target, although it needs no failure detection. `medium-faults.yaml` ends 4 s after its leave,
which hid most of the cost. In `medium-leaves.yaml`, each leave cost 0.6 to 2.3 s of writes, and 4% of all reads for 10 s.

| Cause | Evidence | Change |
| --- | --- | --- |
| The runner pinned the old and the new owner to one core | `perf` showed both agents at 50% for exactly `leave_timeout`. The leaver polled, so its successor never caught up. | Only a host's busiest owner gets that core. One run: 95.5 and 96.1% local before, 98.0% after. |
| All of the leaver's partitions went to its first backup | By reading. A failover already divided them. | They go to the backup with the fewest. Longest outage 228 against 460 ms, one run each. |
| The successor became its host's relay with its first assignment | Its agent was 75 to 97% busy with snapshots, up to a third of that in the interpreter | It leaves that role to a sibling for 8 s or more. See below. |
| C2's type speculation ignores `PerMethodTrapLimit` | `-Xlog:deoptimization`: the first forwarded read or new primary discarded the read and frame code, in most of the 24 processes | `-XX:-UseTypeSpeculation`. See below. |

**Wrong guess:** every earlier section blames the successor's cold code alone. The first row was the largest cause.

Each step by itself, in `medium-faults.yaml`: three rounds of four runs, on a slow machine (26 to 27 cores). Each row adds to the one above.

| Step | Local reads, % | Update p99, ms | Longest outage for writes, ms |
| --- | --- | --- | --- |
| The first two changes | 96.3; 95.5; 97.0 | 923; 2,230; 367 | 1,510; 5,620; 723 |
| No type speculation | 97.3; 97.0; 97.2 | 430; 944; 275 | 590; 845; 518 |
| A new owner does not relay | 97.4; 97.2; 97.6 | 960; 468; 191 | 946; 593; 245 |
| An ahead-of-time cache (JEP 515), recorded by an owner in that scenario | 97.7; 97.6; 97.9 | 275; 495; 292 | 415; 662; 271 |

The runner does not use the cache, because each build would need a training run. The manual describes it. The 5,620 ms were a
second host's crash while the backups lost in the first were still being rebuilt.

Without faults, type speculation makes no difference beyond the range: in `medium.yaml`, read p50 was 0.44, 0.38 and 0.36 us with it,
and 0.30, 0.44 and 0.36 us without. Local reads were 99.70, 99.86 and 99.68%, against 99.88, 99.01 and 99.78%.
A cost of several percent is not excluded: read p99 was 1.02, 1.14 and 0.97 times that of `baseline` at `192847e`, and 1.14, 1.14 and 1.09 times at `0d0b913`.

All four changes together, in `medium-leaves.yaml`, alternately on an idle machine:

| | `ddc21fc`, also without [relief of saturated owners](saturation.md) | `eb71809` |
| --- | --- | --- |
| Local reads | 91.1; 91.8; 92.3% | 98.7; 98.8; 99.0% |
| Update p99 | over 1% refused; 2,820; 1,350 ms | 28.8; 32.6; 14.5 ms |
| Updates not applied | 468,872; 115,341; 42,480 | 0; 0; 0 |
| Failovers | 8; 3; 1 | 0; 0; 0 |
| Unwritable, nine leaves | 1,040 ms (349-2,710) | 138 ms (50-256) |

### Tried and dropped

Neither was committed.

- **Paced handoffs straight to the sibling**, so that the leaver serves for longer and no backup is loaded. One run: 96.9% local
  against 98.2%, and outages of 167 to 486 ms against 144 to 228.
- **The lightest partitions move first**, to warm the successor up for the hot one. Update p99 in `medium-faults.yaml` was 1,790, 944 and
  304 ms, against 336, 234 and 242 in the order of their ids.

### What a leave still costs

A build that logged every gap of over 40 ms, one run. No handoff took over 63 ms, and most under 30. Most longer gaps were in
the successor's own calls, to all 60 partitions: its agent loads snapshots on the core of its load thread, at a higher priority.
The others followed the hot partition to the cold successor. Growing the tables takes about an eighth of that agent's time;
snapshots do not carry a row count with which to size them.

## Against `baseline`

`medium-faults.yaml` at `192847e`, before the changes of the last section, alternately on an idle machine. 97.6, 97.7 and 97.8% of the reads
were local, against 94.3, 96.6 and 96.4%.

| Unwritable, ms | `192847e` | `baseline` |
| --- | --- | --- |
| Pause of the hot primary | 305; 150; 79 | 265; 306; 2,080 |
| Kill of a backup | 242; 190; 159 | 3,430; 2,080; 278 |
| Kill of the hot primary | 167; 142; 86 | 2,760; 219; 244 |
| Isolation of its host | 120; 107; 82 | 317; 173; 188 |
| Kill of its host | 417; 200; 114 | 429; 325; 235 |
| Kill of the coordinator's host | 238; 187; 102 | 361; 232; 2,100 |
| Graceful leave | 335; 1,010; 214 | 508; 567; 524 |

## On a disturbed machine

Seven runs of `medium-faults.yaml` at `d59207c` lost 136 to 376 s of CPU time to other tenants, against at most 9 s in the runs above.
Read p50 was 0.73 to 0.79 us instead of 0.48. They had no violation, but 82 to 88% local reads, outages of up to 14 s, and 0.57 to 1.66M
updates that were not applied. One run of `ddc21fc` between them collapsed too: 86% local, 10.8 s, and 0.48M not applied. That is
fewer failed updates than in any of the seven, so a regression when every owner is saturated is not excluded.

# Applying updates to copies and backups

## Problem

Every process applies every update, so this cost limits the update rate of the whole cluster. In the
medium scenario a copy spent about 630 ns per update (1.9 rows), and a backup about 1,100 ns per
entry. The goals were 200 and 300 ns.

All timings were measured on a loaded machine, on cores that builds also used. The same build varied
by 2x between runs, so variants ran in one JVM, each in its own class loader, and alternated every
6,000 updates. A ratio is the median over 200 such slices. Two instances of one variant usually agree
within 2%, but three instances were 8 to 14% apart from their equals for a whole run, for a reason
that was not found. A change of a few percent is therefore weak evidence.

`ApplyBenchmark` replays the scenario's mix through the production methods: 2M keys, Zipf 0.99, 60
partitions, six frames per tick, and reads and cache evictions between frames. 200 updates per tick
are 400,000 per second. About 8% of its copy time is sampled in its mock transport.

## Roofline

In a C loop on this VM, a dependent miss cost 350 ns under load, and an independent one 15 ns. An
update misses about 5 lines by calculation, so memory alone costs about 80 ns.

## Design

Before, each record was decoded and hashed twice: once to prefetch its slot and once to write it.
The directory entry was loaded during decoding, where misses do not overlap.

Now `WriteBatch` defers the writes of a whole frame, or of all backups. It decodes each record once,
and loads directory entries, tags and slots in three short loops. The write uses the predicted slot
if the key matches and the table's structure version is unchanged. Closed timestamps are published
after the batch. `BackupApplier` does the same for completion records.

## Each change by itself

The change in time, against the preceding variant, at 200 updates per tick unless noted.

| change | copy | backup | kept |
| --- | --- | --- | --- |
| Deferred writes, decoded once, with a predicted slot | -24% | -26% | yes |
| Completion records of all partitions in overlapped loops | | -10% | yes |
| Copy a value whose length is no multiple of 8 by words, not `copyMemory` | -4% | -4% | yes |
| Directory entries in a loop of their own | -3% (+8% at 1,000) | -7% (+3% at 1,000) | yes |
| 128 writes per batch, not 64 | -1% (-13% at 1,000) | +1% (-8% at 1,000) | yes |
| A write replaces a deferred one with the same key and release time | +2% (-7% at 1,000) | -1% (-2% at 1,000) | yes: the peak rate is what saturates a core |
| Count entries while validating them | -3% | | yes |
| Defer the table lookup to a loop of its own | -1% | +2% | no |
| Load 16 lines ahead of the undo ring's head | +9% | | no |
| An undo ring of 1 MiB, not 16 (to find its cost) | +1% | | no |
| No Agrona bounds checks (to find their cost; separate runs) | about -3% | about +2% | no |
| One more loop, and 64 results per batch, for completion records | | 0 to -6% | no: within the noise |

A primary writes one entry at a time, to rows that its processor has just read. In a batch, such an
entry took 137 and 223 ns, against 98 and 124 ns before. A write outside a batch now skips the
loops, and the entry takes 100 ns.

## Result

Medians in ns per update, from one run per line.

| updates per tick, callers | copy before | after | backup before | after |
| --- | --- | --- | --- | --- |
| 200, 24 | 507 | 381 (-25%) | 875 | 557 (-36%) |
| 1,000, 24 | 552 | 329 (-40%) | 760 | 503 (-35%) |
| 30, 240 | 584 | 539 (-7%) | 1,329 | 835 (-37%) |

When the cores were otherwise idle, the old code took 345 and 584 ns at 200 updates per tick; these
ratios make that about 260 and 375 ns. **Both goals are missed.** About 30% of a copy's time is in the
load loops, which cannot overlap with computation because Java has no prefetch instruction. The rest
of the profile is flat, with no line above 4%. With five entries per frame, the cost is that of the
frame and its ten sections, not that of the rows.

## Reads

Reads are unchanged. About 65% of a read is the wait for the tags and the slot, and 7% the directory.
The directories are dense (about 45 KiB in all); they probably miss because a tick touches nearly as
many lines as L2 holds. Loading 4, 5 or 7 lines at the home slot instead of 3 changed the time by at
most 1%, and loading 2 cost 4%. With a release delay of 3 ms, undo chains take 4% of a read at 200
updates per tick and 13% at 1,000.

## Longest calls

| call | p50, us | p99, us |
| --- | --- | --- |
| Write a snapshot chunk of 56,000 bytes | 66 to 77 | 193 to 251 |
| Load such a chunk into a growing table | 205 to 251 | 395 to 499 |
| Sweep 512 slots, of which half have expired | 27 to 31 | 124 to 136 |

An insert that rebuilds a segment takes 55 us at p99.9 and 82 us at p99.99 of all inserts. Closing a
partition takes 1.4 ms per million rows. Loading a chunk exceeds the aim of 100 us; only shorter
chunks would change that.

`WriteBatch.flush` compiles to 8 KB, and C2 inlines neither it nor the decoding into `onFrame`
(23 KB). The change from loading to updating deoptimized five methods once, and none of them was
deoptimized later.

## Do the tests detect a missing check?

Without the comparison of release times, 16 of the 39 cases of `CopyRowsTest` fail. Without the
comparison of structure versions, that test crashes its JVM.

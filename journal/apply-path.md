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

## Owners

A primary may spend about 1 us on an update of the comparison benchmark, and a backup 0.3 us. `OwnerBenchmark` runs the real `PartitionAgent`s of a primary
and two backups on one thread, with a disk log on tmpfs, 12 callers and a 1 ms tick, but without sockets and encryption. `counter` is the comparison's
increment, and `risk` the risk model's mix.

The variants ran in one JVM with G1, each in its own class loader, and alternated every 8,000 updates. Five such JVMs ran side by side on an otherwise idle
32-core VM. Figures are medians of five runs; a sixth timed out while the VM waited for its host. Between runs, a ratio varied by up to 8% either way
for `counter`'s primary, and by about 2% for `risk`.

| ns per update, after these changes | Primary | Each backup |
| --- | --- | --- |
| `counter`, 270 updates in one duty cycle per tick | 750 (725 to 832) | 170 (161 to 181) |
| `risk`, 330 in one duty cycle | 1,550 (1,538 to 1,685) | 430 (411 to 452) |
| `counter`, 14 in each of 20 duty cycles | 1,060 | 280 |

`counter` meets both goals in large batches, as it already did before. A `risk` update costs its owners 2.4 us in all, so 2M updates/s take 0.8 of each of six
agents before any packet. **An owner with a key of 300,000 updates/s on top of its share does not fit one thread.**

Each change by itself, as the change in time for `counter` and for `risk`:

| Change | Primary | Backup | Kept |
| --- | --- | --- | --- |
| [Frames compressed by table](frame-encoding.md) | -3%, -2% | | yes |
| Visit only busy partitions between ticks: an idle cycle, with its share of the tick (15 and 30 replicas) | -39%, -52% | -39%, -51% | yes |
| The same, with one request in each cycle | -1%, -4% | -14%, -20% | yes |
| One clock read for each request, not up to three | within the noise, -1% | | yes |
| Skip the prefetch of a row that was just prefetched | within the noise, -2% | | yes |
| Record a backup's results at once, and not in overlapped loops | | -10%, -3%; +10% with 240 callers | yes |
| One array and a fingerprint in the conflation table | none | | no |
| Check the result buffer's capacity once for each result | none | | no |
| Completion records in an array, without the buffer around it | none | -2%, -1% | no |

The overlapped loops for results, which `7973120e` has, do pay with 240 callers: 55 ns on each backup, or 0.04 cores in all at the firm's rate. They cost 20 ns
with 12, which is 0.13 cores at the comparison's rate, on threads that are saturated. The shorter code won.

The wrong guess was that the safety checks had made the primary slow. Its profile is flat. In `risk`, the processor and its 3 row reads take 27% of the time, the
append with its row writes 18%, the prefetch 13%, the frame 9%, replication 5% and results 4%. Removing a part, to find its cost, gave these changes
in one run on a loaded machine, where two equal instances differed by up to 5%:

| Removed | `counter` | `risk` |
| --- | --- | --- |
| Agrona's bounds checks | -8% | -4% |
| The clock read after each call | -5% | -3% |
| The compare-and-set that ends a call for the watchdog | -11% | 0 |
| The prefetch (`counter`'s rows of one primary fit the L3 cache) | -7% | +6% |

Not tried: results encoded as runs, since their 33-byte headers mostly repeat; passing a row's slot from its read to its write; and
a fence-free handshake with the watchdog, through `membarrier`.

# An overlay of unreleased writes

## Problem

A copy wrote each version to its slot on arrival, up to 25 ms before its release time. A read of a row that had changed meanwhile followed one undo link for each
frame that had written it, and each link is a dependent cache miss. The most read rows are also the most written, so reads were slowest when the release delay was
longest, which is when the machine is busiest. With a tick of 0.48 ms, a read took 403 ns at a delay of 0, 490 ns at 4 ms, and 730 ns at 25 ms.

## Method

`PacedCopyBenchmark` has 2M rows, 400,000 updates/s from six primaries, and one thread that reads 833,000 times a second, with Zipf 0.99 keys for both. Times are medians
over the cycles of 384 reads, on 4 cores of a shared EPYC VM with a load average of 25 to 60. Simultaneous JVMs of one build differed by up to 60%, so the tables of this entry and of
[flat-tables.md](flat-tables.md) come from a variant of it that reads through `LocalReader` with the real clock. It loads each build into one JVM, and alternates them every 140 ms.
Two instances of one build then agree within about 3%. The public API's guards are not included.

## Options

| Option | Result |
| --- | --- |
| Undo chains with skip entries (87df54d) | Not ported. A changed row still costs two more dependent misses. |
| Apply each frame just before its release | Rejected by the prototype: a writer that pauses causes refusals. |
| Only an overlay: slots hold released versions, without a seqlock or undo | Not built. Exact scans need older versions. A read that a promotion overtakes must retry, and a full ring or a bulk load has no way out. It would save 16 bytes a slot, but a position's 61 bytes would still not fit one cache line. |
| Read as of the last promotion, up to 0.8 ms earlier, to avoid the search | Not built. It changes a checked rule and makes answers older, and the search is 3% of a read in the benchmark. At full size it is 10%, so this is the next thing to try. |
| Bypass the overlay for rarely written rows | Not built. It needs a filter in the writer, whose miss costs about what it saves. |
| **An overlay in front of the slots, which keep their undo records** | Built |

With both, the time of promotion affects only speed. A late promotion makes reads search the queue, and an early one makes them follow undo links. So a full ring, a long value,
a change of epoch and a standby copy all have one remedy, to promote now, and no read is refused because of it.

A queue is a list of groups of one cache line, each with 16-bit tags for 8 records of one release time. The prototype had a Bloom filter and an index for each frame, but a
partition's frame has only about 6 rows. A read loads one more cache line, with the release time of the queue's first group, while it waits for its slot.

## Results

ns per read, and per applied row; three runs. "Before" is the parent of `c8d39e31`. The second column is today's code with `-DpromotionLeadUs=100000`.

| Release delay, tick | Before | Flat tables, undo chains | Flat tables, overlay |
| --- | --- | --- | --- |
| Read: 25 ms, 0.48 ms | 826, 810, 795 | 733, 761, 767 | **427, 423, 452** |
| Read: 4 ms, 0.48 ms | 592, 594, 576 | 519, 529, 478 | **433, 438, 450** |
| Read: 25 ms, 4.8 ms | 625, 610, 622 | 586, 556, 542 | **471, 448, 464** |
| Apply: 25 ms, 0.48 ms | 233, 226, 218 | 265, 264, 249 | 334, 326, 313 |
| Apply: 4 ms, 0.48 ms | 225, 217, 209 | 248, 251, 276 | 299, 327, 320 |
| Apply: 25 ms, 4.8 ms | 226, 208, 235 | 244, 221, 269 | 281, 237, 295 |

The overlay is kept at every delay. **An applied row became dearer, not cheaper:** the overlay adds 25 to 65 ns. By calculation, that is 0.25 cores for the medium scenario's six copies, against 1.3 to 6
cores saved in its reads. For 60 copies on one machine it is 0.8 cores against 2. A standby bypassed the overlay, until [its takeovers were traced](host-copy.md#takeovers-without-a-fault).

| Change, one run | Read | Apply |
| --- | --- | --- |
| Promote through `WriteBatch`, as first built, instead of a loop over the records (separate JVMs, three runs) | | 385 to 426 ns against 325 to 336 |
| Promote 0.1 ms early | -2% | |
| Promote 0.3 ms early | +6% | |
| Promote a tick late | +11% | |

So the writer promotes in each duty cycle, and sets no timer for it. It [now promotes one cycle ahead](direct-reads.md#promotion-before-the-release-time).

**At full size the gain is much smaller.** In `medium.yaml` on a saturated machine, a read took 646 to 728 ns before and 601 to 667 after, in separate sets of runs and with other changes in between.
Of 9,373 timer samples within `tryRead` there, 46% wait for the slot's cache lines, 12% read the clock, 10% search the overlay, and 7% probe. The search takes 3% in the benchmark,
probably because its writer is never late.

## The model

[overlay/overlay.pml](overlay/overlay.pml) has one writer that can stop between any two stores, one reader, three entries, and a ring of two groups. [overlay/run.sh](overlay/run.sh) checks it.

| Check | States | Result |
| --- | --- | --- |
| Deletes, purges and growth | 12.4M | Passes |
| Deletes and failover | 14.9M | Passes |
| All of these, with two entries | 5.7M | Passes |
| An import, with deletes, purges and growth | 22.7M | Passes |
| Without the search of the overlay, or with it after the slot's; each also for an import | | Wrong answer |
| A group leaves before its promotion | | Wrong answer |
| A write bypasses a queue that is not empty | | Wrong answer |
| Without the check that the ring is intact | | Wrong answer |
| Without the promotion before a lap | | Wrong answer |
| Without the queue's first version, after a failover | | Wrong answer |
| Without the promotion before an earlier release time | | Wrong answer |
| Without the structure version, or without the purge mark | | Wrong answer |

All features together with three entries and two readable keys exceeded 135M states, and were not checked. Nor are groups of several records, a scan's many rows, or weak memory; `OverlayTest` and two new jcstress tests cover those.

The first model passed most of its mutants, with equal state counts. An `else` at the start of a loop had joined the options of the enclosing `if`, so no write ever entered the empty queue. Only the mutants showed that.

## Do the tests detect a missing check?

Each check was removed in turn, from 115 cases.

| Check removed | Failures |
| --- | --- |
| Search of the overlay | 68 |
| Ring intact after a read; after a scan or an import | 1; 2 |
| A promotion has created the table during the read | 1 |
| Structure version | 2 |
| The queue's first version | 1 |
| Promotion before an earlier release time; before a lap; before a load | 1; 18; 1 |
| No bypass of a queue that is not empty | 9 |
| Deferred writes precede a promotion | 15 |
| A group leaves after its promotion | 15 |
| The import copies the overlay | 16 |
| The slot was removed during the read | 0 at first; it now has a test |

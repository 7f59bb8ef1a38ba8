# Fewer passes over an owner's rows

## Problem

An owner's stages took 7 us for each update here, against a budget of 2.2. Finding, prefetching and writing rows was half of that. **The budget is still missed by
a factor of almost three.**

## Method

Three hosts with two processes each on 4 shared vCPUs, untuned, 30 partitions, 1M positions, 140,000 updates/s of the firm's mix, a tick of 2 ms. A stage's time is
its samples in async-profiler over 10 s, in ns for each update, summed over the three owners. Old is `3b08814c` and new `6f0f4098`, alternately; other work landed between
them. The changes ran together, and each is judged by its own stage. The first old run and the last new one were disturbed, and held only 80% and 94% of the
rate, so their figures are too low.

| Stage | Changes | Old | New |
| --- | --- | --- | --- |
| Prefetching | Every predicted row, and the completion records | 363, 463, 467 | 534, 544, 549 |
| Processors | Their rows now are in the cache; tables and row pools by array; 256 buckets; no lookup of a retention | 1,553, 1,837, 1,937 | 1,486, 1,333, 1,499 |
| Primary apply | A row of unchanged length is overwritten without a deferred write | 671, 847, 890 | 689, 646, 656 |
| Admission | One copy into a buffer that restarts when empty, instead of two through a ring | 223, 390, 347 | 279, 247, 261 |
| Backup apply | `ReplicaBatch`: a whole log segment, each row once. `ResultBatch`: no result that a later entry frees | 1,660, 1,709, 1,713 | 1,623, 1,471, 1,511 |
| Receiving entries | Unpacking without bounds checks; eviction and append without cold loads | 514, 707, 721 | 621, 593, 584 |
| Results and frames | Entries are prefetched; the conflation table suits the section | 601, 783, 817 | 706, 644, 678 |
| All owner stages | | 6,299, 7,550, 7,726 | 6,764, 6,266, 6,507 |

The undisturbed runs give about 15%, as did an earlier pair: 7,071 against 6,177. The transport, which these changes hardly touch, was also cheaper in the new runs,
so a part may be the machine's. The gain of [reused handles](reused-handles.md) in CPU time does not show in this noise.

The prefetcher used to skip a row that it had loaded recently. With several processes on a core, that row had left the cache by the next duty cycle, so the
hottest rows were the ones that missed.

**My wrong guess** was that a tight, branch-free loop would halve a backup's apply. It gained 13%. Over half of it is inserts and resizes, which no conflation
removes: each fill adds an execution id, and changes the length of a page of the execution log.

## Checkpoints

A running checkpoint cost 575 ns for each update in its cursor, which copied each key, decoded it, and searched for its row again. The cursor now lists slots, and
searches only if the table's structure has changed between two calls. Its time was not measured again.

## Long steps

Thread CPU time of each step of three owners, over 34 s at 100,000 updates/s:

| Step | Over 0.4 ms | Over 1 ms | Longest, ms |
| --- | --- | --- | --- |
| Serving requests, with table growth | 27 | 2 | 1.6 |
| Backup batches | 132 | 0 | 1.0 |
| Replicating; committing; sweeps | 7; 2; 0 | 0 | 0.6 |
| Receiving, with a standby's frames | 2,313 | 25 | 4.0 |
| Statistics, ten times a second in each owner | 1,014 | 12 | 2.2 |

In a second run, which was disturbed and moved 31 primaries, checkpoint steps exceeded 1 ms seven times, and reached 2.9 ms. Statistics run mostly in the interpreter;
the hot keys, a fifth of that time, are now computed once for each window. Waiting for a core, and young collections of 10 to 35 ms, outlast all of these.

## Not built

| Option | Judgement |
| --- | --- |
| Replica segments that grow from 50% load, not 63% | Growth is 290 ns, and would be about 160. It needs 11% more memory, and changes the charge of every row. |
| Keeping a value's block when its length changes | About 70 ns by estimate. |
| A backup's batch of several segments | It saves only writes of rows that are in the cache. |
| Backups on a thread of their own | It saves no CPU time, and the peak scenario is limited by the machine, not by an owner's thread. |

## Two earlier changes, each by itself

Three processes on 4 busy vCPUs with 60 partitions and a tick of 0.25 ms, alternately. The variants were switches in a test build.

| | Packets in a run, thousands | Agents' cores at 1,000 updates/s | At 50 updates/s | Blocking update p50, ms |
| --- | --- | --- | --- | --- |
| As shipped | 372, 317, 320 | 1.55, 1.58, 1.58 | 1.38, 1.55, 1.46 | 2.4, 3.5, 3.1 |
| Lease renewals are not aligned | 449, 394, 397 | 1.64, 1.68, 1.68 | 1.49, 1.61, 1.55 | Not run |
| Every cycle with work visits all partitions | 289, 358, 362 | 1.53, 1.61, 1.59 | 1.55, 1.53, 1.48 | 2.8, 2.8, 2.6 |

Aligned renewals save 19% of the packets and 6% of the CPU time. Visiting only the active partitions showed no gain there, but these cores made a blocking update ten times slower than a quiet machine does.
**On a quiet one it gains, so it stays.** `budget blocking` with `release_delay=0`, in alternating windows of one run; p50 in us:

| Partitions | Only the active ones | All |
| --- | --- | --- |
| 60 | 144, 141, 146, 176 | 151, 164, 179, 182 |
| 512 | 317, 299, 536, 380 | 397, 434, 487, 606 |

## The row path by itself

`budget update --load-factor 3.33` with a shortened warm-up, both commits at the same time on 8 vCPUs each, three times. No run held 400,000 updates/s, and the first two waited 40 and 136 s for the CPU.

| Commit | Updates/s, thousands | Owners' agents, us for each update | All threads |
| --- | --- | --- | --- |
| `52f8af14` | 380, 322, 272 | 8.8, 9.2, 7.1 | 17.1, 16.4, 17.7 |
| `e59071d6`, its child | 308, 315, 271 | 7.0, 8.2, 5.8 | 18.3, 15.7, 16.2 |

The owners gain 11 to 20% in each pair, as their stages did above. The total does not show it.

# One cache miss for a read

## Problem

Without any undo chain, a read still took 400 ns. It loaded a table's root, then one of 5,000 directory entries, and then a group of tags together with the home slot.
[overlay.md](overlay.md) describes the benchmark.

## Roofline

A C loop that reads the clock and then one of 2M rows, with Zipf 0.99 keys and no writer. The variants alternate, so each finds its lines evicted. Times in ns, with the clock's 29 to 35.

| Loads | Spinning | Sleeping between 384 reads |
| --- | --- | --- |
| 1, 2, 4 or 6 adjacent lines | 161, 173, 184, 212 | 270, 275, 287, 302 |
| 4 lines, and tags in parallel | 249 | 343 |
| A directory of 4 KiB, then 4 lines | 188 | 313 |
| A directory of 60 KiB, then 4 lines | 234 | 393 |
| 2 lines, then the next 2 | 261 | 381 |

Three guesses were wrong. The directories and the tags were expected to stay in the L3 cache, but on this shared machine whatever leaves L2 costs nearly a full miss. A load in parallel was
expected to be free, and costs 60 ns. And one cache line instead of two, which the prototype favored, is worth only 5 to 12 ns. So the design removes separate places, not adjacent lines.

## Design

- No tags. A slot's header says whether it is empty, and probing is linear. A read loads five lines from the home slot on.
- A copy's segments grow to 2 MiB instead of 64 KiB, and a directory of four entries is in the cache line of the table's root. That covers about 45,000 positions in a partition. Longer tables get a small directory.
- Replicas keep 64 KiB, because their writer is on the path of updates, and it prefetches the directory in batches.
- A sweep visits a whole segment, so a long one waits for one delete per 64 KiB before its tombstones are purged.

| Option | Result |
| --- | --- |
| One array for a table, with incremental migration | Not built. Four segments have the same loads, and need no second write path. |
| Compact a table's segments into one array later | Not built. By estimate it doubles the footprint after a load. |
| Half-full tables | Read -4%, for 40% more memory. They break the limit of twice the keys and values plus 32 bytes, and so did 56 to 72% for string keys. |
| **63 to 79% full** | Built |
| Key, version and value in one line | Not built. A position's value alone has 61 bytes. |
| Robin Hood insertion | Not built. Rows would move under readers, for at most the 4% of half-full tables. |

## Results

Tags and directory together: a read takes 6 to 15% less ([overlay.md](overlay.md), the first two columns). Each other row is one run against today's code, and 3% is noise.

| Change | Read | Kept |
| --- | --- | --- |
| Segments of 64 KiB in a copy | +11% | no |
| Load 4 or 7 lines, not 5 | +1%, -2% | no |
| No check of the root's first line (to find its cost) | 0% | no |
| Locate the slot before the clock, and load it before the proof | +7% | no |
| With that, probe the first three slots without a branch | +12%; replicas +4 to +6% | no |
| One fused method for long keys, without calls or reloaded fields | 0%; in a batch -4% | no |
| Always copy 64 bytes, without a loop | -3% | no |
| A handle remembers its slot | 64 handles 0%, 2,000 handles -7%; an earlier variant -14% and -7% | no; the commit "Remember the slot of a row handle" has it, and the next one removes it |
| A batch loads the roots in a loop of its own | -4% and +1% | no; the same commits |
| **A batch of 32: locate, load, read the clock once, prove** | 277, 280, 275 ns against 427, 423, 452; a batch of 16 the same | yes |

**The targets of 280 ns, and 100 ns in a batch, are missed on this machine.** In the same benchmark, the clock and the loop alone take 75 ns, and with only the load of the slot's lines 307, against 420 for
the whole read. In timer samples, 53% of a single read is the wait for those lines, and 16% the probing, with its mispredictions and the rows that lie beyond them. A batch's profile is flat: 19% for the lines,
15% for probing, and about 20% for the lines of views, roots and queues. Java has no prefetch instruction, and the clock waits for all earlier loads, so a single read cannot overlap its miss with the clock.

In `medium.yaml` on a saturated machine, a single read took about 600 ns, and one in a batch of 16 took 459 to 539.

## Costs

| | Before | After |
| --- | --- | --- |
| Bytes per position in a copy of 2M: allocated; with gaps; most during growth | 139; 154; 160 | 146; 161; 189 |
| The same in replicas | 139; 154; 160 | 148; 167; 173 |
| Insert into a growing copy: mean | 635, 653, 735 ns | 679, 680, 838 ns |
| The same: p99.99 | 59, 61, 73 us | 565, 627, 909 us |
| The same: longest | 0.3, 0.3, 0.4 ms | 7, 11, 32 ms |
| An owner's accesses for one update | 526 ns | -2% |
| A backup's writes for one update | 315 ns | +16% |

The longest inserts were not explained. Replicas have them too, before and after (4 to 8 ms), whenever a run first touches pages that the hypervisor has not backed; the copy's higher peak may do the same.
The medium scenario's copy takes 361 MB, so 60 take 22 GB.

A backup pays for longer probes. Loading the lines of displaced rows in a second round gained nothing (+1 to +4%). A sparser map of table numbers gained 3 to 5%, and loading a segment's counters 3% for owners only.

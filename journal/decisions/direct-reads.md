# What a local read costs, and what could be removed

## Problem

Reads are the largest cost of `medium.yaml`: 9 cores for `tryRead`, at over 500 ns each with their field accesses. The targets are 280 ns, and 100 ns in a batch
of 32. **Both are missed.** The steps below gain about a tenth, and this entry shows why no more was found.
[cache-miss.md](cache-miss.md) explains the wait for the slot.

## Method

- **One JVM.** Each build has its own class loader, copy and writer thread, with the keys, mix and rates of one process of `medium.yaml`. The builds alternate every 120 ms.
  A thread makes 384 reads through the public guards, with four getters each, and sleeps. Figures are medians. Two instances of one build differ by up to 8%.
- **Full size.** `perf` sampled one load thread of `medium.yaml` by timer, and the samples were matched to its disassembled code, so that each stall has an instruction.
  The machines have no hardware counters.

## The suspects

| Suspect | Finding |
| --- | --- |
| Small pages in the mapping | No: `ShmemPmdMapped` is 360 MiB, the whole copy, in a process that writes and reads it. |
| Directories, roots and views | 2% of the thread's time. |
| Lines that the writer keeps dirtying | No: a sleeping reader is as slow without any update, 500 ns against 499. |
| Instructions | Yes: about 900 for a read. After each acquire load the compiler reloads every field, so a chain of objects is walked a dozen times. A batch and a snapshot hashed and located each row twice. |
| Calls that are not inlined | Partly. Uncommon paths were inlined into `getLong` and the guards, which then exceeded the 2,500 bytes up to which a compiled method is inlined itself. |
| The clock | 39 ns in C for its two calls, and 80 instructions for two thread-local lookups and their heap segments. |
| A value is copied twice | No. |

## Where the time goes

At full size after the first step, scaled to the thread's usual 0.58 cores:

| Part | ns for each read |
| --- | --- |
| Waiting for the slot's lines, and for displaced rows | 240 |
| The overlay: searches, groups, records | 70 |
| The clock | 45 |
| Views and table roots that are not in the cache | 15 |
| All other instructions, with guards and getters | About 110 |

**A thread that sleeps starts with cold caches.** The same reads without updates take 350 ns in a spinning thread, and 500 in a sleeping one. A cycle of 390 reads
has about 310 distinct rows, so 240 ns means that nearly each of them misses, for about 300 ns. The skew of the keys helps only within one cycle. A dependent miss
cannot overlap another one, because the next key is unknown and the clock waits for all earlier loads.

The prototype took 339 ns on the same cores, just after the old product had taken 489; the new one took 420 to 470 some minutes later. It has one cache line for a row, no guards and no getters,
and it reads up to 0.8 ms in the past, which avoids its overlay.

## Steps

One JVM, ns, three runs where three are shown.

| Step | Workload | Before | After |
| --- | --- | --- | --- |
| Locate the slot once, before the clock, and load it before the proof | Single; batch of 32 | 485; 278 | 477; 255 |
| That, and `DirectLookup` for a version that is in its slot | Single | 550, 441, 461 | 511, 423, 432; the last with the next step |
| A native `timespec` for each thread | 64 keys, spinning | 112 | 94 |
| All of these, `@OutOfLine`, and an answer from the overlay without a second search | Single | 556, 552, 514 | 504, 531, 480 |
| | Batch of 32 | 314, 303, 284 | 278, 261, 232 |
| | 64 kept rows | 237, 239, 246 | 190, 199, 196 |
| A row that keeps its key remembers its slot | 64 kept rows | 190, 199, 196 | 162, 162, 176 |
| | 2,048 kept rows | 447, 430, 356 | 368, 378, 312 |
| | Single; its cost | 504, 531, 480 | 496, 504, 465 |
| | Batch of 32; its cost | 278, 261, 232 | 299, 266, 243 |

`@OutOfLine` and the overlay's answer were not timed separately. A row takes 72 more bytes of heap.

`medium.yaml` on 32 vCPUs, untuned and alternately, `e278bf12` against `e0ed9697`. The second has [a cheaper runner](generator-cost.md) too, which also shortens the measured read a little.

| | Before | After |
| --- | --- | --- |
| CPU wait, s | 27, 2, 0 | 3, 1, 0 |
| Read, ns | 570, 539, 507 | 508, 482, 479 |
| Read p99, us | Infinite, 1.58, 1.66 | 2.17, 1.78, 1.73 |
| Application threads, cores | 14.3, 13.7, 13.2 | 13.1, 12.6, 12.6 |

The higher p99 was not traced. The runner now times a quarter as many reads, on a path that is therefore colder.

On four saturated cores, `budget read --load-factor 2` showed no gain from the first three steps: 577, 586 and 546 ns before, 586 and 603 after.

## Promotion before the release time

Counters at full size showed that **44% of row reads searched the overlay, and 12% found their row there**, far more than in any benchmark. The benchmarks' writer promotes six times a tick, and
the real one was about 0.6 ms late. One quiet run gave two hosts each a fixed lead:

| Lead, us | Searches, % | Found there, % | General lookups, mostly for an undo record, % | Read, ns; median of eight processes |
| --- | --- | --- | --- | --- |
| 0 | 44 | 12 | 0.3 | 460 |
| 150 | 35 | 10 | 0.8 to 2.2 | 451 |
| 300 | 25 | 7 | 0.8 to 1.2 | 445 |

A fixed lead would be wrong for a writer that wakes more often, so the lead is the writer's last interval, up to 1 ms. In one JVM, with a writer that wakes every 0.96 ms:

| Lead | Single | Batch of 32 |
| --- | --- | --- |
| None | 503, 518, 505 | 310, 309, 297 |
| Half an interval | 470, 479, 464 | 296, 273, 263 |
| **One interval** | 463, 471, 472 | 265, 263, 270 |

The figures of `e0ed9697` above do not include this rule. In [one disturbed run at full size](update-stages.md#method), a read took 567, 582 and 602 ns in the windows without it, 532, 530 and 498 in those before them, and 498, 511 and 494 in those after.

## Design

- `DirectLookup` makes the checks of `RowLookup` in the same order, and gives up on anything uncommon. The structure version is now loaded before the clock, which to the
  writer is a reader that has paused. A remembered slot is the same pause, only longer. It is tied to the reader, the root and the routing key, and `setKey` forgets it.
- A stale read must not wait for a slot (I23), so a row whose last read was stale loads none in advance.
- Each check of `DirectLookup` was removed in turn. Those of the header after the copy, the mapped length and the closed root survived all tests, because the older tests
  reached them only through `RowLookup`. Each now has a test. A further check, that only a search from the home slot proves an absence, was redundant and is gone.

## Not kept

| Option | Result |
| --- | --- |
| Load 3 lines instead of 5 | Single 458 against 432; batch 250 against 222 |
| That, with tables that are 40 to 50% full | 451; 206, for 60% more memory |
| Load the slot before the clock | 455; 224 |
| No clock in 31 of 32 reads, to bound its cost | 410. Reads still do not overlap: one fills the reorder buffer. |
| Read as of the last promotion, as the prototype does | Not built. It would remove most of the overlay's 70 ns within the promised staleness. But a quiet writer promotes once a tick, so another process would often miss an acknowledged update for most of a millisecond, which today it hardly ever does. |
| Read the coarse clock first, so that the slot's load follows the raw clock sooner | Not built. A pause between the two readings could then hide a suspension of equal length. |
| Load the hottest rows together after each sleep | Not built. By calculation it gains 6% for this skew, and costs time for any other. |

**The peer comparison's read p99 of 0.55 us is missed too.** It is the first read after a sleep, whose code is cold as well. In one JVM on a busy machine it was 4.0, 3.3 and 2.6 us
before, and 3.7, 3.3 and 2.3 after.

# What a read waits for

## Problem

A read of `medium.yaml` takes 430 to 530 ns against a target of 280, and [about 240 ns of it wait for one cold line](direct-reads.md). That is more than an access to DRAM.
The cause was unknown: DRAM, a line that another core has written, or address translation.

**It is two accesses to DRAM, one after the other: about 115 ns for the hypervisor's page table entry, and 155 ns for the row.** The grid can remove neither. The targets for a read, for a batch
and for the peer comparison's p99 are missed.

## Method

All figures are from a virtual machine with 32 vCPUs of an AMD EPYC, without hardware counters, and with other programs running.

- **C.** [cache-miss/miss.c](cache-miss/miss.c) times chains of dependent loads in 360 MiB of shared memory.
- **One JVM.** As in [direct-reads.md](direct-reads.md#method): each build has its own class loader and copy, and one reading and one writing thread alternate between the builds, here every 47 ms.
  Two instances of one build differ by up to 4%, and rarely by 8%. One build took 282 to 416 ns within half an hour, so only figures of the same run compare.
- **Real processes.** The processes of one run got different builds, through `--jvm-option=@FILE-{process}` with a class path. At full size, the four processes of a variant agree within 5%.

## The wait

Medians of three runs, in ns for each load.

| Line | Time | Conclusion |
| --- | --- | --- |
| Flushed, in a page that was just used | 155, 153, 161 | DRAM |
| New, after a sleep | 325, 272, 273 | A cold row |
| The same, after a load from elsewhere in its 2 MiB page | 319, 272, 270 | The guest's page table is not the cost. |
| The same, from another 4 KiB of its 32 KiB | 170, 169, 171 | The cost is shared by 8 small pages, as one cache line of page table entries is. So the hypervisor maps the guest with 4 KiB pages. |
| The same, from its own 4 KiB | 157, 156, 156 | DRAM alone |
| New, without huge pages in the guest; one run | 455 | The copy's huge pages already save 180 ns. |
| Written by another core | 28, 28, 27; in three other runs 134 to 145 | No dearer than DRAM. The two groups are probably a shared and a separate L3 cache. |
| Cached, in separate pages: at once; after a sleep of 0.25 ms | 4, 5, 4; 45, 43, 43 | A sleep loses the TLB, but not the L2 cache. |
| One of 4 MiB of lines that are read in a loop | 14 at one time; 157, 157, 149 minutes later | A busy machine leaves a thread almost none of its L3 cache. |

This kernel has `enabled=madvise` and `shmem_enabled=never`. `MADV_COLLAPSE` gives a `memfd` huge pages nevertheless, and the copy already uses it. No call of a guest changes the hypervisor's pages.
On bare metal, or where the hypervisor uses huge pages, a cold row should cost 115 ns less. I had no such machine.

## A read at full size

Timer samples of one load thread of `medium.yaml`, matched to its instructions, in a run whose reads took 451 ns.

| Part | ns |
| --- | --- |
| Waiting for the slot's first line; this equals a miss in 70% of the reads | 190 |
| Waiting for the next four lines | 35 |
| Probing, and waiting for displaced rows | 27 |
| The clock's two calls | 38 |
| The overlay, and undo records after an early promotion | 22 |
| Waiting for views and table roots | 8 |
| About 800 other instructions, with guards, getters and the runner's bookkeeping | 130 |

The lines that the writer changes in each tick, the closed timestamps and the queues, are loaded while the slot is awaited, and cost no visible time. The overlay took 70 ns before
[the promotion's lead](direct-reads.md#promotion-before-the-release-time).

The first line and the clock alone take 228 ns. A read of 280 ns would have 52 ns for everything else.

## Options

One JVM, in ns.

| Option | Before | After | Result |
| --- | --- | --- | --- |
| [Prefetch instructions](../rejected/native-prefetch.md); at full size | 429 | 372 | Rejected: it needs machine code |
| Read the clock before locating the slot | 402, 390 | 393 | No gain |
| Load the slot between the raw and the coarse clock | 402, 390 | 393 | No gain |
| Both; the mean of two instances | 405, 379, 365 | 406, 371, 367 | No gain |
| Check the slot's header in fewer instructions | 414, 375, 376 | 405, 379, 365 | Within the noise, and none in a batch. It had gained 3 to 7% together with prefetches. `4355356b` has it, and `21cf1a04` removes it. |
| **Batch of 32: load the slots in a loop without stores and branches, and the queues in another** | 216, 221, 222, 220 | 201, 215, 209, 206 | Kept. Single reads, and batches of kept rows, are unchanged. |
| That, with 3; 6; 7 lines instead of 5 | 245; 238; 238 | 270; 233; 240 | No clear gain. The last two are means of three runs. |
| That, with the addresses in an array | 252, 226, 237 | 246, 228, 225 | 2%, for an array for each thread |
| That, with a second round of loads for displaced rows | 201, 215, 209, 206 | 222, 217, 216, 226 | Slower |
| That, with the closed timestamps loaded in advance | The same | 204, 206, 210, 213 | No gain |
| That, with each queue's first group loaded in advance; then with a writer that is 1 ms late | 240, 219, 230; 309, 281, 296 | 244, 233, 231; 306, 282, 299 | No gain |
| Keep the most read rows together, so that their page table entries stay cached | | | Not built. By calculation it saves 37 ns on this hypervisor only, and every other row needs a second lookup. |
| Smaller slots, or emptier tables | | | [Tried before](flat-tables.md). Two to five adjacent lines cost only 20 to 50 ns more than one. |

In one run of `medium.yaml` with `read_batch: 32`, twelve processes had the kept step and twelve did not. A read took **312 ns (304 to 317) instead of 323 (311 to 331)**.
In four runs of three processes on four busy cores, it went from 481, 444, 478 and 446 ns to 476, 423, 478 and 436.

**My wrong guess was that a tighter loop would nearly remove a batch's waiting.** In C, five lines of each of 32 new rows cost 37 to 58 ns a row, and 91 to 98 with 40 other instructions between the rows.
The tight loop in Java waits about 55 ns for each read, and the old one waited only about 70.

## Why a batch misses 100 ns

| Part of a read in a batch of 32, in one JVM | ns, about |
| --- | --- |
| Waiting for the slots, whose misses overlap | 55 |
| The proof, the probe and the copy; of that 20 for displaced rows and closed timestamps | 70 |
| The guards, and locating the slots | 35 |
| The application's `setKey`, array stores and getters | 35 |

A read of this mix has 1.2 rows. Even with all its rows in the cache, a single read takes 120 to 134 ns, of which the clock is 35. So the instructions alone use up the target. A batch of rows that keep their keys
needs no hashing, and took 78 to 134 ns for each row, without getters.

Real processes are slower, because their rows, views and table roots are cold too, and their figure includes the runner's bookkeeping. On four cores of a busy machine, `budget read` gave 549 ns
and `budget batch` 474, one run each; the median call of a batch took 9.0 us, or 280 ns for each read. There, the tick is 4.8 ms, and 13% of a batch searches the overlay. Other runs were disturbed by another program, and gave
633 and 666 ns, and 462 and 474 in a batch.

## The peer comparison's p99

Its threads call `get` about 46 times and sleep for 0.5 ms, so the p99 is a typical first call after a sleep, with an empty TLB. I profiled that driver with 3 members instead of 12, at 20,000 updates/s,
on the build with prefetches. Half of a reading thread's time is the driver's own cache misses, outside the timed call. Within `get`, 56% waits for the slot, 6% for the view and the table's root,
and 2% decodes the record. No part is specific to `get`, and nothing was changed. Without prefetches, its p50 was 0.46 us and its p99 1.4 us, in one run.

The target is 0.65 us. In one JVM, this pattern has a p99 of 1.2 us, and a bare `ConcurrentHashMap` [had 1.1 us](batch-reads.md#what-is-missed). The 3.1 us at the highest update rate, on a saturated machine, were not profiled.

## The runner

None of this is a gain of the product. Drawing and checking took 50 ns for each read at full size, which is [their target](generator-cost.md), and one core. Of that, drawing takes 32 and the floors' cache misses 15.
Two steps were tried in one run of six processes, and dropped:

| Step | Generator and checks, ns |
| --- | --- |
| None | 49 |
| Load the table of books in a loop of its own | 52 |
| That, and the floors off the heap in huge pages | 74 |

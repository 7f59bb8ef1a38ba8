# The owner's side of an update

## Problem

In `medium.yaml` each owner's one agent thread took 0.75 cores, which set the update p99. Past its capacity, an owner's copies went stale.
The aim was a budget of about 2.3 us for each update over all owner stages, no allocation, and no step longer than 300 us.
**The budget is missed by more than half:** these stages still take about 5.5 us, and a call allocates 107 bytes.

## Method

Three owners in one JVM on 4 shared vCPUs, untuned, encrypted, with `process_crash`, 30 partitions and 1M positions. One thread submits 70% marks, 20% fills
and 10% reservations, with Zipf 0.99 and a hot key. A stage's time is its share of async-profiler's samples times the agents' CPU time, in ns for each update,
summed over the three. Unless noted, the rate is 150,000/s and the tick 1 ms, and old and new ran alternately.

The machine was busy with other work. Equal builds differ by 10%, so **no step shows in the agents' total**, and each is judged by its own stage.
Starting the profiler stalls the JVM for 300 ms, which first looked like the tail of the real scenario. These runs therefore say nothing about latency.

The same update costs the agents 17 us at 100,000/s with a tick of 0.5 ms, and 7 to 9 us at saturation. After a sleep, everything is cold: a `stat` takes 5 us.

## What shipped

| Change | Measure | Old | New |
| --- | --- | --- | --- |
| A backup applies one partition's entries in batches of 28 KB, or after 50 ms | Backup apply | 1,904; 1,988; 2,102 | 1,643; 1,549; 1,629 |
| The sweeper caches the expired versions until the next `MAINTENANCE` entry | Sweep | 561; 610; 623 | 31; 39; 31 |
| Both | Agents' total | 13,526; 13,456; 14,340 | 13,557; 13,748; 13,173 |
| Handles of 16 bytes, linked by index; 8 predicted rows instead of 4 | Bytes allocated | 338; 371; 337 | 109; 127; 108 |
| | Processors | 2,268; 2,137; 1,958 | 1,947; 1,971; 1,912 |
| | Prefetching | 462; 414; 438 | 476; 483; 499 |
| One clock read for each call, which also gives the partition time | Admission | 315; 314; 312 | 233; 221; 265 |
| Both | Agents' total | 13,605; 12,985; 12,292 | 12,907; 12,899; 13,240 |
| [Packed entries](packed-entries.md) | Bytes on disk | 690 | 345 |

Between ticks, `ReplicationCycle` visits only the partitions that have received a message or await a save. That serves the
event-driven agent, and was not measured alone.

**Backups.** `DiskHealth` used to call `Replica.getState`, which applied each backup's entries alone and before the acknowledgement. An earlier attempt
(`58028638`) only removed that call, and the stage grew from 14.7% to 18.2% of the agent's samples. Its batches held one tick of all partitions, so each
partition's tables and completion records were still cold. A batch of one partition keeps them in the cache, and writes a book's totals once.
The price is that a promotion or a checkpoint first applies up to 112 KB, and that a backup's row memory is counted up to 50 ms late.

**The sweep** read the expiry marks of every table after every 43 writes. `5b0ced67` skipped it with a flag for "no expired row is left".
A cache of the marks needs no such reasoning, and nothing from the store.

**Handles.** A kept handle must throw, and a [ring cannot ensure that](../bugs/bug-015-retained-row.md), so each call still needs new objects: three, and one for
each row. They now hold one reference each. Handles that carry a call number would let the JIT compiler remove them, but only where a whole processor
is inlined, and they need 24 or 32 bytes otherwise; that was not built. Zero needs a proof from the processor's bytecode that no handle escapes.

## Overload

A duty cycle served requests for a whole tick, and then sent a frame whose closed timestamp dated from the cycle's start. It now serves a slice, and the
next cycle follows at once. 500,000 updates/s were offered, with a fixed release delay, so that late frames show as stale reads.

| Tick; release delay | Slice | k updates/s | Reads proven fresh, % |
| --- | --- | --- | --- |
| 0.48; 2 ms | One tick | 363; 364; 306 | 45; 33; 26 |
| | **0.25 ms** | 329; 339; 320 | 87; 76; 56 |
| 4.8; 8 ms | One tick | 374; 333; 391 | 9; 23; 10 |
| | 0.25 ms | 293 | 93 |
| | **0.6 ms** | 363; 323 | 84; 80 |
| | 1.2 ms | 385 | 59 |

The slice is an eighth of the tick, and at least 0.25 ms. It costs about 5% of the peak rate. A tick counts as an overrun only if the queue was never
empty since the last one; otherwise a long tick's ordinary batch would look like saturation.

With real processes, three on 4 shared vCPUs, 700,000 updates/s and 200,000 reads/s were offered for 15 s. At `c1d0b9ca`, 221,000 updates/s applied and 86.6% of reads
were local; at `3f4b9cab`, 249,000 and 89.3%. That is one run each, with other changes between them. The rate held, but the cores were saturated,
and the backlog had not drained 5 s after the load fell.

More threads in one owner were not built, because `owners_per_host` already spreads a host's partitions over its processes. In `medium-peak.yaml` on
32 vCPUs at `47f1a00b`, three owners on each host gave 562, 631 and 539 k updates/s against 439, 538 and 340, but 53 to 60% local reads against 86 to 92%.
The machine was saturated, so the default stays 1.

## Long steps

Thread CPU time of each step, over 50 s at 120,000/s with a tick of 0.48 ms, before the slices. One run.

| Step | Calls | Over 300 us | Over 1 ms | Longest, ms |
| --- | --- | --- | --- | --- |
| Serving requests | 1,250,000 | 1,430 | 0 | 0.9 |
| Receiving, with the copy's apply | 2,182,000 | 1,973 | 40 | 3.3 |
| Backup batches | 319,000 | 223 | 4 | 2.2 |
| Checkpoints | 319,000 | 219 | 33 | 3.1 |
| Replicating; committing | 1,251,000 | 5; 5 | 3; 1 | 1.6 |
| Growing a table's segment | 30,800 | 1 | 1 | 2.0 |
| Sweeps; trimming; clock records | 640,000 | 0 | 0 | 0.2 |

Requests now have their slice. A background step applied as many batches as had arrived; it now applies one, unless a replica is four behind.
Checkpoint steps over 1 ms remain, and their cause was not traced. By reading, the agent's check of the segment's path shared a monitor with the log writer,
which can be preempted inside it; each now has buffers of its own. The longest stall was a young collection of 30 ms, and 2 s of slowness followed it.

## No gain

| Attempt | Result |
| --- | --- |
| The primary overwrites the row that it has just read, without a search (`42097423`, removed in `fdd8560e`) | Primary apply 743, 742 and 795 against 809, 758 and 774; backups were worse. The second search only touches cached lines. |
| Execution log pages of constant length, so that no replica reallocates a block | Backup apply 1,633, 1,676 and 1,778 against 1,618, 1,695 and 1,734. |
| A second round of prefetching, for long probes, blocks and segment headers | Serving a request 2,839 and 2,861 against 2,857 and 2,844; a backup's entry 718 and 732 against 714 and 714. |

The last row switched variants every 67 ms within one run, and timed the stages directly. That repeats within 1% on the same noisy machine, and is the
method that all small steps should have had. The last two attempts were a few lines each in a test build, and are not committed.

## What is left

At full size (`medium.yaml`, tick 1 ms, 3.5 cores of owners), in ns for each update:

| Backup apply | Transport | Processors | Replication | Primary apply | Frames | Admission | Prefetching | Disk log | Results | Checkpoints | Sweep |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,556 | 1,483 | 1,243 | 785 | 710 | 363 | 358 | 293 | 278 | 167 | 159 | 24 |

The profile is flat: no method of these stages has over 2.5%. An update reads 3.7 rows and writes 2.4, on three replicas. The next candidates, by estimate:

- Completion records take 5%. They could stay in the log tail, and be copied only when a segment is evicted.
- A backup could wait for a second of entries and write only each row's last version: 10 to 17%, for a slower promotion.
- The `stat` before each save takes 1 to 2%. It must follow the update that it vouches for, so [a timer cannot replace it](../bugs/bug-150-acknowledged-without-directory.md).

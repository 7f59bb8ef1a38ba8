# Batch reads, row handles, and a read's cost outside the store

## Problem

A local read cost 640 ns under the firm's load, and application threads took 15 of 27 cores. The targets are 280 ns, and 100 ns in a batch of 32.
This entry covers the API, the guards and the clock. The table layout and the stages of a batch belong to the store.

## Method

The machine's other tenants change a figure by a factor of two within seconds, so alternating runs showed nothing: 109 to 177 ns for
the same code. Old and new therefore ran **at the same time, with their measured threads on one core**. Differences then repeat to within a few
nanoseconds, but the absolute figures are inflated by the shared caches. All are thread CPU ns, in three runs.

## Steps

| Step | Workload | Before | After | Result |
| --- | --- | --- | --- | --- |
| No atomic operation for a row's owner | 1,000 rows; `setKey`, `tryRead`, four getters | 135, 223, 151 | 126, 216, 147 | Kept |
| A numeric getter checks the owner once, after its load | The runner's reads of 2M rows, in all | 841, 648, 835 | 816, 640, 825 | Kept |
| `get` reuses a buffer of its thread | 1,000 rows; a growing heap | 433, 626, 300; 384 bytes | 185, 256, 195; 64 bytes | Kept |
| The `timespec` in native memory | The clock alone; best of 300, one run | 38.4 | 39.3 | Not shipped; commit `3600c4df` |
| One `ThreadLocal` lookup, and a segment that is created in the call | The same | 38.4 | 34.7 | Not built: it allocates until C2 compiles it |

- **Guard.** The owner records used parts in a field of its own, which the next writer folds into the pending parts. A late store then erases
  nothing. Other threads keep the atomic operation that [bug 16](../bugs/bug-016-shared-value-guard.md) needs. A former owner becomes the owner
  again once it has overwritten every part, so one `readAsync` no longer slows a row for good.
- **Getter.** Only a thread's own write makes it the owner, so one that is the owner after its load was the owner before it.
- **Clock.** The guess that the foreign call or the `ThreadLocal` is the cost was wrong. `System.nanoTime` alone takes 28 ns here.
- **`get`.** A `ThreadLocal` would keep the class loader, and a striped pool needs an atomic operation. The schema instead keeps 64 buffers, indexed
  by thread id. A buffer serves only its creator; a colliding thread replaces it, which costs what every call did before. It is also replaced
  after 1,024 uses, because the collector packs the buffers of different threads into one cache line. That effect was not measured.

## The API

- `tryReadBatch` takes parallel arrays and keeps its state in the rows, so it needs no new object and no new guard. The rows of a batch are
  concurrent reads, which leaves the store free to order them.
- A `RowHandle` is a row with a fixed routing key and key. **It is no faster than a kept `Row`.** The prototype gained 48 to 101 ns by skipping a directory
  and tags, which the flat tables no longer have; a cached slot showed no clear gain (commit `12fb8f7a`, removed by `fe38b71d`). The handle's use is that its key cannot be paired with the wrong routing key.
  [A later design](direct-reads.md) does gain, for any row that keeps its key.

## What is missed

In one process with 2M rows and no updates, on the busy machine, the runner's read took 250 to 444 ns in batches of 32, and 384 to 748 ns singly.
In a batch, the overlapped misses are only 14% of the runner's whole time. The rest is a flat profile of instructions: the lookup 28%, the proof
and the batch's loops 13%, guards and getters 10%, and the runner about 30%.

**The peer comparison's read p99** should be half of Coherence's 1.3 us. Its readers sleep after 40 reads, so the p99 is the first read after a wake-up, on
cold caches. The same pattern in one JVM with 2M rows, one run, in ns:

| Call | p50 | p99 | Median of the first read |
| --- | --- | --- | --- |
| None | 30 | 200 | 120 |
| `ConcurrentHashMap.get` | 490 | 1,132 | 661 |
| `get`, before | 781 | 2,273 | 1,492 |
| `get`, with these steps and the flat tables | 541 | 1,662 | 1,312 |
| `tryRead`, with them | 511 | 1,262 | 971 |

The steps of this entry alone took the p99 of `get` from 2,504 and 2,664 to 2,363 and 2,394. The target is below a bare hash map here.
A cold read pays for each dependent line of code and data, so it needs fewer objects between a `Table` and its bytes, of which there are seven.

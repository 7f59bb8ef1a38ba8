# Batch reads, cheaper guards and a cheaper clock

**State.** Written and partly tested, but not on main. It has not run in the simulator, and `read_batch` has not run in a scenario.

## Problem

A local read costs about 625 ns under the firm's updates. The targets are 280 ns, and 100 ns in a batch of 32.
In 1,141 timer samples of `budget-read.yaml`, the home slot took 30%, tags and key comparisons 12%, the directory 10%, and undo
headers 8%. No line of the guards or the clock reached 1%. Huge pages are not the cause: without JVM flags, a member with 2M rows had 596 MiB of them.

## Method

One JVM with one member, 2M rows of 48 bytes, Zipf 0.99, a tick of 4.8 ms, a release delay of 25 ms, and 343,000 to 356,000 puts/s.
A read is `setKey`, the call and three checked getters. Times are thread CPU ns per read, in three alternating runs of 3 s on 4 cores of
a shared machine. Each row includes the changes above it.

| Change | ns per read |
| --- | --- |
| None | 422/376/488 |
| No atomic operation for a row's owner; ownership returns after `readAsync` | 519/389/354 |
| The `timespec` in native memory | 481/342/347 |
| Single reads in the build with batches | 361/376/381 |
| Batches of 32, in the same three processes | 259/318/342 |

The noise exceeds the first two changes, so these runs show no gain for either. They make no `readAsync` call.

## Options

- **Guard.** The owner records used parts in a field of its own, which the next writer folds into the pending parts. A late store then erases
  nothing. Other threads keep the atomic operation that [bug 16](../bugs/bug-016-shared-value-guard.md) needs.
- **Clock.** In a loop, the heap `timespec` took 38 to 45 ns, a native one in a `ThreadLocal` 32 to 33, and a constant address 29 to 31. The last two
  omit the comparison that detects a suspension. The guess that the `ThreadLocal` is the cost was wrong: it is about 2 ns when cached.
- **Batch.** Each stage runs for up to 64 rows before the next: directory entry, tags, matching slot, undo records. The ordinary proof follows
  for each routing key. Views are numbered, and one that was installed after the clock reading causes another reading (I9).
  The API takes parallel arrays and keeps its state in the rows, so it needs no new guard.

## What failed, and what comes next

Batches gained only 10 to 28%. In their profile, 19% was the single read's speculative load of three cache lines, which missed again;
17% was the tags with the home slot, and 14% the versions. The speculative load is now skipped for a prefetched row; that is not measured.
Next: measure that, try the tags without the home slot, and shorten the path from the view to the segment. Row handles were not started.

# Layout of the row store

[flat-tables.md](flat-tables.md) has since removed the tags, and [overlay.md](overlay.md) most undo chains.

## Problem

Every process holds all 2M rows, applies every update, and reads with Zipf 0.99 keys. A copy may
take 2x its keys and values plus 32 bytes per key: 160 bytes for a 16-byte key and a 48-byte value.
Readers take no lock and may pause anywhere. Growth must not stall the thread that keeps copies
fresh.

All timings were measured on a loaded machine (a 32-core AMD EPYC VM, load average 1 to 70), and are
only indicative. The same build varied by 2x between runs.

## Roofline

The copy is 7 times the L3 cache, so most reads go to DRAM. One dependent miss costs about 170 to
300 ns in this VM. The lower bound of a read is therefore one miss, and that of a batch of writes is
the rate of overlapped misses: about 40 ns per row in the prototype below.

## Options

A C prototype with fixed 96-byte rows and no concurrency control; two runs each, huge pages. Read
times include about 30 ns for the timer.

| layout | load | bytes per key | read mean, ns | read p99, ns | batched write, ns |
| --- | --- | --- | --- | --- | --- |
| 8-byte index entries that point to rows | 0.5 | 112 | 284, 296 | 730, 780 | 36, 38 |
| rows inline, linear probing | 0.44 | 218 | 219, 179 | 750, 690 | 37, 33 |
| same | 0.6 | 160 | 216, 198 | 790, 740 | 40, 39 |
| same | 0.8 | 120 | 246, 237 | 820, 810 | 57, 45 |
| rows inline, one-byte tags, home slot prefetched | 0.6 | 162 | 182, 199 | 540, 560 | 38, 42 |
| same | 0.8 | 121 | 179, 230 | 580, 640 | 44, 52 |

With small pages, the first layout took 329 and 369 ns, and the third 313 and 363 ns.

The index is the simplest, but has two dependent misses. Inline rows without tags have the same p99,
because long probe sequences cross many cache lines. Tags keep one miss at a high load, so that
layout was built.

A table that doubles swings down to a load of 0.44, which breaks the memory limit. So the table is
split into segments of at most about 64 KiB (extendible hashing), and a segment is copied into one
that is 1.3 times as large. Each row is copied about four times in total. Each segment chooses its
slot length from the rows that it holds, and a longer key or value goes to a separate block.
Segments of every length need an allocator that coalesces; `malloc` would do, except that it may
unmap memory under a paused reader.

## Each change by itself

Java, 2M keys. Variants ran in one JVM, alternating every 30 ms or so; the table has the range of
the change in the median over three runs. Separate JMH runs were too noisy to rank them.

| change | read | apply | apply with prefetch | kept |
| --- | --- | --- | --- | --- |
| Load the home slot while the tags load | -18 to -23% | -19 to -22% | +11 to +16% | yes, but not after a prefetch |
| Load three lines there, not two | -2 to -4% | -3 to +1% | -1 to +5% | yes |
| `prefetch` 64 records, then apply them (compared with plain apply) | | | -13 to -54% | yes |
| Defer the directory load to the prefetch loops | | | +3 to +6% | no |
| Word loop instead of `copyMemory` up to 64 bytes | | -1 to -3% | -4 to -8% | yes |
| Segments of 16 KiB | +11 to +20% | +9 to +18% | +6 to +15% | no |
| Segments of 256 KiB | -2 to -5% | 0 to -6% | -2 to -6% | no: 4x the stall |
| Tags in a separate, denser region | 0% | -2 to +1% | 0 to -1% | no |
| Load of 0.5 to 0.63 | 0 to +5% | -2 to +5% | -2 to -7% | no |
| No undo record (to find its cost) | | -11 to -12% | -6 to -9% | no |
| A second, specialized `apply` for long keys and an unchanged length | | -10 to -11% | -7 to -10% | no: it repeats the write protocol |

## Result

| measure | value |
| --- | --- |
| Read, each dependent on the last | 183 to 215 ns (prototype: 179 to 230) |
| Read, 5,000 keys, all in cache | 66 to 74 ns |
| Apply | 214 to 248 ns |
| Apply with prefetch | 136 to 155 ns, of which about 14 are the benchmark's encoding |
| Bytes per key, 48-byte values: allocated / with free gaps / worst during growth | 115 / 128 / 136 at 2M keys; 117 / 129 / 135 at 20M |
| The same, 8-byte values, 10M rows in one table (limit 80) | 64 / 72 / 74 |
| Insert during growth: mean | 0.6 us at 2M keys, 0.8 us at 20M |
| The same: p99.9, p99.99 | 34 to 47 us, 69 to 88 us |
| Inserts over 100 us | 109 of 2M, 281 of 10M, 404 of 20M; the longest 0.9 to 8.6 ms |
| Create, write and close a compact pool | 40 us |

Reads are at the prototype's limit. Prefetched writes are three times slower than the prototype,
which had no decoding, table lookup, undo record or sequence lock. The profile is flat, and a
prefetched write takes 90 ns even with all rows in cache, so the remaining cost is instructions. The
batch interface that replaced `prefetch` is in [apply-path.md](apply-path.md).

The stalls over 100 us were not separated from preemption by other processes. The first store to a
huge page took 0.11 to 0.16 ms if the host had backed the memory before, and 1.4 to 8.4 ms if not,
so a background thread populates pages ahead of the allocator.

By calculation, the memory limit is exceeded by very small rows: an empty value, or a string key
whose length plus that of the value is under about 35 bytes. A slot has 24 bytes of metadata, and a
string key adds its 8-byte hash.

## Wrong guesses and bugs

- An acquire load whose result is unused was meant to act as a prefetch. C2 removes it: the variant
  without it had the same timing. The loaded word is now stored in the caller's `RowData`.
- Two writes with one release time seemed to need no undo record. They get one anyway, because it
  lets a reader pass a writer that is paused in the slot. The chain skips such records instead.
- Removing a tombstone makes a paused reader see "never existed" for a row that was present at its
  read time. A copy therefore records its newest purged delete, and has no answer before it.
- One segment per `purgeTombstones` call cannot keep up with a high rate of deletes if calls are
  rare. Deletes now continue the purge.
- **Found by the stress test** with 6 readers: a scan returned a row twice. A split published its
  lower half first, so a scan could finish that half and then list the old segment. The upper half
  is now published first.

## Do the tests detect a missing check?

Each check was removed in turn, with the default test sizes.

| check removed | `CopyRowsTest` failures of 22 | `CopyRowsStressTest` failures of 4 |
| --- | --- | --- |
| Structure version | 0 | 2 |
| Slot header unchanged | 0 | 4 |
| Undo record intact | 17 | 3 |
| Purged delete visible | 16 | 4 |
| Copy not closed | 1 | 4 |

The five jcstress tests passed with 0.5 to 0.8 million samples each, on x86-64. The fences are
written for AArch64 too, but nothing has run there.

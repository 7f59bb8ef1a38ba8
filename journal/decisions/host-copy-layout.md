# The layout of a host's shared copy

This entry was written for commit 87df54d, and its figures are that commit's. The layout ships since `fa173e3e`, with these differences:

- The index by routing key, packed rows and skip entries were left out. The [overlay](overlay.md) replaces the skip entries.
- Tables whose buckets are taken are in an array with linear probing, not in a chain: with 4,000 tables, a chain would have cost a read up to 250 dependent loads.
- Segments have [no tags](flat-tables.md), so the import inserts each row into the new segment instead of copying it to the same slot. It also copies the overlay.

## Problem

The row store of [store-layout.md](store-layout.md) used offsets and seqlocks, but its roots were Java objects: the tables of a partition, their
directories and structure versions, and the purge marks. Another process could not read it. A shared copy also has to survive a writer that stops anywhere,
growth that readers have not mapped, and a full `/dev/shm`. Its successor has to rebuild 2M rows in about 100 ms.

Times are from a 32-core AMD EPYC VM with Linux 7.3. Those marked "loaded" were taken beside other work, and are only indicative.

## Roots

A partition's root has 16 buckets of one cache line, each with a table's directory and structure version. More tables are chained. Nothing in it ever moves,
so it needs no version of its own. A root's memory is only reused as another root, and its handle has a generation: in the general pool, a row's value could
imitate the word that proves a handle open. The replicas use the same tables with a separate root each, so there is one implementation.

## Growth

The file is mapped over an anonymous reservation, in allocated extents only. The writer publishes its used length in steps of 2 MiB, and a read compares it
afterwards with the length that was mapped before. The reading thread maps new extents itself, because the agent of a process without a role sleeps for 20 to 40 ms.
It takes the length from the file's allocated blocks, not from the header, so a corrupt header cannot make it map a hole.

CPU time for 256 MiB of tmpfs with `shmem_enabled=never`, in a C probe (second run, loaded):

| Allocation of each 2 MiB | Writer, ms | A reader's first touch, ms | Release, ms |
| --- | --- | --- | --- |
| `fallocate`, small pages | 185 | 33 | 97 |
| `fallocate`, then `MADV_COLLAPSE` | 225 | 1.4 | 2.5 |
| **`fallocate` of one page, `MADV_COLLAPSE`, `fallocate` of the rest** | 28 | 1.3 | 2.3 |

The collapse fills holes itself, so it need not allocate, zero and copy 512 small pages. It runs in a scratch mapping, where no racing load can meet the holes.
Readers were expected to need their own collapse, and a thread for it. They do not: the kernel maps a huge page of the file as one on the first fault.
Without huge pages, the release would stop an agent for as long as a failover takes, so a background thread unmaps all but the first 32 MiB.

## The successor's import

| Option | Result |
| --- | --- |
| Scan the newest rows and insert them | Not built. Inserts take 0.6 us, so 1.2 s for 2M rows. |
| Copy the whole mapping | Not built. It would inherit the allocator's free lists from a writer that died while changing them. |
| **Copy each segment into the same slots, under the row's seqlock** | See the results. All copies of a host therefore have one hash seed. |

The import keeps release times, tombstones and the purge mark, and gives each row a link that is already overwritten. A read that needs an older version then has
no answer, so the new copy is right as soon as the stream is replayed. Replaying an older version over a newer one needs no special case.

The tags of a segment are copied and then compared again. Otherwise a group could be copied with an empty tag, and the next one with a row that has overflowed
from it: no search would find that row, and the replay would insert it twice.

## The index by routing key

| Option | Why not |
| --- | --- |
| Put the routing key in the top bits of the hash | One large book beside many small ones needs a directory of 2^24 entries |
| A table for each routing key | One more dependent miss in every read |
| Link a routing key's slots | Slots move when a segment is rebuilt, and each would grow by 16 bytes |
| A byte of the routing key's hash beside each tag | 100 times less memory to scan, but still proportional to the partition |
| **A B+ tree of 8-byte entries** | Built. The others were only estimated. |

An entry is a hash of the routing key and a 40-bit fingerprint, from which the row's hash is now derived. It has no address, so updates and rebuilds never touch the tree.
Leaves are unsorted and inner nodes are copied, so every change is one store. A successor builds the tree after the import, one segment in each duty cycle: a fuzzy copy
of it would not match the fuzzy rows.

With 100 rows for each routing key and 48-byte values, a row takes 130 allocated bytes instead of 115. Nodes from the general allocator settled in the gaps of freed
segments: the footprint of 8-byte values was 102 bytes per row, and is 91 with slabs.

## The read path

The compiled read has about 700 instructions and a flat profile. With all rows in the cache, the kernel's clock takes 21% of `tryRead`. With 200,000 rows, a third
of the time is the wait for the slot (loaded).

| Change | Evidence |
| --- | --- |
| A row's first writer gets its ownership back after `readAsync` | That path costs 87 to 90 ns against 70, see [shared-objects.md](shared-objects.md) |
| The preemption point is a class, not an interface | An interface call was expected to vanish. It kept a class check at five places, 3% of the samples. |
| The clock's `timespec` is in a slot chosen by thread id | The thread-local lookup and the segment's checks were 55 instructions, 4% of the samples. Removed again, because it needs a second path and showed no gain; commit `609e49fb` has it. |
| The bound of a copy switch is skipped once it is 2 ms old | 30 instructions, 2% |
| One multiplication selects the table's bucket | 10 instructions fewer before the first dependent load |
| `get` creates its row as owned, and without an `UnsafeBuffer` | One compare-and-set and two objects fewer |
| One map of tables for the pool, and table numbers in deferred writes | The lookup was 15% of a copy's apply time |

## Results

Three alternating runs on an idle machine, in ns. "Untuned" is the shared layout without the changes of the last table; it always ran after "tuned". The two API calls
read 200,000 rows in a cluster of three members, with 1.6 s of warm-up and 1.2 s of measurement. The other rows have 2M keys.

| | `1d28820` | Shared, untuned | Shared, tuned |
| --- | --- | --- | --- |
| `tryRead` | 155, 163, 218 | 149, 160, 160 | 157, 169, 182 |
| `get` | 247, 325, 332 | 233, 255, 279 | 293, 317, 335 |
| `CopyRowsBenchmark.read` | 133, 158, 159 | | 136, 149, 159 |
| `CopyRowsBenchmark.applyInWriteBatch`, per row | 111, 112, 117 | 107, 109, 122 | 120, 126, 157 |
| `ApplyBenchmark`, copy, per update of 1.9 rows | 217, 224, 224 | 278, 281, 323 | 273, 274, 275 |
| `ApplyBenchmark`, read | 289, 302, 304 | 286, 291, 323 | 265, 275, 283 |

A read through a shared mapping costs what a private one did. **The tuning shows no gain in the API calls, and the rooflines of 90 ns for a read and 20 to 45 ns for an
applied row are missed.** `get` was even slower when tuned. It was the first benchmark of a run in both slow columns, so page faults of a new heap may be the cause; that was not checked.
The returned ownership is in none of these figures. An applied update costs 22% more than before, now once for each host. That includes the index entries of
inserts and the control words of each frame, which were not timed apart.

`TakeoverBenchmark 2000000 3`, three runs:

| Step | First round of a JVM | Later rounds |
| --- | --- | --- |
| Create the mapping | 11 to 13 ms | 3 to 6 ms |
| Import 2M rows, 288 MB | 109 to 138 ms | 44 to 67 ms |
| Its longest step of 256 KiB | 7 to 11 ms | 0.1 to 6 ms |
| Build the index, in 4,251 steps | 170 to 188 ms | 152 to 161 ms |
| Scan 100 of a partition's 15,600 rows, without the index | 184 to 192 us | 160 to 199 us |
| The same with it | 64 to 81 us | 42 to 56 us |

In a VM whose memory the hypervisor has yet to back, the first import took 1.1 s (loaded). An indexed scan takes 0.5 us per row, because its cache misses do not overlap yet.

## Wrong guesses and bugs

- **Found by jcstress:** a reader gave up after 8 attempts while the writer kept adding 4 KiB extents, in 25 of 221,623 samples. It now continues while each
  attempt maps more.
- An import that outran the populator waited up to 242 ms for its monitor, which is not fair, in a VM whose memory was not yet backed (loaded). The lock is now fair, and the
  import returns to the duty cycle until its pages are ready.
- Creating a mapping allocated the undo ring on the agent thread: 127 ms in that VM. The ring is now allocated when its pages are ready, or by the first write that needs it.

## Do the tests detect a missing check?

Each check was removed in turn from the store's 170 tests. The last four were at first detected by none, and each got a test.

| Check removed | Failures |
| --- | --- |
| Used length within the mapped length | 6 |
| The used length is loaded after the read, not before | 1 |
| Root still open after the read | 6 |
| Import: structure version | 4 |
| Import: row's seqlock | 1 |
| Import: purge mark | 11 |
| Import: tags unchanged | 1 |
| Import: an empty tag exists | 1 |
| Index version | 1 |
| No entry for a row that the index build has yet to reach | 1 |

On a tmpfs of 64 MiB creation fails, and on one of 200 MiB growth does, each with an exception and no file left behind. Nothing has run on AArch64, or on a kernel without `MADV_COLLAPSE`.

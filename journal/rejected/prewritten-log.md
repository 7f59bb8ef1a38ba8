**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# The pre-written log and snapshot files

## Problem

`fsync` became the default, so a sync is on every update's path. The log grew its files, the agent saw a finished sync only at its
next tick, and checkpoints went through the same writer and the same syncs. With 6 members at 29 MB/s on one disk, an entry took
1.2 ms to be saved at p50, and 28 ms at p99.9.

## Measurements

`StorageBenchmark` in `FSYNC` mode on a quiet 32-core EPYC VM, with ext4 (no journal) on a virtual disk that writes about 1.5 GB/s.
Append to saved in µs, as the range of three alternating runs. "Before" is the growing log with only the wake-up added, so the table
does not include the gain from that. A bare C loop of `pwrite` and `fdatasync` took 128 to 138 µs at p50 in the same runs.

| Load | Variant | p50 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| 1 member, one entry at a time, 1 s | Before | 193 to 305 | 278 to 639 | 659 to 2,656 |
| | **Now** | 169 to 195 | 455 to 497 | 1,385 to 1,678 |
| | Now, without pre-writing | 195 to 279 | 312 to 378 | 691 to 1,940 |
| | Now, with `fstat` after each sync | 200 to 283 | 315 to 534 | 694 to 1,996 |
| 3 members, the same | Before | 341 to 423 | 585 to 748 | 1,159 to 2,580 |
| | **Now** | 289 to 316 | 584 to 745 | 1,790 to 2,116 |
| 6 members at 29 MB/s, 1M keys each, 22 s | Before | 1,147 to 1,444 | 2,269 to 3,176 | 26,575 to 28,852 |
| | **Now** | 679 to 752 | 1,885 to 2,202 | 3,140 to 3,242 |
| The same with 100,000 keys, 3 s | Now | 699 to 802 | 2,191 to 2,564 | 2,843 to 3,131 |
| | Now, without pre-writing | 1,190 to 1,263 | 2,024 to 2,247 | 3,080 to 3,369 |
| 12 members at 81 MB/s, 7 s | Before (two runs; the benchmark failed in the third) | 3,131 to 3,731 | 7,967 to 21,414 | 246,284 to 334,234 |
| | **Now** | 2,339 to 2,822 | 7,574 to 10,879 | 17,318 to 22,430 |

The rates include the record headers. The last load is about what 3 million updates/s write.

- Pre-writing lowers p50 by 40% under load, and **raises p99 while it runs**: a sync that meets one of its blocks waits for it. The
  short runs are all in that phase. It ends when the log reaches its full length and recycles. Smaller blocks were not measured.
- The old p99.9 was not traced. Its likely causes are the creation of segments on the commit path, and the deletion of 512 MiB at once.

## `stat` after a sync made the next sync slower

The writer checks the file's path after each sync. Since Linux 6.13, reading a file's times makes the next write store a
fine-grained time, which dirties the inode, and ext4 without a journal then writes the inode in `fdatasync`. Requests per sync of
200 bytes, from `/sys/block/vda/stat`, with the flush:

| | Requests | KiB |
| --- | --- | --- |
| Growing file | 3.0 | 8.2 |
| Pre-written | 2.0 | 4.3 |
| Pre-written, then `stat` | 3.0 | 8.2 |
| **Pre-written, then `statx` for the inode number and the length only** | 2.1 | 4.4 |

So pre-writing alone would have saved no request. The size of the pre-writing calls (4 KiB to 1 MiB) changed nothing on this kernel.

## Segments

| Question | Options | Choice |
| --- | --- | --- |
| What does a small cluster pay? | 48 MiB of zeros per member; lengths in a header or the manifest | Lengths double from 64 KiB, as a function of the position, so naming stays stateless. |
| What if no segment is ready? | Wait for the allocator | The writer extends the file itself. Pre-writing is never needed for correctness, and stops above 40 MB/s, where it would double the bytes on a disk that is already the limit. |
| A load drops in a segment that was not pre-written | Wait for the next segment, 16 MiB later | The allocator also extends the current one. A lock covers only writes that extend a file, a page at a time. |
| Earlier records in a recycled segment | A segment header with a sequence number; zeroing again | Nothing: the checksum already includes the position. |
| Records behind a torn end, which have the right position | Zero them; a start number in the checksum | The start still truncates the log, and the allocator fills it again. |
| Set-aside segments are hard links | Remember them | A file with a second link is deleted, not reused. That also protects a backup by `cp -al`. |

A torn end is told from damage as before, by the ring, the manifest's synced position and the valid records behind it. The file's
length never took part in that.

## Snapshots

A CHECKPOINT record in the log names the file, with its length and checksum. That keeps the one order of the log, which separate
files would otherwise need a protocol for: the record is the single synced step that replaces a replica, and the file is free of
node ids and positions, so another member can load it as it is. A file that the log does not name has no effect.

- **Snapshots of at most 4 KiB stay in the log.** A new cluster would otherwise sync one file per replica before its first update.
- **An unchanged replica gets only a new record.** A changed one is written once per 4 times the replicas' length of log.
- **In `PROCESS_CRASH` mode the syncer syncs the file,** before the manifest that covers its record. Syncing first would make compaction
  wait for a disk that this mode lets fall behind. A start therefore verifies a file before loading it, and falls back on the previous one.
- **The manifest holds each partition's oldest usable checkpoint.** Otherwise deleting a discarded replica's file on a full disk, where
  its DISCARD record cannot be written, would look like damage.

## Room in the formats

The entry lost its release time, which was 0 on the wire and on disk: 31 bytes of header instead of 39.

| Later need | How it fits without a migration |
| --- | --- |
| Wall-clock time, calls to other partitions, writes under several routing keys | Sections between the result and the writes, behind a flag in the kind byte |
| Entries without a caller | Caller id 0, and a new kind |
| Truncation | A new record type; the header has the partition, the generation and the index |
| Catch-up from disk | A record has its partition and last index, and each entry its epoch |
| Keeping a snapshot until it is usable | Delay its CHECKPOINT record |

None of these is implemented. Variable-length fields could save about 10 more bytes per entry, at a cost in every decoder; they were not tried.

## Migration

The old log is read by the same scan and loader, with a `LogFormat` that selects the version, the checksum and the segment names, so
its damage is judged as before. Only the conversion of entries and the writing of the new directory are extra code. Loading the
result again doubles the time of that one start, but the old log is deleted only after the new files have been read.

## What the tests found

Each of these mechanisms was removed in turn, and a test failed: the position in the checksum; the directory sync after a segment is
renamed; the snapshot's sync by the writer, and by the syncer; the directory sync after a snapshot; the oldest usable checkpoint in
the manifest; the sync of a migrated snapshot; raising the version first. Three more failed no test, and each now has its own: the
link count, syncing a killed process's snapshots at the start, and the truncation at the start.

The first version recycled nothing on a disk of unknown size, because adding the spare segments to its free space overflowed. Only
the assertion that `takesNoEarlierRecordOfRecycledSegment` really meets recycled segments showed that.

The simulated disk runs each background step as a whole, so `AllocatorRaceTest` interleaves the allocator and the writer between
their file operations. Its tests reproduce two defects that reading the code found:

- **The position in the checksum does not cover an undone rename.** In `PROCESS_CRASH` mode the writer may fill a renamed segment
  before the directory is synced. A power loss can restore the old name and keep the new records. The file was then recycled to the same
  position, and the lost entries reappeared behind new ones: a replica that closed at index 677 opened at 700. A start after such a
  power loss now deletes the spare segments. Syncing the directory in the writer would make it wait for the disk in this mode.
- **Pre-writing refilled a segment that was truncated during a block,** so the member went on acknowledging updates behind a gap. The
  allocator now checks the length before each page.

# The disk log

All timings were measured on a loaded machine: a 32-core EPYC VM, ext4 without a journal, a virtual disk that writes
299 MB/s (`dd conv=fsync`). They are indicative.

## Problem

An entry must survive a process kill before it is acknowledged, in the duty cycle that appended it. The same thread
publishes a freshness heartbeat every 250 µs, so a 1 ms wait makes readers on every host refuse.

## How the agent thread hands over bytes

A C program: 6 processes, 8 KiB every 250 µs each (33 MB/s), 32 MiB segments created ahead by another thread,
`fdatasync` every 100 ms, old segments unmapped and deleted. 192,000 appends per run; three runs, alternating; in µs.

| Option | p50 | p99 | p99.9 | max | appends over 250 µs |
| --- | --- | --- | --- | --- | --- |
| `pwrite` | 10.6 to 11.1 | 37 to 80 | 105 to 141 | 3,590 to 4,361 | 52, 9, 47 |
| Shared mapping of a preallocated segment | 1.2 to 1.4 | 64 to 85 | 578 to 651 | 8,966 to 49,790 | 291, 227, 241 |
| The same, prefaulted with `MADV_POPULATE_WRITE` | 8.9 to 9.3 | 86 to 142 | 1,142 to 1,182 | 4,079 to 17,432 | 1,067, 1,208, 1,049 |
| **tmpfs ring, drained by a thread** | 1.0 | 2.3 to 2.5 | 5 to 23 | 217 to 583 | 0, 3, 1 |

Prefaulting was expected to beat the plain mapping, and is the worst. The likely reason is that each sync writes
back the whole prefaulted file and write-protects it again. A file system with a journal would add commit waits
to the first three options; the ring does not touch the file system at all.

The ring costs 32 MiB of shared memory per member that holds replicas, and a dependency on `sharedMemoryDirectory`
outliving the process. Its loss is detected, and equals a power loss. It also gives recovery the exact end of the log,
so after a kill there is no torn end to tell apart from truncation.

## Structure

- **Checkpoints are records in the same log.** One stream has one order, so every prefix is a consistent state, and
  compaction is "move the start, delete segments". Separate snapshot files would need an ordering protocol between files.
  The price is that one corrupt record loses the rest of the log for all partitions. Other replicas repair that.
- **A generation number in each record** separates a replica from its replacement, so the old content stays
  recoverable until the new checkpoint is whole. A dropped append starts a generation in the same way.
- **Three threads**: register, writer, syncer. A slow sync must not stop the ring from draining, or a vote from being saved.
- **The syncer skips segments that are already obsolete.** When the disk is slower than the log, a sync round is
  bounded by the log's length instead of growing.
- **Two copies overwritten in place** for the register and the manifest, instead of write, sync, rename, sync. That is one sync, with
  no allocation, and it works on a full disk. Plain alternating copies would let corruption of the newer one expose an older
  vote, so each value is repeated in the other copy (unsynced) before it counts as saved.
- **The node id is inside the register**, so no crash can pair the old id with an empty register.

## The register's sync behind the log's

The register has its own thread and file, but shares the device. With 6 members at 35 MB/s, which nearly saturates
this disk, its p99 over three alternating runs was:

| Log sync interval | Register p99 |
| --- | --- |
| 10 ms | 11, 16, 14 ms |
| **100 ms** | 16, 10, 15 ms |
| 1 s | 27, 26, 33 ms |
| No log traffic (one run) | 6.5 ms |

10 ms gains nothing measurable for ten times the flushes. A C program (6 writers at 45 MB/s) compared two more ideas by
register p99: plain `fdatasync` 4.7, 6.2, 5.3 ms; `sync_file_range` in 256 KiB pieces first 4.1, 6.4, 3.3 ms; the idle I/O priority
class 6.9, 5.3, 5.1 ms; no log sync at all 5.6, 4.7, 2.7 ms. The differences are within the noise of the other load, so neither
was adopted. Paced `sync_file_range` is the one to measure again on a quiet machine.

## FSYNC is not the default

Append to saved at 6 x 35 MB/s: p99 3.0 to 8.6 ms and p99.9 44 to 52 ms, against 14 to 50 µs and 28 to 213 µs in
`PROCESS_CRASH` mode. That is far more than a tenth of an update's latency. This is the storage layer alone, not a
whole update. Recycling zero-filled segments would remove the length change from each sync; it was not tried.

## Open: stalls at 200 MB/s

One member at 200 MB/s was stalled for 0 to 5% of its duty cycles. Timing the writer showed buffered writes running at only
about 260 MB/s, while checkpoints add to the 200. The slow writes ended soon after the log reached its full length, which suggests the
first touch of guest memory by the page cache; that was not confirmed. No append was dropped, because the stall stops the
primary first. Dropping synced pages from the cache would recycle them, but would make recovery read from the disk.

## What the tests found

`CrashRecoveryTest` passes 20,000 seeds of 8 restarts each (`-Dstorage.seeds=20000`; 400 by default). Before that it found:

1. Seed 1430: a register value grew one copy, then the disk filled before the other could grow. The next start
   tried to repair that copy and refused to run. The repair is now retried in the background.
2. Seed 1496: a manifest copy that was truncated inside its padding still fitted the value, so it was not regrown. A longer
   value later failed on a full disk. Short copies are now padded again at each start.

Each of these mechanisms was removed in turn, and a test failed: the segment sync; waiting for a checkpoint to be
written before the start moves; writing COMPLETE only after the checkpoint; voiding COMPLETE records from before the damage;
the check for an unsynced log; the directory sync in `FSYNC` mode; the generation check. Removing the truncation at
recovery failed no test, because random lengths almost never realign old records;
`doesNotRecoverOldRecordsBehindTheReplacementOfCorruptOne` now catches it.

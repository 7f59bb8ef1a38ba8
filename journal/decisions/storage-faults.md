# Damaged logs, lost files and full disks

## Problem

Random kills and power losses broke nothing, but ordinary accidents did:

| Accident | Result at `f4c13b4` |
| --- | --- |
| One flipped bit, or one record of an unknown version | The start cut a 106 MB log to 101 KB, before any operator was asked |
| The data directories are deleted under a running cluster | Updates were acknowledged, `status` was healthy, and the restart had no rows |
| `lock` is deleted, and a second process starts | Its recovery truncated the running member's log |
| Containers get a new boot id at each start | Intact staging rings were deleted |
| A voter cannot write its `node` file | Nobody noticed until its vote was needed |
| A disk of the documented size, 264 MiB for 1 MiB of rows | Full after 264,000 updates, for good: compaction began only at 512 MiB |

## Which partitions has a gap affected?

All replicas share one log, and a corrupt record's header cannot be trusted to name its partition.

| Option | Verdict |
| --- | --- |
| Correct single bits from the CRC's syndrome | Covers no zeroed sector or missing file. Random damage in a 60 KB record would be "corrected" wrongly once in 9,000 times (480,000 of 2^32 syndromes). |
| Link each record to its partition's previous one | Changes every record, and says nothing when the lost record was the partition's last. |
| **The manifest holds the end of each partition's last record** | Chosen. It costs one store per record and 8 bytes per partition. |

Recovery finds the next record behind a gap by trying each offset; the checksum includes the position, so nothing else
matches. A partition is unaffected if its entries are consecutive and it reaches the manifest's position. A CHECKPOINT record
now counts its chunks, so that another partition's lost entry between them does not void it. `DamagedLogTest` flips a bit at
7 offsets of every record, and exactly that record's partition is incomplete each time.

The log is never cut below what is known to have been written; it continues behind the gap. Setting it aside therefore needs only
hard links, which work on a full disk. A copy would have needed the log's size again at the start.

`CrashRecoveryTest` and the simulator found three mistakes in the first version:

1. Seed 265: a chunk was lost before the manifest's synced position, and its CHECKPOINT record came after it. The manifest
   expected nothing of that checkpoint, so the older content counted as complete. A voided checkpoint now marks its partition.
2. Seed 3259: a second flip restored the same bit, and the replica met the same indexes twice. A transient read error would do
   the same. Every incomplete replica of a log with gaps now starts a new generation.
3. Seed 19580: the log continued in a truncated segment that no replica needed, and the writer took the short file for a lost one.

A review found a fourth. Without a ring, a defect beyond the synced position counted as a torn end even when valid records
followed it in the same boot, which a kill cannot cause. All replicas are now incomplete then. The boot id alone is not enough, because a
start after a power loss saves it before it cuts the log; the manifest must also show that appending had begun.

Still open: a record's checksum does not include the node id. Another member's `log-0000000000000000`, copied over a shorter log of
one segment, is read without a gap and counts as complete. Closing that needs a new record format.

## A log without its node files

The released version kept the replicas under a new node id. Nothing then says which cluster they are from, and two young
clusters have the same epochs and indexes. Deleting the `node` files to get past "belongs to another cluster" could thus put foreign
rows into a replica. `init` on three such directories did bring their rows back, but only because the new epochs overtook the
old ones. The log is now set aside. The price is that a one-member development cluster is lost with its two `node` files.

## Files that vanish under a running member

| Option | Verdict |
| --- | --- |
| End as `FAILED` | If every directory is deleted, that destroys the only copies, which are in memory. |
| Write everything again from memory | After an unmount it writes beneath the mount point. The next mount then shows an old directory on every host, which rolls back unnoticed. |
| **Stop saving, keep serving reads and votes** | Chosen. `export` and `stop` still work, and new members take the rows over. |

`inotify` was not tried: it misses a renamed parent, and reports after the acknowledgement. A `stat` of the path after each write
does not, and allocates nothing. Voting into deleted files is safe, because it equals losing the disk just after the vote.

Feeding the register's write errors into the stalled-storage report was not enough. An idle register writes nothing, so the error
first appears when another voter has crashed, and then no quorum can replace anybody. The register now rewrites one copy, with the
same bytes, every 500 ms. The report also had to become one per member: a voter without replicas had none.

## The staging ring

A file in tmpfs proves by its existence that the machine has not restarted, whatever the boot id says. A ring on a real disk still
needs the same boot id.

A copied directory names the original's ring. A token that each start changes would have let the original detect a takeover, but
it would have lost its last entries. The ring instead records its directory's device and inode; any other directory copies the
entries out and leaves it alone. The price is a 32 MiB file that stays until a reboot, if the original never starts again.

## Disk size

Raising the documented figure to about 1 GiB would have been true, but a full disk cannot write the checkpoints that would free it,
so any smaller disk would still have stopped for good. Compaction now starts at a third of the space that the log can reach. Three
members, each on its own tmpfs, one run each:

| Replicas | Disk | Largest use at `f4c13b4` | Now |
| --- | --- | --- | --- |
| 1 MiB | 40 MiB | | 35 MiB |
| 1 MiB | 264 MiB | Full | 120 MiB |
| 99 MiB | 1,019 MiB | 916 MiB | 653 MiB, with 10% more bytes written |
| 296 MiB | 8 GiB | | 2,227 MiB, 7.5 times the replicas |

## The upgrade test

The archives in `stategrid-testkit/src/test/resources/upgrade` come from the released jars; `generate` there has the method. In the
first killed clusters, the writer had drained every ring before the signal arrived, although that followed the last acknowledgement
directly. The generator now keeps puts in flight, and all three rings of the `process_crash` archive hold entries that the segments lack.

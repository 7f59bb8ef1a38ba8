# Bug 80: damage to synced records passed for a torn end

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K6).

**Symptom.** After a power loss with `fsync`, one flipped bit in the last 100 ms of two logs turned an acknowledged 20 into 17.

**Cause.** Beyond the manifest's position, nothing said which records had been synced.

**First fix, which left a rest.** Each record states how far the log was synced when it was added, so a valid record behind a defect
proves damage. The last batches have no such record. The field stays, for logs that earlier releases left.

**Fix.** An entry counts as saved only once a synced manifest covers it: with `fsync`, and with `process_crash` without a ring file.
The log's writer syncs a batch and wakes the syncer, which records the position while the writer syncs the next batch. A defect before
that position is a gap, and only the partitions that lost a record are incomplete. A defect beyond it was never acknowledged, so an
ordinary power loss needs no operator. No format changed.

The proof is in two other files. It is lost only if the log and the one synced copy of the manifest are both damaged on one host,
and the other copy's write had not reached the disk.

**Other options and failed attempts.**

| Option | Why not |
| --- | --- |
| A marker record behind each batch (prototyped) | It shares the batch's last sector, so one damaged sector or a truncation takes both. It also needs a new record type. |
| The syncer's whole step for each batch | It allocated 11 MB/s. The step for a batch now patches the encoded manifest in place. |

**Cost.** A second sync in each commit. `StorageBenchmark` with `FSYNC`, 100,000 keys and 6 s, on 4 cores of a 32-core AMD EPYC VM at
a load average of 30, with ext4 on a shared virtual disk; three alternating runs:

| | `4c25034` | With the fix |
| --- | --- | --- |
| 1 member at 2 MB/s: append to saved, p50 | 0.75 ms | 1.25 ms |
| The same, p99 | 2.0 to 4.3 ms | 2.0 to 3.2 ms |
| The same, heap allocation of the log's two threads | 0.2 MB/s | 0.9 to 1.0 MB/s |
| 3 members at 35 MB/s: p50 | 1.0 to 1.5 ms | 1.6 to 2.4 ms |
| The same, p99 | 2.3 to 5.9 ms | 2.9 to 7.8 ms |

With 1,024 partitions, each batch writes 8 KB of manifest twice. The syncers of 3 members took 0.18 cores, against 0.22 with 60
partitions (one run each), so that length does not matter. The second sync does where the cores are nearly saturated. Those members ran on
3 cores with `fsync`, 5,000 updates/s and 1 KB rows, for 20 s after a warm-up of 8 s. The first three runs of each alternated.

| | Runs | Update p50 | Update p99 | Longest time without a write to one partition |
| --- | --- | --- | --- | --- |
| `4c25034`, 1,024 partitions | 7 | 20 to 41 ms | 45 to 262 ms | 0.1 to 0.6 s |
| With the fix, 1,024 partitions | 8 | 28 to 42 ms | 69 to 147 ms; twice 1.4 to 1.6 s | 0.1 to 0.5 s; once 2.2 s and once 4.1 s |
| With the fix, 60 partitions | 3 | 13 to 14 ms | 26 to 28 ms | Under 0.1 s |

No run had a violation, a failover or a dropped append. The two long stalls were not traced. In the run with 2.2 s, an independent sync never took
over 23 ms, 2.6 cores were busy, and there were 12 elections, which suggests saturated cores.

Updates now also wait while the manifest cannot be written, and while the syncer deletes a segment: for one member at 100 MB/s
with compaction, p99.9 rose from 6 to 7 ms to about 16 ms in two runs.

**Test.** `DamagedLogTest.defectInLastSyncedBatchAfterPowerLossMakesReplicasIncomplete` and `reportsNoEntryAsSavedBeforeManifestCoversIt`.
Three tests of that class waited until entries beyond the manifest were saved, which can no longer happen. They wait until the entries
are written, and assert what they did before.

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

Updates now also wait while the manifest cannot be written, and while the syncer deletes a segment: for one member at 100 MB/s
with compaction, p99.9 rose from 6 to 7 ms to about 16 ms in two runs.

**Test.** `DamagedLogTest.defectInLastSyncedBatchAfterPowerLossMakesReplicasIncomplete` and `reportsNoEntryAsSavedBeforeManifestCoversIt`.
Three tests of that class waited until entries beyond the manifest were saved, which can no longer happen. They wait until the entries
are written, and assert what they did before.

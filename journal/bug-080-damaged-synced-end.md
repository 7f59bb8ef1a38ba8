# Bug 80: damage to synced records passed for a torn end

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K6).

**Symptom.** After a power loss with `fsync`, one flipped bit in the last 100 ms of two logs turned an acknowledged 20 into 17.

**Cause.** Beyond the manifest's position, nothing said which records had been synced.

**Fix.** Each record states how far the log was synced when it was added. A valid record behind a defect thereby proves damage,
and the replicas are incomplete. Damage to the last batches, after whose sync no record was added, cannot be told from a torn
write; that would take a second sync for every commit.

**The rest is open, but has a fix.** A prototype reported a batch as saved only after a later marker record had been synced too.
It passed `defectInLastSyncedBatchAfterPowerLossMakesReplicasIncomplete` and the seeded simulation. It needs a new record type and
two syncs for each commit, whose latency was not measured. Two tests in `DamagedLogTest` must first be replaced: one takes a
defect in saved entries for a torn write, and one expects every record to belong to a partition. Damage that also destroys the
marker would still equal a torn write.

**Cost.** 4 bytes per record.

**Test.** `DamagedLogTest.defectInSyncedEndAfterPowerLossMakesReplicasIncomplete`.

# Bug 80: damage to synced records passed for a torn end

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K6).

**Symptom.** After a power loss with `fsync`, one flipped bit in the last 100 ms of two logs turned an acknowledged 20 into 17.

**Cause.** Beyond the manifest's position, nothing said which records had been synced.

**Fix.** Each record states how far the log was synced when it was added. A valid record behind a defect thereby proves damage,
and the replicas are incomplete. Damage to the last batches, after whose sync no record was added, cannot be told from a torn
write; that would take a second sync for every commit.

**Cost.** 4 bytes per record.

**Test.** `DamagedLogTest.defectInSyncedEndAfterPowerLossMakesReplicasIncomplete`.

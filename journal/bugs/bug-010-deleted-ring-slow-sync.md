# Bug 10: with slow syncs, a deleted ring was noticed late

**Found by.** Independent model-run testing of untried leads.

**Symptom.** With syncs of 500 ms, a kill 800 ms after the deletion of the ring files counted as a power loss.

**Cause.** The syncer checked the ring between syncs, and recorded the result in the manifest, which needs further syncs.

**Fix.** The writer checks the ring every 5 ms. The agent then appends a `RING_DELETED` record. Everything after it is saved only
once it is synced (bug 9), so a log that reaches this record is complete, whatever the manifest says.

**Cost.** One `stat` per 5 ms, and a new record type.

**Test.** `SyncFaultTest.killAfterDeletionOfRingLosesNothingAlthoughSyncHangs`.

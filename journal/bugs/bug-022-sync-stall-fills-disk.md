# Bug 22: a sync stall left the disks full

**Found by.** Independent model-run testing of storage.

**Symptom.** After 10 s without syncs, all disks stayed full, also after a restart.

**Cause.** The syncer kept only two requests to advance the log's start. The newest needed a checkpoint that the full disk could
not take. After a restart, every request needed the ring's unwritten end.

**Fix.** The agent queues the requests, and submits each once its records are written. A start derives one from the segments
alone. With bug 8 fixed, a `process_crash` member also writes at most one ring while its syncs hang.

**Cost.** None.

**Test.** `CompactionTest.resumesAfterSyncerHasHungUnderLoad`.

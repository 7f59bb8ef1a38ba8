# Bug 8: nothing bounded the loss of `process_crash`

**Found by.** Independent model-run testing of storage.

**Symptom.** With slow syncs a power loss took 2.8 s of acknowledged updates, and with hung syncs 30 s. A blocked log handler
stopped the syncs, and nothing reported it (K60).

**Cause.** Only the writes were timed. Disk threads called the application's log handlers directly.

**Fix.** `UnsyncedWindow` reports nothing more as saved while a record that was reported 100 ms ago is not synced. The segments
are synced every 33 ms, the manifest still every 100 ms. A syncer that completes no step for 2 s is `DISK_FAILING`. Disk threads
log through a queue.

**Cost.** A sync that takes over about 60 ms delays updates. Three segment syncs per 100 ms instead of one, and a directory sync
only for a new segment. One more thread.

**Test.** `SyncFaultTest.savesAtMost100MsOfEntriesWhileSyncHangsAndReportsIt`,
`NativeDiskTest.blockedLogHandlerDoesNotBlockDiskTask`.

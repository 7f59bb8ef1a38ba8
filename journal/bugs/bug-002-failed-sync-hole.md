# Bug 2: a failed sync left a hole in the log

**Found by.** Independent model-run testing of untried leads.

**Symptom.** With `fsync`, the members were restarted while their syncs failed. A later power loss dropped all 10,000 updates that
had been acknowledged since.

**Cause.** After a failed sync, Linux keeps the pages readable but clean. The start read them, synced without writing them, and
appended behind them. `process_crash` did the same across a restart during its repair, and `MirroredFile` trusted a copy whose
sync had failed. The simulated disk discarded such pages at once, so no test could see it.

**Fix.** A start writes everything beyond the manifest's synced position again, and so the newest copy of each mirrored file. In
both modes a record now stays in the ring until it is synced, and is written again from there after a failure. That replaces the
repair by new checkpoints. A failed close keeps the ring. The seeded simulation no longer excuses a loss after failed syncs.

**Rejected and failed attempts.** Rewriting from the page cache while the member runs fails if the pages were evicted. The first
version refused a start when one `node` file was unwritable; seeds 115 and 184 found that.

**Cost.** In `process_crash` mode the ring also holds what is written but not synced, so a disk that syncs too slowly stalls
updates sooner.

**Test.** `SyncFaultTest.bytesOfFailedSyncLeaveNoHoleBeforeLaterEntries`,
`CrashRecoveryTest.recoversEverySavedEntryAlthoughSyncsFail` (seed 99 without the fix) and, for a simulated cluster,
`StorageFaultCasesTest.powerLossAfterRestartWithFailedSyncsLosesNothing`.

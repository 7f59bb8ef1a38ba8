# Bug 9: without a ring file, a lost page cache went unnoticed

**Found by.** Independent model-run testing of untried leads.

**Symptom.** With `process_crash` and deleted ring files, a shared file system was mounted again without its unsynced data. The
cluster opened with 757 acknowledged inserts missing.

**Cause.** Without a ring, a written record counted as saved, and recovery assumed that the page cache lasts as long as the boot.

**Fix.** Without a ring file, a record is saved only once it is synced.

**Rejected and failed attempts.** Recording the mount's id would only detect the loss, and not on every kernel.

**Cost.** Such a member has the update latency of `fsync`.

**Test.** `SyncFaultTest.lostPageCacheTakesNoSavedEntryOfMemberWithoutRingFile`.

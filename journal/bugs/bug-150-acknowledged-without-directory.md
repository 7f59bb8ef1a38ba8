# Bug 150: updates were acknowledged after the directory was gone

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K3).

**Symptom.** With `process_crash`, 18 of 20 updates that were submitted after all directories had been moved away ended as
`APPLIED`.

**Cause.** A record in the ring counted as saved before the writer had checked the segment's path.

**Fix.** The agent checks that path before it reports new records. On a local file system, that is a lookup in memory. On any
other it could wait for a server, so a record is saved only after the writer's own check.

**Rejected and failed attempts.** inotify never blocks, but misses a renamed ancestor and a lazy unmount, and allows 128 instances
per user.

**Cost.** One `stat` per duty cycle that saves records. On a remote file system, one write per batch.

**Test.** `SyncFaultTest.savesNoEntryThatFollowsDeletionOfDirectory`.

# Two `audit` processes ran on copies of one archive

**Found by** independent, model-run testing, as a lead; then reproduced on real processes.

**Symptom.** Both ran, and each could delete records from the grid that the other then lacked.

**Cause.** The archive's id is in its checkpoint, and the lock covers only one directory.

**Fix.** Each process stores a random id in the cluster value `audit.writer`, and stops before its next append once that has changed.

**Rejected.** An id that includes the inode would refuse the archive on file systems without stable inodes. A new archive id at each start would refuse it after an accepted loss of that change.

**Remains.** Copies that are used in turn each lack the other's records, and report that as a `gap`.

**Test.** `AuditCommandTest.stopsOnceAnotherProcessArchivesToCopyOfItsDirectory`.

# Bug 145: a replaced segment of equal length was not reported

**Found by.** Independent model-run testing of untried leads.

**Symptom.** A full segment was replaced by zeros, and `status` exited with 0.

**Cause.** Only lengths were checked.

**Fix.** `SegmentMonitor` records the inode and modification time of each full segment, and verifies its records when they change.

**Rejected and failed attempts.** Reporting every change of status would stop a member whose directory is backed up by hard links.

**Cost.** A second `stat` per segment every 500 ms; a segment is read again after a `touch`. The change time [stalled updates](bug-new-chmod-stalls-updates.md).

**Test.** `LostFilesTest.stopsSavingWhenFullSegmentGetsOtherContentOfSameLength`.

# A `chmod -R` or a hard-link backup stopped all updates for seconds

**Found by** independent model-run testing of the fixes of storage.

**How it showed.** With 1.4 GB of log, no update was acknowledged for 2.6 to 5.9 s, and the partitions failed over.

**Cause.** The fix of bug 145 took a new change time for a possible replacement, and read every such segment again on the thread
that syncs.

**Fix.** It compares the inode and the modification time, which neither operation changes.

**Cost.** A rewrite in place that also restores the modification time is noticed only at the next start. A `touch` of all segments
still causes that pause.

**Test.** `NativeDiskTest.fileVersionIgnoresModeAndHardLinks`.

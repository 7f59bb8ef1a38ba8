# Bug 21: overload starved compaction until the disks were full

**Found by.** Independent model-run testing of storage.

**Symptom.** Updates at 4 times the disks' bandwidth filled disks of the documented size within 25 s, permanently.

**Cause.** Checkpoints stopped at a lower ring backlog than entries, and what they had missed was forgotten. Dropped appends
directed them to other partitions than the oldest. No space was reserved for them.

**Fix.** Once the log is overdue, the oldest checkpoint comes first, and each byte of entries is owed as a byte of checkpoints.
Those may fill 7/8 of the ring, while a primary waits from 1/2. A backup cannot wait, so it drops entries once it owes half a
ring. Entries never take the free space that one round of checkpoints needs. Among unsaved replicas, a large one no longer waits
for small ones that arrive much later.

**Directories that are full already.** The log may contain no dead record at all, so nothing can be freed before checkpoints are
written somewhere. The first start after the upgrade writes them to a temporary ring, names that in the manifest, deletes the old
segments and writes the ring. A kill at any step loses nothing
(`CompactionTest.compactsLogWithWhichEarlierReleaseHasFilledDiskAlthoughStartIsKilled`); a power loss in between takes this member's
replicas, and is detected. Later starts do this only if [the previous one could not](bug-new-full-log-lost-with-ring.md), because on a disk that another program fills, that program could take the space.

**Cost.** Under overload, updates get at most half of the disk's bandwidth while the log is overdue.

**Test.** `CompactionTest.overloadNeverFillsDisk` and `largeReplicaIsSavedWhileSmallOnesKeepArriving`.

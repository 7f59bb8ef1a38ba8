# A kill during the upgrade of a full disk lost the replicas with a private `/dev/shm`

**Found by** model-run code review of the fix of [bug 21](bug-021-compaction-starvation.md), and reproduced on the simulated disk.

**How it showed.** A start ended while it loaded the temporary ring, and the ring ended with its container. The next start had empty,
incomplete replicas, and deleted the old log, which was intact.

**Cause.** The manifest named the ring before the ring was loaded. That load is the slowest step, and needs the most memory.

**Fix.** The manifest is written after the load, directly before the old segments are deleted.

**What remains, and why.** From that deletion until the ring is written, the rows are only in shared memory. A full disk whose every
segment holds a live record has no room for a second copy, so the alternative is to refuse the start. The loss is detected at every
step, and the replicas are rebuilt from the other members.

**A second bug.** A kill before the manifest named the ring left its file, and the fix made that window longer. Independent model-run
testing showed that the next ring then did not fit. The ring's name is now derived from the old manifest and the directory, so the next
start replaces the file (`CompactionTest.repeatedMoveOfFullLogReplacesItsRing`).

**A third bug.** If the ring did not fit, the start still raised the directory's format version, and only the old version caused a move.
Enlarging the shared memory then did not help. The manifest now has a flag for a full log that was not moved, which the next start that
moves it, or finds enough space, clears (`CompactionTest.laterStartCompactsFullLogWhoseRingDidNotFit`). Refusing such a start was rejected:
a disk that lacks only part of the reserved space may still compact its log.

**Cost.** One flag in the manifest of format version 4.

**Test.** `CompactionTest.ringThatIsLostWhileItIsLoadedLeavesFullLogValid`; `lostRingOfFullLogLeavesNoShortenedReplicaComplete`
shows that the remaining loss is detected. `ringThatIsLostWhileItIsWrittenLeavesReplicasComplete` is expected to fail.

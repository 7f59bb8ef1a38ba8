# Bug 78: another member's log counted as complete

**Found by.** Independent model-run reproduction of the limits that the manual admitted (K1).

**Symptom.** A backup's longer log was copied over those of the other replicas. An acknowledged 4 read 1, and nothing was
reported.

**Cause.** A record's checksum depended only on its content and position.

**Fix.** The checksum includes the directory's node id. Copies of one directory share that id, and old records lack it, so
recovery also requires each partition's last record to end exactly where the manifest says.

**Cost.** Record version 2.

**Test.** `DamagedLogTest.longerLogOfAnotherDirectoryIsNotComplete`.

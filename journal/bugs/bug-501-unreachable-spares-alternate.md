# Bug 501: a primary alternated between two backups that it could not reach

**Found by.** Independent, model-run testing. Release 0.4 has it too.

**Symptom.** On five hosts, a primary lost its links to one backup and to the next spare, and then its last backup stopped. Its partitions acknowledged nothing for 8 to 13 s in half of the trials, and for over 15 s in some.

**Cause.** A failed backup is replaced by a former holder first, because that needs no snapshot. Only the backup that had just failed was excluded, so the two unreachable ones took turns. Each turn came 100 ms before the primary could be accused.

**Fix.** A spare that the remaining primary reports as unreachable is not chosen. If no other exists, nothing is proposed, and the accusation of the primary follows.

**Test.** `CutLinkTest.partitionRecoversAlthoughPrimaryReachesNeitherBackupNorSpare`. In the tester's script, 11 of 11 trials now recover within 0.55 to 1.05 s.
My first cases had four hosts, where those faults isolate the only complete replica, so that no rule can recover.

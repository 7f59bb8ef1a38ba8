# After 32 coordinators, a member of a lost history joined a restored cluster

- **Found by:** independent model-run review of the fix of [bug 74](bug-074-old-directories.md); the simulator reproduced it.
- **Symptom:** After a restore and 40 elections, a member with later updates revealed nothing. Restarted, it joined and dropped them. If it had
  kept running behind a split, it stayed in the cluster and its copy was still stale after 5 s. No wrong read was seen, but both histories use the same epochs.
- **Cause:** `Lineage` kept 32 terms, and took any older state for an ancestor.
- **Fix:** It keeps 256. A member whose state is older cannot be checked. It ends itself if it has kept running, or has stored rows that no partition
  needs. It does not stop the cluster, since it may only have been absent for long. A member without rows joins.
- **Rejected:** Keeping every term. The state is sent and saved whole, and would grow without a bound.
- **Cost:** Up to 3 KB of cluster state. An owner that crashed 256 coordinators ago needs an empty directory.
- **Test:** `SplitBrainTest.memberWithNewerStateEndsAfterAnyNumberOfElections`; `memberThatHadClosedJoinsAfterAnyNumberOfElections` covers ordinary use.
  `MissedCoordinatorsTest` covers crashed owners on both sides of the limit.
- **Wrong guess:** The tests first paused the coordinator 300 times, and never reached the limit. The timeout adapts to pauses, and only a
  coordinator that changed the state then added a term. They now also restart it. On real processes, an owner was refused after 270 restarts, and joined with an empty directory.

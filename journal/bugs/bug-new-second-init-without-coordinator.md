# N52: a first cluster without a coordinator never ended that of a second `init`

- **Found by:** a model-run review of the fix of [bug 77](bug-077-second-init.md); the simulator then showed it.
- **Symptom:** The erased seeds had been a majority of the voters. The first cluster had no coordinator, but its other partitions still
  served. After a second `init`, both clusters went on serving, although they could reach each other.
- **Cause:** Only a coordinator ran the checks of `SplitBrainGuard`.
- **Fix:** While its coordinator is silent, each admitted holder of a replica checks the seeds and former addresses. Commit `f6d4c3a`.
- **Rejected:** Checks by every member. A forgotten client could then end a cluster that was created anew.
- **Cost:** Without a coordinator, each holder of a replica sends the checks that one coordinator sent.
- **Test:** `SplitBrainTest.clusterOfSecondInitEndsEvenIfTheFirstHasNoCoordinator`.

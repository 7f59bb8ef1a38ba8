# Members that served without a coordinator joined a recovered cluster unnoticed

- **Found by:** independent model-run review of membership; the simulator reproduced it.
- **Symptom:** Three of five voters restarted behind a split, and `accept-loss` ran on them. The other two kept acknowledging updates of their
  partitions. After the split they joined the recovered cluster without an error, although the manual says that they terminate.
- **Cause:** A member counted as serving only while it had a coordinator, so that one that had missed the operator's order could still follow.
  A reply to a heartbeat also changed the cluster id without any such check.
- **Fix:** On both paths, a member that has joined terminates, unless it has no coordinator and has reported to `accept-loss` in the last 10 s.
- **Cost:** A running member that `accept-loss` did not find must be restarted.
- **Test:** `SplitBrainTest.membersThatServeWithoutCoordinatorEndOnceTheyReachRecoveredMajority`;
  `memberThatOperatorWasShownJoinsAlthoughItMissesTheRecoveryOrder` covers the exception.

# Bug 75: `accept-loss` with an outdated voter list left two clusters

- **Found by:** independent model-run reproduction of the documented limits (K7).
- **Symptom:** Two old directories were a majority of the voters that they knew. The current voters then started together, and
  both clusters acknowledged updates.
- **Cause:** Nothing told the absent members that their cluster had been replaced, and a cluster with a coordinator contacted no
  other.
- **Fix:** The recovered cluster records the former members' addresses, unless all its directories may be copies.
  `SplitBrainGuard` checks them and the seeds every 200 ms, and learns further addresses from the answers. A process of the old
  cluster that does not serve yet joins, if it may. One that serves terminates. A restarted cluster waits 1 s for old leases, so
  on an intact network it never serves.
- **What remains:** Two groups that cannot reach each other both serve. The current voters have the same files and messages as after
  an ordinary restart, in which they must serve. The old directories have the same as after the loss of all others, from which
  `accept-loss` must recover. Neither can act differently, so no fix keeps both promises.
- **Rejected:** Saving the verdict in the old directories. They may hold the only copy of later updates, and the operator must be
  able to choose them.
- **Cost:** Five small packets per second to each seed and former address at which no member runs. Format version 4 of the cluster
  record.
- **Test:** `SplitBrainTest.absentVotersJoinClusterThatWasRecoveredFromOutdatedVoters`.
  `onlyOneSideOfSplitServesAfterRecoveryFromOutdatedVoters` is expected to fail.

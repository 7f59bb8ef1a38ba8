# A member with a later state that already ran at a restore did not reveal it

- **Found by:** a simulated check of a lead from independent model-run testing of the core.
- **Symptom:** The three voters restarted on copies that had been taken while they ran, 100 s earlier. A client kept running, or started with
  them. Everybody then read a counter of 1 that had been acknowledged as 2. With copies from a stop, the partitions refused, but blamed a damaged log.
- **Cause:** The voters adopted the client's later state before their election, so no history diverged.
- **Fix:** A restarted voter asks nobody for a later state until it has heard of a coordinator. The election gives it every state that a voter holds.
- **Second fix:** If a voter kept its current directory, its state continued, and a partition whose replicas were all such copies opened on them.
  The state now records a version that every replica has synced. If all replicas of a partition restart with an earlier one, the cluster counts as rolled back.
- **What remains:** A copy from the last 70 s, and one that has started, saved the current state and restarted before the partition's other replicas ran.
- **Also:** After a recovery of the voters of a rolled-back cluster, the state that revealed the rollback passed for an ancestor. A member
  could then end another that was one version ahead, as if the restore had been undone. `hasUndoneRollbackOf` now excludes its own rollback.
- **Cost:** Two numbers in each heartbeat, and format version 5 of the cluster record.
- **Test:** `SplitBrainTest.memberThatRunsAtTheRestoreRevealsIt`; `ClusterRecordTest`. The second fix has `currentVoterRevealsThatAllReplicasOfPartitionAreOld`.

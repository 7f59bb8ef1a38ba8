# Bug 109: a partition stayed unavailable although all its replicas ran

- **Found by:** independent model-run testing of membership.
- **Symptom:** One owner restarted alone, and was given a spare backup. That process crashed, and the partition then waited for it
  although it had never held a replica.
- **Cause:** The planner took a restarted primary alone as enough to fence a set, which `FenceTally` does not. It proposed a set
  that could not open, and that every later epoch had to fence.
- **Fix:** `Availability.isFenceable` has the tally's rule. Replicas that wait for an epoch report where their logs end, so the
  planner also knows of seals and of entries of later epochs.
- **Cost:** A restarted replica adds one report for each partition to its heartbeats until the partition opens. Without a
  proposal, the status names the epoch but not the index from which updates may be missing.
- **Test:** `OutageCasesTest.partitionOpensWithAllItsReplicasAfterProcessWithoutReplicaHasCrashed`.

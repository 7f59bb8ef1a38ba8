# After a pause of about 1 s, a member could stay without replicas

- **Found by:** independent model-run testing of the core, with real processes: 6 of 34 pauses in a young cluster.
- **Symptom:** The member was up and reported no problem, but wrote no checkpoint, so it never became a backup again. Nothing was lost. Every release has this code.
- **Cause:** An `APPEND` that was read after the end of an assignment started a fetch. Its entries stayed unapplied, because the duty
  cycle applied only those of assigned replicas. The checkpointer selected that replica and waited for it. Compaction ran only when overdue.
- **Fix:** Each duty cycle applies the entries of all replicas. That replaces a special case for pushed entries.
- **Rejected:** Ignoring an `APPEND` without an assignment. It may precede the cluster state that assigns the replica.
- **Cost:** One flag is read per partition and duty cycle. As before, the unassigned replica takes memory until the cluster state changes.
- **Test:** `StorageFaultCasesTest.entriesFetchedWithoutAssignmentBlockNoCheckpoint`.
